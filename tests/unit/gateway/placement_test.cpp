#include "roles/gateway/lists/placement.hpp"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/random.hpp"

namespace comove::placement {
namespace {

std::vector<Judge> judges_in(std::initializer_list<const char*> zones) {
  std::vector<Judge> judges;
  for (const char* zone : zones) judges.push_back({zone, 1e6, 1e9});
  return judges;
}

/// A few are a hundred times as costly as most.
std::vector<View> uneven_views(int count) {
  Random random(1);
  std::vector<View> views(count);
  for (View& view : views) view.time_us = 100.0 + random.below(random.chance(0.05) ? 30'000 : 300);
  return views;
}

std::vector<double> loads(std::span<const View> views, std::size_t judges) {
  std::vector<double> sums(judges);
  for (const View& view : views) {
    for (const std::size_t judge : view.judges) sums[judge] += view.time_us;
  }
  return sums;
}

TEST(Placement, PutsEachViewInTwoZonesAndEvensOutTheCost) {
  const auto judges = judges_in({"a", "a", "b", "b", "c", "c"});
  std::vector<View> views = uneven_views(1000);
  place(judges, views, 0);
  for (const View& view : views) {
    ASSERT_EQ(view.judges.size(), 2);
    EXPECT_NE(judges[view.judges[0]].zone, judges[view.judges[1]].zone);
  }
  const auto [least, most] = std::ranges::minmax(loads(views, 6));
  EXPECT_LT(most, 1.02 * least);
}

TEST(Placement, ANewJudgeTakesItsShareAndThenNothingMoves) {
  std::vector<View> views = uneven_views(1000);
  place(judges_in({"a", "b", "c"}), views, 0);
  const auto judges = judges_in({"a", "b", "c", "d"});
  for (int round = 0; round < 20; ++round) {
    const std::vector<View> before = views;
    place(judges, views, 64);
    for (std::size_t i = 0; i < views.size(); ++i) {
      EXPECT_TRUE(views[i].judges[0] == before[i].judges[0] ||
                  views[i].judges[1] == before[i].judges[1]);
    }
  }
  const std::vector<double> settled = loads(views, 4);
  EXPECT_GT(settled[3], 0.85 * std::ranges::max(settled));
  place(judges, views, 64);
  EXPECT_EQ(loads(views, 4), settled);
}

TEST(Placement, ASlowJudgeKeepsOnlyWhatNoOtherHasRoomFor) {
  auto judges = judges_in({"a", "b", "c"});
  std::vector<View> views = uneven_views(100);
  place(judges, views, 0);
  judges[0].is_behind = true;
  place(judges, views, 0);
  EXPECT_EQ(loads(views, 3)[0], 0);

  std::vector<View> large(3, {.time_us = 5e5});
  place(judges, large, 0);
  EXPECT_GT(loads(large, 3)[0], 0);
}

TEST(Placement, AViewReturnsToTwoZonesWhenTheSecondIsBack) {
  std::vector<View> views = uneven_views(10);
  place(judges_in({"a", "a"}), views, 0);
  place(judges_in({"a", "a", "b"}), views, 0);
  for (const View& view : views) EXPECT_THAT(view.judges, testing::Contains(2));
}

}  // namespace
}  // namespace comove::placement
