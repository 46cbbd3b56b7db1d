#include "log/raft/sync_count.hpp"

#include <algorithm>
#include <functional>

namespace comove::log {

/// A committed entry of the present term shows that this replica's log is the leader's from there
/// on, and that no change of an earlier leader's is half made.
bool SyncCount::is_in_doubt() const {
  return store_.position(store_.committed()).term != store_.term() ||
         store_.members().is_changing() || store_.vote() != store_.stored_vote();
}

void SyncCount::announce() {
  Position newest;
  for (; !awaited_.empty() && awaited_.front() <= store_.stored(); awaited_.pop_front()) {
    newest = awaited_.front();
  }
  if (newest.term == store_.term() && !is_in_doubt()) tell(newest);
}

void SyncCount::count() {
  const Voters voters = store_.members().voters();
  const bool relays = voters.count() / 2 > 1;
  const Position most = *std::ranges::max_element(words_);
  const bool is_news = most.index > store_.committed() || (relays && most > told_);
  if (most.term != store_.term() || !is_news || is_in_doubt()) return;
  const Position own = std::min(store_.stored(), most);
  std::array<Index, wire::kMaxSeats> stored{};
  for (std::size_t rank = 0; rank < stored.size(); ++rank) {
    const Position word = rank == rank_ ? own : words_[rank];
    if (voters[rank] && word.term == store_.term()) stored[rank] = word.index;
  }
  std::ranges::sort(stored, std::greater{});
  store_.commit(std::min(stored[voters.count() / 2], own.index));
  if (relays && own.term == store_.term() && own > told_) tell(own);
}

void SyncCount::tell(Position stored) {
  told_ = stored;
  wire::LogMessage message;
  to_wire(stored, message.mutable_synced()->mutable_stored());
  peers_.send_to_all(message);
}

}  // namespace comove::log
