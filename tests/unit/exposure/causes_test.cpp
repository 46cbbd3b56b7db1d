#include "exposure/causes.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace comove::risk {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using Names = std::vector<std::uint32_t>;

const Names kOil{1, 2, 3, 4};
const Names kHalfOil{3, 4, 7, 8};
const Names kBanks{4, 11, 12, 13};

TEST(Causes, GoOnUnderAnotherIdWithHalfOfTheirNames) {
  wire::RuleState state;
  EXPECT_THAT(note_breaches(state, {{{1, kOil, kOil}}}, 100), ElementsAre(0));
  EXPECT_THAT(note_breaches(state, {{{2, kHalfOil, kHalfOil}, {3, kBanks, kBanks}}}, 101),
              ElementsAre(1));
  EXPECT_THAT(rearm(state, 1000, 1), IsEmpty());
}

TEST(Causes, EndTheirAlertOnceWhenTheLastHasBeenGoneLongEnough) {
  wire::RuleState state;
  EXPECT_THAT(note_breaches(state, {{{1, kOil, kOil}, {3, kBanks, kBanks}}}, 100),
              ElementsAre(0, 1));
  note_breaches(state, {{{1, kOil, kOil}}}, 102);
  note_breaches(state, {}, 110);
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
