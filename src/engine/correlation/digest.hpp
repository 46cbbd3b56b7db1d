#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "correlation/window.hpp"
#include "graph/graph.hpp"

/// A digest identifies a window's returns and its graph. It depends on symbols, but not on their
/// order, on how the graph was cut into stripes or on the version. It is not cryptographic.
namespace comove {

std::uint64_t symbol_key(std::string_view symbol);

/// The hash of one version's returns. Returns of 0 add nothing to it.
std::uint64_t hash_returns(std::span<const std::int32_t> returns, const Symbols& symbols);

/// The hash of an edge set (graph/edge_set.hpp). It is an exclusive or over the pairs, so a graph's
/// hash is the exclusive or of the hashes of the flips that made it, in any order, from 0.
/// Throws Error if the bytes are malformed or name an instrument beyond `symbols`.
std::uint64_t hash_edge_set(std::string_view bytes, const Symbols& symbols);

/// The hash of all the edges, from scratch. `symbols` names every vertex.
std::uint64_t hash_graph(const Graph& graph, const Symbols& symbols);

std::uint64_t digest(const Window& window, std::uint64_t graph_hash);

}  // namespace comove
