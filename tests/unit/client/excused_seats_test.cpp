#include <gtest/gtest.h>

#include "client/seat_survey.hpp"

namespace comove {
namespace {

TEST(SeatSurvey, CallsAGatewayExcusedOnlyOnceAllThreeSurvivorsDo) {
  SeatSurvey survey;
  for (const char* host : {"a", "b", "c"}) survey.reports[{host, 1}];
  for (auto& [address, report] : survey.reports) {
    EXPECT_FALSE(survey.is_excused("d"));
    report.add_excused("d");
  }
  EXPECT_TRUE(survey.is_excused("d"));
  EXPECT_FALSE(survey.is_excused("a"));
}

}  // namespace
}  // namespace comove
