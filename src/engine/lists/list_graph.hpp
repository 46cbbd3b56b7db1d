#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>

#include "graph/graph.hpp"
#include "measure/pair_sums.hpp"

namespace comove::lists {

/// Keeps a list's whole graph, dense or sparse, from window to window.
class ListGraph {
 public:
  /// All its windows have the same symbols. The crew is borrowed.
  explicit ListGraph(Crew& crew) : crew_(crew), recent_(crew) {}

  /// For the window that is to follow `last`. It keeps what it has done if it is stopped.
  void prepare(const WindowPtr& last, const std::stop_token& stop);

  /// The exact graph of any window. It is valid until the next call.
  const Graph& close(const WindowPtr& window);

  /// The hash_graph() of that.
  std::uint64_t hash() const { return hash_; }

 private:
  void keep_new(PairSums::Links& links, const WindowPtr& earlier);
  bool flip_to(const PairSums::Links& links, const Symbols& symbols);
  void rewrite(const PairSums::Links& links, const Symbols& symbols);

  Crew& crew_;
  PairSums recent_;
  /// For an emerging view.
  std::optional<PairSums> earlier_;
  /// The same edges, twice.
  PairSums::Links links_;
  Graph graph_;
  std::uint64_t hash_ = 0;
};

}  // namespace comove::lists
