// A graph that is read is written and read back unchanged.

#include "graph/dimacs.hpp"

#include <sstream>

#include "fuzz/support/input.hpp"
#include "graph/edge_set.hpp"

namespace comove::fuzz {
namespace {

Graph read(const std::string& text) {
  std::istringstream lines(text);
  std::string line;
  return read_dimacs("graph", [&]() -> std::optional<std::string_view> {
    if (!std::getline(lines, line)) return std::nullopt;
    return line;
  });
}

}  // namespace

void run(Input& input) {
  const Graph graph = read(input.ConsumeRemainingBytesAsString());
  if (graph.size() > 1000) return;
  std::ostringstream text;
  write_dimacs(text, graph);
  const Graph copy = must_succeed([&] { return read(text.str()); });
  invariant(copy.size() == graph.size() && encode_edges(copy) == encode_edges(graph),
            "a graph reads back as it was written");
}

}  // namespace comove::fuzz
