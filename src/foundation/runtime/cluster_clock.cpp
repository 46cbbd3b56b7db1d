#include "runtime/cluster_clock.hpp"

#include <algorithm>

namespace comove {
namespace {

constexpr Duration kProbePeriod = 250ms;
// Two seconds' worth: enough to hold one quick round trip, too short for clocks to drift apart.
constexpr std::size_t kRecentAnswers = 8;

}  // namespace

ClusterClock::ClusterClock(Env& env, const std::vector<Address>& gateways, const wire::Hello& hello)
    : env_(env), gateways_(gateways.size()) {
  wire::Hello greeting = hello;
  greeting.set_purpose(wire::Hello::CLOCK);
  for (std::size_t i = 0; i < gateways.size(); ++i) {
    Gateway& gateway = gateways_[i];
    gateway.dialer =
        std::make_unique<Dialer>(env, std::vector{gateways[i]}, greeting,
                                 Dialer::Handlers{.on_open = [this, &gateway] { probe(gateway); },
                                                  .on_message =
                                                      [this, &gateway](wire::Message& message) {
                                                        if (message.has_clock_probe())
                                                          record(gateway, message.clock_probe());
                                                      }});
  }
  timer_ = env.every(kProbePeriod, [this] {
    for (Gateway& gateway : gateways_) probe(gateway);
  });
}

std::optional<UnixNanos> ClusterClock::earliest() const {
  if (!median_) return std::nullopt;
  return UnixNanos{env_.now().time_since_epoch() + median_->low};
}

std::optional<UnixNanos> ClusterClock::latest() const {
  if (!median_) return std::nullopt;
  return UnixNanos{env_.now().time_since_epoch() + median_->high};
}

void ClusterClock::probe(Gateway& gateway) {
  wire::Message message;
  message.mutable_clock_probe()->set_sent_ns(env_.now().time_since_epoch().count());
  gateway.dialer->send(message);
}

void ClusterClock::record(Gateway& gateway, const wire::ClockProbe& answer) {
  const Duration wall{answer.wall_ns()};
  gateway.recent.push_back(
      {wall - env_.now().time_since_epoch(), wall - Duration{answer.sent_ns()}});
  if (gateway.recent.size() > kRecentAnswers) gateway.recent.pop_front();

  std::vector<Duration> lows;
  std::vector<Duration> highs;
  for (const Gateway& each : gateways_) {
    if (each.recent.empty()) continue;
    // Older answers narrow the newest, back to one that contradicts it: there the clock jumped.
    Offset offset = each.recent.back();
    for (auto older = each.recent.rbegin(); older != each.recent.rend(); ++older) {
      if (older->low > offset.high || older->high < offset.low) break;
      offset = {std::max(offset.low, older->low), std::min(offset.high, older->high)};
    }
    lows.push_back(offset.low);
    highs.push_back(offset.high);
  }

  // Whatever the unheard clocks say, a majority is at or above one bound and at or below the other.
  const std::size_t majority = gateways_.size() / 2 + 1;
  if (lows.size() < majority) return;
  std::ranges::sort(lows, std::greater{});
  std::ranges::sort(highs);
  median_ = Offset{lows[majority - 1], highs[majority - 1]};
}

}  // namespace comove
