#include "graph/edge_set.hpp"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/error.hpp"
#include "base/random.hpp"
#include "unit/graph/random_graph.hpp"

namespace comove {
namespace {

using namespace std::string_view_literals;

void expect_equal(const Graph& a, const Graph& b) {
  ASSERT_EQ(a.edges(), b.edges());
  for (Vertex v = 0; v < a.size(); ++v) {
    ASSERT_TRUE(std::ranges::equal(a.row(v), b.row(v))) << "row " << v;
    ASSERT_EQ(a.degree(v), b.degree(v));
  }
}

TEST(EdgeSet, ACrewSharesOutTheRowsOfOneStripe) {
  constexpr Vertex kVertices = 6000;
  Random random(2);
  Crew crew(3);
  // The first are flipped one by one, and the others by rewriting the matrix.
  for (const double density : {0.007, 0.125}) {
    const Graph flips = random_graph(random, kVertices, density);
    std::string bytes = encode_edges(flips);
    const RowHash hash = [](EdgeSetReader& reader) { return mix(reader.row()); };
    const auto apply = [&](Graph& graph, Crew& hands) {
      const StripeSets whole{.sets = {bytes}};
      return apply_edge_sets({&whole, 1}, graph, hands, hash);
    };
    Graph shared(kVertices);
    Graph alone(kVertices);
    EXPECT_EQ(apply(shared, crew), apply(alone, Crew::alone()));
    expect_equal(shared, flips);

    EdgeSetReader rest(bytes, kVertices);
    EdgeSetReader before = rest.split_before(3000);
    while (before.next()) continue;
    EXPECT_EQ(before.row(), 2999);
    EXPECT_TRUE(rest.next() && rest.row() == 3000);
    bytes.resize(bytes.size() / 3);
    EXPECT_THROW(apply(shared, crew), Error);
  }
}

TEST(EdgeSet, StripesFlipExactlyTheirPairsAtEveryDensity) {
  Random random(1);
  for (const double density : {0.0, 0.002, 0.05, 0.13, 0.6, 1.0}) {
    for (const Vertex vertices : {0, 1, 2, 64, 65, 700}) {
      const Graph flips = random_graph(random, vertices, density);
      Graph graph = random_graph(random, vertices, 0.3);
      Graph expected(vertices);
      for (Vertex a = 0; a < vertices; ++a) {
        for (Vertex b = 0; b < a; ++b) {
          if (graph.adjacent(a, b) != flips.adjacent(a, b)) expected.flip(a, b);
        }
      }
      const std::uint32_t stripes = 1 + random.below(4);
      std::uint64_t pairs = 0;
      for (std::uint32_t index = 0; index < stripes; ++index) {
        const std::string bytes = encode_edges(flips, {index, stripes});
        pairs += check_edge_set(bytes, vertices, {index, stripes});
        apply_edge_set(bytes, graph);
      }
      EXPECT_EQ(pairs, flips.edges());
      expect_equal(graph, expected);
    }
  }
}

TEST(EdgeSet, RewritesTheMatrixAlikeOnEveryInstructionSet) {
  Random random(4);
  const Graph expected = random_graph(random, 1100, 0.4);
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    Graph graph(expected.size());
    apply_edge_set(encode_edges(expected), graph);
    expect_equal(graph, expected);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(EdgeSet, ListedColumnsAndJoinedPiecesGiveTheSameBytes) {
  Random random(5);
  for (const double density : {0.0, 0.002, 0.12, 0.9}) {
    const Graph graph = random_graph(random, 600, density);
    std::vector<EdgeSetWriter> pieces;
    for (Vertex first = 0; first < graph.size(); first += 150) {
      EdgeSetWriter& piece = pieces.emplace_back();
      for (Vertex row = first; row < first + 150; ++row) {
        std::vector<Vertex> columns;
        for (Vertex column = 0; column < row; ++column) {
          if (graph.adjacent(row, column)) columns.push_back(column);
        }
        piece.add_columns(row, columns);
      }
    }
    EXPECT_EQ(EdgeSetWriter::join(pieces), encode_edges(graph));
  }
}

TEST(EdgeSet, TakesTwoBytesAFlipOrABitAPair) {
  Random random(2);
  const Graph sparse = random_graph(random, 4000, 0.004);
  EXPECT_LT(encode_edges(sparse).size(), 2 * sparse.edges());
  EXPECT_LT(encode_edges(random_graph(random, 1000, 0.7)).size(), 500'000 / 8 + 3 * 1000);
}

TEST(EdgeSet, RefusesMalformedBytes) {
  EXPECT_EQ(check_edge_set("\x05\x02\x00\x03"sv, 6), 2);
  EXPECT_THROW(check_edge_set("\x05\x02\x00\x03"sv, 5), Error);          // No such row.
  EXPECT_THROW(check_edge_set("\x05\x02\x00\x03"sv, 6, {1, 2}), Error);  // Another stripe's.
  EXPECT_THROW(check_edge_set("\x05\x02\x00\x04"sv, 6), Error);          // A loop.
  EXPECT_THROW(check_edge_set("\x05\x00\x20"sv, 6), Error);              // A loop in a bitmap.
  EXPECT_THROW(check_edge_set("\x05\x02\x00"sv, 6), Error);              // Cut short.
  EXPECT_THROW(check_edge_set("\x05\x00"sv, 6), Error);
  EXPECT_THROW(check_edge_set("\xff\xff\xff\xff\x0f"sv, 6), Error);
}

TEST(EdgeSet, DamagedBytesAreRefusedOrMakeAValidGraph) {
  Random random(3);
  const std::string bytes = encode_edges(random_graph(random, 90, 0.12));
  int accepted = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    std::string damaged = bytes;
    damaged[random.below(damaged.size())] = static_cast<char>(random());
    std::uint64_t pairs = 0;
    try {
      pairs = check_edge_set(damaged, 90);
    } catch (const Error&) {
      continue;
    }
    Graph graph(90);
    apply_edge_set(damaged, graph);
    EXPECT_EQ(graph.edges(), pairs);
    ++accepted;
  }
  EXPECT_GT(accepted, 0);
}

}  // namespace
}  // namespace comove
