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

TEST(Rotation, GoesRoundWithoutZones) {
  const std::vector<std::string> zones(3);
  EXPECT_EQ(next_publisher(zones, 2, std::vector<std::size_t>{0}, 1), 1);
  EXPECT_EQ(next_publisher(zones, 0, {}, 1), 1);
}

}  // namespace
}  // namespace comove::screen
