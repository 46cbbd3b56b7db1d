#include "log/membership.hpp"

#include <utility>

#include "base/error.hpp"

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

wire::Roster Membership::with_holder(std::size_t rank, const Replica& holder) const {
  if (seats() == 1) throw Error("a single gateway cannot be changed while it runs");
  if (rank > seats()) throw Error("{} cannot join before those ahead of it", holder.name);
  for (std::size_t other = 0; other < seats(); ++other) {
    if (other == rank || !holds(other, holder)) continue;
    throw Error("{} is already at {}", seat(other).name(), to_string(holder.address));
  }
  wire::Roster next = roster();
  wire::Seat& given =
      rank < seats() ? *next.mutable_seats(static_cast<int>(rank)) : *next.add_seats();
  wire::Seat taken = make_seat(holder.name, holder.address);
  taken.set_generation(given.generation() + 1);
  taken.set_votes(given.votes());
  given = std::move(taken);
  wire::validate(next);
  return next;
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
