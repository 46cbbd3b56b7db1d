// Sites take their format from the main log.
#include "sim/sites/expectations.hpp"
#include "sim/upgrade/operator.hpp"

namespace comove::sim {
namespace {

using testing::HasSubstr;

/// Every gateway runs the newer release, and every log is still in the older format.
class SiteFormats : public testing::Test {
 protected:
  SiteFormats() {
    sites.produce("east");
    sites.produce("west");
    sites.world.run_for(4s);
    for (const NodeSpec& node : sites.cluster.nodes) install(node.name, kNew);
  }

  void install(const std::string& host, std::uint32_t newest) {
    sites.install(host, {kOld, newest});
    sites.world.run_for(1s);
  }

  std::string finish() {
    std::string obstacle = ask_to_finish(sites.world, sites.cluster, sites.leader(""));
    sites.world.run_for(3s);
    return obstacle;
  }

  wire::NodeStatus leader_of(const std::string& site) { return sites.status(sites.leader(site)); }

  SiteWorld sites{1, {}, true, {kOld, kOld}};
};

TEST_F(SiteFormats, AnOlderGatewayOfASiteHoldsTheUpgradeUp) {
  install("west-gateway-2", kOld);
  EXPECT_THAT(finish(), testing::StartsWith("west-gateway-2 cannot speak format 9"));
  for (const std::string& log : SiteWorld::kLogs) EXPECT_EQ(leader_of(log).active_format(), kOld);
  install("west-gateway-2", kNew);
  EXPECT_EQ(finish(), "");
  for (const std::string& log : SiteWorld::kLogs) EXPECT_EQ(leader_of(log).active_format(), kNew);
  expect_promises(sites);
}

TEST_F(SiteFormats, ASiteThatWasCutOffOrIsRestoredFollowsLater) {
  const SiteWorld::Backup backup = sites.back_up("west");
  sites.cut_off("east");
  EXPECT_EQ(finish(), "");
  EXPECT_EQ(leader_of("east").active_format(), kOld);
  sites.world.network().heal();
  sites.restore("west", backup);
  sites.produce("west");
  sites.world.run_for(10s);
  for (const std::string& log : SiteWorld::kLogs) EXPECT_EQ(leader_of(log).active_format(), kNew);
  expect_promises(sites);
}

TEST_F(SiteFormats, AMainLogThatIsRestoredToTheOlderFormatIsSentNothingInTheNewer) {
  const SiteWorld::Backup backup = sites.back_up("");
  EXPECT_EQ(finish(), "");
  sites.restore("", backup);
  sites.world.run_for(3s);
  EXPECT_THAT(leader_of("east").detail(), HasSubstr("it is back in format 8"));
  EXPECT_EQ(finish(), "");
  EXPECT_THAT(leader_of("east").detail(), HasSubstr("linked to the main log"));
  expect_promises(sites);
}

TEST(NewLogs, StartInTheNewestFormat) {
  const SiteWorld sites(2);
  for (const NodeSpec& node : sites.cluster.nodes) {
    EXPECT_EQ(sites.status(node.name).active_format(), kNew) << node.name;
  }
}

}  // namespace
}  // namespace comove::sim
