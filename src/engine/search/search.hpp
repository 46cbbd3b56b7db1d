#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <span>

#include "graph/graph.hpp"
#include "search/vertex_set.hpp"

namespace comove {

/// Search effort, counted from the operations done and never from a clock. A unit takes roughly a
/// nanosecond on a current server core.
using Work = std::uint64_t;

/// Phased local search for a large clique among some of a graph's vertices. The same seed and
/// calls give the same cliques on every processor.
class Search {
 public:
  static constexpr std::uint32_t kNoTarget = std::numeric_limits<std::uint32_t>::max();

  /// What the allowed vertices are like. Those around one group are nearly a clique, and there the
  /// search makes no dives, narrows the vertices down first, and seldom tries for a proof.
  enum class Terrain { kAny, kAroundOneGroup };

  explicit Search(std::uint64_t seed, Terrain terrain = Terrain::kAny);
  Search(Search&&) noexcept;
  Search& operator=(Search&&) noexcept;
  ~Search();

  /// Starts on, or carries the search over to, this graph and these vertices: repairs the current
  /// and best cliques, and keeps the penalties, the phase and the generator. Call it first, and
  /// again after any change to the graph, which is borrowed until then. Vertex numbers must keep
  /// their meaning; the graph may have grown. Costs about one row for each member of the cliques.
  void rebase(const Graph& graph, const VertexSet& allowed);

  /// Repairs and extends any list of vertices into a clique. If that is at least as large as
  /// best(), it becomes best() and the search turns to it next.
  void offer(std::span<const Vertex> vertices);

  /// Searches until `work` is spent, best() has `target` members or proven(). Returns whether
  /// best() grew. Overshoots by one step at most: about 20,000, and up to 100,000 or two passes
  /// over a clique's rows now and then.
  bool run(Work work, std::uint32_t target = kNoTarget);

  /// A maximal clique of the allowed vertices, empty only if none is allowed. Between rebases the
  /// search replaces it only with a larger one.
  const Clique& best() const;

  /// Whether no larger clique exists. Often known on sparse graphs, seldom on dense ones.
  bool proven() const;

  /// Totals since construction. A selection is one vertex put into the current clique.
  Work work() const;
  std::uint64_t selections() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace comove
