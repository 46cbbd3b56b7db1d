#include "client/hedge.hpp"

#include <algorithm>

namespace comove {
namespace {

constexpr Duration kMinPatience = 5ms;
/// A connection that stays stalled costs the patience again after each such spell.
constexpr Duration kSpell = 100ms;
/// A spell also ends after this many quotes, since copies weigh on a leader that is merely busy.
constexpr std::uint64_t kSpellQuotes = 10'000;
/// With this many quotes waiting, copies are dear. So receipts must have stopped for longer than a
/// leader takes over a seal or a slow sync, which no other way would hide.
constexpr std::uint64_t kManyQuotes = 5000;
constexpr Duration kPatienceWithMany = 20ms;
/// A receipt that comes this late, with this many quotes still waiting, shows an overloaded log.
/// Copies would add to its work, so they stop until receipts do, for as long again.
constexpr Duration kOverloadWait = 100ms;
constexpr std::uint64_t kOverloadQuotes = 50'000;
/// The usual wait is a mean over about this many batches.
constexpr int kMemory = 8;

}  // namespace

void Hedge::note_sent(std::uint64_t through, Instant now) {
  if (through <= sent_) return;
  waiting_.push_back({through, now, is_in_spell(now)});
  sent_ = through;
}

void Hedge::note_acknowledged(std::uint64_t through, Instant now) {
  if (waiting_.empty() || waiting_.front().through > through) return;
  moved_at_ = now;
  acknowledged_ = through;
  is_overloaded_ = now - waiting_.front().at > kOverloadWait && sent_ > through + kOverloadQuotes;
  if (is_overloaded_) overdue_at_ = {};
  // A change of leader says little of the next receipt, so one long wait counts for little.
  if (const Sent& oldest = waiting_.front(); !oldest.is_resent) {
    usual_wait_ += (std::min(now - oldest.at, patience()) - usual_wait_) / kMemory;
  }
  while (!waiting_.empty() && waiting_.front().through <= through) waiting_.pop_front();
}

std::optional<Instant> Hedge::due() const {
  if (waiting_.empty()) return std::nullopt;
  // While receipts keep coming, the wait is the leader's, and copies would only add to it.
  Duration silence = sent_ - acknowledged_ > kManyQuotes ? kPatienceWithMany : kMinPatience;
  if (is_overloaded_) silence = kOverloadWait;
  return std::max(waiting_.front().at + patience(), moved_at_ + silence);
}

bool Hedge::is_on(Instant now) {
  if (const auto time = due(); time && now >= *time) {
    if (!is_in_spell(now)) {
      for (Sent& batch : waiting_) batch.is_resent = !batch.by_both;
    }
    overdue_at_ = now;
    overdue_sent_ = sent_;
  }
  return is_in_spell(now);
}

/// A spell outlasts the backlog that began it, so that the usual wait is learnt from calm times.
bool Hedge::is_in_spell(Instant now) const {
  if (now < overdue_at_ + 2 * patience()) return true;
  return now < overdue_at_ + kSpell && sent_ < overdue_sent_ + kSpellQuotes;
}

Duration Hedge::patience() const { return std::max(kMinPatience, 2 * usual_wait_); }

}  // namespace comove
