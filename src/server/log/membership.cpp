#include "log/membership.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/random.hpp"
#include "log/storage/birthmark.hpp"

namespace comove::log {
namespace {

SharedRoster share(wire::Roster roster) {
  return std::make_shared<const wire::Roster>(std::move(roster));
}

/// Whether a log that was never changed is being started with none of its replicas where they were,
/// as on other ports. No change makes such a file, and the two lists have no process in common.
bool has_moved(const wire::Roster& stored, const wire::Roster& listed) {
  return !wire::was_changed(stored) &&
         std::ranges::equal(stored.seats(), listed.seats(), std::not_fn(wire::is_same_holder));
}

/// That of a log which was stored without one. Every replica works it out alone, and a backup gets
/// the same. A single replica's may be a second log that an earlier release founded beside that of
/// several.
wire::Lineage inherited_lineage(const Config& config, bool is_alone) {
  wire::LogIdentity identity = is_alone ? 1 : 0;
  for (const unsigned char byte : config.cluster_id) identity = mix(identity ^ byte);
  wire::Lineage lineage;
  lineage.set_identity(identity | 1);
  return lineage;
}

}  // namespace

wire::Roster first_roster(const Config& config, wire::LogIdentity identity) {
  wire::Roster roster;
  roster.set_format(wire::kRosterFormat);
  for (const Replica& replica : config.replicas) {
    (*roster.add_seats() = make_seat(replica.name, replica.address)).set_votes(true);
  }
  if (identity != 0) roster.mutable_lineage()->set_identity(identity);
  return roster;
}

Voters voters_of(const wire::Roster& roster) {
  Voters voters;
  std::size_t rank = 0;
  for (const wire::Seat& seat : roster.seats()) voters[rank++] = seat.votes();
  return voters;
}

std::string advice_on_copies() {
  return fmt::format(
      "a folder that was only moved counts again if you delete its file `{}` and restart",
      kBirthmarkFile);
}

Membership::Membership(const Config& config, MembersRecord record)
    : config_(config), roster_(share(first_roster(config, 0))), record_(std::move(record)) {
  if (!record_.roster) return;
  const wire::Roster& stored = *record_.roster;
  wire::validate(stored);
  wire::Roster placed = stored;
  if (has_moved(stored, roster())) *placed.mutable_seats() = roster().seats();
  // A file of one replica is not the one that a replaced replica had.
  const bool is_at_home = record_.home == own_address() && config.replicas.size() > 1;
  started_elsewhere_ = !is_at_home && !share_a_holder(placed, roster());
  set_roster(std::move(placed), lineage_of(stored));
  if (roster().SerializeAsString() == stored.SerializeAsString()) roster_ = record_.roster;
}

void Membership::forget_hearsay() {
  wire::Roster listed = first_roster(config_, 0);
  if (!record_.roster || !is_refilling() || !has_moved(*record_.roster, listed)) return;
  roster_ = share(std::move(listed));
  record_ = {};
}

void Membership::upgrade(Index damaged_through) {
  is_nameless_ = !holds_log() && !record_.predates_lineage;
  if (!is_of_earlier_release() || is_nameless_) return;
  wire::Lineage ours = holds_log() ? lineage() : inherited_lineage(config_, seats() == 1);
  // Several replicas must come to the same number alone, and none of them halts by it.
  ours.set_damaged_through(seats() == 1 ? damaged_through : std::min<Index>(damaged_through, 1));
  set_roster(roster(), ours);
}

const MembersRecord& Membership::record() const {
  static const MembersRecord kNone;
  if (next_) return *next_;
  return is_nameless_ ? kNone : record_;
}

wire::Lineage Membership::lineage_of(const wire::Roster& stored) const {
  return stored.has_lineage() ? stored.lineage() : inherited_lineage(config_, false);
}

void Membership::set_roster(wire::Roster roster, const wire::Lineage& lineage) {
  roster.set_format(wire::kRosterFormat);
  *roster.mutable_lineage() = lineage;
  roster_ = share(std::move(roster));
}

void Membership::note_roster() {
  record_ = {.roster = roster_,
             .is_refilling = is_refilling(),
             .awaits_leader = awaits_leader(),
             .home = is_elsewhere() ? record_.home : own_address()};
}

std::vector<std::string> Membership::names(Voters ranks) const {
  std::vector<std::string> names;
  for (std::size_t rank = 0; rank < seats(); ++rank) {
    if (ranks[rank]) names.push_back(seat(rank).name());
  }
  return names;
}

std::string Membership::obstacle() const {
  if (!holds_log()) return "its folder has no log";
  if (seats() == 1 && config_.replicas.size() > 1) return "its folder is that of a single gateway";
  if (seats() == 1 && is_copy_ && record_.halt.empty()) {
    return "its folder is a copy, which may lack later quotes; " + advice_on_copies();
  }
  return record_.halt;
}

std::string Membership::objection(const wire::Roster& theirs, std::string_view peer) const {
  if (!holds_log() || (is_ours(theirs) && wire::have_same_founders(roster(), theirs))) return {};
  const std::string& self = config_.replicas[config_.rank].name;
  const std::string ours = wire::format_identity(lineage().identity());
  if (is_ours(theirs)) {
    return fmt::format("{} and {} keep copies of log {} that began with different gateways", self,
                       peer, ours);
  }
  const auto note = [](const wire::Lineage& log, const wire::Lineage& other) {
    return wire::descends_from(log, other.identity()) ? " (restored from the other)" : "";
  };
  return fmt::format(
      "{} keeps log {}{}, but {} keeps another log, {}{}; move away the folder of the one that is "
      "not wanted, and start that gateway empty",
      self, ours, note(lineage(), theirs.lineage()), peer,
      wire::format_identity(lineage_of(theirs).identity()), note(theirs.lineage(), lineage()));
}

void Membership::found(const wire::Roster& roster, bool is_blank) {
  wire::validate(roster);
  const Replica& self = config_.replicas[config_.rank];
  if (roster.lineage().identity() == 0 || std::cmp_less_equal(roster.seats_size(), config_.rank) ||
      address_of(roster.seats(static_cast<int>(config_.rank))) != self.address) {
    throw Error("{} at {} has no seat in that log", self.name, to_string(self.address));
  }
  if (is_ending()) return;
  if (is_ours(roster) && !is_nameless_) {
    // A restore has prepared the folder, or a peer has been quicker to tell it of the log.
    if (awaits_leader()) record_.halt.clear();
    return note_refilled();
  }
  // Of two commands at once, the one that reaches the first replica first decides for both.
  const bool is_rival = config_.rank == 0 && roster.lineage().ancestors().empty() &&
                        std::ranges::equal(roster.seats(), roster_->seats(), wire::is_same_holder);
  if (is_rival && obstacle().empty() && !is_refilling()) return;
  if (!is_blank && (is_nameless_ || !wire::descends_from(roster.lineage(), lineage().identity()))) {
    throw Error("{}{}", wire::kAnotherLog,
                is_nameless_ ? self.name + " has entries" : objection(roster, "the command"));
  }
  spdlog::info("log: {} is founded", wire::format_identity(roster.lineage().identity()));
  if (holds_log()) {
    next_ = MembersRecord{.roster = share(roster), .awaits_leader = !is_blank};
  } else {
    roster_ = share(roster);
    confirm();
  }
}

bool Membership::is_away_from_home() const {
  return record_.roster && !wire::share_a_holder(*record_.roster, first_roster(config_, 0));
}

void Membership::halt(std::string why) {
  if (seats() > 1 || !holds_log() || is_ending() || !record_.halt.empty()) return;
  next_ =
      MembersRecord{.roster = roster_, .halt = std::move(why), .awaits_leader = awaits_leader()};
}

void Membership::learn(const wire::Roster& roster) {
  wire::validate(roster);
  if (roster.seats_size() == 1) throw Error("a single gateway has no peers");
  if (const std::string why = objection(roster, "the list given"); !why.empty()) {
    throw Error("{}{}", wire::kAnotherLog, why);
  }
  if (holds_log()) return adopt(roster);
  started_elsewhere_ = !share_a_holder(roster, first_roster(config_, 0));
  set_roster(roster, lineage_of(roster));
  record_ = {.roster = roster_, .is_refilling = true};
}

bool Membership::disproves_move(const wire::Roster& theirs) const {
  // One that was never changed may be only what a peer has inferred from a wrong file.
  return record_.roster && has_moved(*record_.roster, roster()) && is_ours(theirs) &&
         wire::was_changed(theirs) && theirs.seats_size() > 1 && share_a_holder(theirs, roster());
}

void Membership::yield_to(const wire::Roster& foreign, bool is_blank) {
  wire::validate(foreign);
  if (!is_ending() && disproves_move(foreign)) {
    spdlog::warn(
        "log: the gateways have not all moved, as one in the cluster file still has a seat");
    next_ = record_;
    next_->roster = share(foreign);
  }
  if (is_ending() || !wire::may_succeed(foreign.lineage(), lineage())) return;
  if (is_blank && is_refilling() && wire::descends_from(foreign.lineage(), lineage().identity())) {
    next_ = MembersRecord{.roster = share(foreign), .is_refilling = true};
  }
  halt(fmt::format("its log has been restored as log {}, which has more gateways",
                   wire::format_identity(foreign.lineage().identity())));
}

void Membership::adopt(const wire::Roster& roster) {
  if (!wire::lacks(*roster_, roster)) return;
  set_roster(wire::merge(*roster_, roster), lineage());
  note_roster();
}

void Membership::put(const Entry& entry) {
  if (change_ && change_->index() >= entry->index()) change_.reset();
  // Release 0.6.0 logged its excuses as changes that moved no seat. Their addresses may be old.
  if (!wire::was_changed(entry->roster())) return;
  wire::validate(entry->roster());
  // No leader starts a change before the last one is committed.
  commit(entry->index());
  change_ = entry;
}

void Membership::commit(Index index) {
  if (!change_ || change_->index() > index) return;
  const Entry change = std::exchange(change_, nullptr);
  if (is_ours(change->roster())) adopt(change->roster());
}

}  // namespace comove::log
