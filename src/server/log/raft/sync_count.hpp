#pragma once

#include <array>
#include <cstddef>
#include <deque>

#include "log/peers.hpp"
#include "log/storage/store.hpp"

namespace comove::log {

/// Lets a follower see that an urgent entry is on a majority of the disks, without waiting for the
/// leader to hear that and say so.
///
/// The leader says when its own disk has the entry. Of three voters, that word and a follower's
/// own disk are a majority. Where they are not, a follower that has both passes the word on.
///
/// It is the leader's rule for committing, counted elsewhere. docs/storage.md has the argument:
/// - Every word, the entry and the counter are of one term.
/// - Only voters that are past the rejoin gate speak or count, and not while the roster changes.
/// - A word dies with the link that brought it, since its sender may since have lost its disk.
/// - Nobody vouches for more than the leader's disk has, because a replica that rejoins may take
///   its floor from the leader alone.
class SyncCount {
 public:
  SyncCount(Store& store, Peers& peers, std::size_t rank)
      : store_(store), peers_(peers), rank_(rank) {}

  /// For the leader: notes an urgent entry, and tells the others once such entries are stored.
  void await(Position entry) { awaited_.push_back(entry); }
  void announce();

  void hear(std::size_t peer, const wire::LogSynced& word) {
    words_[peer] = from_wire(word.stored());
  }
  void forget(std::size_t peer) { words_[peer] = {}; }
  void forget_all() { words_ = {}; }

  /// For a follower that votes and is past the gate: commits what a majority has.
  void count();

  /// The most that this replica has vouched for.
  Position told() const { return told_; }

 private:
  bool is_in_doubt() const;
  void tell(Position stored);

  Store& store_;
  Peers& peers_;
  std::size_t rank_;
  std::deque<Position> awaited_;
  std::array<Position, wire::kMaxSeats> words_{};
  Position told_;
};

}  // namespace comove::log
