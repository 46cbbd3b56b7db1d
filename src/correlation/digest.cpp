#include "correlation/digest.hpp"

#include "base/random.hpp"
#include "graph/edge_set.hpp"

namespace comove {
namespace {

/// The constant keeps leading zeros from vanishing, since mix(0) is 0.
constexpr std::uint64_t fold(std::uint64_t hash, std::uint64_t next) {
  return mix(hash + next + 0x9e3779b97f4a7c15);
}

}  // namespace

std::uint64_t symbol_key(std::string_view symbol) {
  std::uint64_t key = 0;
  for (const unsigned char byte : symbol) key = fold(key, byte);
  return key;
}

std::uint64_t hash_returns(std::span<const std::int32_t> returns, const Symbols& symbols) {
  std::uint64_t hash = 0;
  for (std::size_t v = 0; v < returns.size(); ++v) {
    hash ^= mix(symbols.keys[v] + returns[v]) * static_cast<std::uint64_t>(returns[v] != 0);
  }
  return hash;
}

std::uint64_t hash_edge_set(std::string_view bytes, const Symbols& symbols) {
  std::uint64_t hash = 0;
  for (EdgeSetReader reader(bytes, symbols.keys.size()); reader.next();) {
    const std::uint64_t key = symbols.keys[reader.row()];
    for (const Vertex column : reader.columns()) hash ^= mix(key + symbols.keys[column]);
  }
  return hash;
}

std::uint64_t hash_graph(const Graph& graph, const Symbols& symbols) {
  return hash_edge_set(encode_edges(graph), symbols);
}

std::uint64_t digest(const Window& window, std::uint64_t graph_hash) {
  std::uint64_t hash = 0;
  for (const SlicePtr& slice : window.slices()) hash = fold(hash, slice->hash);
  return fold(hash, graph_hash);
}

}  // namespace comove
