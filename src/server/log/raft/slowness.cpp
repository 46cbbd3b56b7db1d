#include "log/raft/slowness.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace comove::log {
namespace {

/// What a symptom adds when it is at its bound, and the least that a hand-over must gain.
constexpr Duration kPenalty = 25ms;

/// A log is in a *surge*, such as a backfill or a catch-up, while it grows half as fast again as
/// over this time, and as when it last met no queue. That fills the links of any leader, and shows
/// that this one has not become slower.
constexpr Duration kUsualSpan = 60s;
/// Less fills no link.
constexpr double kLeastSurgeBytesPerS = 1e6;

Duration slowness(wire::Vitals vitals, Duration round_trip) {
  // Shared hosts take a few percent from each machine in turn, and the lead would follow them.
  vitals.set_still(vitals.still() / 2);
  double penalties = 0;
  for (const Symptom& each : kSymptoms) penalties += each.of(vitals) / each.bound;
  // A peer's figures may be anything.
  if (!(penalties >= 0 && penalties < 1e6)) penalties = 1e6;
  return std::min<Duration>(round_trip, 1h) +
         std::chrono::duration_cast<Duration>(penalties * kPenalty);
}

}  // namespace

const Duration Slowness::kHarmless = kPenalty / 4;

bool is_far_slower(Duration one, Duration other) { return (one - kPenalty) / 2 > other; }

Slowness::Slowness(Env& env, const PeerHealth& health, const Checkup& checkup)
    : env_(env),
      health_(health),
      checkup_(checkup),
      growth_(env, kUsualSpan),
      distrusted_at_(env.now()),
      timer_(env.every(Checkup::kReviewPeriod, [this] { review(); })) {}

void Slowness::review() {
  growth_.add(static_cast<double>(std::exchange(bytes_, 0)));
  if (health_.round_trip() < kPenalty) unqueued_bytes_per_s_ = growth_.sum({2s, 1s});
  const double mean = growth_.sum({kUsualSpan}) / (kUsualSpan / 1.0s);
  const double usual = std::max(mean, unqueued_bytes_per_s_);
  if (growth_.sum({1s}) > std::max(1.5 * usual, kLeastSurgeBytesPerS)) distrust_round_trips();
}

Duration Slowness::own_round_trip() const {
  return distrusted_at_ <= health_.oldest_probe() ? health_.round_trip_at_best() : Duration{};
}

Duration Slowness::own() const { return slowness(checkup_.at_best(), own_round_trip()); }

Duration Slowness::own_at_worst() const {
  return slowness(checkup_.at_worst(), health_.round_trip());
}

Duration Slowness::of(std::size_t peer) const {
  return slowness(health_.last(peer).vitals(), health_.round_trip_of(peer));
}

bool Slowness::is_still_slow(std::size_t peer) const {
  // Its vitals are given at their worst, and so remember the time when it led.
  const bool ails = health_.last(peer).is_ailing();
  return is_far_slower(ails ? of(peer) : health_.round_trip_of(peer), own_at_worst());
}

std::string Slowness::complaints() const {
  const std::string ailments = comove::complaints(checkup_.at_best());
  if (!ailments.empty() && own_round_trip() < kPenalty) return ailments;
  return fmt::format("takes {:.0f} ms to hear from a majority{}{}", to_millis(own_round_trip()),
                     ailments.empty() ? "" : ", and ", ailments);
}

}  // namespace comove::log
