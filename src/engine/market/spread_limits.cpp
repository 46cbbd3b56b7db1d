#include "market/spread_limits.hpp"

namespace comove {

SpreadLimits::SpreadLimits(const wire::BookState& state)
    : latest_(state.settings().max_spread_e4()) {
  for (const wire::SpreadUntil& each : state.spreads()) {
    earlier_[to_version(each.version())] = each.max_spread_e4();
  }
}

void SpreadLimits::save(wire::BookState& state) const {
  for (const auto& [version, max_spread_e4] : earlier_) {
    wire::SpreadUntil& each = *state.add_spreads();
    each.set_version(count(version));
    each.set_max_spread_e4(max_spread_e4);
  }
}

void SpreadLimits::change(std::uint32_t max_spread_e4, Version after) {
  if (max_spread_e4 != latest_ && after > latest_after()) earlier_[after] = latest_;
  latest_ = max_spread_e4;
}

}  // namespace comove
