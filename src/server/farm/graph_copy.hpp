#pragma once

#include <cstdint>
#include <string>

#include "base/time.hpp"
#include "comove/farm.pb.h"
#include "correlation/window.hpp"
#include "graph/graph.hpp"
#include "groups/rules.hpp"

namespace comove {

/// A node's own copy of one view's graph, kept current by updates.
class GraphCopy {
 public:
  explicit GraphCopy(std::uint32_t stripes) : stripes_(stripes) {}

  /// 0 while there is no graph.
  Version version() const { return version_; }
  const Graph& graph() const { return graph_; }
  GroupRules rules() const { return rules_; }

  /// As in correlation/digest.hpp, if every update since the last snapshot came with symbols.
  std::uint64_t hash() const { return hash_; }

  /// Takes a snapshot, or an update whose base is version(). If it is malformed, drops the graph
  /// and throws Error.
  void apply(const wire::GraphUpdate& update, const Symbols* symbols = nullptr);

  wire::GraphUpdate snapshot(const std::string& view) const;

 private:
  void apply_parts(const wire::GraphUpdate& update, const Symbols* symbols);

  std::uint32_t stripes_;
  Version version_;
  Graph graph_;
  GroupRules rules_;
  std::uint64_t hash_ = 0;
};

}  // namespace comove
