#include "log/membership.hpp"

#include <utility>

namespace comove::log {

Voters voters_of(const wire::Roster& roster) {
  Voters voters;
  std::size_t rank = 0;
  for (const wire::Seat& seat : roster.seats()) voters[rank++] = seat.votes();
  return voters;
}

Membership::Membership(const Config& config) : config_(config) {
  founders_.set_format(wire::kRosterFormat);
  for (const Replica& replica : config.replicas) {
    wire::Seat& seat = *founders_.add_seats() = make_seat(replica.name, replica.address);
    seat.set_votes(true);
  }
}

void Membership::learn(const wire::Roster& roster) {
  wire::validate(roster);
  wire::Roster merged = agreed_ ? wire::merge(*agreed_, roster) : roster;
  if (!agreed_ || merged.SerializeAsString() != agreed_->SerializeAsString()) {
    agreed_ = std::make_shared<const wire::Roster>(std::move(merged));
  }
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
