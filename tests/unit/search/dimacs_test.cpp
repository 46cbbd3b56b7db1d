#include "graph/dimacs.hpp"

#include <gmock/gmock.h>

#include <sstream>
#include <string>

#include "base/error.hpp"
#include "unit/search/graphs.hpp"

namespace comove {
namespace {

Graph parse(const std::string& text) {
  std::istringstream in(text);
  std::string line;
  return read_dimacs("g.clq", [&]() -> std::optional<std::string_view> {
    if (!std::getline(in, line)) return std::nullopt;
    return line;
  });
}

TEST(Dimacs, ReadsWhatItWrites) {
  Random random(1);
  const Graph graph = random_graph(random, 70, 0.4);
  std::ostringstream out;
  write_dimacs(out, graph);
  const Graph copy = parse(out.str());
  ASSERT_EQ(copy.size(), graph.size());
  for (Vertex v = 0; v < graph.size(); ++v) {
    EXPECT_TRUE(std::ranges::equal(copy.row(v), graph.row(v)));
  }
}

TEST(Dimacs, IgnoresCommentsLoopsRepeatsAndWeights) {
  const Graph graph = parse("c hello\n\np col\t3  4\r\nn 1 7\ne 1 2\ne 2 1\ne 3 3\n e 2 3 0.5\n");
  EXPECT_EQ(graph.edges(), 2);
  EXPECT_TRUE(graph.adjacent(0, 1));
  EXPECT_TRUE(graph.adjacent(1, 2));
}

TEST(Dimacs, NamesTheFileLineAndCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "g.clq: no 'p edge"},
      {"e 1 2\n", "g.clq:1: an edge comes before"},
      {"p edge 3 1\ne 1 4\n", "g.clq:2: expected a vertex from 1 to 3, found \"4\""},
      {"p edge 3 1\ne 0 1\n", "g.clq:2: expected a vertex"},
      {"p edge 3 1\ne 1\n", "g.clq:2: expected a vertex"},
      {"p edge 3 1\ne 1 2x\n", "g.clq:2: expected a vertex"},
      {"p edge 99999999999 1\n", "g.clq:1: expected a number of vertices from 0 to 131072"},
      {"p edge 3 0\np edge 3 0\n", "g.clq:2: a second p line"},
      {"p edge 3 3\ne 1 2\n", "g.clq:2: ends after 1 of its 3 edges"},
      {"c\nts,symbol\n", "g.clq:2: a DIMACS line starts with"},
  };
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { parse(bad.first); },
                testing::ThrowsMessage<Error>(testing::StartsWith(bad.second)));
  }
}

}  // namespace
}  // namespace comove
