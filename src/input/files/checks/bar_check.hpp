#pragma once

#include <string>
#include <vector>

#include "files/checks/census.hpp"
#include "files/checks/shift_check.hpp"
#include "files/checks/split_check.hpp"
#include "files/checks/unclear_bar.hpp"

namespace comove {

/// Follows each symbol's bars in time order, and throws UnclearBar at what one instrument's bars
/// would not do: differ at one time, jump several times over, or fall on other hours of the day
/// than the rest. Whatever misreading mixes instruments, fields or units shows as one of these.
class BarCheck {
 public:
  /// `options` must outlive this.
  explicit BarCheck(const ReadOptions& options) : options_(options), splits_(options) {}

  /// Leaves out the repeats that do not count, and notes each jump in the census's report.
  void apply(std::vector<Quote>& rows, Census& census);

  /// Makes the checks that need all the rows. Only then can rescale() be given them.
  void finish(Census& census);
  void rescale(std::vector<Quote>& rows) const { splits_.rescale(rows); }

 private:
  /// A listing's last bar, as it was written.
  struct Last {
    UnixNanos time = UnixNanos::min();
    double price = 0;
    std::size_t held = 0;  ///< Its place in held_, if it is still there.
  };

  /// Returns whether the bar counts.
  bool take(const Quote& bar, Census& census);
  bool is_daily(const Quote& bar, const Census& census) const;
  /// Only the bar that counts is checked for a jump, so each waits until no repeat can come.
  void hold(const Quote& bar, const Census& census);
  void release(Census& census);
  void take_date(const Last& last, const Quote& bar, const Census& census);
  void check_hour(const Last& last, const Quote& bar, const Census& census);

  const ReadOptions& options_;
  std::vector<Last> last_;
  std::vector<Quote> held_;
  UnixNanos held_until_;
  /// The first daily bar of the latest date.
  Quote opening_;
  /// The last date before that one which has a bar.
  UnixNanos date_before_;
  /// The most days that a symbol had no bar while others had, if that is over max_gap.
  std::int64_t longest_pause_ = 0;
  std::string pause_note_;
  std::uint64_t copies_ = 0;
  SplitCheck splits_;
  ShiftCheck shifts_;
};

}  // namespace comove
