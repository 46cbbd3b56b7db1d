#include "log/raft/checkup.hpp"

#include <algorithm>
#include <utility>

namespace comove::log {
namespace {

/// A peer that answers no probe in this many is absent.
constexpr int kReviewsToLive = 5;
constexpr Duration kReadingLife = 2s;
/// A new link has too few probes for a share, so it counts as having had this many.
constexpr double kLeastProbes = 300;
/// A thread waits for this share of its running time even on a free machine, to be woken.
constexpr double kOrdinaryWaiting = 0.1;
/// A leader that has really failed is still replaced before a result is late.
constexpr Duration kMostReluctance = 600ms;

double share(const Trail& seconds, Trail::Span span) {
  return std::min<double>(seconds.sum(span) / ((span.from - span.to) / 1.0s), 1.0);
}

float to_seconds(Duration duration) { return static_cast<float>(duration / 1.0s); }

}  // namespace

void Checkup::Presence::note(bool is_here) {
  if (std::exchange(is_present, is_here) && !is_here) absences.add(1);
}

Checkup::Way::Way(const Env& env)
    : answered(env, kVitalsSpan), lost(env, kVitalsSpan), presence(env) {}

float Checkup::Way::loss() const {
  const double losses = lost.sum({kVitalsSpan});
  return static_cast<float>(losses / std::max(answered.sum({kVitalsSpan}) + losses, kLeastProbes));
}

Checkup::Checkup(Env& env, const Membership& members, const Peers& peers)
    : env_(env),
      members_(members),
      peers_(peers),
      stillness_(env),
      noted_thread_time_(env.thread_time()),
      running_s_(env, kVitalsSpan),
      waiting_s_(env, kVitalsSpan),
      syncs_s_(env, kVitalsSpan),
      ways_(wire::kMaxSeats, Way(env)),
      presence_(env),
      timer_(env.every(kReviewPeriod, [this] { review(); })) {}

void Checkup::note_sync(Duration taken) {
  quickest_sync_ = std::min(quickest_sync_.value_or(taken), taken);
}

void Checkup::hear_probe(std::size_t peer, const wire::ClockProbe& answer) {
  const Instant now = env_.now();
  const Instant sent{Duration(answer.sent_ns())};
  if (sent > now || sent < now - kAbsenceSpan || answer.wall_ns() <= 0) return;
  Way& way = ways_[peer];
  ++way.answers;
  const Duration trip = now - sent;
  if (way.reading && way.reading->round_trip < trip && now < way.reading->at + kReadingLife) return;
  // The peer read its clock at some time in the round trip. This is the least that it can be off.
  const Duration least = to_time(answer.wall_ns()) - env_.wall_clock();
  way.reading = {now, trip, least > Duration{} ? least : std::min(least + trip, Duration{})};
}

void Checkup::note_held_up(std::size_t peer) { ways_[peer].reviews_to_live = kReviewsToLive; }

void Checkup::review() {
  if (const auto sync = std::exchange(quickest_sync_, std::nullopt)) syncs_s_.add(*sync / 1.0s);
  const Env::ThreadTime earlier = std::exchange(noted_thread_time_, env_.thread_time());
  running_s_.add((noted_thread_time_.running - earlier.running) / 1.0s);
  waiting_s_.add((noted_thread_time_.waiting - earlier.waiting) / 1.0s);
  std::size_t present = 0;
  for (const std::size_t peer : peers_.ranks()) {
    review(peer, ways_[peer]);
    if (ways_[peer].presence.is_present && members_.votes(peer)) ++present;
  }
  presence_.note(present >= members_.voters().count() / 2);
  loss_ = majority_loss();

  const wire::Vitals last = vitals({1s});
  const wire::Vitals before = vitals({2s, 1s});
  const wire::Vitals usual = vitals({kVitalsSpan});
  for (const Symptom& each : kSymptoms) {
    const auto [best, worst] = std::minmax({each.of(last), each.of(before)});
    (at_best_.*each.set_figure)(best);
    (at_worst_.*each.set_figure)(std::max((best + worst) / 2, each.of(usual)));
  }
  at_best_.set_still(std::clamp(usual.still(), at_best_.still() * 2 / 3, at_best_.still()));
  // A follower's loop has time to spare, which it would not have if it led.
  at_worst_.set_still(std::max(kept_from_running({2s}), kept_from_running({kVitalsSpan})));

  const double lost = std::min(kept_from_running({1s}), kept_from_running({2s, 1s}));
  // It is 130 ms at a quarter of the time, and the most from 60% on.
  const double part = lost / std::max(1.5 * (1 - lost), lost);
  reluctance_ = std::chrono::duration_cast<Duration>(part * kMostReluctance);
}

void Checkup::review(std::size_t peer, Way& way) {
  const int answers = std::exchange(way.answers, 0);
  way.reviews_to_live = answers > 0 ? kReviewsToLive : std::max(way.reviews_to_live - 1, 0);
  const std::uint64_t before = std::exchange(way.noted_losses, peers_.lost_probes(peer));
  // What is sent to a peer that is away says nothing of the way there.
  if (way.presence.is_present && way.noted_losses > before) {
    way.lost.add(static_cast<double>(way.noted_losses - before));
  }
  if (answers > 0) way.answered.add(answers);
  way.presence.note(way.reviews_to_live > 0);
}

float Checkup::majority_loss() const {
  std::vector<float> losses{0};
  for (const std::size_t peer : peers_.ranks()) {
    const Way& way = ways_[peer];
    if (way.presence.is_present && members_.votes(peer)) losses.push_back(way.loss());
  }
  std::ranges::sort(losses);
  const std::size_t half = members_.voters().count() / 2;
  return losses.size() > half ? losses[half] : 0;
}

float Checkup::kept_from_running(Trail::Span span) const {
  const double waiting = share(waiting_s_, span) - kOrdinaryWaiting * share(running_s_, span);
  return std::max(stillness_.share(span), static_cast<float>(waiting));
}

wire::Vitals Checkup::vitals(Trail::Span span) const {
  wire::Vitals vitals;
  // The busiest loop waits the most, so that counts only if it leaves less time than it takes.
  const bool is_short = share(running_s_, span) + 2 * share(waiting_s_, span) >= 1;
  vitals.set_still(is_short ? kept_from_running(span) : stillness_.share(span));
  vitals.set_sync_s(static_cast<float>(syncs_s_.mean(span)));
  vitals.set_loss(loss_);
  vitals.set_absences(static_cast<float>(presence_.absences.sum({kAbsenceSpan})));
  return vitals;
}

void Checkup::describe(wire::NodeStatus& status) const {
  *status.mutable_vitals() = vitals({kVitalsSpan});
  std::vector<Duration> clocks{Duration{}};
  for (const std::size_t peer : peers_.ranks()) {
    const Way& way = ways_[peer];
    if (!way.reading) continue;
    wire::PeerReport& report = *status.add_peers();
    report.set_name(members_.seat(peer).name());
    report.set_round_trip_s(to_seconds(way.reading->round_trip));
    report.set_loss(way.loss());
    report.set_absences(static_cast<float>(way.presence.absences.sum({kAbsenceSpan})));
    report.set_clock_offset_s(to_seconds(way.reading->clock_offset));
    if (way.presence.is_present) clocks.push_back(way.reading->clock_offset);
  }
  // Of two middle clocks, either may be right, so the one nearer to ours counts.
  std::ranges::sort(clocks);
  const Duration median =
      std::clamp(Duration{}, clocks[(clocks.size() - 1) / 2], clocks[clocks.size() / 2]);
  status.set_clock_offset_s(to_seconds(-median));
}

}  // namespace comove::log
