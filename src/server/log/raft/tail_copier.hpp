#pragma once

#include <array>
#include <cstddef>

#include "log/peers.hpp"
#include "log/raft/core.hpp"
#include "log/storage/reader.hpp"

namespace comove::log {

/// Copies the end of a longer log while nobody leads.
///
/// A replica that has just started votes for nobody whose log is shorter than the longest that it
/// has heard of. If that one is on a disk that cannot store a vote, nobody can be elected until
/// another has the same entries. So they are copied from follower to follower.
///
/// They are only ever added to the end of a log, and acknowledged to nobody. That leaves it a
/// prefix of some leader's, as if that leader's message had come late (tests/model/gate.pml).
class TailCopier {
 public:
  TailCopier(Store& store, Reader& reader, Peers& peers)
      : store_(store), reader_(reader), peers_(peers) {}

  /// Asks the peer for what follows this replica's log, once all of that is on disk.
  void ask(std::size_t peer);
  /// Sends it some of the stored entries after `index`.
  void answer(std::size_t peer, Index index);
  /// Takes them if they continue this replica's log. Throws Error if they are out of order.
  void take(wire::LogAppend& tail, Core& core);

 private:
  void send(std::size_t peer, Position previous, const Entries& entries);

  Store& store_;
  Reader& reader_;
  Peers& peers_;
  /// One for each peer.
  std::array<Handle, wire::kMaxSeats> reads_;
};

}  // namespace comove::log
