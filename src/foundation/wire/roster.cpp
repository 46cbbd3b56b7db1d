#include "wire/roster.hpp"

#include <algorithm>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "wire/entry_set.hpp"
#include "wire/era.hpp"
#include "wire/log_identity.hpp"
#include "wire/settings.hpp"

namespace comove::wire {
namespace {

constexpr std::size_t kMaxHostBytes = 253;
/// A roster has to fit a Hello. The first ancestor is always kept, as it names the whole line.
constexpr int kMaxAncestors = 128;
/// Where an empty log ends.
constexpr std::uint64_t kOriginIndex = 1;

bool is_sound(const Seat& seat) {
  return is_name(seat.name()) && !seat.host().empty() && seat.host().size() <= kMaxHostBytes &&
         seat.port() != 0 && std::in_range<std::uint16_t>(seat.port());
}

/// The address breaks a tie between stand-ins, so that all gateways come to the same roster.
auto recency(const Seat& seat) { return std::tuple(seat.generation(), seat.host(), seat.port()); }

bool keeps(const SeatReport& report, const Roster& roster) {
  return report.roster().lineage().identity() == roster.lineage().identity();
}

/// Whether `roster` is of a restored log that has had no leader yet, as far as `reports` show.
bool is_unled(const Roster& roster, std::span<const SeatReport> reports) {
  return std::ranges::all_of(reports, [&](const SeatReport& report) {
    return report.is_blank() || report.is_nameless() || !keeps(report, roster) ||
           report.awaits_leader();
  });
}

/// The log that a restore has begun to make of the folders, or has just made. Otherwise null.
const Roster* find_restore(std::span<const SeatReport> reports) {
  for (const SeatReport& holder : reports) {
    const Roster& roster = holder.roster();
    const auto takes_part = [&](const SeatReport& report) {
      if (report.is_nameless()) return roster.lineage().ancestors().empty();
      return report.is_blank() || keeps(report, roster) || keeps_parent(report, roster);
    };
    if (!holder.is_blank() && roster.lineage().has_restore() &&
        std::ranges::all_of(reports, takes_part) &&
        (is_unled(roster, reports) || is_just_restored(roster, reports))) {
      return &roster;
    }
  }
  return nullptr;
}

/// What `reports` cannot make up for of `lacking`.
EntrySet find_losses(EntrySet lacking, std::span<const SeatReport> reports) {
  const auto furthest = reach_of(*std::ranges::max_element(reports, {}, reach_of));
  for (const SeatReport& each : reports) {
    lacking -= set_of(each.sound());
    // Any other log may end with entries that a later leader has replaced.
    if (reach_of(each) == furthest) lacking -= Stretch(each.tail().after(), each.tail().last());
  }
  return lacking;
}

Holes find_holes(const SeatReport& source, std::span<const SeatReport> reports) {
  EntrySet lacking;
  for (const SeatReport& report : reports) lacking += set_of(report.lacking());
  // The source writes an entry in place of each later one that is lost, which leaves no hole.
  const Stretch committed(0,
                          std::ranges::max(source.sound(), {}, &SeatReport::Entries::last).last());
  return make_holes(find_losses(part_of(lacking, committed), reports));
}

/// A term and an index.
using End = std::pair<std::uint64_t, std::uint64_t>;

/// How far the stranded entries of `report` are shown to go on from `end`.
End extend(End end, const SeatReport& report) {
  std::optional<std::uint64_t> reached;
  for (const SeatReport::Entries& run : report.stranded()) {
    if (End(run.term(), run.last()) < end) continue;
    if (run.after() != reached && End(run.term(), run.after()) > end) break;
    reached = run.last();
    end = {run.term(), run.last()};
  }
  return end;
}

/// Entries join the log only if they are shown to go on from its last. A checkpoint stands in for a
/// lost entry, so none can be passed over beyond the source's.
Restore::Stranded fate_of_stranded(std::span<const SeatReport> reports, const SeatReport& source) {
  const End logged(source.last_term(), source.last_index());
  End end = logged;
  // One folder may lead past the damage in another.
  for (End before; std::exchange(before, end) != end;) {
    for (const SeatReport& report : reports) end = extend(end, report);
  }
  for (const SeatReport& report : reports) {
    for (const SeatReport::Entries& run : report.stranded()) {
      if (End(run.term(), run.last()) > end) return Restore::LEFT_OUT;
    }
  }
  return end == logged ? Restore::NONE : Restore::JOINED;
}

/// Whether the folders have entries, and nothing to start applying them from.
bool lack_a_start(std::span<const SeatReport> reports) {
  const auto has_entries = [](const SeatReport& report) {
    return !report.is_blank() || !report.stranded().empty() || !report.aside().empty();
  };
  const auto has_start = [](const SeatReport& report) {
    const EntrySet held =
        set_of(report.sound()) + Stretch(report.tail().after(), report.tail().last());
    return !report.has_no_checkpoint() || contains(held, kOriginIndex + 1);
  };
  return std::ranges::any_of(reports, has_entries) && std::ranges::none_of(reports, has_start);
}

/// As Restore::ends_at. Nobody could apply the log beyond such an entry.
std::uint64_t find_forced_end(std::span<const SeatReport> reports) {
  EntrySet lost;
  for (const SeatReport& report : reports) lost += set_of(report.lacking());
  lost = find_losses(std::move(lost), reports);
  for (const SeatReport& report : reports) lost -= Stretch(0, report.applied());
  return lost.empty() ? 0 : lost.begin()->lower();
}

/// Has `report` tell of no entry after `end`, unless that is 0.
void cut(SeatReport& report, std::uint64_t end) {
  if (end == 0 || report.last_index() <= end) return;
  report.set_last_index(end);
  *report.mutable_lacking() = list_of(part_of(set_of(report.lacking()), Stretch(0, end)));
}

std::uint64_t highest_term(std::span<const SeatReport> reports) {
  std::uint64_t term = 0;
  for (const SeatReport& report : reports) {
    term = std::max(term, report.last_term());
    for (const SeatReport::Entries& last : report.aside()) term = std::max(term, last.term());
  }
  return term;
}

/// Whether that restore had these gateways, and knew of any loss that they now report.
bool still_fits(const Roster& restored, std::vector<SeatReport> reports) {
  const Restore& restore = restored.lineage().restore();
  for (SeatReport& report : reports) {
    if (!keeps(report, restored)) cut(report, restore.ends_at());
  }
  const auto fits = [&](const Seat& seat, const SeatReport& report) {
    const bool has_news =
        has_lost(report, reports) && (keeps(report, restored) || !restore.has_lost_entries());
    return is_same_holder(seat, report.sender()) && !has_news &&
           (seat.name() != restore.source() || !report.is_blank());
  };
  return std::ranges::equal(restored.seats(), reports, fits);
}

/// What the gateways that have entries know of their log, if they know which it is. Those that
/// `restored` has yet to reach count as having it.
std::optional<Roster> find_parent(std::span<const SeatReport> reports, const Roster* restored) {
  std::optional<Roster> parent;
  std::string holder;
  for (const SeatReport& report : reports) {
    if (report.is_blank() || report.is_nameless() || !report.roster().has_lineage()) continue;
    if (restored != nullptr && keeps_parent(report, *restored)) continue;
    const LogIdentity theirs = report.roster().lineage().identity();
    if (parent && parent->lineage().identity() != theirs) {
      throw Error("{}{} keeps log {}, but {} keeps log {}; {}", kAnotherLog, holder,
                  format_identity(parent->lineage().identity()), report.sender().name(),
                  format_identity(theirs), "move the folder that is not wanted away");
    }
    parent = parent ? merge(*parent, report.roster()) : report.roster();
    holder = report.sender().name();
  }
  const auto nameless = std::ranges::find_if(reports, &SeatReport::is_nameless);
  if (parent && nameless != reports.end()) {
    throw Error("{}{} keeps log {}, but the folder of {} does not say which log it has; {}",
                kAnotherLog, holder, format_identity(parent->lineage().identity()),
                nameless->sender().name(), "move the folder that is not wanted away");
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

bool is_just_restored(const Roster& roster, std::span<const SeatReport> reports) {
  const auto witnesses = std::ranges::count_if(reports, [&](const SeatReport& report) {
    return keeps(report, roster) && report.is_member() && report.runs_since_founding();
  });
  return witnesses > roster.seats_size() / 2;
}

bool keeps_parent(const SeatReport& report, const Roster& roster) {
  const auto& ancestors = roster.lineage().ancestors();
  return !report.is_blank() && !ancestors.empty() &&
         report.roster().lineage().identity() == *ancestors.rbegin();
}

SeatReport::Entries make_entries(std::uint64_t after, std::uint64_t last) {
  SeatReport::Entries entries;
  entries.set_after(after);
  entries.set_last(last);
  return entries;
}

bool has_lost(const SeatReport& report, std::span<const SeatReport> reports) {
  const Holes& known = report.roster().lineage().holes();
  return !beyond(known, find_losses(set_of(report.lacking()), reports)).empty();
}

bool has_passed_over(const SeatReport& log, std::span<const SeatReport> reports) {
  const auto is_replaced = [&](const SeatReport::Entries& last) {
    return std::ranges::any_of(log.eras(), [&](const LogPlace& start) {
      return start.era() > era_of(last.term()) && start.index() <= last.last();
    });
  };
  return std::ranges::any_of(reports, [&](const SeatReport& report) {
    return std::ranges::any_of(report.aside(), is_replaced);
  });
}

bool lack_a_checkpoint(std::span<const SeatReport> reports) {
  std::uint64_t applied = 0;
  for (const SeatReport& report : reports) applied = std::max(applied, report.applied());
  return std::ranges::any_of(reports, [&](const SeatReport& report) {
    return contains(set_of(report.lacking()), applied + 1) &&
           contains(set_of(report.sound()), applied + 1);
  });
}

Roster plan_founding(std::span<const SeatReport> folders, std::uint64_t lot) {
  std::vector<SeatReport> reports(folders.begin(), folders.end());
  for (const SeatReport& report : reports) {
    if (report.is_blank() || !report.sound().empty()) continue;
    throw Error("{} runs an older release, which does not say what its folder has lost; {}",
                report.sender().name(), "use the gateways' own release for a restore");
  }
  const Roster* restored = find_restore(reports);
  if (restored != nullptr && still_fits(*restored, reports)) return *restored;
  const SeatReport& source = *std::ranges::max_element(reports, {}, reach_of);
  if (lack_a_start(reports)) {
    throw Error(
        "no folder has a usable checkpoint or the log's first entry, so none can be restored; {}",
        "use another backup, or move the folders away to found an empty log");
  }
  const std::uint64_t forced_end = find_forced_end(reports);
  for (SeatReport& report : reports) cut(report, forced_end);
  Roster roster;
  roster.set_format(kRosterFormat);
  Lineage& lineage = *roster.mutable_lineage();
  std::uint64_t end = 0;
  for (const SeatReport& report : reports) {
    (*roster.add_seats() = report.sender()).set_votes(true);
    end = std::max(end, report.last_index());
  }
  if (const std::optional<Roster> parent = find_parent(reports, restored)) {
    lineage = parent->lineage();
    lineage.add_ancestors(lineage.identity());
    auto& ancestors = *lineage.mutable_ancestors();
    if (ancestors.size() > kMaxAncestors) ancestors.erase(ancestors.begin() + 1);
    inherit_generations(roster, *parent);
  }
  lineage.set_identity(lot | 1);
  const bool is_damaged =
      lacks_end(source) ||
      std::ranges::any_of(reports, [&](const auto& report) { return has_lost(report, reports); });
  if (is_damaged || (forced_end != 0 && lineage.damaged_through() > end)) {
    lineage.set_damaged_through(end);
  }
  if (!source.is_blank()) {
    Restore& restore = *lineage.mutable_restore();
    restore.set_source(source.sender().name());
    restore.set_has_lost_entries(is_damaged || lineage.damaged_through() >= source.last_index());
    restore.set_stranded(fate_of_stranded(reports, source));
    if (forced_end != 0 || has_passed_over(source, reports))
      restore.set_stranded(Restore::LEFT_OUT);
    restore.set_last_term(highest_term(reports));
    restore.set_ends_at(forced_end);
    if (lineage.damaged_through() != 0) *lineage.mutable_holes() = find_holes(source, reports);
  }
  return roster;
}

void order_founders(const Roster& roster, std::span<SeatReport> reports) {
  std::ranges::stable_sort(reports, {}, [&](const SeatReport& report) {
    if (report.sender().name() != roster.lineage().restore().source()) return 0;
    // One that is in no log would hear of the new one from a peer, and not know its part.
    return report.is_nameless() ? -1 : 1;
  });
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
