#include "roles/gateway/serving/step_share.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace comove {
namespace {

/// The gateways that send a step to the reader at once, of so many whose first leads.
std::vector<int> sources(const std::string& reader, bool takes_ahead, int gateways, int dead) {
  wire::Roster roster;
  log::Status status{.leader = 0};
  for (int rank = 0; rank < gateways; ++rank) {
    const std::string& name = status.voters.emplace_back(std::to_string(rank));
    roster.add_seats()->set_name(name);
    if (rank >= gateways - dead) status.unheard.push_back(name);
  }
  std::vector<int> found;
  for (int rank = 0; rank < gateways - dead; ++rank) {
    status.leading = rank == 0;
    if (StepShare(status, roster, status.voters[rank]).has(reader, takes_ahead)) {
      found.push_back(rank);
    }
  }
  return found;
}

TEST(StepShare, GivesEachReaderTwoLiveGatewaysAndJudgesTheLeader) {
  for (const auto& [gateways, dead] : {std::pair{1, 0}, {3, 0}, {3, 1}, {5, 0}, {5, 1}, {5, 2}}) {
    for (int number = 0; number < 50; ++number) {
      const std::string reader = fmt::format("reader-{}", number);
      const auto two = testing::SizeIs(std::min(2, gateways));
      EXPECT_THAT(sources(reader, false, gateways, dead), two);
      EXPECT_THAT(sources(reader, true, gateways, dead), testing::AllOf(two, testing::Contains(0)));
    }
  }
}

TEST(StepShare, HasAllReadersIfNoLeaderIsKnown) {
  EXPECT_TRUE(StepShare({.voters = {"0", "1", "2", "3", "4"}}, {}, "1").has("reader", true));
}

}  // namespace
}  // namespace comove
