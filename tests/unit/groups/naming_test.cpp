#include "groups/naming.hpp"

#include <gmock/gmock.h>

#include <string_view>
#include <vector>

namespace comove {
namespace {

using ::testing::ElementsAre;

/// Each letter of a group is a member.
wire::Result next(const wire::Result& previous, std::int64_t version,
                  const std::vector<std::string_view>& groups) {
  wire::Result result;
  result.set_version(version);
  result.set_step_s(1);
  for (const std::string_view letters : groups) {
    wire::Group& group = *result.add_groups();
    for (const char letter : letters) group.add_members(std::string(1, letter));
  }
  name_groups(result, previous);
  return result;
}

std::vector<std::uint64_t> ids(const wire::Result& result) {
  std::vector<std::uint64_t> all;
  for (const wire::Group& group : result.groups()) all.push_back(group.id());
  return all;
}

TEST(Naming, RemembersOnlyAsManyLargeGroupsAsAResultHasRoomFor) {
  wire::Result previous;
  for (int version = 1; version <= 12; ++version) {
    wire::Result result;
    result.set_version(version);
    result.set_step_s(1);
    wire::Group& group = *result.add_groups();
    for (int i = 0; i < 40'000; ++i) {
      group.add_members(std::to_string(version * 100'000 + i) + std::string(57, 'x'));
    }
    name_groups(result, previous);
    EXPECT_LT(result.ByteSizeLong(), 8 << 20);
    previous = std::move(result);
  }
  ASSERT_EQ(previous.lapsed_size(), 1);
  EXPECT_EQ(previous.lapsed(0).last_seen(), 11);
}

TEST(Naming, FollowsAGroupUntilNoFounderIsLeftAndAcrossRanks) {
  wire::Result result = next({}, 100, {"abcd", "xyz"});
  result = next(result, 101, {"vwxyz", "cdef"});
  result = next(result, 102, {"vwxyz", "efgh"});
  EXPECT_THAT(ids(result), ElementsAre(2, 1));
  EXPECT_EQ(result.groups(1).since(), 100);
  EXPECT_EQ(result.follows(), 101);
}

TEST(Naming, GivesTheIdToTheLargerPartOfASplitOrMerger) {
  const wire::Result whole = next({}, 100, {"abcdefgh"});
  const wire::Result split = next(whole, 101, {"defgh", "abc"});
  EXPECT_THAT(ids(split), ElementsAre(1, 2));
  EXPECT_EQ(split.groups(1).since(), 101);
  EXPECT_THAT(ids(next(split, 102, {"abcdefgh"})), ElementsAre(1));
}

TEST(Naming, LeavesTheIdWithMostOfTheMembersThoughManyJoinThem) {
  const wire::Result whole = next({}, 100, {"abcdefghij"});
  EXPECT_THAT(ids(next(whole, 101, {"efghijklmnop", "abcd"})), ElementsAre(1, 2));
}

TEST(Naming, TreatsAGroupThatSharesLittleAsNew) {
  EXPECT_THAT(ids(next(next({}, 100, {"abc"}), 101, {"cde"})), ElementsAre(2));
}

TEST(Naming, RemembersAGroupThatLeavesTheRanksForAWhile) {
  const wire::Result away = next(next(next({}, 100, {"abc"}), 101, {"xyz"}), 102, {"xyz"});
  const wire::Result back = next(away, 100 + kLapseSteps, {"abc"});
  EXPECT_THAT(ids(back), ElementsAre(1));
  EXPECT_EQ(back.groups(0).since(), 100);
  EXPECT_THAT(ids(next(away, 101 + kLapseSteps, {"abc"})), ElementsAre(3));
}

TEST(Naming, BoundsWhatItRemembers) {
  constexpr std::string_view kLetters = "abcdefghijklmnopqrstuvwxyz";
  wire::Result result;
  for (std::size_t i = 0; i < kLetters.size(); ++i) {
    result = next(result, 100 + i, {kLetters.substr(i, 1)});
  }
  EXPECT_EQ(result.lapsed_size(), kMaxLapsed);
  EXPECT_EQ(result.lapsed(0).members(0), "y");
}

TEST(Naming, NamesAgainAfterAnotherResultLands) {
  const wire::Result first = next({}, 100, {"abc"});
  const wire::Result between = next(first, 105, {"klm", "xyz"});
  wire::Result draft = next(first, 106, {"xyz"});
  name_groups(draft, between);
  EXPECT_EQ(draft.SerializeAsString(), next(between, 106, {"xyz"}).SerializeAsString());
}

}  // namespace
}  // namespace comove
