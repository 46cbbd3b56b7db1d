#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <tuple>

#include "comove/roster.pb.h"

namespace comove::wire {

inline constexpr std::uint32_t kRosterFormat = 2;
inline constexpr std::size_t kMaxSeats = 5;

/// Throws Error unless `roster` is one that a founding or a change of gateways could have made.
void validate(const Roster& roster);

/// False for the gateways that a cluster began with.
bool was_changed(const Roster& roster);

/// Whether the names and addresses are the same.
bool is_same_holder(const Seat& a, const Seat& b);

/// Whether no seat has two holders that each have had it since the founding, nor is just one of the
/// rosters a single gateway's. Otherwise they are not of one log, whatever their identities.
bool have_same_founders(const Roster& a, const Roster& b);

/// The first roster of a new log. `folders` are its gateways' reports, by rank. If any has entries,
/// the log is restored from theirs. Throws Error if those are of several logs. `lot` is random.
/// If they are in the middle of such a restore, or have just made it, this is that log's roster.
Roster plan_founding(std::span<const SeatReport> folders, std::uint64_t lot);

/// Puts `reports` in the order in which their gateways are to be told of `roster`. The source
/// leaves the old log last, or the rest of that could go on without what only the source has. The
/// new log waits for it.
void order_founders(const Roster& roster, std::span<SeatReport> reports);

/// Whether `roster` is of a restored log that most of its gateways have run since it began. Then no
/// copy can have taken its place.
bool is_just_restored(const Roster& roster, std::span<const SeatReport> reports);

/// Whether the gateway has entries, and they are of the log that `roster` was restored from.
bool keeps_parent(const SeatReport& report, const Roster& roster);

SeatReport::Entries make_entries(std::uint64_t after, std::uint64_t last);

/// Whether `report` lacks entries that none of `reports` has sound, beyond the holes that its log
/// was founded with.
bool has_lost(const SeatReport& report, std::span<const SeatReport> reports);

/// Whether the gateway of `log` has gone on in a later era without entries that any of `reports`
/// has set aside.
bool has_passed_over(const SeatReport& log, std::span<const SeatReport> reports);

/// Whether all the gateways of one log are stopped for good by an entry that an earlier restore
/// found lost, since none has a checkpoint beyond it.
bool lack_a_checkpoint(std::span<const SeatReport> reports);

/// Whether the gateway's log ends before its checkpoint.
inline bool lacks_end(const SeatReport& report) {
  return !report.lacking().empty() && !report.has_tail();
}

/// How far the gateway's folder goes. Of two that go equally far, one may have only a checkpoint.
inline auto reach_of(const SeatReport& report) {
  return std::tuple(report.last_term(), report.last_index(), report.has_tail());
}

/// What two gateways of one log know together. The higher serial decides which seats there are and
/// which of them vote, and each seat's higher generation decides its address.
Roster merge(const Roster& ours, const Roster& theirs);

/// Whether `theirs` has a change that `ours` has not.
bool lacks(const Roster& ours, const Roster& theirs);

/// `roster` with the name and address of `holder` in the seat of `rank`, which keeps its vote. The
/// next new seat has none. Throws Error if there can be no such roster.
Roster with_holder(Roster roster, std::size_t rank, const Seat& holder);

}  // namespace comove::wire
