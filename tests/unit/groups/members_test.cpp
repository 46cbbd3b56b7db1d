#include "unit/groups/members.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/random.hpp"

namespace comove {
namespace {

TEST(Members, AnyNamesComeBackAsTheyWere) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<std::string> names(random.below(50));
    for (std::string& name : names) {
      name.assign(random.below(30), 'A');
      while (random.below(8) > 0) name += static_cast<char>(random.below(256));
    }
    if (round % 2 == 0) std::ranges::sort(names);
    wire::Group group;
    wire::set_members(group, names);
    EXPECT_EQ(names_of(group), names);
    EXPECT_EQ(wire::size_of(group), names.size());
  }
}

TEST(Members, AreStoredAsWhatEachAddsToTheOneBefore) {
  wire::Group group;
  wire::set_members(group, std::vector<std::string>{"AA", "AAPL", "XOM"});
  EXPECT_EQ(group.packed_members(), fmt::format("{:c}AA{:c}PL{:c}XOM", 0x20, 0x22, 0x30));
}

TEST(Members, OfAnEarlierReleaseAreRead) {
  wire::Group group;
  ASSERT_TRUE(group.ParseFromString(fmt::format("{0:c}{1:c}CVX{0:c}{1:c}XOM", 0x1a, 3)));
  EXPECT_THAT(names_of(group), testing::ElementsAre("CVX", "XOM"));
  EXPECT_EQ(wire::size_of(group), 2);
}

TEST(Members, ThatPromiseMoreBytesThanThereAreGiveThoseThereAre) {
  wire::Group group;
  group.set_packed_members(fmt::format("{:c}A{:c}B", 0x1f, 0x7f));
  EXPECT_THAT(names_of(group), testing::ElementsAre("A", "AB"));
}

}  // namespace
}  // namespace comove
