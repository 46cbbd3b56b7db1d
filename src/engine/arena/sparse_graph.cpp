#include "arena/sparse_graph.hpp"

#include <array>
#include <bit>
#include <numeric>
#include <utility>

#include "base/error.hpp"
#include "view/vectorised.hpp"

namespace comove {
namespace {

/// The tiles are dealt out in this many shares. Each needs a count for every slot.
constexpr std::size_t kShares = 8;

void for_each_edge(const Bundles& edges, std::size_t share, auto visit) {
  for (std::size_t tile = share; tile < edges.size(); tile += kShares) {
    for (const auto [slot, rows] : edges[tile]) {
      for (std::uint64_t rest = rows; rest != 0; rest &= rest - 1)
        visit(slot, static_cast<Vertex>(tile * kTile + std::countr_zero(rest)));
    }
  }
}

}  // namespace

std::size_t count_edges(const Bundles& edges, Crew& crew) {
  std::array<std::size_t, kShares> counts{};
  crew.for_each(kShares, [&](std::size_t share) {
    counts[share] = vectorised([&] {
      std::size_t bits = 0;
      for (std::size_t tile = share; tile < edges.size(); tile += kShares) {
        for (const Bundle& bundle : edges[tile]) bits += std::popcount(bundle.rows);
      }
      return bits;
    });
  });
  return std::reduce(counts.begin(), counts.end());
}

void SparseGraph::assign(const Bundles& edges, Vertex slots, Crew& crew) {
  places_.resize(kShares);
  crew.for_each(kShares, [&](std::size_t share) {
    places_[share].assign(slots, 0);
    for_each_edge(edges, share, [counts = places_[share].data()](Vertex a, Vertex b) {
      ++counts[a], ++counts[b];
    });
  });
  starts_.resize(slots + 1);
  std::size_t total = 0;
  for (Vertex v = 0; v < slots; ++v) {
    starts_[v] = total;
    for (std::vector<std::uint32_t>& places : places_) total += std::exchange(places[v], total);
  }
  invariant(total <= UINT32_MAX, "a sparse graph's places fit 32 bits");
  starts_[slots] = total;
  ends_.grow(total * sizeof(Vertex));
  crew.for_each(kShares, [&](std::size_t share) {
    for_each_edge(edges, share,
                  [places = places_[share].data(), ends = ends_.as<Vertex>()](Vertex a, Vertex b) {
                    ends[places[a]++] = b;
                    ends[places[b]++] = a;
                  });
  });
}

}  // namespace comove
