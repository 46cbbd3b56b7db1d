#include "catalog/shared_set.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace comove {
namespace {

struct Pair {
  SharedSet<int> shared;
  std::set<int> plain;
};

void expect_alike(const Pair& pair, int key) {
  const auto& [shared, plain] = pair;
  ASSERT_TRUE(std::ranges::equal(shared, plain));
  EXPECT_EQ(shared.empty(), plain.empty());
  EXPECT_EQ(shared.find(key) != nullptr, plain.contains(key));
  EXPECT_EQ(std::distance(shared.begin(), shared.lower_bound(key)),
            std::distance(plain.begin(), plain.lower_bound(key)));
  EXPECT_EQ(std::distance(shared.begin(), shared.upper_bound(key)),
            std::distance(plain.begin(), plain.upper_bound(key)));
}

TEST(SharedSet, CopiesGoTheirOwnWaysAsThoseOfAPlainSetDo) {
  std::mt19937 random(1);
  std::vector<Pair> pairs(3);
  for (int turn = 0; turn < 200'000; ++turn) {
    Pair& pair = pairs[random() % pairs.size()];
    const auto key = static_cast<int>(random() % 1000);
    // They fill and drain in turn.
    if (turn / 50'000 % 2 == 0 && random() % 4 != 0) {
      ASSERT_EQ(pair.shared.put(key) == nullptr, pair.plain.insert(key).second);
    } else {
      ASSERT_EQ(pair.shared.erase(key) != nullptr, pair.plain.erase(key) > 0);
    }
    if (turn % 500 == 0) pair = Pair(pairs[random() % pairs.size()]);
    if (turn % 100 == 0) expect_alike(pair, static_cast<int>(random() % 1000));
  }
}

TEST(SharedSet, AnItemStaysWhereItIs) {
  SharedSet<int> set;
  set.put(500);
  const int* item = set.find(500);
  const SharedSet<int> copy = set;
  for (int key = 1; key < 1000; key += 2) set.put(key);
  EXPECT_EQ(set.find(500), item);
  EXPECT_EQ(copy.find(500), item);
}

}  // namespace
}  // namespace comove
