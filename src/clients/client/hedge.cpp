#include "client/hedge.hpp"

#include <algorithm>

namespace comove {
namespace {

constexpr Duration kMinPatience = 5ms;
/// A connection that stays stalled costs the patience again after each such spell.
constexpr Duration kSpell = 100ms;
/// A spell also ends after this many quotes, since copies weigh on a leader that is merely busy.
constexpr std::uint64_t kSpellQuotes = 10'000;
/// The usual wait is a mean over about this many batches.
constexpr int kMemory = 8;

}  // namespace

void Hedge::note_sent(std::uint64_t through, Instant now) {
  if (through <= sent_) return;
  sent_ = through;
  waiting_.push_back({through, now});
}

void Hedge::note_acknowledged(std::uint64_t through, Instant now) {
  if (waiting_.empty() || waiting_.front().through > through) return;
  moved_at_ = now;
  // A change of leader says little of the next receipt, so one long wait counts for little.
  usual_wait_ += (std::min(now - waiting_.front().at, patience()) - usual_wait_) / kMemory;
  while (!waiting_.empty() && waiting_.front().through <= through) waiting_.pop_front();
}

std::optional<Instant> Hedge::due() const {
  if (waiting_.empty()) return std::nullopt;
  // While receipts keep coming, the wait is the leader's, and copies would only add to it.
  return std::max(waiting_.front().at + patience(), moved_at_ + kMinPatience);
}

bool Hedge::is_on(Instant now) {
  if (const auto overdue_at = due(); overdue_at && now >= *overdue_at) {
    on_until_ = now + kSpell;
    on_through_ = sent_ + kSpellQuotes;
  }
  return now < on_until_ && sent_ < on_through_;
}

Duration Hedge::patience() const { return std::max(kMinPatience, 2 * usual_wait_); }

}  // namespace comove
