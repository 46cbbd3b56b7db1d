#include "screen/rotation.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace comove::screen {
namespace {

TEST(Rotation, JoinsTheOtherLinksZoneOnlyOnceAllPublishersElsewhereHaveFailed) {
  const std::vector<std::string> zones{"a", "a", "b", "b"};
  const std::vector<std::size_t> taken{0};
  EXPECT_EQ(next_publisher(zones, 0, taken, 0), 2);
  EXPECT_EQ(next_publisher(zones, 3, taken, 2), 2);
  EXPECT_EQ(next_publisher(zones, 3, taken, 3), 1);
}

TEST(Rotation, ListViewsAreSharedEvenlyAndInTheOrderOfTheSpecification) {
  std::vector<std::string> addresses(10);
  for (int i = 0; i < 10; ++i) addresses[i] = "node" + std::to_string(i) + ":7400";
  EXPECT_EQ(order_for("oil@ann", addresses),
            (std::vector<std::size_t>{9, 8, 3, 5, 1, 0, 2, 7, 6, 4}));
  std::vector<int> views(addresses.size());
  for (int view = 0; view < 4000; ++view) {
    const auto order = order_for("list-" + std::to_string(view), addresses);
    ++views[order[0]];
    ++views[order[1]];
  }
  for (const int each : views) EXPECT_NEAR(each, 800, 80);
}

TEST(Rotation, GoesRoundWithoutZones) {
  const std::vector<std::string> zones(3);
  EXPECT_EQ(next_publisher(zones, 2, std::vector<std::size_t>{0}, 1), 1);
  EXPECT_EQ(next_publisher(zones, 0, {}, 1), 1);
}

}  // namespace
}  // namespace comove::screen
