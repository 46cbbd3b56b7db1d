#include "groups/sampling.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace comove {
namespace {

/// A vertex nearly fits a group if it misses at most this many of the sample.
constexpr std::size_t kMaxMisses = 4;
/// And at most this many of the whole group.
constexpr std::size_t kMaxConflicts = 16;

/// The first member from a random place on, which is random enough. The set is not empty.
Vertex some_member(const VertexSet& set, Random& random) {
  const auto words = set.words();
  std::size_t w = random.below(words.size());
  while (words[w] == 0) w = w + 1 == words.size() ? 0 : w + 1;
  const int turn = static_cast<int>(random.below(64));
  return w * 64 + (std::countr_zero(std::rotr(words[w], turn)) + turn) % 64;
}

}  // namespace

std::vector<std::uint64_t> surroundings(const Graph& graph, const Clique& group, Random& random) {
  const std::vector<std::uint64_t> everyone(graph.row_words(), ~std::uint64_t{0});
  std::vector missing_at_most(kMaxMisses + 1, everyone);
  for (std::size_t i = 0; i < kSurroundingsSample; ++i) {
    const auto neighbours = graph.row(group[random.below(group.size())]);
    for (std::size_t w = 0; w < neighbours.size(); ++w) {
      std::uint64_t missing_fewer = 0;
      for (auto& set : missing_at_most) {
        missing_fewer = std::exchange(set[w], (set[w] & neighbours[w]) | missing_fewer);
      }
    }
  }
  return std::move(missing_at_most.back());
}

void drop_distant(const Graph& graph, const Clique& group, VertexSet& near) {
  VertexSet members = VertexSet::none(graph);
  members.insert(group);
  for (const Vertex v : near.members()) {
    if (members.count_in(graph.row(v)) + kMaxConflicts < group.size()) near.erase(v);
  }
}

Clique dive(const Graph& graph, const VertexSet& allowed, Vertex start, std::size_t bar,
            Random& random) {
  Clique clique{start};
  for (VertexSet fitting = allowed;; clique.push_back(some_member(fitting, random))) {
    fitting.intersect(graph.row(clique.back()));
    const std::size_t left = fitting.count();
    if (left == 0 || clique.size() + left <= bar) break;
  }
  std::ranges::sort(clique);
  return clique;
}

}  // namespace comove
