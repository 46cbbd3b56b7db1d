#include "log/membership.hpp"

#include <algorithm>
#include <utility>

namespace comove::log {
namespace {

wire::Roster list_founders(const Config& config) {
  wire::Roster founders;
  founders.set_format(wire::kRosterFormat);
  for (const Replica& replica : config.replicas) {
    wire::Seat& seat = *founders.add_seats() = make_seat(replica.name, replica.address);
    seat.set_votes(true);
  }
  return founders;
}

/// Whether a log that was never changed is being started with none of its replicas where they were,
/// as from a backup or on other ports. It is then founded anew. No change makes such a file, and
/// the two lists have no process in common that could serve both.
bool has_moved(const wire::Roster& stored, const wire::Roster& listed) {
  const auto differ = [](const auto& a, const auto& b) { return !wire::is_same_holder(a, b); };
  const auto [ours, theirs] = std::ranges::mismatch(stored.seats(), listed.seats(), differ);
  return !wire::was_changed(stored) &&
         (ours == stored.seats().end() || theirs == listed.seats().end());
}

}  // namespace

Voters voters_of(const wire::Roster& roster) {
  Voters voters;
  std::size_t rank = 0;
  for (const wire::Seat& seat : roster.seats()) voters[rank++] = seat.votes();
  return voters;
}

Membership::Membership(const Config& config, MembersRecord record)
    : config_(config),
      roster_(std::make_shared<const wire::Roster>(list_founders(config))),
      record_(std::move(record)) {
  if (record_.roster) wire::validate(*record_.roster);
  if (record_.roster && !has_moved(*record_.roster, *roster_)) {
    roster_ = record_.roster;
    stage_ = record_.is_promise ? Stage::kPromised : Stage::kFounded;
  } else if (seats() == 1) {
    stage_ = Stage::kFounded;
  }
}

void Membership::promise() {
  if (stage_ != Stage::kProposed) return;
  stage_ = Stage::kPromised;
  record_ = {.roster = roster_, .is_promise = true};
}

void Membership::learn(const wire::Roster& roster) {
  wire::validate(roster);
  wire::Roster merged = agreed() ? wire::merge(*roster_, roster) : roster;
  if (agreed() && merged.SerializeAsString() == roster_->SerializeAsString()) return;
  stage_ = Stage::kFounded;
  roster_ = std::make_shared<const wire::Roster>(std::move(merged));
  record_ = {.roster = roster_};
}

void Membership::put(const Entry& entry) {
  if (change_ && change_->index() >= entry->index()) change_.reset();
  if (!entry->has_roster()) return;
  wire::validate(entry->roster());
  // No leader starts a change before the last one is committed.
  commit(entry->index());
  change_ = entry;
}

void Membership::commit(Index index) {
  if (change_ && change_->index() <= index) learn(std::exchange(change_, nullptr)->roster());
}

}  // namespace comove::log
