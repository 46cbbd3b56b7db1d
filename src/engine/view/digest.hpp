#pragma once

#include <cstdint>
#include <string_view>

#include "base/random.hpp"
#include "base/symbol_key.hpp"
#include "graph/edge_set.hpp"
#include "view/window.hpp"

/// A digest identifies a window's returns and its graph. It depends on symbols, but not on their
/// order, on how the graph was cut into stripes or on the version. It is not cryptographic.
namespace comove {

/// From the keys of its two ends.
constexpr std::uint64_t hash_edge(std::uint64_t a, std::uint64_t b) { return mix(a + b); }

/// The hash of an edge set (graph/edge_set.hpp). It is an exclusive or over the pairs, so a graph's
/// hash is the exclusive or of the hashes of the flips that made it, in any order, from 0.
/// Throws Error if the bytes are malformed or name an instrument beyond `symbols`.
std::uint64_t hash_edge_set(std::string_view bytes, const Symbols& symbols);

/// The same for the one row that `reader` stands at. `symbols` names every vertex.
std::uint64_t hash_row(EdgeSetReader& reader, const Symbols& symbols);

/// The hash of all the edges, from scratch. `symbols` names every vertex.
std::uint64_t hash_graph(const Graph& graph, const Symbols& symbols);

/// What the hash of `graph` changes by, in an exclusive or, when its slots pass from the holders
/// `before` to the holders `after`. Both name every vertex.
std::uint64_t hash_renaming(const Graph& graph, const Symbols& before, const Symbols& after);

std::uint64_t digest(const Window& window, std::uint64_t graph_hash);

/// What Window::id() gives: a hash of all that decides the graph, and of who holds each slot.
std::uint64_t identify(const Window& window);

}  // namespace comove
