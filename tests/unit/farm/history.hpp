#pragma once

#include <string>
#include <vector>

#include "comove/farm.pb.h"
#include "graph/edge_set.hpp"
#include "unit/groups/graphs.hpp"

namespace comove::testing {

/// A random graph that changes and grows at every version from 1, as correlators would send it.
class History {
 public:
  History(std::uint64_t seed, std::uint32_t stripes, int versions) : stripes_(stripes) {
    Random random(seed);
    Graph graph = random_graph(random, 40, 0.3);
    graphs_.emplace_back();
    for (int version = 1; version <= versions; ++version) {
      if (random.chance(0.2)) graph.grow(graph.size() + 1);
      flip_some(random, graph, 20);
      apply_edge_set(encode_edges(graph), graphs_.emplace_back(graph.size()));
    }
  }

  const Graph& at(std::int64_t version) const { return graphs_.at(version); }

  wire::StripeUpdate update(std::uint32_t stripe, std::int64_t base, std::int64_t version) const {
    Graph change(at(version).size());
    apply_edge_set(encode_edges(at(base)), change);
    apply_edge_set(encode_edges(at(version)), change);
    wire::StripeUpdate update;
    update.set_view("default");
    update.add_views("default");
    update.set_stripe(stripe);
    update.set_stripes(stripes_);
    update.set_base(base);
    update.set_version(version);
    update.set_instruments(change.size());
    update.set_flips(encode_edges(change, {stripe, stripes_}));
    update.set_groups(4);
    update.set_min_size(3);
    return update;
  }

 private:
  std::uint32_t stripes_;
  std::vector<Graph> graphs_;
};

}  // namespace comove::testing
