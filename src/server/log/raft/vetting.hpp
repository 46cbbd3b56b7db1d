#pragma once

#include <cstddef>

#include "log/storage/store.hpp"

namespace comove::log {

/// Finds out whether this replica's disk is of a history that the log has abandoned, as when every
/// disk has been put back to an older copy. Raft would take its word for what is committed.
///
/// A leader's word is enough, and comes with its first message. But such a disk could be elected
/// itself if it has drawn the higher era. So answers at the gate count too: of one
/// replica that is past it, or of a majority.
class Vetting {
 public:
  /// `store` outlives this.
  explicit Vetting(const Store& store) : store_(store) {}

  /// Only while this replica is gated.
  void hear(std::size_t peer, const wire::LogAnswer& answer);
  void hear(const wire::LogAppend& append);

  /// Whether the change that made this roster was lost in a restore.
  bool is_undone(const wire::Roster& roster) const;

  /// Whether the peer is past the gate, and has entries of the same era as far as this disk has
  /// committed any.
  bool is_shared_with(std::size_t peer) const { return sharers_[peer]; }

  /// The peer may have restarted with another disk.
  void forget(std::size_t peer) {
    opponents_.reset(peer);
    sharers_.reset(peer);
  }

  /// It never turns false again.
  bool is_abandoned() const { return is_abandoned_; }

 private:
  const Store& store_;
  /// Those that have committed other entries than this replica has.
  Voters opponents_;
  Voters sharers_;
  bool is_abandoned_ = false;
};

}  // namespace comove::log
