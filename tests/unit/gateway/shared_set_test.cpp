#include "catalog/shared_set.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace comove {
namespace {

template <class Key>
struct Pair {
  SharedSet<Key> shared;
  std::set<Key> plain;
};

template <class Key>
void expect_alike(const Pair<Key>& pair, const Key& key) {
  const auto& [shared, plain] = pair;
  ASSERT_TRUE(std::ranges::equal(shared, plain));
  EXPECT_EQ(shared.empty(), plain.empty());
  EXPECT_EQ(shared.find(key) != nullptr, plain.contains(key));
  EXPECT_EQ(std::distance(shared.begin(), shared.lower_bound(key)),
            std::distance(plain.begin(), plain.lower_bound(key)));
  EXPECT_EQ(std::distance(shared.begin(), shared.upper_bound(key)),
            std::distance(plain.begin(), plain.upper_bound(key)));
}

/// `key_of` makes a key from each number below 1000.
void expect_copies_to_go_their_own_ways(const auto& key_of) {
  using Key = decltype(key_of(0));
  std::mt19937 random(1);
  const auto draw = [&] { return key_of(static_cast<int>(random() % 1000)); };
  std::vector<Pair<Key>> pairs(3);
  for (int turn = 0; turn < 200'000; ++turn) {
    Pair<Key>& pair = pairs[random() % pairs.size()];
    const Key key = draw();
    // They fill and drain in turn.
    if (turn / 50'000 % 2 == 0 && random() % 4 != 0) {
      ASSERT_EQ(pair.shared.put(key) == nullptr, pair.plain.insert(key).second);
    } else {
      ASSERT_EQ(pair.shared.erase(key) != nullptr, pair.plain.erase(key) > 0);
    }
    if (turn % 500 == 0) pair = Pair<Key>(pairs[random() % pairs.size()]);
    if (turn % 100 == 0) expect_alike(pair, draw());
  }
}

/// Many share an abbreviation, and some have bytes of 0 or above 127.
std::string text_of(int number) {
  std::string text(static_cast<std::size_t>(number % 3) * 8, 'a');
  for (number /= 3; number > 0; number /= 4)
    text += std::array{'\0', 'a', 'b', '\xc3'}.at(number % 4);
  return text;
}

TEST(SharedSet, CopiesGoTheirOwnWaysAsThoseOfAPlainSetDo) {
  expect_copies_to_go_their_own_ways([](int number) { return number - 500; });
  expect_copies_to_go_their_own_ways(text_of);
  expect_copies_to_go_their_own_ways([](int number) {
    return std::pair{number % 5 - 2, text_of(number / 5)};
  });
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
