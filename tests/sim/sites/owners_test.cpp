// A line belongs to one log for life, whatever the cluster files of producers and gateways say.
#include "sim/sites/owners_rig.hpp"
#include "sim/world/seeds.hpp"

namespace comove::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(LineOwners, ALineStaysInTheMainLogWhenASiteComesToListIt) {
  ASSERT_TRUE(takes("nyse", ""));
  give_lines("east", {"nyse*"});
  expect_refused("nyse", "east", "another log");
  EXPECT_EQ(offer("nyse", "").stored_cursor(), "1");
  expect_refused("nyse-2", "", "site east");
  EXPECT_TRUE(takes("nyse-2", "east"));
}

TEST_F(LineOwners, SoDoesOneThatHasLongLostItsPlace) {
  ASSERT_TRUE(takes("nyse", ""));
  displace_at("");
  give_lines("east", {"nyse"});
  expect_refused("nyse", "east", "another log");
  EXPECT_EQ(offer("nyse", "").stored_cursor(), "1");
}

TEST_F(LineOwners, ALineStaysAtASiteThatNoLongerListsIt) {
  ASSERT_TRUE(takes("east-1", "east"));
  displace_at("east");
  give_lines("east", {"none"});
  give_lines("west", {"east-1"});
  expect_refused("east-1", "", "site east");
  expect_refused("east-1", "west", "another log");
  EXPECT_EQ(offer("east-1", "east").stored_cursor(), "1");
}

TEST_F(LineOwners, ASiteThatHasNeverHadALineTakesNoneBehindACutOnceRestarted) {
  sites.cut_off("east");
  give_lines("east", {"east", "east-*"});
  const FeedClient& client = offer("east-1", "east");
  EXPECT_EQ(client.acked(), 0U);
  EXPECT_THAT(client.trouble(), HasSubstr("site east is new"));
  expect_refused("east-1", "", "site east");
  sites.world.network().heal();
  sites.world.run_for(2s);
  EXPECT_TRUE(takes("east-1", "east"));
  EXPECT_THAT(split_lines(), testing::IsEmpty());
}

TEST_F(LineOwners, OneThatOpensBehindACutIsRefusedByAllOtherLogs) {
  ASSERT_TRUE(takes("east", "east"));
  sites.cut_off("east");
  give_lines("east", {"east", "east-*"});
  EXPECT_TRUE(takes("east-1", "east"));
  expect_refused("east-1", "", "site east");
  expect_refused("east-1", "west", "another log");
}

TEST_F(LineOwners, ASiteWaitsForOneThatIsCutOffAndCouldHaveItsNames) {
  sites.cut_off("east");
  give_lines("west", {"west", "east-1*"});
  ASSERT_TRUE(takes("east-1", "east"));
  EXPECT_TRUE(takes("west", "west"));
  const FeedClient& same = offer("east-1", "west");
  const FeedClient& other = offer("east-10", "west");
  EXPECT_THAT(other.trouble(), HasSubstr("takes new lines once"));
  sites.world.network().heal();
  sites.world.run_for(5s);
  EXPECT_THAT(same.trouble(), HasSubstr("belongs to another log"));
  EXPECT_EQ(other.acked(), 1U);
}

TEST_F(LineOwners, ThatWaitEndsOnlyWhenTheOtherIsCalledGone) {
  sites.cut_off("east");
  give_lines("west", {"east-1*"});
  sites.retire("site.east", "");
  EXPECT_FALSE(takes("east-10", "west"));
  call_east_gone();
  EXPECT_TRUE(takes("east-10", "west"));
}

TEST_F(LineOwners, ARetiredSiteKeepsItsShareOfAllNames) {
  give_lines("east", {"*"});
  sites.cut_off("east");
  ASSERT_TRUE(takes("nyse", "east"));
  sites.retire("site.east", "");
  expect_refused("nyse", "", "site east");
  give_lines("west", {"*"});
  EXPECT_FALSE(takes("nyse", "west"));
}

TEST_F(LineOwners, ASiteThatIsCalledGoneKeepsOnlyItsKnownLines) {
  give_lines("east", {"*"});
  ASSERT_TRUE(takes("nyse", "east"));
  sites.cut_off("east");
  call_east_gone();
  expect_refused("nyse", "", "site east");
  EXPECT_TRUE(takes("arca", ""));
  sites.world.network().heal();
  sites.world.run_for(5s);
  expect_refused("arca", "east", "another log");
  EXPECT_EQ(offer("nyse", "east").stored_cursor(), "1");
  sites.cut_off("east");
  sites.retire("site.east", "");
  expect_refused("bats", "", "site east");
}

TEST_F(LineOwners, AGoneSiteIsNotTakenBackUnaskedWithALineThatAnotherLogHas) {
  give_lines("east", {"*"});
  sites.cut_off("east");
  ASSERT_TRUE(takes("nyse", "east"));
  call_east_gone();
  ASSERT_TRUE(takes("nyse", ""));
  sites.world.network().heal();
  sites.world.run_for(5s);
  const FeedClient& client = offer("nyse", "east");
  EXPECT_EQ(client.acked(), 0U);
  EXPECT_THAT(client.trouble(), HasSubstr("another log has taken its line \"nyse\""));
  call_east_gone("away");
  EXPECT_TRUE(takes("bats", "east"));
}

TEST_F(LineOwners, NorIsItOnceItsGatewaysHaveRestarted) {
  give_lines("east", {"*"});
  sites.cut_off("east");
  ASSERT_TRUE(takes("nyse", "east"));
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).kill();
  call_east_gone();
  ASSERT_TRUE(takes("nyse", ""));
  sites.world.network().heal();
  sites.world.run_for(2s);
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).reboot();
  sites.world.run_for(5s);
  EXPECT_THAT(offer("nyse", "east").trouble(), HasSubstr("another log has taken its line"));

  sites.cut_off("east");
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).kill();
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).reboot();
  sites.world.run_for(5s);
  EXPECT_EQ(offer("nyse", "east").acked(), 0U);
}

TEST_F(LineOwners, NorIsItWhenItIsCalledGoneForASecondTime) {
  give_lines("east", {"*"});
  call_east_gone();
  ASSERT_TRUE(takes("arca", "east"));
  sites.cut_off("east");
  ASSERT_TRUE(takes("nyse", "east"));
  call_east_gone();
  ASSERT_TRUE(takes("nyse", ""));
  sites.world.network().heal();
  sites.world.run_for(5s);
  EXPECT_THAT(offer("nyse", "east").trouble(), HasSubstr("another log has taken its line"));
}

TEST_F(LineOwners, AGoneSiteThatSharesNoLineIsTakenBack) {
  ASSERT_TRUE(takes("east", "east"));
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).kill();
  call_east_gone();
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).reboot();
  sites.world.run_for(5s);
  EXPECT_TRUE(takes("east-1", "east"));
  for (const std::string& host : sites.hosts("east")) EXPECT_TRUE(sites.status(host).ready());
}

TEST_F(LineOwners, AGoneSiteThatIsCutOffAsItReturnsTakesNoNewLine) {
  give_lines("east", {"*"});
  ASSERT_TRUE(takes("arca", "east"));
  sites.cut_off("east");
  call_east_gone();
  sites.world.network().inspector = [](const auto&, const auto&, wire::Message& message) {
    return !message.site().has_pulse() && !message.site().has_prices();
  };
  sites.world.network().heal();
  sites.world.run_for(5s);
  sites.cut_off("east");
  EXPECT_TRUE(takes("nyse", ""));
  EXPECT_FALSE(takes("nyse", "east"));
  sites.kill_producer("nyse");
  sites.world.network().inspector = nullptr;
  sites.world.network().heal();
  sites.world.run_for(5s);
  EXPECT_TRUE(takes("bats", "east"));
  EXPECT_THAT(split_lines(), IsEmpty());
}

TEST_F(LineOwners, ARestoredMainLogLearnsThemAgain) {
  const SiteWorld::Backup backup = sites.back_up("");
  give_lines("east", {"nyse"});
  ASSERT_TRUE(takes("nyse", "east"));
  sites.restore("", backup);
  sites.world.run_for(15s);
  expect_refused("nyse", "", "site east");
}

TEST_F(LineOwners, TheCheckNoticesASiteThatIsNotToldOfTheMainLogsLines) {
  ASSERT_TRUE(takes("nyse", ""));
  sites.world.network().inspector = [](const auto&, const auto&, wire::Message& message) {
    if (message.site().has_claims()) message.mutable_site()->mutable_claims()->clear_names();
    return true;
  };
  give_lines("east", {"nyse"});
  offer("nyse", "east");
  EXPECT_THAT(split_lines(), testing::ElementsAre("nyse"));
}

class RandomFiles : public LineOwners, public testing::WithParamInterface<std::uint64_t> {
 protected:
  RandomFiles() : LineOwners(GetParam()) {}
};

TEST_P(RandomFiles, AmidCutsAndCrashesNoLineIsStoredInTwoLogs) {
  const std::vector<std::string> entries{"a*", "a1*", "a11", "b*", "b2*", "*"};
  Random& random = sites.world.random();
  std::uint64_t stored = 0;
  for (int round = 0; round < 25; ++round) {
    const std::string& site = SiteWorld::kLogs[1 + random.below(2)];
    if (random.chance(0.3)) sites.give_lines(site, {entries[random.below(entries.size())]});
    if (random.chance(0.2)) sites.cut_off(SiteWorld::kLogs[1 + random.below(2)]);
    if (random.chance(0.3)) sites.world.network().heal();
    const std::string leader = sites.leader(SiteWorld::kLogs[random.below(3)]);
    if (!leader.empty() && random.chance(0.2)) {
      sites.world.machine(leader).kill();
      sites.world.machine(leader).reboot();
    }
    const std::string line =
        fmt::format("{}{}{}", "ab"[random.below(2)], 1 + random.below(2), 1 + random.below(4));
    for (int tries = 0; tries < 4; ++tries) {
      stored += offer(line, SiteWorld::kLogs[random.below(3)], random.below(600) * 1ms).acked();
    }
  }
  sites.world.network().heal();
  sites.world.run_for(5s);
  EXPECT_GT(stored, 0U);
  EXPECT_THAT(split_lines(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomFiles, seeds(6));

}  // namespace
}  // namespace comove::sim
