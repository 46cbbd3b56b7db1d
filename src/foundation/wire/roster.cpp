#include "wire/roster.hpp"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "wire/settings.hpp"

namespace comove::wire {
namespace {

constexpr std::size_t kMaxHostBytes = 253;
constexpr int kMaxFormerHolders = 3;

bool is_sound(const Seat& seat) {
  return is_name(seat.name()) && !seat.host().empty() && seat.host().size() <= kMaxHostBytes &&
         seat.port() != 0 && std::in_range<std::uint16_t>(seat.port());
}

/// The address breaks a tie between stand-ins, so that all gateways come to the same roster.
auto recency(const Seat& seat) { return std::tuple(seat.generation(), seat.host(), seat.port()); }

}  // namespace

void validate(const Roster& roster) {
  if (roster.format() != kRosterFormat) {
    throw Error("the list of gateways has format {}, but this comove reads format {}: {}",
                roster.format(), kRosterFormat, "run a newer comove");
  }
  if (std::cmp_greater(roster.seats_size(), kMaxSeats) ||
      std::ranges::count_if(roster.seats(), &Seat::votes) < 2 ||
      !std::ranges::all_of(roster.seats(), is_sound)) {
    throw Error("a list of gateways has 2 to {} voters, each with a name, a host and a port",
                kMaxSeats);
  }
}

bool was_changed(const Roster& roster) {
  return std::ranges::any_of(roster.seats(),
                             [](const Seat& seat) { return seat.generation() > 0; });
}

bool is_same_holder(const Seat& a, const Seat& b) {
  return a.name() == b.name() && a.host() == b.host() && a.port() == b.port();
}

Lineage new_lineage(std::uint64_t lot) {
  Lineage lineage;
  lineage.set_identity(lot | 1);
  return lineage;
}

std::vector<Seat> former_holders(const Roster& roster) {
  std::vector<Seat> found;
  for (const Seat& seat : roster.seats()) {
    std::ranges::copy_if(seat.former(), std::back_inserter(found), [&](const Seat& former) {
      return is_sound(former) && std::ranges::none_of(roster.seats(), [&](const Seat& present) {
               return present.host() == former.host() && present.port() == former.port();
             });
    });
  }
  return found;
}

Roster merge(const Roster& ours, const Roster& theirs) {
  const bool theirs_is_newer = theirs.serial() > ours.serial();
  Roster merged = theirs_is_newer ? theirs : ours;
  const Roster& other = theirs_is_newer ? ours : theirs;
  merged.clear_term_era();
  merged.clear_settled_era();
  if (!merged.has_lineage() && other.has_lineage()) *merged.mutable_lineage() = other.lineage();
  for (int rank = 0; rank < std::min(merged.seats_size(), other.seats_size()); ++rank) {
    Seat& seat = *merged.mutable_seats(rank);
    if (other.seats(rank).generation() == 0 || recency(other.seats(rank)) <= recency(seat))
      continue;
    const bool votes = seat.votes();
    seat = other.seats(rank);
    seat.set_votes(votes);
  }
  return merged;
}

bool lacks(const Roster& ours, const Roster& theirs) {
  const auto changes = [](Roster roster) {
    roster.clear_lineage();
    return roster.SerializeAsString();
  };
  return changes(merge(ours, theirs)) != changes(merge(ours, ours));
}

Roster with_holder(Roster roster, std::size_t rank, const Seat& holder) {
  if (roster.seats_size() == 1) throw Error("a single gateway cannot be changed while it runs");
  if (std::cmp_greater(rank, roster.seats_size())) {
    throw Error("{} cannot join before those ahead of it", holder.name());
  }
  if (std::cmp_equal(rank, roster.seats_size())) roster.add_seats();
  Seat& seat = *roster.mutable_seats(static_cast<int>(rank));
  for (const Seat& other : roster.seats()) {
    if (&other == &seat || other.host() != holder.host() || other.port() != holder.port()) continue;
    throw Error("{} is already at {}:{}", other.name(), other.host(), other.port());
  }
  auto& former = *seat.mutable_former();
  if (seat.port() != 0 && !is_same_holder(seat, holder)) {
    Seat leaving = seat;
    leaving.clear_former();
    if (former.size() == kMaxFormerHolders) former.erase(former.begin());
    former.Add(std::move(leaving));
  }
  seat.set_name(holder.name());
  seat.set_host(holder.host());
  seat.set_port(holder.port());
  seat.set_generation(seat.generation() + 1);
  validate(roster);
  return roster;
}

}  // namespace comove::wire
