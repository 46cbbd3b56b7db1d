#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/rows.hpp"
#include "search/search.hpp"
#include "search/vertex_set.hpp"
#include "search/walk_state.hpp"

namespace comove::search {

/// A walk from clique to clique among the live vertices of a matrix. It cycles through the three
/// phases of phased local search (Pullan, 2006), with tabu phases between them.
class Walk {
 public:
  explicit Walk(std::uint64_t seed) : course_{.random = Random(seed)} {}

  /// Enters a matrix with an empty clique. `globals` names its vertices, so that they get back
  /// the penalties that they left with.
  void enter(Rows rows, std::span<const Vertex> globals);
  /// Puts the penalties by, under the same names. Does not read the matrix.
  void leave(std::span<const Vertex> globals);
  bool is_inside() const { return !table_.empty(); }

  /// Tells the degree phase to read the degrees again.
  void forget_ranks() { ranked_ = false; }

  /// Puts a short tabu phase before the rest of the current one, and makes phases short again.
  /// For a walk that is about to jump to the best clique of a changed graph.
  void begin_polish(std::uint32_t best);
  bool is_polishing() const { return polish_left_ > 0; }

  /// Makes `clique` the current one.
  Work jump(const VertexSet& live, std::span<const Vertex> clique);

  /// Walks until `work` is spent, the phase ends, or it stands on a clique larger than `best`.
  /// `live` is not empty, and may have lost vertices since the last call.
  Work advance(const VertexSet& live, std::span<const std::uint32_t> degrees, Work work,
               std::uint32_t best);

  std::uint32_t size() const { return course_.size; }
  Clique clique() const;
  std::uint64_t selections() const { return course_.selections; }

 private:
  std::span<std::uint64_t> row(std::size_t index) {
    return {table_.data() + index * rows_.words, rows_.words};
  }

  void next_phase(std::uint32_t best);
  Work rank(const VertexSet& live, std::span<const std::uint32_t> degrees);

  Course course_;
  /// A place in the cycle of phases. Lengths are in selections.
  std::size_t phase_ = 0;
  std::uint64_t phase_left_ = 0;
  std::uint64_t polish_left_ = 0;
  std::uint64_t selections_at_polish_ = 0;

  Rows rows_;
  Words table_;
  bool ranked_ = false;
  std::vector<std::uint8_t> global_penalties_;
};

}  // namespace comove::search
