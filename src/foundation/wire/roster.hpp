#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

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

bool share_a_holder(const Roster& a, const Roster& b);

/// Makes `roster`, which has its seats and its identity, that of a log restored from `parent`.
void inherit(Roster& roster, const Roster& parent);

/// The first roster of a new log. `folders` are its gateways' reports, by rank, and `lot` is
/// random. If one has entries, the log goes on from those. If it has just been restored, this is
/// its roster. Throws Error if it is damaged, or if several have entries: joining them is an
/// offline job.
Roster plan_founding(std::span<const SeatReport> folders, std::uint64_t lot);

/// Puts `reports` in the order in which their gateways are to be told of the new log. One with
/// entries comes first, so that a founding that is given again finds the same log there.
void order_founders(std::span<SeatReport> reports);

/// What two gateways of one log know together. The higher serial decides which seats there are and
/// which of them vote, and each seat's higher generation decides its address.
Roster merge(const Roster& ours, const Roster& theirs);

/// Whether `theirs` has a change that `ours` has not.
bool lacks(const Roster& ours, const Roster& theirs);

/// `roster` with the name and address of `holder` in the seat of `rank`, which keeps its vote. The
/// next new seat has none. Throws Error if there can be no such roster.
Roster with_holder(Roster roster, std::size_t rank, const Seat& holder);

}  // namespace comove::wire
