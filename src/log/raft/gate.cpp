#include "log/raft/gate.hpp"

#include <algorithm>

namespace comove::log {

Gate::Gate(std::size_t replicas) : peers_(replicas) {}

bool Gate::hear(std::size_t peer, const wire::LogAnswer& answer, std::uint64_t next_round) {
  const Position stored = from_wire(answer.stored());
  Peer& from = peers_[peer];
  from.heard = true;
  term_ = std::max(term_, answer.term());
  if (!answer.gated() && !from.ungated_term) {
    from.ungated_term = answer.term();
  }
  if (answer.leader() && !leader_floor_ && is_current(answer.term())) {
    leader_floor_ = stored;
  }
  if (second_round_ && answer.round() >= *second_round_) {
    from.lowest = std::min(from.lowest.value_or(stored), stored);
  }
  const auto heard = static_cast<std::size_t>(std::ranges::count(peers_, true, &Peer::heard));
  if (!second_round_ && heard + 1 == peers_.size()) {
    second_round_ = next_round;
    return true;
  }
  return false;
}

bool Gate::is_current(Term leader_term) const {
  const auto witnesses = std::ranges::count_if(peers_, [&](const Peer& peer) {
    return peer.ungated_term && *peer.ungated_term <= leader_term;
  });
  return static_cast<std::size_t>(witnesses) > peers_.size() / 2;
}

std::optional<Position> Gate::floor() const {
  Position highest = kOrigin;
  std::size_t counted = 0;
  for (const Peer& peer : peers_) {
    counted += peer.lowest ? 1 : 0;
    highest = std::max(highest, peer.lowest.value_or(kOrigin));
  }
  if (counted + 1 < peers_.size()) {
    return leader_floor_;
  }
  return std::min(highest, leader_floor_.value_or(highest));
}

}  // namespace comove::log
