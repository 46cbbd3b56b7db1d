#include "exposure/corrections.hpp"

#include <algorithm>
#include <utility>

namespace comove::risk {

Corrections::Holding& Corrections::holding(std::uint64_t key, double value) {
  const auto [found, is_new] = holdings_.try_emplace(key);
  if (is_new) found->second.lots.push_back({after_, value});
  return found->second;
}

void Corrections::trade(std::uint64_t key, double from, double to, Version after) {
  Holding& held = holding(key, from);
  if (held.traded && held.traded->after < after) held.settle();
  held.traded = {after, to};
}

void Corrections::Holding::settle() {
  if (!traded) return;
  Lot rest = *std::exchange(traded, std::nullopt);
  for (Lot& lot : lots) {
    lot.value = std::clamp(lot.value, std::min(rest.value, 0.0), std::max(rest.value, 0.0));
    rest.value -= lot.value;
  }
  lots.push_back(std::move(rest));
  std::erase_if(lots, [](const Lot& lot) { return lot.value == 0; });
}

void Corrections::Holding::tidy_up(Version oldest) {
  std::vector<Lot> kept;
  for (Lot& lot : lots) {
    std::erase_if(lot.added, [&](const Added& it) { return it.version < oldest; });
    if (!kept.empty() && lot.after < oldest && lot.added == kept.back().added) {
      kept.back().value += lot.value;
    } else {
      kept.push_back(std::move(lot));
    }
  }
  lots = std::move(kept);
}

Amount Corrections::undo(std::uint64_t key, double value, const Undoing& undoing, Version version) {
  Holding& held = holding(key, value);
  held.settle();
  Amount sum;
  for (Lot& lot : held.lots) {
    const auto jump = std::ranges::find_if(undoing.jumps, [&](const Undoing::Jump& it) {
      // One that began at a price which has been cancelled would bring its false gain back.
      const auto cancels = [&](const Added& earlier) {
        return earlier.jump < it.version && it.version <= earlier.version;
      };
      return it.version > lot.after && std::ranges::none_of(lot.added, cancels);
    });
    if (jump == undoing.jumps.end()) continue;
    Amount extra = jump->extra;
    for (const Added& earlier : lot.added) {
      if (earlier.version >= jump->version) extra.add(earlier.extra, -1);
    }
    lot.added.push_back({jump->version, version, extra});
    sum.add(extra, lot.value);
  }
  held.tidy_up(undoing.oldest);
  return sum;
}

}  // namespace comove::risk
