#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <span>
#include <string>

#include "comove/record.pb.h"
#include "universe/activity.hpp"

namespace comove {

/// Tells a market that trades from one in which only a few instruments still do, such as a future
/// that runs all night beside stocks. It depends on the moves alone, and on no setting.
///
/// The market is closed for as long as the instruments that have moved since it was last open are
/// few beside its usual breadth. Counting them over the whole lull lets a thin market, in which
/// different instruments move at each step, open again however busy it has lately been.
class MarketHours {
 public:
  MarketHours() = default;
  explicit MarketHours(const wire::HoursState& state);
  void save(wire::HoursState& state) const;

  /// Takes the next version, and returns whether it has moves although the market is closed.
  /// `names` is indexed by symbol.
  bool is_after_hours(Version version, std::span<const Move> moves,
                      std::span<const std::string> names);

  /// The most instruments that do not make a market.
  std::uint32_t few() const;

 private:
  struct Open {
    Version version;
    std::uint32_t movers = 0;
  };

  /// The last versions in which the market was open, oldest first.
  std::deque<Open> open_;
  /// The instruments that have moved since the last of those.
  std::set<std::string> stragglers_;
};

}  // namespace comove
