#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/random.hpp"
#include "search/rows.hpp"
#include "search/search.hpp"
#include "search/vertex_set.hpp"

namespace comove::search {

enum class Phase : std::uint8_t { kRandom, kPenalty, kDegree };

/// The rows of a walk's table. A counter for each vertex is held as bit planes, lowest bit first,
/// so that one vector instruction advances hundreds of counters.
namespace table {
constexpr std::size_t kMissPlanes = 16;
constexpr std::size_t kPenaltyPlanes = 6;
constexpr std::size_t kRankPlanes = 6;

/// The current clique.
constexpr std::size_t kMembers = 0;
/// The members, and the vertices that may not swap in.
constexpr std::size_t kClosed = 1;
/// Live vertices that are adjacent to every member.
constexpr std::size_t kAddable = 2;
/// Live vertices that are adjacent to all members but one, and not closed.
constexpr std::size_t kSwappable = 3;
constexpr std::size_t kScratch = 4;
/// The row of an imaginary vertex that is adjacent to all.
constexpr std::size_t kOnes = 5;
/// How many members a vertex is not adjacent to. A member counts itself.
constexpr std::size_t kMisses = 6;
constexpr std::size_t kPenalties = kMisses + kMissPlanes;
/// 0 for the highest degrees.
constexpr std::size_t kRanks = kPenalties + kPenaltyPlanes;
constexpr std::size_t kRows = kRanks + kRankPlanes;
}  // namespace table

/// What a walk's kernels read and write.
struct Ground {
  Rows rows;
  const std::uint64_t* live;
  std::uint64_t* table;
};

/// The part of a walk that outlasts any numbering of the vertices.
struct Course {
  Random random;
  Phase phase = Phase::kDegree;
  std::int64_t phase_left = 0;
  std::uint32_t penalty_delay = 2;
  std::uint32_t since_decay = 0;
  std::uint64_t selections = 0;
};

/// A walk from clique to clique among the live vertices of a matrix: phased local search.
class Walk {
 public:
  explicit Walk(std::uint64_t seed) : course_{.random = Random(seed)} {}

  /// Enters a matrix with an empty clique. `globals` names its vertices, so that they get back
  /// the penalties that they left with.
  void enter(Rows rows, std::span<const Vertex> globals);
  /// Puts the penalties by, under the same names. Does not read the matrix.
  void leave(std::span<const Vertex> globals);
  bool is_inside() const { return !table_.empty(); }

  /// Sets the order that the degree phase prefers.
  void rank(const VertexSet& live, std::span<const std::uint32_t> degrees);

  /// Makes `clique` the current one.
  Work jump(const VertexSet& live, std::span<const Vertex> clique);

  /// Walks until `work` is spent, or it stands on a clique larger than `best` that it cannot
  /// extend. `live` is not empty, and may have lost vertices since the last call.
  Work advance(const VertexSet& live, Work work, std::uint32_t best);

  std::uint32_t size() const { return size_; }
  Clique clique() const;
  std::uint64_t selections() const { return course_.selections; }

 private:
  std::span<std::uint64_t> row(std::size_t index) {
    return {table_.data() + index * rows_.words, rows_.words};
  }

  Course course_;
  Rows rows_;
  Words table_;
  std::uint32_t size_ = 0;
  std::vector<std::uint8_t> global_penalties_;
};

}  // namespace comove::search
