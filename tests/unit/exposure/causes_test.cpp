#include "exposure/causes.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

namespace comove::risk {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using Names = std::vector<std::uint32_t>;

const Names kOil{1, 2, 3, 4};
const Names kHalfOil{3, 4, 7, 8};
const Names kBanks{4, 11, 12, 13};

std::vector<std::size_t> note(wire::RuleState& state, std::span<const Breach> breaches,
                              std::int64_t version) {
  return note_breaches(state, breaches, version, SIZE_MAX).places;
}

TEST(Causes, KeepFewerNamesToFitAndThenLeaveTheLeastImportantForLater) {
  constexpr std::size_t kBytes = 640;
  std::vector<Names> groups(100, Names(32));
  std::vector<Breach> breaches;
  for (Names& names : groups) {
    std::iota(names.begin(), names.end(), 32 * breaches.size());
    breaches.push_back({1 + breaches.size(), names, names});
  }
  wire::RuleState state;
  const News ten = note_breaches(state, std::span(breaches).first(10), 100, kBytes);
  EXPECT_THAT(ten, FieldsAre(testing::SizeIs(10), false));
  const News more = note_breaches(state, breaches, 101, kBytes);
  EXPECT_TRUE(more.is_cut);
  EXPECT_EQ(more.places.at(0), 10);
  EXPECT_LE(state.ByteSizeLong(), kBytes + kBytes / 10);
  EXPECT_EQ(note(state, breaches, 102).size(), 90 - more.places.size());

  EXPECT_TRUE(shrink(state, kBytes));
  EXPECT_LE(state.ByteSizeLong(), kBytes + kBytes / 10);
  EXPECT_FALSE(shrink(state, kBytes));
  note(state, {}, 103);
  EXPECT_THAT(rearm(state, 1000, 1), testing::SizeIs(3)) << "each alert still has its end";
}

TEST(Causes, GoOnUnderAnotherIdWithHalfOfTheirNames) {
  wire::RuleState state;
  EXPECT_THAT(note(state, {{{1, kOil, kOil}}}, 100), ElementsAre(0));
  EXPECT_THAT(note(state, {{{2, kHalfOil, kHalfOil}, {3, kBanks, kBanks}}}, 101), ElementsAre(1));
  EXPECT_THAT(rearm(state, 1000, 1), IsEmpty());
}

TEST(Causes, EndTheirAlertOnceWhenTheLastHasBeenGoneLongEnough) {
  wire::RuleState state;
  EXPECT_THAT(note(state, {{{1, kOil, kOil}, {3, kBanks, kBanks}}}, 100), ElementsAre(0, 1));
  note(state, {{{1, kOil, kOil}}}, 102);
  note(state, {}, 110);
  EXPECT_THAT(rearm(state, 110 + 2 * kRearmSteps - 2, 2), IsEmpty());
  EXPECT_THAT(rearm(state, 110 + 2 * kRearmSteps, 2), ElementsAre(FieldsAre(100, 1, 110)));
  EXPECT_THAT(state.causes(), IsEmpty());
}

TEST(Causes, OfOneAlertThatGoAtOnceEndItWithTheLatest) {
  wire::RuleState state;
  for (const std::int64_t ended : {217, 215}) {
    wire::RuleState::Cause& cause = *state.add_causes();
    cause.set_group(ended - 200);
    cause.set_since(100);
    cause.set_ended(ended);
  }
  EXPECT_THAT(rearm(state, 300, 1), ElementsAre(FieldsAre(100, 17, 217)));
}

}  // namespace
}  // namespace comove::risk
