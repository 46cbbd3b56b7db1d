#pragma once

#include <functional>
#include <optional>
#include <ostream>
#include <string_view>

#include "graph/graph.hpp"

/// The DIMACS text format: comments (`c ...`), one `p edge VERTICES EDGES`, then `e A B` for each
/// edge. Vertex v of a Graph is v + 1 in the file.
namespace comove {

/// Gives the next line, or nothing after the last.
using NextLine = std::function<std::optional<std::string_view>()>;

/// Ignores loops, repeated edges and weights. Throws Error, naming `name` and the line, if the text
/// is malformed, has fewer edges than it declares or more than kMaxInstruments vertices.
Graph read_dimacs(std::string_view name, const NextLine& next_line);

/// Comments, if any, are for the caller to write first.
void write_dimacs(std::ostream& out, const Graph& graph);

}  // namespace comove
