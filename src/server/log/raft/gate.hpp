#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "log/membership.hpp"

namespace comove::log {

/// The rejoin gate. A disk that was wiped or restored from an old copy looks like any other, so at
/// every start a replica learns from its peers' answers what it may have promised and forgotten:
/// a term, which it adopts before it takes any part, and a floor. Until its own disk reaches the
/// floor it does not stand, and votes for nobody below it.
///
/// Any of five kinds of evidence gives a floor:
/// - Answers from a majority of ungated replicas, and from the leader of their highest term. That
///   leader holds every committed entry, and answers only once its disk has all that we once
///   acknowledged to it.
/// - Two answers from one boot of every peer, the second asked for after all the first had come.
///   The first ones show that nobody still counts on us for an entry that only we held. The second
///   ones cover all that the peers held at one moment, when one of them had every committed entry.
/// - Answers from the two peers to which we had made a pledge, if both vouch for it (Pledges). They
///   are past the gate, and so can also tell us if our disk is of an abandoned history.
/// - The second kind without one peer, if the two that hold that one's pledge vouch for it in their
///   second answers. They have all that it has promised, or that it counts on us for. Only one may
///   be left out, so that we hear a holder of any pledge of our own.
/// - The first kind without a leader, if at one moment that majority was behind a *fence*: a term
///   above their highest, below which they take no part. No leader that counts on us for a lost
///   entry can then commit more than they have. A fence is kept in memory, so that a replica whose
///   disk is full can take one. So every gate takes over its peers' fences.
///
/// The second holds only while most voters have their disks. If more than half are empty, are
/// copies or hold another log, there is no floor, and the log waits for a person to restore it.
///
/// A peer's checkpoint counts as its log does, since it shows what was committed. If no log goes
/// that far, nobody reaches the floor, and the log waits for a restore too.
///
/// All go by the newest committed roster that any of those peers knows. The majority is of its
/// voters. "Every peer" includes one without a vote, since it may have been given one meanwhile.
class Gate {
 public:
  /// `members` outlives this, and `rank` is this replica's.
  Gate(const Membership& members, std::size_t rank);

  /// Starts the count of answers again, for a newer roster. What has been concluded stays.
  void follow(const wire::Roster& roster);

  /// `next_round` is that of the next poll. Returns true if that poll should go out at once.
  bool hear(std::size_t peer, const wire::LogAnswer& answer, std::uint64_t next_round);

  /// A single replica that holds a log has nobody to ask.
  void waive() { floor_ = kOrigin; }

  /// The peer may have restarted, and lost its disk.
  void forget(std::size_t peer);

  /// Empty until there is evidence enough. Later evidence can lower it, so that a peer that loses
  /// its disk does not leave us waiting for an entry that nobody has.
  const std::optional<Position>& floor() const { return floor_; }

  /// The fence that would give a floor, or 0 if there is a floor or too few have answered.
  Term wanted_fence() const;
  /// This replica's own, or 0. Its term must be raised to that before it takes any further part.
  Term fence() const { return fence_; }
  void raise_fence(Term fence) { fence_ = std::max(fence_, fence); }

  /// By their last answers.
  bool are_most_empty() const;
  /// Whether a checkpoint goes further than every voter's log. The arguments are our Store's.
  bool is_end_lost(Position last, Position end) const;

  /// The highest term heard of.
  Term term() const { return term_; }

  /// The term to start in. If nobody leads and most voters are starting too, their disks may be
  /// older than what the log has been, so it is the first of a new wire::Era. `lot` is random.
  Term first_term(Term stored, std::uint64_t lot) const;

 private:
  struct Peer {
    bool heard = false;
    /// From its last answer.
    bool is_gated = true;
    bool leads = false;
    bool is_empty = false;
    bool is_voteless = false;
    std::uint64_t round = 0;
    Position stored;
    /// The same, or its checkpoint's entry if that comes later.
    Position end;
    /// The circle of our pledge, if it vouches for that.
    Voters vouches_in;
    /// Likewise for the pledge of each replica.
    std::array<Voters, wire::kMaxSeats> vouched_circles;
    /// From its first answer as an ungated replica.
    std::optional<Term> ungated_term;
    /// The first round that was sent after it had been seen behind a fence that is high enough.
    std::optional<std::uint64_t> fenced_from;
  };

  void ask_circle(Voters circle);
  /// Of those that were behind their fences when the poll of that round was sent.
  void ask_fenced(std::uint64_t round);
  /// `absent` is the peer that is left out, or this replica if none is. Returns true if the last of
  /// the first answers has just come.
  bool ask_all_but(std::size_t absent, std::uint64_t next_round);
  bool is_spoken_for(std::size_t absent) const;
  bool is_everyone_but(std::size_t absent, const auto& has) const;
  Position furthest_without(std::size_t absent) const;
  bool is_current(Term leader_term) const;
  void lower_floor(Position floor);

  const Membership& members_;
  std::size_t rank_;
  std::vector<Peer> peers_;
  Voters voters_;
  bool is_vouched_for_ = false;
  Term term_ = 0;
  Term fence_ = 0;
  /// By who is left out: the round from which answers are second ones.
  std::array<std::optional<std::uint64_t>, wire::kMaxSeats> second_rounds_;
  std::optional<Position> floor_;
};

}  // namespace comove::log
