#include "search/dive.hpp"

#include <bit>
#include <utility>

namespace comove::search {
namespace {

/// A dive ends after this many candidates in a row that would leave too few others.
constexpr int kPatience = 6;

/// The first member from a random place on. `set` is not empty.
Vertex some_member(const VertexSet& set, Random& random) {
  const auto words = set.words();
  const std::size_t start = random.below(words.size() * 64);
  std::size_t w = start / 64;
  while (words[w] == 0) w = w + 1 == words.size() ? 0 : w + 1;
  return w * 64 + (start + std::countr_zero(std::rotr(words[w], start % 64))) % 64;
}

}  // namespace

Dive dive(Rows rows, const VertexSet& live, std::uint32_t best, Random& random) {
  Dive dive{.work = 50};
  Clique clique;
  VertexSet candidates = live;
  std::uint32_t left = candidates.count();
  for (int refused = 0; clique.size() + left > best && refused < kPatience;) {
    if (left == 0) {
      dive.found = std::move(clique);
      break;
    }
    const Vertex v = some_member(candidates, random);
    const std::uint32_t common = candidates.count_in({rows[v], rows.words});
    dive.work += 10 + row_work(rows);
    if (clique.size() + 1 + common > best) {
      clique.push_back(v);
      candidates.intersect({rows[v], rows.words});
      left = common;
      refused = 0;
    } else {
      candidates.erase(v);
      --left;
      ++refused;
    }
  }
  return dive;
}

}  // namespace comove::search
