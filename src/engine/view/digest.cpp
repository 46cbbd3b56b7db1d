#include "view/digest.hpp"

#include <hwy/cache_control.h>

#include <bit>

#include "base/random.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "view/digest.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace comove::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// The exclusive or of mix(key + keys[column]) over the columns set in `size` whole words.
std::uint64_t hash_words(std::uint64_t key, const std::uint64_t* keys, const std::uint64_t* words,
                         std::size_t size) {
  const hn::CappedTag<std::uint64_t, 8> tag;
  auto hashes = hn::Zero(tag);
  for (std::size_t column = 0; column < 64 * size; column += hn::Lanes(tag)) {
    const std::uint8_t bits[8] = {static_cast<std::uint8_t>(words[column / 64] >> column % 64)};
    auto x = hn::Add(hn::Set(tag, key), hn::LoadU(tag, keys + column));
    x = hn::Mul(hn::Xor(x, hn::ShiftRight<30>(x)), hn::Set(tag, kMixFactors[0]));
    x = hn::Mul(hn::Xor(x, hn::ShiftRight<27>(x)), hn::Set(tag, kMixFactors[1]));
    x = hn::Xor(x, hn::ShiftRight<31>(x));
    hashes = hn::Xor(hashes, hn::IfThenElseZero(hn::LoadMaskBits(tag, bits), x));
  }
  std::uint64_t lanes[8] = {};
  hn::StoreU(hashes, tag, lanes);
  std::uint64_t hash = 0;
  for (const std::uint64_t lane : lanes) hash ^= lane;
  return hash;
}

}  // namespace comove::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove {
namespace {

HWY_EXPORT(hash_words);

std::uint64_t hash_bitmap(std::uint64_t key, const std::uint64_t* keys,
                          std::span<const std::uint64_t> bitmap) {
  // The last word may reach past the keys.
  const std::size_t last = bitmap.size() - 1;
  std::uint64_t hash = HWY_DYNAMIC_DISPATCH(hash_words)(key, keys, bitmap.data(), last);
  for (std::uint64_t word = bitmap[last]; word != 0; word &= word - 1) {
    hash ^= hash_edge(key, keys[64 * last + std::countr_zero(word)]);
  }
  return hash;
}

}  // namespace

std::uint64_t hash_row(EdgeSetReader& reader, const Symbols& symbols) {
  const std::uint64_t key = symbols.keys[reader.row()];
  if (!reader.bitmap().empty()) return hash_bitmap(key, symbols.keys.data(), reader.bitmap());
  std::uint64_t hash = 0;
  for (const Vertex column : reader.columns()) hash ^= hash_edge(key, symbols.keys[column]);
  return hash;
}

std::uint64_t hash_edge_set(std::string_view bytes, const Symbols& symbols) {
  std::uint64_t hash = 0;
  for (EdgeSetReader reader(bytes, symbols.keys.size()); reader.next();) {
    hash ^= hash_row(reader, symbols);
  }
  return hash;
}

std::uint64_t hash_graph(const Graph& graph, const Symbols& symbols) {
  const std::uint64_t* const keys = symbols.keys.data();
  std::uint64_t hash = 0;
  for (Vertex v = 0; v < graph.size(); ++v) {
    const std::uint64_t* const row = graph.row(v).data();
    // A word is hashed whole in the time of about this many single edges.
    constexpr std::size_t kEdgesInAWord = 8;
    const bool is_dense = 64 * std::size_t{graph.degree(v)} > kEdgesInAWord * graph.size();
    const std::size_t whole = is_dense ? v / 64 : 0;
    if (whole > 0) hash ^= HWY_DYNAMIC_DISPATCH(hash_words)(keys[v], keys, row, whole);
    for (std::size_t w = whole; w <= v / 64; ++w) {
      const std::uint64_t lesser = w < v / 64 ? UINT64_MAX : (std::uint64_t{1} << v % 64) - 1;
      for (std::uint64_t word = row[w] & lesser; word != 0; word &= word - 1) {
        hash ^= hash_edge(keys[v], keys[64 * w + std::countr_zero(word)]);
      }
    }
  }
  return hash;
}

std::uint64_t hash_renaming(const Graph& graph, const Symbols& before, const Symbols& after) {
  const auto renamed = [&](Vertex v) { return before.keys[v] != after.keys[v]; };
  std::uint64_t hash = 0;
  for (Vertex v = 0; v < graph.size(); ++v) {
    if (!renamed(v) || graph.degree(v) == 0) continue;
    const auto row = graph.row(v);
    for (std::size_t w = 0; w < row.size(); ++w) {
      for (std::uint64_t word = row[w]; word != 0; word &= word - 1) {
        const Vertex u = 64 * w + std::countr_zero(word);
        if (renamed(u) && u > v) continue;  // That edge is met again from its other end.
        hash ^= hash_edge(before.keys[v], before.keys[u]) ^ hash_edge(after.keys[v], after.keys[u]);
      }
    }
  }
  return hash;
}

std::uint64_t digest(const Window& window, std::uint64_t graph_hash) {
  std::uint64_t hash = 0;
  for (const Window* part : {window.earlier().get(), &window}) {
    if (part == nullptr) continue;
    for (const Place& place : part->places()) hash = fold_hash(hash, place.hash);
  }
  return fold_hash(hash, graph_hash);
}

std::uint64_t identify(const Window& window) {
  for (const Place& place : window.places()) hwy::Prefetch(place.step_returns.get());
  std::uint64_t hash = digest(window, window.symbols().hash);
  for (const Place& place : window.places()) hash = fold_hash(hash, place.step_returns->hash());
  hash = fold_hash(hash, symbol_key(window.view().SerializeAsString()));
  return fold_hash(hash, window.settings().min_moves());
}

}  // namespace comove
#endif
