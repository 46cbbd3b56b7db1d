#include "log/raft/vetting.hpp"

#include <algorithm>

namespace comove::log {
namespace {

/// A restore writes entries anew up to its checkpoint. Only a replica that has that knows their
/// eras.
bool has_parted(const Store& store, const Eras& theirs, Index index) {
  return differ_at(store.eras(), theirs, index) &&
         (index > store.members().lineage().damaged_through() || index > store.filling_to());
}

}  // namespace

void Vetting::hear(std::size_t peer, const wire::LogAnswer& answer) {
  // Raft overwrites entries that are not committed, unless they would win it an election.
  const bool would_win = store_.last() > from_wire(answer.stored());
  const Index ours = std::max(store_.settled(), would_win ? store_.last().index : 0);
  const Index theirs = std::max(answer.settled(), is_nameless_ ? answer.stored().index() : 0);
  const Index common = std::min(theirs, ours);
  opponents_[peer] = has_parted(store_, answer.eras(), common);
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
  is_abandoned_ = is_abandoned_ || has_parted(store_, append.eras(), store_.settled());
}

}  // namespace comove::log
