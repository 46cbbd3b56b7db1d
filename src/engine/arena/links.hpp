#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "graph/graph.hpp"
#include "measure/unit_series.hpp"

namespace comove {

/// Any part of one view's graph at one version, computed on demand from the window's returns. The
/// answers are exact, in every kind of view. Several threads may ask at once.
class Links {
 public:
  /// Up to kTile slots, made ready to be compared with others.
  struct Block {
    UnitSeries::Block recent;
    UnitSeries::Block earlier;
    /// A bit for each row that there is, and for each of those that can have edges.
    std::uint64_t rows = 0;
    std::uint64_t eligible = 0;
  };

  void move_to(const WindowPtr& window, Crew& crew);

  const UnitSeries& series() const { return recent_; }
  bool is_emerging() const { return earlier_.has_value(); }
  Vertex slots() const { return recent_.window().instruments(); }

  /// False only for a slot that has no edge.
  bool is_eligible(Vertex v) const;

  Block pack(std::span<const Vertex> slots) const;

  /// Sets words[c] to a bit for each row of the block that shares an edge with columns[c]. The bit
  /// of a slot with itself means nothing.
  void link(const Block& block, std::span<const Vertex> columns, std::uint64_t* words) const;

  /// The same, for a caller with one question.
  std::vector<std::uint64_t> link(std::span<const Vertex> rows,
                                  std::span<const Vertex> columns) const;

  /// Makes `graph` that among `slots`, in which vertex i stands for slots[i]. It may have further
  /// vertices, which get no edges. With `rings`, of which there is one for each of `slots`, it may
  /// also leave out the edge between any two whose rings have no bit in common.
  void fill(Graph& graph, std::span<const Vertex> slots, std::span<const std::uint64_t> rings,
            Crew& crew) const;

 private:
  UnitSeries recent_;
  /// For an emerging view.
  std::optional<UnitSeries> earlier_;
};

}  // namespace comove
