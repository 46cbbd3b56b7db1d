#include "wire/roster.hpp"

#include <algorithm>
#include <iterator>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "wire/log_identity.hpp"
#include "wire/settings.hpp"

namespace comove::wire {
namespace {

constexpr std::size_t kMaxHostBytes = 253;
/// A roster has to fit a Hello. The first ancestor is always kept, as it names the whole line.
constexpr int kMaxAncestors = 128;

bool is_sound(const Seat& seat) {
  return is_name(seat.name()) && !seat.host().empty() && seat.host().size() <= kMaxHostBytes &&
         seat.port() != 0 && std::in_range<std::uint16_t>(seat.port());
}

/// The address breaks a tie between stand-ins, so that all gateways come to the same roster.
auto recency(const Seat& seat) { return std::tuple(seat.generation(), seat.host(), seat.port()); }

bool has_entries(const SeatReport& report) {
  return !report.is_blank() || !report.needs_restore().empty();
}

bool has_seats_of(const Roster& roster, std::span<const SeatReport> reports) {
  return std::ranges::equal(roster.seats(), reports, is_same_holder, {}, &SeatReport::sender);
}

/// Throws Error unless a log can go on from these folders as they are, which all have entries.
void require_one_sound(std::span<const SeatReport> holders, std::span<const SeatReport> all) {
  constexpr std::string_view kRemedy = "stop the gateways, and run `comove restore --from FOLDER`";
  for (const SeatReport& each : holders) {
    if (each.needs_restore().empty()) continue;
    throw Error("the folder of {} cannot be used as it is, since {}; {}", each.sender().name(),
                each.needs_restore(), kRemedy);
  }
  const SeatReport& first = holders.front();
  const LogIdentity identity = first.roster().lineage().identity();
  for (const SeatReport& each : holders.subspan(1)) {
    if (const LogIdentity theirs = each.roster().lineage().identity(); theirs != identity) {
      throw Error("{}{} keeps log {}, but {} keeps log {}; {}", kAnotherLog, first.sender().name(),
                  format_identity(identity), each.sender().name(), format_identity(theirs),
                  "move the folder that is not wanted away");
    }
    // Copies of a folder that has just been restored are alike.
    if (first.awaits_leader() && each.awaits_leader() && has_seats_of(first.roster(), all))
      continue;
    throw Error("the folders of {} and {} both have entries; to join them, {} with each",
                first.sender().name(), each.sender().name(), kRemedy);
  }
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

bool share_a_holder(const Roster& a, const Roster& b) {
  return std::ranges::find_first_of(a.seats(), b.seats(), is_same_holder) != a.seats().end();
}

void inherit(Roster& roster, const Roster& parent) {
  const LogIdentity identity = roster.lineage().identity();
  Lineage& lineage = *roster.mutable_lineage() = parent.lineage();
  lineage.add_ancestors(lineage.identity());
  auto& ancestors = *lineage.mutable_ancestors();
  if (ancestors.size() > kMaxAncestors) ancestors.erase(ancestors.begin() + 1);
  lineage.set_identity(identity);
  lineage.clear_restore();
  inherit_generations(roster, parent);
}

Roster plan_founding(std::span<const SeatReport> folders, std::uint64_t lot) {
  Roster roster;
  roster.set_format(kRosterFormat);
  roster.mutable_lineage()->set_identity(lot | 1);
  for (const SeatReport& report : folders) (*roster.add_seats() = report.sender()).set_votes(true);
  std::vector<SeatReport> holders;
  std::ranges::copy_if(folders, std::back_inserter(holders), has_entries);
  if (holders.empty()) return roster;
  require_one_sound(holders, folders);
  const SeatReport& source = holders.front();
  if (source.awaits_leader() && has_seats_of(source.roster(), folders)) return source.roster();
  inherit(roster, source.roster());
  const Restore& earlier = source.roster().lineage().restore();
  Restore& restore = *roster.mutable_lineage()->mutable_restore();
  if (source.awaits_leader()) {
    restore = earlier;
  } else {
    restore.set_source(source.sender().name());
    restore.set_last_term(earlier.last_term());
    // Where the old gateways were, it can only be their successor. Elsewhere it may be a drill.
    restore.set_leaves_archive(source.is_away());
    restore.set_is_no_drill(!source.is_away());
  }
  return roster;
}

void order_founders(std::span<SeatReport> reports) {
  std::ranges::stable_partition(reports, has_entries);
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
  seat.clear_stands_in();
  validate(roster);
  return roster;
}

}  // namespace comove::wire
