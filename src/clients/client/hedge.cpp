#include "client/hedge.hpp"

#include <algorithm>

namespace comove {
namespace {

constexpr Duration kMinPatience = 5ms;
/// A question waits behind the quotes on its way, so the leader gets this long for each of them.
constexpr Duration kTimePerQuote = 200ns;
constexpr Duration kMaxSilence = 100ms;
/// The usual wait is a mean over about this many batches.
constexpr int kMemory = 8;

}  // namespace

void Hedge::note_sent(std::uint64_t through, Instant now) {
  if (through <= sent_) return;
  waiting_.push_back({through, now});
  sent_ = through;
}

void Hedge::note_acknowledged(std::uint64_t through, Instant now) {
  if (waiting_.empty() || waiting_.front().through > through) return;
  acknowledged_ = through;
  allow_silence(now);
  if (!is_on()) state_ = State::kCalm;
  // A change of leader says little of the next receipt, so one long wait counts for little.
  if (const Sent& oldest = waiting_.front(); !oldest.is_resent) {
    usual_wait_ += (std::min(now - oldest.at, patience()) - usual_wait_) / kMemory;
  }
  while (!waiting_.empty() && waiting_.front().through <= through) waiting_.pop_front();
}

void Hedge::start_afresh(Instant now) {
  state_ = State::kCalm;
  allow_silence(now);
}

void Hedge::note_spare_answer() {
  if (state_ == State::kAsked) state_ = State::kAnswered;
  if (state_ != State::kAskedAgain) return;
  state_ = State::kOn;
  for (Sent& batch : waiting_) batch.is_resent = true;
}

std::optional<Instant> Hedge::due() const {
  if (waiting_.empty() || (state_ != State::kCalm && state_ != State::kAnswered)) return {};
  return std::max(waiting_.front().at + patience(), trusted_until_);
}

bool Hedge::take_question(Instant now) {
  if (now < due().value_or(Instant::max())) return false;
  state_ = state_ == State::kCalm ? State::kAsked : State::kAskedAgain;
  return true;
}

Duration Hedge::patience() const { return std::max(kMinPatience, usual_wait_ * 3 / 2); }

void Hedge::allow_silence(Instant now) {
  const auto quotes = static_cast<std::int64_t>(sent_ - acknowledged_);
  trusted_until_ = now + std::clamp<Duration>(quotes * kTimePerQuote, kMinPatience, kMaxSilence);
}

}  // namespace comove
