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

/// What a replica's disk says of the membership.
struct MembersRecord {
  /// Null if it says nothing.
  SharedRoster roster;
  /// The roster is only promised, and may never be founded.
  bool is_promise = false;

  bool operator==(const MembersRecord&) const = default;
};

/// Who keeps the log, as far as this replica knows.
///
/// The first roster comes from the Founding, and the Config's list is only a proposal for that.
/// Each change is an entry that holds the whole new roster. It decides who votes from the moment
/// that it is in this replica's log, as Raft requires, but decides addresses only once it is
/// committed. Replicas also tell each other the newest agreed roster, so one that is far behind
/// still finds the rest.
class Membership {
 public:
  /// It only moves forward.
  enum class Stage {
    /// The roster is the Config's list, and binds nobody.
    kProposed,
    /// The roster is a list of founders that this replica will keep, whatever a later Config says.
    kPromised,
    /// The roster is agreed. Only now may the replica take part. A single one starts here.
    kFounded,
  };

  /// `record` is what the disk says. Throws Error if that is malformed.
  explicit Membership(const Config& config, MembersRecord record = {});

  Stage stage() const { return stage_; }
  const wire::Roster& roster() const { return *roster_; }

  /// The roster if several replicas have agreed on it, and otherwise null. The pointer changes
  /// exactly when the roster does.
  SharedRoster agreed() const {
    return stage_ == Stage::kFounded && seats() > 1 ? roster_ : nullptr;
  }

  /// What the disk should say.
  const MembersRecord& record() const { return record_; }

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

  /// Goes from kProposed to kPromised, and does nothing in a later stage.
  void promise();

  /// Takes in an agreed roster, which may be an old one. Throws Error if it is malformed.
  void learn(const wire::Roster& roster);

  /// These follow the Store's log.
  void put(const Entry& entry);
  void commit(Index index);
  void reset() { change_.reset(); }

 private:
  const Config& config_;
  Stage stage_ = Stage::kProposed;
  /// Never null.
  SharedRoster roster_;
  MembersRecord record_;
  /// The last change in the log, until it is committed.
  Entry change_;
  bool retired_ = false;
};

}  // namespace comove::log
