#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "files/read/layout.hpp"

namespace comove {

/// Decides which rows of a stream must wait, when their local times come twice.
///
/// A row is put in the hour's first pass unless the clock has stepped back, which is wrong if its
/// source was silent for that pass. So it waits, with all that follow it, until the clock does step
/// back, or a row's second reading has yet to come. That of a live row in the first pass has.
class RepeatedHour {
 public:
  /// Both must outlive this.
  RepeatedHour(const Layout& layout, const ReadOptions& options)
      : layout_(layout), options_(options), times_(layout.time_style) {}

  static bool concerns(const Layout& layout);

  /// Takes each whole row in turn. False if the hour is over, and rows still wait. One that
  /// would be the first to wait does not if `is_passed`, which is given its first reading.
  bool take(std::string_view row, const std::function<bool(UnixNanos)>& is_passed);

  /// Whether a time with only one reading came no later than the first quote.
  bool has_clear_start() const { return has_clear_start_; }

  bool is_waiting() const { return waiting_.has_value(); }

 private:
  std::optional<UnixNanos> time_of(std::string_view row);

  const Layout& layout_;
  const ReadOptions& options_;
  TimeParser times_;
  bool has_begun_ = false;
  bool has_clear_start_ = false;
  /// The first reading of the first row that waits.
  std::optional<UnixNanos> waiting_;
};

}  // namespace comove
