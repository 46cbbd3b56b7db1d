#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "log/entry.hpp"
#include "wire/era.hpp"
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
  /// It is from before logs had identities.
  bool predates_lineage = false;

  bool operator==(const MembersRecord&) const = default;
};

/// Which log this replica keeps, and with whom, as far as this replica knows.
///
/// The first roster comes from the Founding, and the Config's list is only a proposal for that.
/// Each change is an entry that holds the whole new roster. It decides who votes from the moment
/// that it is in this replica's log, as Raft requires, but decides addresses only once it is
/// committed. Replicas also tell each other the newest agreed roster, so one that is far behind
/// still finds the rest.
///
/// An era starts only once every replica has been heard, so one that has committed an entry in it
/// knows every earlier change. What only a disk from before that era knows was undone by a restore.
class Membership {
 public:
  /// Once the disk has been read, it only moves forward.
  enum class Stage {
    /// The roster is the Config's list, and binds nobody.
    kProposed,
    /// The roster is a list of founders that this replica will keep, whatever a later Config says.
    kPromised,
    /// The roster is agreed. Only now may the replica take part.
    kFounded,
  };

  /// `record` is what the disk says. Throws Error if that is malformed.
  explicit Membership(const Config& config, MembersRecord record = {});

  /// Follows the reading of the disk. A single replica goes on with a log that it kept alone.
  /// Entries whose record is lost altogether are taken for those of the log that the peers have.
  void resume(bool has_entries, std::uint64_t lot);

  /// For a disk with no entry. If it says that the log is founded, it may be the only
  /// one that ever knew, and the others may have founded it again since. So it keeps the list as a
  /// promise, and learns the identity anew.
  void unlearn_founding();

  Stage stage() const { return stage_; }
  const wire::Roster& roster() const { return *roster_; }

  /// The log that the disk holds, in any stage. Its identity is 0 if there is none.
  const wire::Lineage& lineage() const { return roster_->lineage(); }
  bool holds_log() const { return lineage().identity() != 0; }
  /// It is a single replica whose disk is empty, or is that of one of several.
  bool awaits_founding() const { return seats() == 1 && stage_ == Stage::kProposed; }
  /// Whether this process has kept the log as a single replica.
  bool has_run_alone() const { return has_run_alone_; }

  /// Why the log of `peer` cannot be joined with this one, or nothing. Fit for a user of either.
  std::string objection(const wire::Lineage& theirs, std::string_view peer) const;
  /// The same for the log of an agreed roster.
  std::string objection(const wire::Roster& roster, std::string_view peer) const;

  /// The roster if several replicas have agreed on it, and otherwise null. The pointer changes
  /// exactly when the roster does.
  SharedRoster agreed() const {
    return stage_ == Stage::kFounded && seats() > 1 ? roster_ : nullptr;
  }

  /// The same with the eras of date(), for telling others. The pointer changes with those too.
  SharedRoster dated() const;
  /// Takes the eras of this replica's term, and of its last committed entry.
  void date(wire::Era term, wire::Era settled);
  bool is_dated_in(wire::Era era) const { return term_era_ == era && settled_era_ == era; }

  /// Whether the teller of a dated roster has not reached an era that this replica has committed
  /// in, and whether it is the other way round.
  bool outdates(const wire::Roster& told) const {
    return agreed() && told.term_era() != 0 && told.term_era() < settled_era_;
  }
  bool is_outdated_by(const wire::Roster& told) const { return term_era_ < told.settled_era(); }
  /// Before this replica takes part: gives up whatever that roster lacks.
  void go_back_to(const wire::Roster& told);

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
  bool is_seated_again() const {
    return retired_ && !has_yielded_ && holds(config_.rank, config_.replicas[config_.rank]);
  }

  /// Whether the log ends with a change that is not known to be committed.
  bool is_changing() const { return change_ && change_->roster().serial() > roster().serial(); }
  /// Only while is_changing().
  Index change_index() const { return change_->index(); }

  /// Those whose majority elects and commits.
  Voters voters() const { return voters_of(is_changing() ? change_->roster() : roster()); }
  bool votes(std::size_t rank) const { return rank < wire::kMaxSeats && voters()[rank]; }

  /// Goes from kProposed to kPromised, and does nothing in a later stage.
  void promise();

  /// A single replica goes to kFounded, with a new log unless it holds one. `lot` is random.
  void found_alone(std::uint64_t lot);

  /// Takes in an agreed roster, which may be an old one. Throws Error if it is malformed, or of
  /// another log.
  void learn(const wire::Roster& roster);

  /// Takes note of a roster that cannot be learnt. If it shows that this single replica has been
  /// running on a copy from before its log grew, the replica stops for good. It also stops if it
  /// shows that this log was founded where the other had gateways before they were replaced.
  void yield_to(const wire::Roster& foreign);

  /// These follow the Store's log.
  void put(const Entry& entry);
  void commit(Index index);
  void reset() { change_.reset(); }

 private:
  wire::Lineage lineage_of(const wire::Roster& agreed) const;
  void hold(const wire::Lineage& lineage);
  /// Keeps the lineage, if there is one.
  void adopt(const wire::Roster& roster);

  const Config& config_;
  Stage stage_ = Stage::kProposed;
  /// Never null.
  SharedRoster roster_;
  MembersRecord record_;
  /// The last change in the log, until it is committed.
  Entry change_;
  wire::Era term_era_ = 0;
  wire::Era settled_era_ = 0;
  /// What dated() last gave, and for which roster.
  mutable SharedRoster dated_;
  mutable SharedRoster undated_;
  bool retired_ = false;
  bool has_yielded_ = false;
  bool has_run_alone_ = false;
};

}  // namespace comove::log
