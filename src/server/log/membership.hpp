#pragma once

#include <bitset>
#include <cstddef>
#include <memory>

#include "log/entry.hpp"
#include "wire/roster.hpp"

namespace comove::log {

/// A set of ranks.
using Voters = std::bitset<wire::kMaxSeats>;

Voters voters_of(const wire::Roster& roster);

/// Who keeps the log, as far as this replica knows.
///
/// Until the first change, the replicas are the founders that the Config lists. Each change is an
/// entry that holds the whole new roster. It decides who votes from the moment that it is in this
/// replica's log, as Raft requires, but decides addresses only once it is committed. Replicas also
/// tell each other the newest committed roster, so one that is far behind still finds the rest.
class Membership {
 public:
  explicit Membership(const Config& config);

  /// The newest roster that is known to be committed, or else the founders.
  const wire::Roster& roster() const { return agreed_ ? *agreed_ : founders_; }

  /// The same, but null for the founders. The pointer changes exactly when the roster does.
  const SharedRoster& agreed() const { return agreed_; }

  std::size_t seats() const { return roster().seats_size(); }
  const wire::Seat& seat(std::size_t rank) const { return roster().seats(static_cast<int>(rank)); }

  /// Whether the roster has this process in its seat. One that has not takes no part in the log.
  bool is_seated() const {
    return !retired_ && holds(config_.rank, config_.replicas[config_.rank]);
  }
  bool holds(std::size_t rank, const Replica& replica) const {
    return rank < seats() && address_of(seat(rank)) == replica.address;
  }

  /// This process has lost a seat in which it took part. Its successor may make promises in its
  /// name, so it can have the seat again only after a restart, and through the gate.
  void retire() { retired_ = true; }

  /// Whether the log ends with a change that is not known to be committed.
  bool is_changing() const { return change_ && change_->roster().serial() > roster().serial(); }
  /// Only while is_changing().
  Index change_index() const { return change_->index(); }

  /// Those whose majority elects and commits.
  Voters voters() const { return voters_of(is_changing() ? change_->roster() : roster()); }
  bool votes(std::size_t rank) const { return rank < wire::kMaxSeats && voters()[rank]; }

  /// Takes in a committed roster, which may be an old one. Throws Error if it is malformed.
  void learn(const wire::Roster& roster);

  /// These follow the Store's log.
  void put(const Entry& entry);
  void commit(Index index);
  void reset() { change_.reset(); }

 private:
  const Config& config_;
  wire::Roster founders_;
  SharedRoster agreed_;
  /// The last change in the log, until it is committed.
  Entry change_;
  bool retired_ = false;
};

}  // namespace comove::log
