#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "log/entry.hpp"

namespace comove::log {

/// A candidate's votes, which count only once enough voters are known to have held them at the same
/// time. A voter can lose its disk and pass the rejoin gate without hearing from the candidate. If
/// its vote were joined by others after that, it could vote again in the same term and make a
/// second leader. So each voter must answer a poll that was sent after all the votes had come.
class Ballot {
 public:
  explicit Ballot(std::size_t voters) : needed_(voters / 2) {}

  /// `next_round` is that of the next poll. A new term discards the votes of the last.
  void add_vote(Term term, std::size_t peer, std::uint64_t next_round);

  /// The peer may have restarted.
  void forget(std::size_t peer) { votes_.erase(peer); }

  /// Returns the voters once they are enough to win `term`, and until then nobody.
  std::vector<std::size_t> hear(Term term, std::size_t peer, std::uint64_t round);

 private:
  /// The rounds over which a vote is known to have been held.
  struct Held {
    std::uint64_t from = 0;
    std::uint64_t to = 0;
  };

  std::size_t needed_;
  Term term_ = 0;
  std::map<std::size_t, Held> votes_;
};

}  // namespace comove::log
