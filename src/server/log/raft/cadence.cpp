#include "log/raft/cadence.hpp"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace comove::log {
namespace {

constexpr int kMinPatienceBeats = 3;
constexpr Duration kPeakPeriod = 1s;
constexpr Duration kMemory = 30s;
/// Gaps that come within this time of each other may have one passing cause, such as a backfill.
constexpr Duration kEpisode = 4s;
/// An idle leader withdraws its short patience, and beats for this much longer.
constexpr Duration kWindDown = 500ms;
/// Gaps that were learnt under a light load say nothing of one that is this many times heavier,
/// such as a backfill or the opening of a market. It must also bring this much in a second.
constexpr std::size_t kSurgeRatio = 4;
constexpr std::size_t kMinSurgeBytes = 128 << 10;

}  // namespace

void Cadence::reset() {
  last_entry_.reset();
  answered_at_.clear();
}

void Cadence::note_entry(std::size_t bytes) {
  const Instant now = env_.now();
  if (!is_quick()) {
    quick_since_ = trial_since_ = now;
    tried_bytes_ = untried_bytes_ = 0;
  }
  last_entry_ = now;
  if (now >= second_since_ + 1s) {
    second_since_ = now;
    const bool was_surge = is_surge();
    tried_bytes_ = std::max(untried_bytes_, tried_bytes_ / 10 * 9);
    untried_bytes_ = std::exchange(second_bytes_, 0);
    if (was_surge) tried_bytes_ = untried_bytes_;
  }
  second_bytes_ += bytes;
  if (is_surge()) trial_since_ = now;
}

bool Cadence::is_surge() const {
  return second_bytes_ > std::max(kMinSurgeBytes, kSurgeRatio * tried_bytes_);
}

void Cadence::note_answer(std::size_t peer, std::size_t needed) {
  answered_at_[peer] = env_.now();
  if (needed == 0 || answered_at_.size() < needed) return;
  std::vector<Instant> times;
  times.reserve(answered_at_.size());
  for (const auto& [any, time] : answered_at_) times.push_back(time);
  std::ranges::sort(times, std::greater{});
  const Instant before = std::exchange(majority_at_, times[needed - 1]);
  if (majority_at_ == before) return;
  unanswered_beats_ = 0;
  // For a round trip after the beats begin, the answers are still those to ordinary heartbeats.
  if (is_quick() && before > quick_since_ + config_.election_timeout) learn(majority_at_ - before);
}

bool Cadence::is_quick() const {
  return last_entry_ && env_.now() < *last_entry_ + kIdleAfter + kWindDown;
}

bool Cadence::is_deaf() const {
  return patience() != Duration{} && unanswered_beats_ * beat_period() > patience();
}

Duration Cadence::patience() const {
  const Instant now = env_.now();
  if (!last_entry_ || now >= *last_entry_ + kIdleAfter || now < trial_since_ + config_.trial)
    return {};
  const Duration wanted = std::max(usual_gap_ * 3 / 2, kMinPatienceBeats * beat_period());
  return wanted < config_.election_timeout ? wanted : Duration{};
}

/// A gap is expected again while its episode may be going on, and after that only if another
/// episode had one as long. So one hiccup does not slow the next election for long.
void Cadence::learn(Duration gap) {
  // A longer gap is a fault, which it would have been wrong to wait for.
  if (gap > config_.election_timeout * 2 / 3) return;
  const Instant now = env_.now();
  if (peaks_.empty() || now >= peaks_.back().since + kPeakPeriod) {
    peaks_.push_back({now, gap});
  } else if (gap > peaks_.back().gap) {
    peaks_.back().gap = gap;
  } else {
    return;
  }
  while (peaks_.front().since + kMemory < now) peaks_.pop_front();
  usual_gap_ = {};
  for (const Peak& peak : peaks_) {
    if (now < peak.since + kEpisode) usual_gap_ = std::max(usual_gap_, peak.gap);
    for (const Peak& later : peaks_) {
      if (later.since < peak.since + kEpisode) continue;
      usual_gap_ = std::max(usual_gap_, std::min(peak.gap, later.gap));
    }
  }
}

}  // namespace comove::log
