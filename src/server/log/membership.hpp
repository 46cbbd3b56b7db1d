#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "log/entry.hpp"
#include "wire/roster.hpp"

namespace comove::log {

/// A set of ranks.
using Voters = std::bitset<wire::kMaxSeats>;

Voters voters_of(const wire::Roster& roster);

/// How a person says that a folder which is a copy lacks nothing.
std::string advice_on_copies();

/// What a replica's disk says of the membership.
struct MembersRecord {
  /// Null if it says nothing.
  SharedRoster roster;
  /// The disk had no log when a peer told it of this one, and it has yet to pass the gate.
  bool is_refilling = false;
  /// If not empty, why this single replica waits to be founded anew.
  std::string halt;
  /// It is from before logs had identities.
  bool predates_lineage = false;
  /// A restored log starts from this disk, which has had no entry since.
  bool awaits_leader = false;
  /// The address at which it last ran with the roster's gateways. Empty before release 0.7.0.
  std::string home;

  bool operator==(const MembersRecord&) const = default;
};

/// Which log this replica keeps, and with whom, as far as this replica knows.
///
/// A disk gets its log from found() or from a peer, and never makes one up. Each change is an entry
/// that holds the whole new roster. It decides who votes from the moment that it is in this
/// replica's log, as Raft requires, but decides addresses only once it is committed. Replicas also
/// tell each other the newest agreed roster, so one that is far behind still finds the rest.
///
/// One process keeps one log. To go over to another, or to halt, it stores that and starts again.
class Membership {
 public:
  /// `record` is what the disk says. Throws Error if that is malformed.
  explicit Membership(const Config& config, MembersRecord record = {});

  /// For a disk with no entry and no checkpoint. If it has only heard of the founders, and the
  /// Config lists none of them, they may have been replaced and not moved. It then has no log.
  void forget_hearsay();

  /// For a disk that has entries. Releases up to 0.4.0 stored no roster, and went by the Config.
  /// Up to 0.5.0 a single replica went on past a loss, which `damaged_through` covers.
  void upgrade(Index damaged_through);
  /// Whether an earlier release was the last to run on this disk.
  bool is_of_earlier_release() const {
    return !record_.roster || record_.roster->format() < wire::kRosterFormat;
  }

  /// Without a log, this is the Config's list.
  const wire::Roster& roster() const { return *roster_; }
  const wire::Lineage& lineage() const { return roster_->lineage(); }
  bool holds_log() const { return lineage().identity() != 0; }
  /// The disk has entries, and does not say of which log. It takes its peers' identity in memory
  /// only, so that no restart makes it one of theirs before Vetting has compared them.
  bool is_nameless() const { return is_nameless_; }
  bool is_refilling() const { return record_.is_refilling; }
  /// The disk is empty or a copy, and so says nothing of where the log ends.
  bool is_disk_lost() const { return is_refilling() || is_copy_; }
  /// The folder is a copy of the one that this replica ran on.
  void note_copy() { is_copy_ = true; }
  /// Why it can take no part until found(), or nothing. Fit for a user.
  std::string obstacle() const;
  /// It is a single replica with no such obstacle.
  bool runs_alone() const { return seats() == 1 && !is_ending() && obstacle().empty(); }

  /// Why the log of `peer` cannot be joined with this one, or nothing. Fit for a user of either.
  std::string objection(const wire::Roster& theirs, std::string_view peer) const;

  /// The roster if it is that of a log with several replicas, and otherwise null. The pointer
  /// changes exactly when the roster does.
  SharedRoster agreed() const { return holds_log() && seats() > 1 ? roster_ : nullptr; }

  /// What the disk should say.
  const MembersRecord& record() const;
  /// The process is to start again once the disk says so.
  bool is_ending() const { return next_.has_value(); }

  std::size_t seats() const { return roster().seats_size(); }
  const wire::Seat& seat(std::size_t rank) const { return roster().seats(static_cast<int>(rank)); }
  /// Of those of `ranks` that have a seat.
  std::vector<std::string> names(Voters ranks) const;

  /// Whether the roster has this process in its seat. One that has not takes no part in the log.
  bool is_seated() const {
    return !retired_ && holds(config_.rank, config_.replicas[config_.rank]);
  }
  bool holds(std::size_t rank, const Replica& replica) const {
    return rank < seats() && address_of(seat(rank)) == replica.address;
  }

  /// It has no seat, its disk is new at this address, and the Config had no gateway in common with
  /// its first roster, as with a backup on other machines. Its callers do not mean those gateways.
  bool is_elsewhere() const { return started_elsewhere_ && !is_seated(); }

  /// No replica that the disk has run with is where the Config has it, as with a copy for a drill.
  bool is_away_from_home() const;

  /// This process has lost a seat in which it took part. Its successor may make promises in its
  /// name, so it can have the seat again only after a restart, and through the gate.
  void retire() { retired_ = true; }
  bool is_seated_again() const {
    return retired_ && holds(config_.rank, config_.replicas[config_.rank]);
  }

  /// Whether the log ends with a change that is not known to be committed.
  bool is_changing() const {
    return change_ && is_ours(change_->roster()) && change_->roster().serial() > roster().serial();
  }
  /// Only while is_changing().
  Index change_index() const { return change_->index(); }

  /// Those whose majority elects and commits.
  Voters voters() const { return voters_of(newest()); }
  bool votes(std::size_t rank) const { return rank < wire::kMaxSeats && voters()[rank]; }

  /// As ReplicatedLog::found(). `is_blank` says that the disk has no entry and no checkpoint.
  void found(const wire::Roster& roster, bool is_blank);

  /// The peers have answered, so a list that came from the Config or from them was no slip, and is
  /// stored.
  void confirm() {
    is_nameless_ = false;
    note_roster();
  }
  bool awaits_leader() const { return record_.awaits_leader; }
  /// An entry has come, and goes to the disk after this news.
  void note_led() { record_.awaits_leader = false; }
  /// The disk has all that this replica may once have promised.
  void note_refilled() { record_.is_refilling = is_copy_ = false; }

  /// Stops a single replica until found().
  void halt(std::string why);

  /// Takes in an agreed roster, which may be an old one. Throws Error if it is malformed, or of
  /// another log.
  void learn(const wire::Roster& roster);

  /// Takes note of a roster that cannot be learnt. If its log has been restored from this one, a
  /// single replica halts, and one that is still empty goes over to it. If it shows that the log
  /// has not moved as the Config made it seem, this replica starts again with it.
  void yield_to(const wire::Roster& foreign, bool is_blank);

  /// These follow the Store's log. The changes of a log that this one was restored from are void.
  void put(const Entry& entry);
  void commit(Index index);
  void reset() { change_.reset(); }

 private:
  const wire::Roster& newest() const { return is_changing() ? change_->roster() : roster(); }
  wire::Lineage lineage_of(const wire::Roster& stored) const;
  bool is_ours(const wire::Roster& roster) const {
    return lineage_of(roster).identity() == lineage().identity();
  }
  /// Whether this replica has inferred a move that it has yet to store, and the same log runs with
  /// another roster, in which one of the Config's replicas has a seat.
  bool disproves_move(const wire::Roster& theirs) const;
  void set_roster(wire::Roster roster, const wire::Lineage& lineage);
  void note_roster();
  std::string own_address() const { return to_string(config_.replicas[config_.rank].address); }
  void adopt(const wire::Roster& roster);

  const Config& config_;
  /// Never null.
  SharedRoster roster_;
  MembersRecord record_;
  std::optional<MembersRecord> next_;
  /// The last change in the log, until it is committed.
  Entry change_;
  bool is_nameless_ = false;
  bool is_copy_ = false;
  bool retired_ = false;
  bool started_elsewhere_ = false;
};

}  // namespace comove::log
