#include "log/raft/vetting.hpp"

#include <algorithm>

namespace comove::log {

void Vetting::hear(std::size_t peer, const wire::LogAnswer& answer) {
  // Raft overwrites entries that are not committed, unless they would win it an election.
  const bool would_win = store_.last() > from_wire(answer.stored());
  const Index ours = std::max(store_.settled(), would_win ? store_.last().index : 0);
  // If the disk does not say which log it is of, only its eras can.
  const Index theirs =
      std::max(answer.settled(), store_.members().is_nameless() ? answer.stored().index() : 0);
  const Index common = std::min(theirs, ours);
  opponents_[peer] = differ_at(store_.eras(), answer.eras(), common);
  const wire::Era era = era_at(store_.eras(), store_.settled());
  sharers_[peer] = !answer.gated() && !store_.members().is_nameless() && era != 0 &&
                   answer.stored().index() >= store_.settled() &&
                   era_at(answer.eras(), store_.settled()) == era;
  const Voters voters = store_.members().voters();
  is_abandoned_ = is_abandoned_ || (opponents_[peer] && !answer.gated()) ||
                  (opponents_ & voters).count() > voters.count() / 2;
}

bool Vetting::is_undone(const wire::Roster& roster) const {
  const wire::LogPlace& change = roster.changed_at();
  return era_at(store_.eras(), std::min(change.index(), store_.settled())) > change.era();
}

void Vetting::hear(const wire::LogAppend& append) {
  if (append.eras().empty() || append.term() < store_.term()) return;
  is_abandoned_ = is_abandoned_ || differ_at(store_.eras(), append.eras(), store_.settled());
}

}  // namespace comove::log
