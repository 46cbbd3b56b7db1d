// An edge set that passes the check applies cleanly, and encodes back to the same graph.

#include "graph/edge_set.hpp"

#include "fuzz/support/input.hpp"

namespace comove::fuzz {

void run(Input& input) {
  const auto vertices = input.ConsumeIntegralInRange<Vertex>(0, 600);
  const auto stripes = input.ConsumeIntegralInRange<std::uint32_t>(1, 3);
  const StripeId stripe{input.ConsumeIntegralInRange<std::uint32_t>(0, stripes - 1), stripes};
  const std::string bytes = input.ConsumeRemainingBytesAsString();
  const std::uint64_t pairs = check_edge_set(bytes, vertices, stripe);

  Graph graph(vertices);
  must_succeed([&] { apply_edge_set(bytes, graph); });
  invariant(graph.edges() == pairs, "each pair is one edge");
  must_succeed([&] { apply_edge_set(encode_edges(graph, stripe), graph); });
  invariant(graph.edges() == 0, "a snapshot holds exactly the graph's edges");
}

}  // namespace comove::fuzz
