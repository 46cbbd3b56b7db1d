#include "roles/judge/proposals.hpp"

#include <gmock/gmock.h>

#include "sim/world/world.hpp"

namespace comove {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

class ProposalsTest : public ::testing::Test {
 protected:
  ProposalsTest() {
    machine.boot([](Env&) { return std::make_shared<int>(); });
    world.run_for(1ms);
    commit(10);
  }

  static wire::Result result(std::int64_t version) {
    wire::Result made;
    made.set_version(version);
    return made;
  }
  void draft(std::int64_t version) { proposals.add(result(version), to_version(version - 1)); }
  void commit(std::int64_t version) {
    proposals.note_committed(std::make_shared<wire::Result>(result(version)));
  }

  sim::World world{1};
  sim::Machine& machine = world.machine("judge");
  /// Each proposal's version, and the one that it follows.
  std::vector<std::pair<std::int64_t, std::int64_t>> proposed;
  Proposals proposals{
      machine, [this](const wire::Result& r) { proposed.emplace_back(r.version(), r.follows()); }};
};

TEST_F(ProposalsTest, SkipsNothingThatWaitedForALeader) {
  draft(11);
  draft(12);
  draft(13);
  commit(11);
  commit(12);
  EXPECT_THAT(proposed, ElementsAre(Pair(11, 10), Pair(12, 11), Pair(13, 12)));
}

TEST_F(ProposalsTest, DropsWhatAnotherJudgeHasPassed) {
  draft(11);
  draft(12);
  commit(12);
  draft(12);
  EXPECT_THAT(proposed, ElementsAre(Pair(11, 10)));
}

TEST_F(ProposalsTest, LetsAnotherJudgeFillAGapFirst) {
  draft(13);
  world.run_for(Proposals::kSkipDelay / 2);
  EXPECT_THAT(proposed, IsEmpty());
  world.run_for(Proposals::kSkipDelay);
  commit(11);
  EXPECT_THAT(proposed, ElementsAre(Pair(13, 10), Pair(13, 11)));
}

TEST_F(ProposalsTest, DropsTheOldestDraftAtItsBound) {
  for (std::size_t i = 0; i <= Proposals::kMaxDrafts; ++i) draft(11 + i);
  world.run_for(2 * Proposals::kSkipDelay);
  EXPECT_THAT(proposed, ElementsAre(Pair(11, 10), Pair(12, 10)));
}

}  // namespace
}  // namespace comove
