#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "comove/roster.pb.h"

namespace comove::wire {

inline constexpr std::uint32_t kRosterFormat = 1;
inline constexpr std::size_t kMaxSeats = 5;

/// Throws Error unless `roster` is one that a change of gateways could have made.
void validate(const Roster& roster);

/// False for the gateways that a cluster began with.
bool was_changed(const Roster& roster);

/// Whether the names and addresses are the same.
bool is_same_holder(const Seat& a, const Seat& b);

/// For a new log. `lot` is random.
Lineage new_lineage(std::uint64_t lot);

inline bool operator==(const Lineage& a, const Lineage& b) {
  return a.identity() == b.identity() && a.lone_run() == b.lone_run();
}

/// Those that have lost their seats, at addresses which no seat has now.
std::vector<Seat> former_holders(const Roster& roster);

/// What two gateways of one log know together. The higher serial decides which seats there are and
/// which of them vote, and each seat's higher generation decides its address.
Roster merge(const Roster& ours, const Roster& theirs);

/// Whether `theirs` has a change that `ours` has not.
bool lacks(const Roster& ours, const Roster& theirs);

/// `roster` with the name and address of `holder` in the seat of `rank`, which keeps its vote. The
/// next new seat has none. Throws Error if there can be no such roster.
Roster with_holder(Roster roster, std::size_t rank, const Seat& holder);

}  // namespace comove::wire
