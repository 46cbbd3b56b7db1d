#include "sim/world/ailments.hpp"

#include <algorithm>
#include <functional>

namespace comove::sim {
namespace {

using Hosts = std::vector<std::string>;

struct Span {
  Duration least;
  Duration most;
};

/// Spells of trouble, and the breaks between them.
struct Spells {
  World& world;
  Span trouble;
  Span rest;
  Duration end;
  std::function<void(Duration)> strike;

  void operator()() const {
    if (world.elapsed() >= end) return;
    const Duration spell =
        std::min(world.between(trouble.least, trouble.most), end - world.elapsed());
    strike(spell);
    world.after(spell + world.between(rest.least, rest.most), *this);
  }
};

template <typename Value>
void set_for(World& world, Value& setting, Value value, Duration duration) {
  setting = value;
  world.after(duration, [&setting] { setting = {}; });
}

}  // namespace

std::string_view to_string(Ailment ailment) {
  constexpr std::array kNames{"stalls", "starves", "slow_disk", "loses", "flaps"};
  static_assert(kNames.size() == kAilments.size());
  return kNames.at(static_cast<std::size_t>(ailment));
}

void afflict(World& world, Ailment ailment, const Hosts& hosts, Duration duration) {
  const Duration end = world.elapsed() + duration;
  const auto pause = [&world, hosts](Duration spell) {
    for (const std::string& host : hosts) world.machine(host).pause(spell);
  };
  const auto cut_off = [&world, hosts](Duration spell) {
    for (const std::string& host : hosts) {
      world.network().isolate(host);
      world.after(spell, [&world, host] { world.network().rejoin(host); });
    }
  };
  switch (ailment) {
    case Ailment::kStalls:
      return Spells{world, {2ms, 20ms}, {0ms, 66ms}, end, pause}();
    case Ailment::kStarves:
      return Spells{world, {450ms, 450ms}, {50ms, 50ms}, end, pause}();
    case Ailment::kFlaps:
      return Spells{world, {300ms, 2500ms}, {500ms, 3s}, end, cut_off}();
    case Ailment::kSlowDisk:
      for (const Duration delay = world.between(30ms, 300ms); const std::string& host : hosts) {
        set_for(world, world.machine(host).conditions.sync_delay, delay, duration);
      }
      return;
    case Ailment::kLoses:
      for (const std::string& host : hosts) {
        set_for(world, world.network().conditions.extra_loss[host], 0.02, duration);
      }
      return;
  }
}

}  // namespace comove::sim
