#include "roles/correlator/courtesy.hpp"

#include <gtest/gtest.h>

#include <optional>

#include "sim/world/world.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

class CourtesyTest : public testing::Test {
 protected:
  void SetUp() override {
    world.machine("correlator").boot([this](Env& env) {
      auto made = std::make_shared<Courtesy>(env, [this] { ++clears; });
      courtesy = made.get();
      return made;
    });
    world.run_for(10ms);
  }

  void step(std::int64_t version) {
    wire::Step step;
    step.set_version(version);
    *step.mutable_settings() = wire::default_settings();
    courtesy->note_step(step);
  }

  void result(std::int64_t version, bool early) {
    wire::Result result;
    result.set_view("default");
    result.set_version(version);
    result.set_graph_pending(early);
    courtesy->note_result(result);
  }

  sim::World world{1};
  Courtesy* courtesy = nullptr;
  int clears = 0;
};

TEST_F(CourtesyTest, HoldsUntilTheResultHasHadTimeToReachTheScreens) {
  result(1, true);
  step(2);
  world.run_for(100ms);
  result(2, true);
  world.run_for(Courtesy::kPublishingTime / 2);
  EXPECT_TRUE(courtesy->holds("default"));
  world.run_for(Courtesy::kPublishingTime);
  EXPECT_FALSE(courtesy->holds("default"));
  EXPECT_EQ(clears, 1);
}

TEST_F(CourtesyTest, HoldsLongerBesideManyListViewsButWithinABound) {
  courtesy->note_list_views(4096);
  result(1, true);
  step(2);
  result(2, true);
  world.run_for(Courtesy::kMaxPublishingTime - 20ms);
  EXPECT_TRUE(courtesy->holds("default"));
  world.run_for(40ms);
  EXPECT_FALSE(courtesy->holds("default"));
}

TEST_F(CourtesyTest, EndsByItselfIfNoJudgeAnswers) {
  result(1, true);
  step(2);
  world.run_for(Courtesy::kMaxHold + 20ms);
  EXPECT_FALSE(courtesy->holds("default"));
  EXPECT_EQ(clears, 1);
}

TEST_F(CourtesyTest, NeverHoldsAViewThatWaitsForItsGraph) {
  result(1, false);
  step(2);
  EXPECT_FALSE(courtesy->holds("default"));
}

}  // namespace
}  // namespace comove
