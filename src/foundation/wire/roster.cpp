#include "wire/roster.hpp"

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "wire/log_identity.hpp"
#include "wire/settings.hpp"

namespace comove::wire {
namespace {

constexpr std::size_t kMaxHostBytes = 253;

bool is_sound(const Seat& seat) {
  return is_name(seat.name()) && !seat.host().empty() && seat.host().size() <= kMaxHostBytes &&
         seat.port() != 0 && std::in_range<std::uint16_t>(seat.port());
}

/// The address breaks a tie between stand-ins, so that all gateways come to the same roster.
auto recency(const Seat& seat) { return std::tuple(seat.generation(), seat.host(), seat.port()); }

/// What the gateways that have entries know of their log, if they know which it is.
std::optional<Roster> find_parent(std::span<const SeatReport> reports) {
  std::optional<Roster> parent;
  std::string holder;
  for (const SeatReport& report : reports) {
    if (report.is_blank() || !report.roster().has_lineage()) continue;
    const LogIdentity theirs = report.roster().lineage().identity();
    if (parent && parent->lineage().identity() != theirs) {
      throw Error("{}{} keeps log {}, but {} keeps log {}; {}", kAnotherLog, holder,
                  format_identity(parent->lineage().identity()), report.sender().name(),
                  format_identity(theirs), "move the folder that is not wanted away");
    }
    parent = parent ? merge(*parent, report.roster()) : report.roster();
    holder = report.sender().name();
  }
  return parent;
}

/// Programs with an older cluster file are told of a seat whose generation is not 0. If no gateway
/// is where it was, none of them will call.
void inherit_generations(Roster& roster, const Roster& parent) {
  bool has_any_stayed = false;
  for (int rank = 0; Seat & seat : *roster.mutable_seats()) {
    const Seat& was = rank < parent.seats_size() ? parent.seats(rank) : Seat::default_instance();
    has_any_stayed = has_any_stayed || is_same_holder(seat, was);
    seat.set_generation(was.generation() + (is_same_holder(seat, was) ? 0 : 1));
    ++rank;
  }
  if (has_any_stayed && roster.seats_size() > 1) return;
  for (Seat& seat : *roster.mutable_seats()) seat.clear_generation();
}

}  // namespace

void validate(const Roster& roster) {
  if (roster.format() == 0 || roster.format() > kRosterFormat) {
    throw Error("the list of gateways has format {}, but this comove reads format {}: {}",
                roster.format(), kRosterFormat, "run a newer comove");
  }
  if (std::cmp_greater(roster.seats_size(), kMaxSeats) ||
      std::ranges::count_if(roster.seats(), &Seat::votes) < (roster.seats_size() == 1 ? 1 : 2) ||
      !std::ranges::all_of(roster.seats(), is_sound)) {
    throw Error("a list of gateways has up to {} voters, each with a name, a host and a port",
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

bool have_same_founders(const Roster& a, const Roster& b) {
  if ((a.seats_size() == 1) != (b.seats_size() == 1)) return false;
  for (int rank = 0; rank < std::min(a.seats_size(), b.seats_size()); ++rank) {
    const bool are_founders = a.seats(rank).generation() == 0 && b.seats(rank).generation() == 0;
    if (are_founders && !is_same_holder(a.seats(rank), b.seats(rank))) return false;
  }
  return true;
}

Roster plan_founding(std::span<const SeatReport> reports, std::uint64_t lot) {
  Roster roster;
  roster.set_format(kRosterFormat);
  Lineage& lineage = *roster.mutable_lineage();
  std::uint64_t end = 0;
  for (const SeatReport& report : reports) {
    (*roster.add_seats() = report.sender()).set_votes(true);
    end = std::max(end, report.last_index());
  }
  if (const std::optional<Roster> parent = find_parent(reports)) {
    lineage = parent->lineage();
    lineage.add_ancestors(lineage.identity());
    inherit_generations(roster, *parent);
  }
  lineage.set_identity(lot | 1);
  if (std::ranges::any_of(reports, &SeatReport::is_damaged)) lineage.set_damaged_through(end);
  return roster;
}

Roster merge(const Roster& ours, const Roster& theirs) {
  const bool theirs_is_newer = theirs.serial() > ours.serial();
  Roster merged = theirs_is_newer ? theirs : ours;
  const Roster& other = theirs_is_newer ? ours : theirs;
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
    roster.clear_format();
    roster.clear_lineage();
    return roster.SerializeAsString();
  };
  return changes(merge(ours, theirs)) != changes(ours);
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
  seat.set_name(holder.name());
  seat.set_host(holder.host());
  seat.set_port(holder.port());
  seat.set_generation(seat.generation() + 1);
  validate(roster);
  return roster;
}

}  // namespace comove::wire
