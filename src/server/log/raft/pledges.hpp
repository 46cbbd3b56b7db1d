#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "log/storage/store.hpp"

namespace comove::log {

/// Lets a replica pass the Gate on the word of two peers. It pledges to those two, who are its
/// *circle* with it, that it follows, votes for and counts nobody else. Whatever it then promises
/// and forgets, one of them knows.
///
/// 1. A replica is bound from before it sends the pledge, until one of the two says that it does
///    not hold it. Either can release it, since a gate needs both.
/// 2. A replica that starts is bound by what its peers hold from its earlier boots.
/// 3. A holder vouches for a pledge once its own disk covers what was promised before it. It also
/// does
///    so at the gates of the rest, which can then do without the pledger.
/// 4. So an outsider may have lost its disk and rejoined, unknown to a replica that was bound. That
///    replica counts its acknowledgements only once it has answered a poll from after the release.
///
/// Pledges travel in polls and are kept only in memory. A holder that restarts has forgotten, which
/// is a release, until the next poll. The Excuser decides when to pledge, and safety does not
/// depend on that. tests/model/gate.pml checks the rules.
class Pledges {
 public:
  /// `store` outlives this, and `rank` is this replica's.
  Pledges(const Store& store, std::size_t rank) : store_(store), rank_(rank) {}

  /// Those to whom this replica may make promises, and whose promises it may count.
  Voters company() const;
  bool is_bound() const { return !company().all(); }
  /// Whether it is bound by a pledge that it has withdrawn, or by one of an earlier boot.
  bool awaits_release() const { return is_bound() && (!own_ || own_->circle() == 0); }
  /// Whether `peer` is left out by a pledge of any of `pledgers` that is not known to be withdrawn:
  /// this replica's own, or one that it holds.
  bool leave_out(std::size_t peer, Voters pledgers) const;
  /// Whether an acknowledgement that comes now may be counted.
  bool trusts(std::size_t peer) const { return company()[peer] && !excused_in_round_[peer]; }

  /// Only while it is past the gate, and not bound.
  void make(Voters circle);
  /// Asks to be released, from the poll of `next_round` on. False if it has asked already.
  bool withdraw(std::uint64_t next_round);

  /// Before this replica takes part: a peer that has denied holding its pledge may have been
  /// replaced by one that holds it.
  void forget_denials();

  /// The circle, if by their last answers both of the others vouch. Otherwise nobody.
  Voters vouched_circle() const;

  /// This replica's own pledge: what its polls say, and what the answers say of it.
  void fill(wire::LogPoll& poll);
  void hear(std::size_t peer, const wire::LogAnswer& answer);

  /// A peer's pledge. `can_vouch` says that this disk has all that the peer may have promised us.
  void hear(std::size_t peer, const wire::LogPoll& poll);
  void fill(std::size_t peer, wire::LogAnswer& answer, bool can_vouch) const;
  /// Tells a gate of all the pledges that this replica vouches for. Only while its disk has all
  /// that anybody may have promised it.
  void speak_for_pledgers(wire::LogAnswer& answer) const;

 private:
  /// What a peer last said of this replica's pledge.
  struct Receipt {
    wire::LogPledge pledge;
    bool vouches = false;
  };

  bool is_true_of_both(Voters circle, const auto& test) const;
  void take_up(Voters circle);

  const Store& store_;
  std::size_t rank_;
  /// Empty while this boot leaves it to the last one. It has no circle once it is withdrawn.
  std::optional<wire::LogPledge> own_;
  /// The circle of `own_`, which stays after a withdrawal until the release.
  Voters circle_;
  std::uint64_t withdrawn_in_round_ = 0;
  /// Of the last poll.
  std::uint64_t round_ = 0;
  /// The last in which each peer was outside the company, until it has answered a later one.
  std::array<std::optional<std::uint64_t>, wire::kMaxSeats> excused_in_round_;
  std::array<std::optional<Receipt>, wire::kMaxSeats> receipts_;
  std::array<wire::LogPledge, wire::kMaxSeats> held_;
};

/// The pledger and its two holders.
inline constexpr std::size_t kCircleSize = 3;

inline Voters circle_of(const wire::LogPledge& pledge) { return pledge.circle(); }

}  // namespace comove::log
