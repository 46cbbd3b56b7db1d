#include "groups/proving.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "base/random.hpp"
#include "search/cliques.hpp"
#include "search/prove.hpp"

namespace comove {
namespace {

/// With edges only among every `stride`-th vertex.
Graph random_graph(Random& random, Vertex size, double density, Vertex stride = 1) {
  Graph graph(size * stride);
  for (Vertex a = 0; a < size; ++a) {
    for (Vertex b = 0; b < a; ++b) {
      if (random.chance(density)) graph.flip(a * stride, b * stride);
    }
  }
  return graph;
}

/// Tries every clique that could still be larger than `best`.
std::size_t largest(const Graph& graph, std::vector<Vertex> left, std::size_t size = 0,
                    std::size_t best = 0) {
  while (size + left.size() > best && !left.empty()) {
    const Vertex v = left.back();
    left.pop_back();
    std::vector<Vertex> rest = left;
    std::erase_if(rest, [&](Vertex u) { return !graph.adjacent(u, v); });
    best = largest(graph, rest, size + 1, best);
  }
  return std::max(size, best);
}

TEST(Proving, FindsTheLargestCliqueAtEveryWidth) {
  Random random(1);
  for (const auto& [size, density, stride] : {std::tuple{20, 0.95, 1},
                                              {30, 0.8, 40},
                                              {64, 0.5, 1},
                                              {100, 0.4, 7},
                                              {200, 0.2, 3},
                                              {500, 0.08, 1},
                                              {700, 0.05, 2},
                                              {1500, 0.02, 1}}) {
    for (int round = 0; round < 4; ++round) {
      const Graph graph = random_graph(random, size, density, stride);
      const VertexSet all = VertexSet::all(graph);
      const std::size_t truth = largest(graph, all.members());
      std::int64_t steps = INT32_MAX;
      const Proof proof = prove_largest(graph, all, round, steps);
      ASSERT_TRUE(proof.complete);
      ASSERT_TRUE(graph.is_clique(proof.larger));
      ASSERT_EQ(proof.larger.size(), truth) << size;
      ASSERT_TRUE(prove_largest(graph, all, truth, steps).larger.empty());
    }
  }
}

TEST(Proving, ClaimsOnlyWhatIsTrueWhateverTheEffort) {
  Random random(2);
  int proven = 0;
  for (int round = 0; round < 200; ++round) {
    const Graph graph = random_graph(random, 10 + random.below(60), 0.05 + 0.6 * random.unit());
    const Effort effort{.steps = round % 2 == 0 ? 100'000 : 1, .work = random.below(20)};
    const Groups previous{{1, 2, 3, 5000}, {4, 5, 6}};
    const ProvenGroups chosen = choose_by_proof(graph, {6, 3}, previous, round, effort);
    VertexSet left = VertexSet::all(graph);
    std::size_t most = SIZE_MAX;
    for (const Clique& group : chosen.groups) {
      ASSERT_TRUE(graph.is_clique(group));
      ASSERT_TRUE(std::ranges::all_of(group, [&](Vertex v) { return left.contains(v); }));
      ASSERT_EQ(extend_clique(graph, left, group), group);
      ASSERT_LE(group.size(), most);
      if (round % 2 == 0 || (chosen.proven && most == SIZE_MAX)) {
        ASSERT_EQ(group.size(), largest(graph, left.members()));
      }
      most = group.size();
      left.erase(group);
    }
    ASSERT_TRUE(chosen.groups.size() == 6 || largest(graph, left.members()) < 3);
    proven += chosen.proven ? 1 : 0;
  }
  EXPECT_GE(proven, 100);
  EXPECT_LT(proven, 200);
}

TEST(Proving, LocalSearchGoesOnWhereTheProofGivesUp) {
  Random random(3);
  Graph graph = random_graph(random, 2200, 0.3);
  Clique planted;
  for (Vertex v = 0; v < 2200; v += 20) {
    for (const Vertex u : planted) {
      if (!graph.adjacent(u, v)) graph.flip(u, v);
    }
    planted.push_back(v);
  }
  const ProvenGroups chosen = choose_by_proof(graph, {3, 3}, {}, 1);
  ASSERT_EQ(chosen.groups.size(), 3);
  EXPECT_EQ(chosen.groups.front(), planted);
}

TEST(Proving, AHopelessProofEndsEarly) {
  Random random(4);
  const Graph graph = random_graph(random, 400, 0.8);
  std::int64_t steps = 100'000;
  EXPECT_FALSE(prove_largest(graph, VertexSet::all(graph), 30, steps).complete);
  EXPECT_GT(steps, 50'000);
}

TEST(Proving, ANewGroupIsFoundAtOnceBelowAnUnprovenOne) {
  Random random(5);
  Graph graph = random_graph(random, 400, 0.8);
  graph.grow(440);
  const Groups previous = choose_by_proof(graph, {6, 3}, {}, 1).groups;
  Clique planted(previous[1].size() + 1);
  std::iota(planted.begin(), planted.end(), 400);
  for (const Vertex v : planted) {
    for (Vertex u = 400; u < v; ++u) graph.flip(u, v);
  }
  for (const std::uint64_t seed : {2, 3}) {
    const ProvenGroups chosen = choose_by_proof(graph, {6, 3}, previous, seed);
    EXPECT_FALSE(chosen.proven);
    EXPECT_EQ(std::ranges::count(chosen.groups, planted), 1) << seed;
  }
}

TEST(Proving, TiesGoToThePreviousGroups) {
  Graph graph(6);
  for (const Vertex v : {0, 3}) {
    graph.flip(v, v + 1);
    graph.flip(v, v + 2);
    graph.flip(v + 1, v + 2);
  }
  for (const Groups& previous : {Groups{{0, 1, 2}}, Groups{{3, 4, 5}}}) {
    EXPECT_EQ(choose_by_proof(graph, {1, 3}, previous, 1).groups, previous);
  }
}

}  // namespace
}  // namespace comove
