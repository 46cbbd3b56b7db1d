#pragma once

#include <cstdint>

namespace comove::wire {

/// The upper bits of a term of the log. Elections count in the lower ones, and gateways that start
/// with no leader among them draw a new era. So a log that is restored from a backup does not use
/// the terms of the history that it abandons, and an era and an index name one entry in all of
/// them.
using Era = std::uint64_t;

inline constexpr int kElectionBits = 16;

/// Never 0. Releases up to 0.4.0 had only the first.
constexpr Era era_of(std::uint64_t term) { return (term >> kElectionBits) + 1; }
constexpr std::uint64_t first_term_of(Era era) { return (era - 1) << kElectionBits; }

/// Whether the leader of `term` has been deposed, for one who knows of a leader of `known`. Across
/// eras that cannot be told: the later one may have been abandoned.
constexpr bool is_deposed(std::uint64_t term, std::uint64_t known) {
  return term < known && era_of(term) == era_of(known);
}

}  // namespace comove::wire
