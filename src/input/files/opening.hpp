#pragma once

#include <string>
#include <string_view>

#include "files/census.hpp"

namespace comove {

/// The first 2 MiB of a stream, which get a file's checks each time that they have grown by half.
/// Later rows do not: by then the reading is proved, and one odd print must not end a live line.
class Opening {
 public:
  /// `layout` and `options` must outlive this. `headings` is all the text above the first row.
  Opening(const Layout& layout, std::string_view headings, const ReadOptions& options)
      : layout_(layout), options_(options), text_(headings) {}

  void add(std::string_view rows) {
    if (!is_over_) text_ += rows;
  }

  /// Throws Error if the rows so far, which `census` has counted, are being misread.
  void check(const Census& census, bool is_end);

 private:
  void check_as_file(std::string_view text) const;

  const Layout& layout_;
  const ReadOptions& options_;
  std::string text_;
  std::size_t checked_ = 0;
  bool is_over_ = false;
};

}  // namespace comove
