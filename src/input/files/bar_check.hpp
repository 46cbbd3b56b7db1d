#pragma once

#include <string>
#include <vector>

#include "files/census.hpp"

namespace comove {

/// The bar of `symbol` at `time` has two readings. A quote has no line, so the cause names none.
struct UnclearBar : Error {
  UnclearBar(const Quote& bar, const Census& census, bool repeats, const std::string& cause)
      : Error("{}", cause),
        symbol(census.name_of(bar.symbol)),
        time(bar.time),
        is_repeat(repeats) {}

  std::string symbol;
  UnixNanos time;
  bool is_repeat;
};

/// Follows each symbol's bars in time order, and throws UnclearBar at what one instrument's bars
/// would not do: differ at one time, jump several times over, or fall on other hours of the day
/// than the rest. Whatever misreading mixes instruments, fields or units shows as one of these.
class BarCheck {
 public:
  /// `options` must outlive this.
  explicit BarCheck(const ReadOptions& options) : options_(options) {}

  /// Does to the rows what the options have chosen, and notes each jump in the census's report.
  void apply(std::vector<Quote>& rows, Census& census);

 private:
  /// A listing's last bar, as it was written, and the factor by which its prices are changed.
  struct Last {
    UnixNanos time = UnixNanos::min();
    double price = 0;
    double scale = 1;
  };

  void take_jump(Last& last, const Quote& bar, double price, Census& census);
  void check_hour(const Quote& bar, const Census& census);

  const ReadOptions& options_;
  std::vector<Last> last_;
  /// The first daily bar of the latest date.
  Quote opening_;
  std::size_t jumps_ = 0;
};

}  // namespace comove
