#include "arena/peel.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <span>
#include <utility>

#include "arena/sparse_graph.hpp"
#include "view/vectorised.hpp"

namespace comove {
namespace {

/// With more edges than this for each slot, few slots could be dropped, and none is.
constexpr std::size_t kMostEdgesToPeel = 64;
/// Peeling ends with a round that drops less than this share of the slots.
constexpr std::size_t kLastRoundDivisor = 6;
/// A *hub* has this many times the neighbours that it needs, and this many more. Hubs are kept
/// unseen, since most edges are between two of them and hardly any would go.
constexpr std::size_t kHubTimes = 3;
constexpr std::size_t kHubSpare = 32;

/// A slot's neighbours, each as one of a few bits that it shares with others.
class alignas(32) Neighbours {
 public:
  static Neighbours all() {
    Neighbours all;
    all.words_.fill(UINT64_MAX);
    all.hidden_ = UINT32_MAX;
    return all;
  }

  void add(Vertex v) {
    const std::uint64_t bit = std::uint64_t{v * 0x9E37'79B1U} * kBits >> 32;
    hidden_ += words_[bit / 64] >> bit % 64 & 1;
    words_[bit / 64] |= std::uint64_t{1} << bit % 64;
  }

  /// No fewer than the neighbours that both have.
  std::uint64_t most_shared(const Neighbours& other) const {
    std::uint64_t shared = std::min(hidden_, other.hidden_);
#pragma GCC unroll 3
    for (std::size_t w = 0; w < words_.size(); ++w)
      shared += std::popcount(words_[w] & other.words_[w]);
    return shared;
  }

 private:
  static constexpr std::size_t kBits = 192;

  std::array<std::uint64_t, kBits / 64> words_{};
  /// How many found their bit set.
  std::uint64_t hidden_ = 0;
};

/// What is left of a graph.
struct Remains {
  /// In rising order. The others are by places among these.
  std::vector<Vertex> slots;
  std::vector<Vertex> hubs;
  /// Without those between two hubs.
  std::vector<Edge> edges;

  /// The edges that go come in no pattern, so a branch would be guessed wrong for each.
  void keep_edges(auto is_kept) {
    edges.resize(vectorised([all = std::span(edges), is_kept] {
      std::size_t kept = 0;
      for (const Edge edge : all) {
        all[kept] = edge;
        kept += is_kept(edge) ? 1 : 0;
      }
      return kept;
    }));
  }

  void drop_by_degree(std::size_t least) {
    std::vector<std::uint32_t> degrees(slots.size());
    for (const auto [a, b] : edges) ++degrees[a], ++degrees[b];
    const std::size_t of_hub = kHubTimes * least + kHubSpare;
    for (Vertex v = 0; v < degrees.size(); ++v) {
      if (degrees[v] >= of_hub) hubs.push_back(v);
    }
    keep_edges([of = degrees.data(), least, of_hub](Edge edge) {
      return std::min(of[edge.a], of[edge.b]) - least < of_hub - least;
    });
  }

  void drop_by_triangles(std::size_t least) {
    std::vector<Neighbours> neighbours(slots.size());
    for (const Vertex hub : hubs) neighbours[hub] = Neighbours::all();
    for (const auto [a, b] : edges) neighbours[a].add(b), neighbours[b].add(a);
    keep_edges([of = neighbours.data(), least](Edge edge) {
      return of[edge.a].most_shared(of[edge.b]) >= least;
    });
  }

  void drop_lone_slots() {
    std::vector<Vertex> places(slots.size());
    for (const Vertex hub : hubs) places[hub] = 1;
    for (const auto [a, b] : edges) places[a] = places[b] = 1;
    Vertex kept = 0;
    for (std::size_t i = 0; i < slots.size(); ++i) {
      slots[kept] = slots[i];
      kept += std::exchange(places[i], kept);
    }
    slots.resize(kept);
    for (Vertex& hub : hubs) hub = places[hub];
    for (Edge& edge : edges) edge = {places[edge.a], places[edge.b]};
  }
};

}  // namespace

std::vector<Vertex> peel(const Bundles& bundles, Vertex slots, std::size_t least) {
  Remains remains{.slots = std::vector<Vertex>(slots)};
  std::iota(remains.slots.begin(), remains.slots.end(), 0);
  const std::size_t count = count_edges(bundles, Crew::alone());
  if (least == 0 || count > kMostEdgesToPeel * slots) return remains.slots;
  remains.edges.reserve(count);
  for (Vertex tile = 0; tile < bundles.size(); ++tile) {
    for (const auto [slot, rows] : bundles[tile]) {
      for (std::uint64_t rest = rows; rest != 0; rest &= rest - 1)
        remains.edges.push_back({tile * kTile + std::countr_zero(rest), slot});
    }
  }
  remains.drop_by_degree(least);
  remains.drop_lone_slots();
  for (;;) {
    const std::size_t before = remains.slots.size();
    remains.drop_by_triangles(least - 1);
    remains.drop_lone_slots();
    if (kLastRoundDivisor * (before - remains.slots.size()) <= before) return remains.slots;
  }
}

}  // namespace comove
