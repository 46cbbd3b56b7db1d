#include "view/places.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <utility>

#include "base/random.hpp"

namespace comove {
namespace {

TEST(Places, NoCopyChangesWithAnother) {
  using Model = std::deque<std::pair<std::int64_t, Jumps>>;
  std::vector<std::pair<Places, Model>> copies{{Places(std::vector<Place>(5)), Model(5)}};
  Random random(1);
  for (std::int64_t turn = 1; turn < 2000; ++turn) {
    auto& [places, model] =
        random.chance(0.95) ? copies.back() : copies[random.below(copies.size())];
    if (random.chance(0.2)) places.make_room();
    if (random.chance(0.02)) {
      places.set_passed_over(model.back().second = add_jumps({}, {{.key = 1, .value = turn}}));
    }
    places.slide({.market = turn});
    model.pop_front();
    model.emplace_back(turn, nullptr);
    if (random.chance(0.05)) copies.push_back(copies[random.below(copies.size())]);
  }
  for (const auto& [places, model] : copies) {
    Model held;
    for (const Place& place : places.all()) held.emplace_back(place.market, place.passed_over);
    EXPECT_EQ(held, model);
  }
}

TEST(Slice, ANarrowOneReadsAsAWideOne) {
  Random random(2);
  std::vector<std::int32_t> returns(100);
  std::vector<std::uint64_t> keys(returns.size());
  std::vector<Column> columns;
  for (std::uint32_t i = 0; i < returns.size(); ++i) {
    returns[i] = static_cast<int>(random.below(21)) - 10;
    keys[i] = random();
    columns.push_back(Column{i});
  }
  for (int i = 0; const int large : {32'767, -32'767, 32'768, -32'768, kWholeReturnLimit}) {
    returns[i += 19] = large;
  }
  const SlicePtr narrow = Slice::make(returns, keys, true);
  ASSERT_TRUE(narrow->is_narrow());
  EXPECT_EQ(narrow->hash(), Slice::make(returns, keys)->hash());
  std::vector<std::int32_t> moved(returns.size());
  narrow->for_each_move([&](Column column, std::int32_t x) { moved[index(column)] += x; });
  EXPECT_EQ(moved, returns);
  for (std::size_t first = 0; first < returns.size(); ++first) {
    EXPECT_EQ((*narrow)[columns[first]], returns[first]);
    EXPECT_EQ(SliceView(*narrow)[columns[first]], returns[first]);
    std::vector<std::int32_t> read(std::min<std::size_t>(20, returns.size() - first));
    narrow->read(std::span(columns).subspan(first, read.size()), read.data());
    EXPECT_TRUE(std::ranges::equal(read, std::span(returns).subspan(first, read.size())));
  }
  EXPECT_EQ(SliceView(*narrow)[Column{100}], 0);
}

}  // namespace
}  // namespace comove
