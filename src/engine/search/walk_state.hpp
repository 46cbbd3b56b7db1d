#pragma once

#include <cstddef>
#include <cstdint>

#include "base/random.hpp"
#include "search/rows.hpp"

/// What a Walk shares with its vector kernels.
namespace comove::search {

/// The rows of a walk's table. A counter for each vertex is held as bit planes, lowest bit first,
/// so that one vector instruction advances hundreds of counters.
namespace table {
constexpr std::size_t kMissPlanes = 17;
constexpr std::size_t kPenaltyPlanes = 6;
constexpr std::size_t kRankPlanes = 6;

/// The current clique.
constexpr std::size_t kMembers = 0;
/// The members, and the former members that may not swap back in yet.
constexpr std::size_t kClosed = 1;
/// Those that have been members since the tabu list last aged.
constexpr std::size_t kRecent = 2;
/// Live vertices that are adjacent to every member.
constexpr std::size_t kAddable = 3;
/// Live vertices that are adjacent to all members but one, and not closed.
constexpr std::size_t kSwappable = 4;
/// Two rows.
constexpr std::size_t kScratch = 5;
/// How many members a vertex is not adjacent to. A member counts itself.
constexpr std::size_t kMisses = 7;
/// These stop at their highest value.
constexpr std::size_t kPenalties = kMisses + kMissPlanes;
/// 0 for the highest degrees.
constexpr std::size_t kRanks = kPenalties + kPenaltyPlanes;
constexpr std::size_t kRows = kRanks + kRankPlanes;
}  // namespace table

/// Where a walk stands.
struct Ground {
  Rows rows;
  const std::uint64_t* live;
  std::uint64_t* table;
};

/// How to choose among the vertices that could be added or swapped in. Ties go at random.
enum class Pick : std::uint8_t { kRandom, kLowestPenalty, kHighestDegree };

/// What to do when no vertex can be added or swapped in.
enum class Kick : std::uint8_t {
  /// Force in a random vertex, dropping the members that it misses.
  kForce,
  /// Start again from a random vertex.
  kRestart,
  /// Force in a vertex that misses only two members.
  kNudge,
};

struct Phase {
  Pick pick;
  Kick kick;
  /// With 0, an evicted vertex is closed until the next add or kick. Otherwise it is tabu: closed
  /// for about this many selections, whatever happens.
  std::uint32_t tenure;
  /// Its length, in rounds.
  std::uint32_t rounds;
};

/// The numbers that a walk carries from move to move.
struct Course {
  Random random;
  std::uint64_t selections = 0;
  /// Of the current clique.
  std::uint32_t size = 0;
  std::uint32_t penalty_delay = 2;
  std::uint32_t kicks_since_decay = 0;
  std::uint32_t moves_until_ageing = 0;
  bool kick_due = false;
};

/// A stretch of walking ends at whichever of these comes first.
struct Limits {
  std::uint64_t selections;
  std::uint64_t work;
  /// On a larger clique than this, once nothing can be added or the counts are full.
  std::uint32_t best;
};

}  // namespace comove::search
