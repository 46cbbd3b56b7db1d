#include "search/prove.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "search/rows.hpp"
#include "search/sort.hpp"

#include "base/newest_vectors.hpp"
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/prove.cpp"
#include <hwy/foreach_target.h>

#include "search/bits-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::search::HWY_NAMESPACE {

/// Up to 64 * kWords vertices. Its width is fixed, so that a narrow one stays in registers.
template <std::size_t kWords>
struct Set {
  std::array<std::uint64_t, kWords> words;

  static Set first(std::size_t count) {
    Set set{};
    for (std::size_t w = 0; 64 * w < count; ++w) {
      set.words[w] = count - 64 * w >= 64 ? UINT64_MAX : (std::uint64_t{1} << count % 64) - 1;
    }
    return set;
  }

  Set operator&(const Set& other) const {
    Set both;
    for (std::size_t w = 0; w < kWords; ++w) both.words[w] = words[w] & other.words[w];
    return both;
  }

  int count_in(const Set& other) const {
    std::uint64_t count = 0;
    for (std::size_t w = 0; w < kWords; ++w) count += hwy::PopCount(words[w] & other.words[w]);
    return static_cast<int>(count);
  }

  bool contains(Vertex v) const { return (words[v / 64] >> v % 64 & 1) != 0; }
  void flip(Vertex v) { words[v / 64] ^= std::uint64_t{1} << v % 64; }
};

/// Branch and bound among some of a graph's vertices, which it numbers by their order.
template <std::size_t kWords>
class Prover {
 public:
  Prover(const Graph& graph, std::span<const Vertex> order, std::size_t bar, std::int64_t& steps)
      : order_(order),
        rows_(order.size()),
        best_(static_cast<int>(bar)),
        steps_(steps),
        advance_(steps / 8),
        least_(steps - advance_) {
    // The matrix is symmetric, so its columns are put in order by turning rows that are.
    std::vector<bit_matrix::Strip> strips(graph.row_words() / Graph::kBlockWords);
    for (std::size_t w = 0; 64 * w < order.size(); ++w) {
      for (std::size_t block = 0; block < strips.size(); ++block) {
        for (std::size_t i = 0; i < 64; ++i) {
          strips[block][i] = {};
          if (64 * w + i >= order.size()) continue;
          std::copy_n(&graph.row(order[64 * w + i])[block * Graph::kBlockWords], Graph::kBlockWords,
                      strips[block][i].begin());
        }
        bit_matrix::transpose(strips[block]);
      }
      for (std::size_t i = 0; const Vertex v : order) {
        rows_[i++].words[w] =
            strips[v / bit_matrix::kTileBits][v % 64][v / 64 % Graph::kBlockWords];
      }
    }
  }

  Proof solve() {
    Proof proof{.complete = expand(Vertices::first(order_.size()), {}, 0, steps_ + steps_ / 2)};
    for_each_bit(found_.words, [&](Vertex v) { proof.larger.push_back(order_[v]); });
    std::ranges::sort(proof.larger);
    return proof;
  }

 private:
  using Vertices = Set<kWords>;

  void note(const Vertices& clique, int size) {
    if (size <= best_) return;
    best_ = size;
    found_ = clique;
    least_ = std::min(least_, steps_ - advance_);
  }

  /// Drops the candidates that have too few neighbours, and takes those that miss one at most.
  /// Returns how many are left.
  HWY_INLINE int reduce(Vertices& candidates, Vertices& clique, int& size) {
    int count = candidates.count_in(candidates);
    for (int before = 2 * count + 1; count < before - before / 16 && size + count > best_;) {
      before = count;
      steps_ -= count;
      for (std::size_t w = 0; w < kWords; ++w) {
        for (auto bits = candidates.words[w]; bits != 0 && size + count > best_;
             bits &= (bits - 1) & candidates.words[w]) {
          const Vertex v = 64 * w + std::countr_zero(bits);
          const int degree = candidates.count_in(rows_[v]);
          if (size + 1 + degree <= best_) {
            candidates.flip(v);
            --count;
          } else if (degree >= count - 2) {
            candidates = candidates & rows_[v];
            count = degree;
            clique.flip(v);
            ++size;
          }
        }
      }
      note(clique, size);
    }
    return count;
  }

  /// What is left after that many independent sets. A clique has one member of each at most.
  Vertices uncoloured(Vertices left, int colours) {
    std::int64_t read = 0;
    for (std::size_t from = 0; colours > 0; --colours) {
      while (from < kWords && left.words[from] == 0) ++from;
      if (from == kWords) break;
      std::size_t count = 0;
      for (std::size_t w = from; w < kWords; ++w) {
        std::uint64_t open = left.words[w];
        for (std::size_t i = 0; i < count && open != 0; ++i) open &= ~rows_[colour_[i]].words[w];
        while (open != 0) {
          const Vertex v = colour_[count++] = 64 * w + std::countr_zero(open);
          left.words[w] ^= open & -open;
          open &= (open - 1) & ~rows_[v].words[w];
        }
      }
      read += static_cast<std::int64_t>(count);
    }
    steps_ -= read;
    return left;
  }

  /// Returns false if the steps ran out, or would. To finish this node earns that many.
  bool expand(Vertices candidates, Vertices clique, int size, std::int64_t worth) {
    note(clique, size);
    const int count = reduce(candidates, clique, size);
    const Vertices branches =
        size + count <= best_ ? Vertices{} : uncoloured(candidates, best_ - size);
    const int ways = branches.count_in(branches);
    if (ways == 0) {
      least_ -= worth;
      return true;
    }
    for (std::size_t w = 0; w < kWords; ++w) candidates.words[w] &= ~branches.words[w];
    // The best connected come first, so that gains come early.
    for (std::size_t w = 0; w < kWords; ++w) {
      for (std::uint64_t bits = branches.words[w]; bits != 0; bits &= bits - 1) {
        if (--steps_ <= std::max<std::int64_t>(least_, 0)) return false;
        const Vertex v = 64 * w + std::countr_zero(bits);
        Vertices larger = clique;
        larger.flip(v);
        if (!expand(candidates & rows_[v], larger, size + 1, worth / ways)) return false;
        candidates.flip(v);
      }
    }
    return true;
  }

  std::span<const Vertex> order_;
  std::vector<Vertices> rows_;
  std::array<Vertex, 64 * kWords> colour_;  // NOLINT(*-member-init)
  int best_;
  Vertices found_{};
  std::int64_t& steps_;
  /// It gives up when the steps are down to `least_`. That gives it an advance at the start and at
  /// each gain, and falls as branches are finished, so a hopeless proof ends early.
  std::int64_t advance_;
  std::int64_t least_;
};

HWY_INLINE std::uint32_t count_neighbours(const Graph& graph, Vertex v,
                                          const std::uint64_t* among) {
  // Adding up a vector's lanes takes longer than counting a few words.
  constexpr std::size_t kFew = 4;
  const std::uint64_t* const row = graph.row(v).data();
  if (graph.size() > 64 * kFew) return count_common(among, row, graph.row_words());
  std::uint32_t count = 0;
  for (std::size_t w = 0; w < kFew; ++w) count += hwy::PopCount(among[w] & row[w]);
  return count;
}

/// The allowed vertices with `bar` neighbours or more among each other, or a few more than those,
/// the best connected first.
std::vector<Vertex> find_hopefuls(const Graph& graph, const VertexSet& allowed, std::size_t bar) {
  // Who passes comes in no pattern, so a branch would be guessed wrong for each.
  Words core(allowed.words().begin(), allowed.words().end());
  for (Vertex first = 0; first < graph.size(); first += 64) {
    std::uint64_t word = 0;
    for (std::uint64_t i = 0; i < std::min<Vertex>(64, graph.size() - first); ++i) {
      word |= std::uint64_t{graph.degree(first + i) >= bar} << i;
    }
    core[first / 64] &= word;
  }
  std::vector<Vertex> members;
  members.reserve(graph.size());
  for_each_bit(core, [&](Vertex v) { members.push_back(v); });
  std::vector<std::uint32_t> degrees(graph.size());
  for (std::size_t before = SIZE_MAX;
       members.size() > bar && members.size() < before - before / 8;) {
    before = members.size();
    for (const Vertex v : members) {
      degrees[v] = count_neighbours(graph, v, core.data());
    }
    std::size_t kept = 0;
    for (const Vertex v : members) {
      members[kept] = v;
      kept += degrees[v] >= bar ? 1 : 0;
      core[v / 64] ^= std::uint64_t{degrees[v] < bar} << v % 64;
    }
    members.resize(kept);
  }
  if (members.size() <= bar) return {};
  return sorted_by(members, [&](Vertex v) { return graph.size() - degrees[v]; });
}

template <std::size_t kWords = 1>
Proof prove_among(const Graph& graph, std::span<const Vertex> order, std::size_t bar,
                  std::int64_t& steps) {
  constexpr std::size_t kMostWords = 32;
  if (order.size() <= 64 * kWords) return Prover<kWords>(graph, order, bar, steps).solve();
  if constexpr (kWords < kMostWords) return prove_among<2 * kWords>(graph, order, bar, steps);
  return {.complete = false};
}

Proof prove(const Graph& graph, const VertexSet& allowed, std::size_t bar, std::int64_t& steps) {
  const std::vector<Vertex> order = find_hopefuls(graph, allowed, bar);
  return order.empty() ? Proof{} : prove_among(graph, order, bar, steps);
}

}  // namespace comove::search::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove {
namespace search {
HWY_EXPORT(prove);
}

Proof prove_largest(const Graph& graph, const VertexSet& allowed, std::size_t bar,
                    std::int64_t& steps) {
  using namespace search;  // NOLINT(google-build-using-namespace): for the dispatch table
  return HWY_DYNAMIC_DISPATCH(prove)(graph, allowed, bar, steps);
}

}  // namespace comove
#endif
