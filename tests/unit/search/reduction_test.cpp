// A reduction keeps a largest clique, as brute force finds it.
#include "search/reduction.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>

#include "base/random.hpp"

namespace comove {
namespace {

/// The largest clique of the vertices in `left`, where misses[v] has a bit for each that v misses.
std::uint64_t largest(const std::vector<std::uint64_t>& misses, std::uint64_t left) {
  if (left == 0) return 0;
  const std::uint64_t first = left & -left;
  const std::uint64_t missed = misses[std::countr_zero(left)] & left;
  const std::uint64_t with = first | largest(misses, left & ~first & ~missed);
  const std::uint64_t without = missed == 0 ? 0 : largest(misses, left & ~first);
  return std::popcount(with) >= std::popcount(without) ? with : without;
}

Clique largest(Vertex size, std::span<const Edge> missing) {
  std::vector<std::uint64_t> misses(size);
  for (const auto [a, b] : missing) {
    misses[a] |= std::uint64_t{1} << b;
    misses[b] |= std::uint64_t{1} << a;
  }
  const std::uint64_t members = largest(misses, (std::uint64_t{1} << size) - 1);
  Clique clique;
  for (Vertex v = 0; v < size; ++v) {
    if ((members >> v & 1) != 0) clique.push_back(v);
  }
  return clique;
}

TEST(Reduction, LiftsALargestCliqueOfWhatIsLeftToALargestOfTheWhole) {
  Random random(1);
  Reduction reduction;
  int partly_reduced = 0;
  for (int round = 0; round < 2000; ++round) {
    const Vertex size = 1 + random.below(30);
    const double share = 0.4 * random.unit();
    // Vertices that miss nothing lie in between, so that the others' rows take several words.
    const Vertex spacing = 1 + random.below(7);
    std::vector<Edge> missing;
    std::vector<Edge> spaced;
    for (Vertex a = 0; a < size; ++a) {
      for (Vertex b = 0; b < a; ++b) {
        if (random.unit() >= share) continue;
        missing.push_back({a, b});
        spaced.push_back({a * spacing, b * spacing});
      }
    }
    reduction.reduce(size * spacing, spaced, {});
    const Clique lifted = reduction.lift(largest(reduction.size(), reduction.missing()));
    ASSERT_EQ(lifted.size(), largest(size, missing).size() + size * (spacing - 1));
    for (const auto [a, b] : spaced) {
      ASSERT_FALSE(std::ranges::binary_search(lifted, a) && std::ranges::binary_search(lifted, b));
    }
    partly_reduced += reduction.size() > 0 && reduction.size() < size ? 1 : 0;
  }
  EXPECT_GT(partly_reduced, 100);
}

TEST(Reduction, LeavesNothingOfARingOfMissingEdges) {
  std::vector<Edge> missing{{100, 0}};
  for (Vertex v = 1; v <= 100; ++v) missing.push_back({v, v - 1});
  Reduction reduction;
  reduction.reduce(101, missing, {});
  EXPECT_EQ(reduction.size(), 0);
  EXPECT_EQ(reduction.lift({}).size(), 50);
}

}  // namespace
}  // namespace comove
