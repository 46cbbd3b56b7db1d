#include "log/raft/ballot.hpp"

#include <utility>

namespace comove::log {

void Ballot::add_vote(Term term, std::size_t peer, std::uint64_t next_round) {
  if (std::exchange(term_, term) != term) {
    votes_.clear();
  }
  votes_.try_emplace(peer, Held{.from = next_round});
}

std::vector<std::size_t> Ballot::hear(Term term, std::size_t peer, std::uint64_t round) {
  if (term != term_ || !votes_.contains(peer)) {
    return {};
  }
  votes_[peer].to = round;
  std::vector<std::size_t> voters;
  for (const auto& [voter, held] : votes_) {
    if (held.from <= round && round <= held.to) {
      voters.push_back(voter);
    }
  }
  if (voters.size() < needed_) {
    return {};
  }
  votes_.clear();
  return voters;
}

}  // namespace comove::log
