#include "groups/result.hpp"

#include <gtest/gtest.h>

namespace comove {
namespace {

std::optional<EmptyRun> run_between(std::int64_t previous, std::int64_t version) {
  wire::Step step;
  step.mutable_settings()->set_step_s(10);
  step.set_previous(previous);
  step.set_version(version);
  return EmptyRun::before(step);
}

TEST(EmptyRun, CoversOnlyTheVersionsBetweenTwoSteps) {
  EXPECT_FALSE(run_between(0, 200));
  EXPECT_FALSE(run_between(190, 200));
  wire::Result result;
  run_between(120, 200).value_or(EmptyRun{}).write_to(result);
  EXPECT_EQ(result.empty_after(), 120);
  EXPECT_EQ(result.empty_until(), 190);
}

}  // namespace
}  // namespace comove
