#pragma once

#include <cstdint>

#include "base/time.hpp"
#include "comove/farm.pb.h"
#include "graph/graph.hpp"
#include "groups/rules.hpp"
#include "round/graph_name.hpp"
#include "view/window.hpp"

namespace comove {

/// Adds a stripe's update to an update of the whole graph, which then leads where that one does.
/// Stripes are added in order, as are the updates of each. The caller sees to it that all fit.
void add_part(wire::GraphUpdate& whole, wire::StripeUpdate update);

/// A node's own copy of one view's graph, kept current by updates.
class GraphCopy {
 public:
  /// The crew is borrowed.
  explicit GraphCopy(std::uint32_t stripes, Crew& crew = Crew::alone())
      : stripes_(stripes), crew_(&crew) {}

  /// Its version is 0 while there is no graph.
  GraphName name() const { return GraphName::of(heading_); }
  Version version() const { return name().version; }
  const Graph& graph() const { return graph_; }
  GroupRules rules() const { return {heading_.groups(), heading_.min_size()}; }

  /// What hash_graph() would give, if every update since the last snapshot came with symbols.
  std::uint64_t hash() const { return hash_; }

  /// Takes a snapshot, or an update whose base is name(). If it is malformed or has another base,
  /// drops the graph and throws Error.
  void apply(const wire::GraphUpdate& update, const Symbols* symbols = nullptr);

  wire::GraphUpdate snapshot() const;

 private:
  void apply_parts(const wire::GraphUpdate& update, const Symbols* symbols);

  std::uint32_t stripes_;
  Crew* crew_;
  /// The last update, without its base and its parts.
  wire::GraphUpdate heading_;
  Graph graph_;
  std::uint64_t hash_ = 0;
  /// Only the keys, which `hash_` was computed with.
  Symbols hashed_with_;
};

}  // namespace comove
