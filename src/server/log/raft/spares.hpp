#pragma once

#include <cstddef>
#include <map>

#include "log/membership.hpp"
#include "log/raft/shipper.hpp"

namespace comove::log {

/// Decides which followers may put off their syncs.
///
/// A commit needs only a majority's disks, and a sync costs a follower most of its wake-ups. So
/// while batches are frequent, and each is committed before the next leaves, all but the quickest
/// majority are *spares*: they get every batch at once, and sync several together. Nothing counts
/// for a commit until it is synced, so a spare is only a follower with a slow disk. One batch that
/// is not committed in time has them all sync at once again, and so does an entry that screens wait
/// for.
class Spares {
 public:
  Spares(const Env& env, const Store& store, const Cadence& cadence)
      : env_(env), store_(store), cadence_(cadence) {}

  /// The next batch has an urgent entry.
  void hurry() { is_urgent_ = true; }

  /// Call it before entries are shipped. Says for each follower whether it is a spare for those.
  Voters choose(const std::map<std::size_t, Shipper>& shippers);

 private:
  const Env& env_;
  const Store& store_;
  const Cadence& cadence_;
  /// The end of the last batch, and when it left.
  Index shipped_ = 0;
  Instant shipped_at_;
  Instant distrusts_until_;
  bool is_urgent_ = false;
};

}  // namespace comove::log
