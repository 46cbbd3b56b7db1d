#pragma once

#include <numeric>
#include <optional>
#include <string>

#include "files/checks/census.hpp"

/// What the checks of rows in time order have in common.
namespace comove {

/// The bar of `symbol` at `time` has two readings. A quote has no line, so the cause names none.
struct UnclearBar : Error {
  UnclearBar(const Quote& bar, const Census& census, std::optional<UnixNanos> repeats,
             const std::string& cause)
      : Error("{}", cause), symbol(census.name_of(bar.symbol)), time(bar.time), other(repeats) {}

  std::string symbol;
  UnixNanos time;
  /// The time of the bar that it repeats, if that is the cause.
  std::optional<UnixNanos> other;
};

inline double middle_of(const Quote& bar) {
  return std::midpoint<double>(bar.bid.nanos, bar.ask.nanos) / Price::kOne;
}

inline bool is_jump(double from, double to, double factor) {
  return from != 0 && (to >= from * factor || to * factor <= from);
}

}  // namespace comove
