#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "comove/record.pb.h"

namespace comove {

struct StoredCursor {
  std::string bytes;  ///< Empty for none.
  wire::Floor floor;
  wire::OwedPlaces owed;
};

/// The cursors and floors of lines of which nothing else is remembered. None is ever dropped, since
/// its line would look new, and its producer would store everything again.
class CursorShelf {
 public:
  CursorShelf() = default;
  explicit CursorShelf(const wire::ShelfState& state);
  void save(wire::ShelfState& state) const;

  /// The line must have none here.
  void put(const std::string& line, StoredCursor cursor);
  /// Removes the line's cursor and returns it.
  StoredCursor take(std::string_view line);
  const StoredCursor* find(std::string_view line) const;
  void clear_cursors(bool leaves_marks);

  /// About the memory that it takes, which is more than it adds to a checkpoint.
  std::size_t bytes() const { return bytes_; }

 private:
  std::map<std::string, StoredCursor, std::less<>> cursors_;
  std::size_t bytes_ = 0;
};

}  // namespace comove
