#include <gtest/gtest.h>

#include "client/seat_survey.hpp"

namespace comove {
namespace {

TEST(SeatSurvey, CallsAGatewayExcusedOnlyOnceAllThreeSurvivorsDo) {
  SeatSurvey survey;
  for (const char* host : {"a", "b", "c"}) survey.reports[{host, 1}];
  for (auto& [address, report] : survey.reports) {
    EXPECT_FALSE(survey.is_excused("gateway-4"));
    *report.add_excused() = std::string("gateway-4");
  }
  EXPECT_TRUE(survey.is_excused("gateway-4"));
  EXPECT_FALSE(survey.is_excused("gateway-1"));
}

}  // namespace
}  // namespace comove
