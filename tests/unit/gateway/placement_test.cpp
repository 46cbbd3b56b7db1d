#include "roles/gateway/lists/placement.hpp"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/random.hpp"
#include "roles/gateway/lists/standing.hpp"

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

Loads place(const std::vector<Judge>& judges, std::vector<View>& views) {
  Loads loads(judges);
  std::vector<View*> all;
  for (View& view : views) loads.add(*all.emplace_back(&view));
  loads.mend(all);
  return loads;
}

/// Returns how many changes that took.
int even_out(Loads& loads, std::vector<View>& views) {
  int changes = 0;
  for (View& view : views) {
    const std::vector<std::size_t> before = view.judges;
    changes += (loads.swap(view) ? 1 : 0) + (loads.move(view) ? 1 : 0);
    EXPECT_THAT(before, testing::Contains(view.judges[0])) << "the first has the window";
  }
  return changes;
}

/// Of the first `copies` of each view.
std::vector<double> loads(std::span<const View> views, std::size_t judges, std::size_t copies = 2) {
  std::vector<double> sums(judges);
  for (const View& view : views) {
    for (const std::size_t judge : std::span(view.judges).first(copies))
      sums[judge] += view.time_us;
  }
  return sums;
}

TEST(Placement, PutsEachViewInTwoZonesAndEvensOutTheCost) {
  const auto judges = judges_in({"a", "a", "b", "b", "c", "c"});
  std::vector<View> views = uneven_views(1000);
  place(judges, views);
  for (const View& view : views) {
    ASSERT_EQ(view.judges.size(), 2);
    EXPECT_NE(judges[view.judges[0]].zone, judges[view.judges[1]].zone);
  }
  for (const std::size_t copies : {1, 2}) {
    const auto [least, most] = std::ranges::minmax(loads(views, 6, copies));
    EXPECT_LT(most, 1.02 * least);
  }
}

TEST(Placement, ANewJudgeTakesItsShareAndThenNothingMoves) {
  std::vector<View> views = uneven_views(1000);
  place(judges_in({"a", "b", "c"}), views);
  Loads grown = place(judges_in({"a", "b", "c", "d"}), views);
  for (int round = 0; round < 20; ++round) even_out(grown, views);
  for (const std::size_t copies : {1, 2}) {
    const std::vector<double> settled = loads(views, 4, copies);
    EXPECT_GT(settled[3], 0.85 * std::ranges::max(settled));
  }
  EXPECT_EQ(even_out(grown, views), 0);
}

TEST(Placement, ASlowJudgeKeepsOnlyWhatNoOtherHasRoomFor) {
  auto judges = judges_in({"a", "b", "c"});
  std::vector<View> views = uneven_views(100);
  place(judges, views);
  const std::vector<View> before = views;
  judges[0].is_behind = true;
  place(judges, views);
  EXPECT_EQ(loads(views, 3)[0], 0);
  for (std::size_t i = 0; i < views.size(); ++i) {
    EXPECT_THAT(before[i].judges, testing::Contains(views[i].judges[0]));
  }

  std::vector<View> large(3, {.time_us = 1e6});
  place(judges, large);
  EXPECT_GT(loads(large, 3)[0], 0);
  EXPECT_EQ(loads(large, 3, 1)[0], 0);
}

TEST(Placement, AJudgeOfTheWholeMarketGetsOnlyWhatEvensOutItsWork) {
  auto judges = judges_in({"a", "b", "a", "b"});
  judges[0].market_us = 400'000;
  judges[1].market_us = 100'000;
  std::vector<View> views(700, {.time_us = 1000});
  place(judges, views);
  using testing::DoubleNear;
  EXPECT_THAT(loads(views, 4, 1),
              testing::ElementsAre(0, DoubleNear(167'000, 1000), DoubleNear(267'000, 1000),
                                   DoubleNear(267'000, 1000)));
}

TEST(Placement, AViewReturnsToTwoZonesWhenTheSecondIsBack) {
  std::vector<View> views = uneven_views(10);
  place(judges_in({"a", "a"}), views);
  place(judges_in({"a", "a", "b"}), views);
  for (const View& view : views) EXPECT_THAT(view.judges, testing::Contains(2));
}

/// How many versions pass until its trust changes, up to a thousand.
int versions_to_change(Standing& standing, double lost_share) {
  const double before = standing.trust();
  int versions = 0;
  for (; standing.trust() == before && versions < 1000; ++versions) {
    standing.note_version(lost_share);
  }
  return versions;
}

TEST(Standing, OutlastsAnOccasionalPause) {
  Standing standing;
  for (int version = 0; version < 1000; ++version) {
    standing.note_version(version % 4 == 0 ? 1 : 0.2);
    ASSERT_EQ(standing.trust(), 1);
  }
}

TEST(Standing, OneThatLosesSomeGetsLessAndIsNotCalledSlow) {
  Standing standing;
  EXPECT_EQ(versions_to_change(standing, 0.4), 3);
  EXPECT_EQ(standing.trust(), 0.5);
  EXPECT_FALSE(standing.is_slow());
}

TEST(Standing, OneThatNeverWinsIsTriedEverMoreRarelyAndReturnsInSteps) {
  Standing standing;
  EXPECT_EQ(versions_to_change(standing, 1), 3);
  for (const int rest : {8, 16, 32, 64, 128, 128}) {
    EXPECT_EQ(standing.trust(), 0);
    EXPECT_EQ(versions_to_change(standing, 0), rest);
    EXPECT_EQ(versions_to_change(standing, 1), 2);
    EXPECT_TRUE(standing.is_slow());
  }
  for (const double trust : {0.25, 0.5, 1.0}) {
    versions_to_change(standing, 0);
    EXPECT_EQ(standing.trust(), trust);
    EXPECT_EQ(standing.is_slow(), trust < 0.5);
  }
}

}  // namespace
}  // namespace comove::placement
