#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "log/raft/core.hpp"
#include "log/raft/peer_health.hpp"
#include "log/raft/shipper.hpp"

namespace comove::log {

/// Makes a leader's changes of membership, for one reign. libraft would accept any change at any
/// time, so the rules that make one safe are all here:
///
/// 1. A change gives a vote to one seat or takes it from one, so that the majorities before and
///    after it overlap.
/// 2. The leader has committed an entry of its own, which rules out any change that an earlier
///    leader left half made.
/// 3. The last change is committed.
/// 4. Three of the voters that stay, or all if they are fewer, are in good health and have the last
///    change on disk as committed. So the change cannot stop the log, and a replica that has lost
///    its disk hears of the last one from somebody.
/// 5. A new holder starts without a vote, and gets it once it has passed the gate and caught up.
/// 6. A voter is not given up while it has entries that those who stay lack. If it runs, they first
///    check their files, and repair them while it can still help.
///
///     no seat, or a voter --seat()--> a new holder copies the log --promote()--> a voter
class Usher {
 public:
  /// Says what this replica holds.
  using OwnHoldings = std::function<wire::LogHoldings()>;

  /// The reign began with the entry at `reign`. The references outlive this.
  Usher(Env& env, const Config& config, const Store& store, const PeerHealth& health, Core& core,
        const OwnHoldings& own_holdings, Index reign);

  /// Starts to give the seat of `rank`, which may be the next new one, to `holder`. Returns what
  /// that has to wait for, or nothing if it has begun. Throws Error if it can never be done.
  std::string seat(std::size_t rank, const Replica& holder);

  /// Gives a vote to a holder that is ready for it.
  void promote(const std::map<std::size_t, Shipper>& shippers);

  /// What a change that leaves `staying` their votes has to wait for, or nothing.
  std::string obstacle(Voters staying) const;

  /// Whether a change waits for the replicas to check their files.
  bool wants_check() const { return env_.now() < check_lapses_; }

 private:
  /// The end of the log at some moment, for a new holder to reach.
  struct Lap {
    Index goal = 0;
    Instant started;
  };

  /// What must happen before the voter `leaver` can go without loss, or nothing.
  std::string obstacle_to_leaving(std::size_t leaver);
  std::optional<std::size_t> newcomer() const;
  bool is_ready(std::size_t peer) const;
  bool keeps_up(Index acknowledged);
  void submit(wire::Roster roster);

  Env& env_;
  const Config& config_;
  const Store& store_;
  const Membership& members_;
  const PeerHealth& health_;
  Core& core_;
  const OwnHoldings& own_holdings_;
  Index reign_;
  Instant check_lapses_{};
  std::optional<Lap> lap_;
};

}  // namespace comove::log
