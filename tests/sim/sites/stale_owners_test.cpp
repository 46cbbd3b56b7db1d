// No log takes a line by what it knew before a restore, a retirement or a change of lists.
#include <gtest/gtest-spi.h>

#include <deque>

#include "roles/gateway/restore.hpp"
#include "sim/sites/owners_rig.hpp"
#include "sim/world/seeds.hpp"

namespace comove::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class StaleOwners : public LineOwners {
 protected:
  using LineOwners::LineOwners;

  void restore(const std::string& log, const SiteWorld::Backup& backup) {
    sites.restore(log, backup);
    sites.world.run_for(5s);
  }

  void heal() {
    sites.world.network().inspector = nullptr;
    sites.world.network().heal();
    sites.world.run_for(5s);
  }

  /// The main log knows the site west only from its cluster file.
  void start_without_west() {
    sites.cut_off("west");
    sites.wipe("");
    sites.list_sites();
    sites.world.run_for(5s);
  }

  /// All that the site sends to the main log is held up on its way.
  void mute(const std::string& site) {
    sites.world.network().inspector = [hosts = sites.hosts(site)](const auto& from, const auto&,
                                                                  wire::Message& message) {
      return !message.has_site() || std::ranges::count(hosts, from) == 0;
    };
  }
};

TEST_F(StaleOwners, ARestoredMainLogTakesOnlyItsOldLinesUntilTheSitesHaveReported) {
  ASSERT_TRUE(takes("old", ""));
  const SiteWorld::Backup backup = sites.back_up("");
  give_lines("east", {"nyse"});
  ASSERT_TRUE(takes("nyse", "east"));
  sites.cut_off("east");
  restore("", backup);
  const FeedClient& same = offer("nyse", "");
  const FeedClient& other = offer("arca", "");
  EXPECT_THAT(other.trouble(), HasSubstr("retire site.east --gone"));
  EXPECT_TRUE(takes("old", ""));
  sites.world.machine(sites.leader("")).kill();
  sites.world.run_for(3s);
  heal();
  EXPECT_THAT(same.trouble(), HasSubstr("belongs to site east"));
  EXPECT_EQ(other.acked(), 1U);
  EXPECT_THAT(split_lines(), IsEmpty());
}

TEST_F(StaleOwners, StatusTellsOfThatWaitInEachLog) {
  const auto detail = [&](const char* log) { return sites.status(sites.leader(log)).detail(); };
  sites.cut_off("east");
  restore("", sites.back_up(""));
  give_lines("west", {"west", "ny*"});
  EXPECT_THAT(detail(""), HasSubstr("new lines wait for site.east"));
  EXPECT_THAT(detail("west"), HasSubstr("new lines under ny* wait"));
  heal();
  sites.world.run_for(2s);
  for (const char* log : {"", "east", "west"}) {
    EXPECT_THAT(detail(log), testing::Not(HasSubstr("new lines")));
  }
}

TEST_F(StaleOwners, ThatWaitEndsWhenTheSiteIsCalledGone) {
  sites.cut_off("east");
  restore("", sites.back_up(""));
  sites.retire("site.east", "");
  EXPECT_FALSE(takes("arca", ""));
  call_east_gone();
  EXPECT_TRUE(takes("arca", ""));
  restore("", sites.back_up(""));
  EXPECT_TRUE(takes("bats", ""));
}

TEST_F(StaleOwners, ARestoredMainLogGrantsNoSiteWhatAnotherHasClaimedSince) {
  const SiteWorld::Backup backup = sites.back_up("");
  give_lines("east", {"nyse"});
  ASSERT_TRUE(takes("nyse", "east"));
  sites.cut_off("east");
  restore("", backup);
  give_lines("west", {"ny*"});
  EXPECT_FALSE(takes("nyse", "west"));
  heal();
  EXPECT_TRUE(takes("nymex", "west"));
  EXPECT_THAT(split_lines(), IsEmpty());
}

TEST_F(StaleOwners, NorDoesItMakeASiteForgetThatClaim) {
  give_lines("west", {"*"});
  const SiteWorld::Backup backup = sites.back_up("");
  give_lines("east", {"nyse"});
  ASSERT_TRUE(takes("nyse", "east"));
  sites.cut_off("east");
  restore("", backup);
  EXPECT_FALSE(takes("nyse", "west"));
  EXPECT_TRUE(takes("arca", "west"));
}

TEST_F(StaleOwners, ASiteThatTheBackupCallsGoneMayHaveComeBack) {
  sites.list_sites();
  give_lines("east", {"*"});
  sites.cut_off("east");
  call_east_gone();
  const SiteWorld::Backup backup = sites.back_up("");
  heal();
  ASSERT_TRUE(takes("nyse", "east"));
  sites.cut_off("east");
  restore("", backup);
  EXPECT_FALSE(takes("nyse", ""));
  sites.kill_producer("nyse");
  call_east_gone();
  EXPECT_TRUE(takes("arca", ""));
}

TEST_F(StaleOwners, TheClusterFileSpeaksForASiteThatTheMainLogHasNoRecordOf) {
  give_lines("east", {"*"});
  ASSERT_TRUE(takes("west-1", "west"));
  start_without_west();
  expect_refused("west-1", "east", "another log");
  give_lines("east", {"east"});
  expect_refused("west-1", "", "site west");
}

TEST_F(StaleOwners, ThatFileMakesNoSiteForgetTheOthersLines) {
  give_lines("west", {"east-1"});
  ASSERT_TRUE(takes("east-1", "west"));
  give_lines("west", {"west", "west-*"});
  start_without_west();
  give_lines("east", {"east", "east-*"});
  expect_refused("east-1", "east", "another log");
}

/// A known issue, so it is expected to fail.
TEST_F(StaleOwners, ThatFileIsYetToKeepALineOfAnEarlierList) {
  give_lines("west", {"nyse"});
  ASSERT_TRUE(takes("nyse", "west"));
  give_lines("west", {"west", "west-*"});
  start_without_west();
  offer("nyse", "");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(split_lines(), IsEmpty()), "nyse");
}

TEST_F(StaleOwners, ALineThatARestoredSiteHasLostWaitsForNoOtherSite) {
  give_lines("west", {"*"});
  sites.produce("home");
  ASSERT_TRUE(takes("east", "east"));
  const SiteWorld::Backup backup = sites.back_up("east");
  sites.produce("east-1");
  sites.world.run_for(4s);
  sites.cut_off("west");
  restore("east", backup);
  sites.world.run_for(5s);
  sites.retire("east-1");
  EXPECT_TRUE(takes("east-1", "east"));
}

TEST_F(StaleOwners, NoOtherLogTakesThatLine) {
  ASSERT_TRUE(takes("east", "east"));
  const SiteWorld::Backup backup = sites.back_up("east");
  sites.produce("east-1");
  sites.world.run_for(4s);
  sites.cut_off("east");
  give_lines("east", {"east"});
  restore("east", backup);
  heal();
  expect_refused("east-1", "", "site east");
  give_lines("west", {"east-1"});
  expect_refused("east-1", "west", "another log");
}

TEST_F(StaleOwners, NobodyWaitsForAListedSiteThatNeverRan) {
  start_without_west();
  give_lines("east", {"*"});
  for (const char* log : {"", "", "east", "east"}) restore(log, sites.back_up(log));
  EXPECT_TRUE(takes("nyse", "east"));
  give_lines("east", {"east"});
  EXPECT_TRUE(takes("arca", ""));
}

/// A known issue, so it is expected to fail.
TEST_F(StaleOwners, ASiteThatNeitherBackupNorFileKnowsIsYetToKeepItsLines) {
  sites.cut_off("east");
  sites.wipe("");
  sites.world.run_for(5s);
  const SiteWorld::Backup backup = sites.back_up("");
  heal();
  ASSERT_TRUE(takes("east-1", "east"));
  sites.cut_off("east");
  restore("", backup);
  offer("east-1", "");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(split_lines(), IsEmpty()), "east-1");
}

TEST_F(StaleOwners, APlaceLacksASitesQuotesOnlyIfItsPointIsOldAndTheMainLogHasHeardMore) {
  const auto point = [&](const std::string& log) {
    Disk old(sites.world.random());
    Disk into(sites.world.random());
    old.restore(sites.back_up(log).begin()->second);
    const Restored restored = restore_from_folders(
        into, sites.cluster.at_site(log), std::array{log::NamedDisk{"old", &old}},
        RestoreUse::kTakeOver, 2, sites.world.true_time());
    archive::Restorable found{.checkpoint = restored.joined.checkpoint};
    *found.point.mutable_lineage() = restored.history.lineage;
    return found;
  };
  sites.produce("east");
  sites.world.run_for(8s);
  const archive::Restorable early = point("east");
  sites.world.run_for(8s);
  archive::Restorable main = point("");
  sites.world.run_for(8s);
  EXPECT_EQ(find_site_shortfall(main, "east", early, {}), "");
  main.point.mutable_state()->set_point_ns(Duration{11min}.count());
  EXPECT_THAT(find_site_shortfall(main, "east", early, {}), HasSubstr("last 11 minutes"));
  EXPECT_EQ(find_site_shortfall(main, "east", point("east"), {}), "");
}

TEST_F(StaleOwners, ARestoreOfALaterBackupFindsTheLineThatASiteHasTakenSince) {
  const SiteWorld::Backup early = sites.back_up("");
  ASSERT_TRUE(takes("nyse", ""));
  const SiteWorld::Backup late = sites.back_up("");
  restore("", early);
  give_lines("east", {"nyse"});
  ASSERT_TRUE(takes("nyse", "east"));
  const auto restored = [&](const std::string& log, const SiteWorld::Backup& backup) {
    Disk old(sites.world.random());
    Disk into(sites.world.random());
    old.restore(backup.begin()->second);
    return restore_from_folders(into, sites.cluster.at_site(log),
                                std::array{log::NamedDisk{"old", &old}}, RestoreUse::kTakeOver, 2,
                                sites.world.true_time());
  };
  const std::set<std::string> east = restored("east", sites.back_up("east")).lines;
  const std::vector<std::string> others(east.begin(), east.end());
  EXPECT_EQ(find_shared_line(restored("", late), others), "nyse");
  EXPECT_EQ(find_shared_line(restored("", early), others), "");
}

TEST_F(StaleOwners, ARestoredSiteTakesOnlyItsOldLinesUntilItHasHeardTheOthers) {
  give_lines("east", {"*"});
  ASSERT_TRUE(takes("old", "east"));
  const SiteWorld::Backup backup = sites.back_up("east");
  give_lines("west", {"nyse"});
  ASSERT_TRUE(takes("nyse", "west"));
  sites.cut_off("east");
  restore("east", backup);
  EXPECT_FALSE(takes("nyse", "east"));
  EXPECT_TRUE(takes("old", "east"));
  heal();
  EXPECT_TRUE(takes("arca", "east"));
  EXPECT_THAT(split_lines(), IsEmpty());
}

TEST_F(StaleOwners, AMainLogThatIsAsOldDoesNotReassureIt) {
  give_lines("east", {"*"});
  const SiteWorld::Backup main = sites.back_up("");
  const SiteWorld::Backup east = sites.back_up("east");
  give_lines("west", {"nyse"});
  ASSERT_TRUE(takes("nyse", "west"));
  sites.cut_off("west");
  restore("", main);
  restore("east", east);
  EXPECT_FALSE(takes("nyse", "east"));
}

TEST_F(StaleOwners, ARestoredSiteDoesNotTakeBackNamesThatItHadGivenUp) {
  ASSERT_TRUE(takes("east", "east"));
  const SiteWorld::Backup backup = sites.back_up("east");
  give_lines("east", {"east"});
  ASSERT_TRUE(takes("east-1", ""));
  sites.cut_off("east");
  give_lines("east", {"east", "east-*"});
  restore("east", backup);
  EXPECT_FALSE(takes("east-1", "east"));
}

TEST_F(StaleOwners, NorDoesItGiveUpALineThatALaterBackupHas) {
  const SiteWorld::Backup early = sites.back_up("east");
  ASSERT_TRUE(takes("east-1", "east"));
  give_lines("east", {"east"});
  const SiteWorld::Backup late = sites.back_up("east");
  restore("east", early);
  expect_refused("east-1", "", "site east");
  restore("east", late);
  EXPECT_THAT(split_lines(), IsEmpty());
}

TEST_F(StaleOwners, ASiteThatListsNamesAgainNeedsConsentAgain) {
  ASSERT_TRUE(takes("east", "east"));
  sites.cut_off("west");
  give_lines("east", {"west-1"});
  ASSERT_TRUE(takes("east-1", ""));
  sites.cut_off("east");
  give_lines("east", {"east", "east-*"});
  EXPECT_FALSE(takes("east-1", "east"));
}

TEST_F(StaleOwners, AnAnswerToItsEarlierClaimIsNoConsent) {
  give_lines("east", {"*"});
  give_lines("west", {"nyse"});
  mute("east");
  give_lines("west", {"west"});
  offer("nyse", "east");
  give_lines("west", {"nyse"});
  offer("nyse", "west");
  EXPECT_THAT(split_lines(), IsEmpty());
}

TEST_F(StaleOwners, AGoneSiteThatIsTakenBackNeedsConsentAgain) {
  give_lines("west", {"*"});
  give_lines("east", {"ny*"});
  sites.cut_off("east");
  call_east_gone();
  mute("west");
  ASSERT_TRUE(takes("nyse", "west"));
  sites.world.network().heal();
  sites.world.run_for(5s);
  EXPECT_FALSE(takes("nyse", "east"));
}

TEST_F(StaleOwners, ClaimsThatComeLateUndoNoNewerOnes) {
  wire::LineClaims old;
  const std::vector<std::string> east = sites.hosts("east");
  const auto is_for_east = [&](const std::string& receiver, const wire::Message& message) {
    return message.site().has_claims() && std::ranges::count(east, receiver) > 0;
  };
  sites.world.network().inspector = [&](const auto&, const auto& to, wire::Message& message) {
    if (is_for_east(to, message)) old = message.site().claims();
    return true;
  };
  give_lines("east", {"*"});
  heal();
  give_lines("west", {"nyse"});
  ASSERT_TRUE(takes("nyse", "west"));
  // As from a leader of the main log that has been replaced unawares.
  sites.world.network().inspector = [&](const auto&, const auto& to, wire::Message& message) {
    if (is_for_east(to, message)) *message.mutable_site()->mutable_claims() = old;
    return true;
  };
  give_lines("east", {"*"});
  EXPECT_FALSE(takes("nyse", "east"));
  heal();
}

TEST_F(StaleOwners, SitesShareAnEntryOnlyIfTheyAgreeOnTheTurns) {
  const std::vector<Site> two{{"east", {"*"}}, {"west", {"*"}}};
  const std::vector<Site> three{{"east", {"*"}}, {"west", {"*"}}, {"north", {"*"}}};
  for (const char* site : {"east", "west"}) sites.give_sites(site, two);
  heal();
  ASSERT_TRUE(takes("part-5", "east"));
  sites.give_sites("west", three);
  heal();
  expect_refused("part-5", "west", "another log");
  sites.give_sites("east", three);
  heal();
  expect_refused("part-5", "west", "another log");
  EXPECT_TRUE(takes("part-11", "west"));
  sites.cut_off("east");
  sites.give_sites("east", two);
  sites.world.run_for(4s);
  expect_refused("part-11", "east", "another log");
}

class RandomRestores : public StaleOwners, public testing::WithParamInterface<std::uint64_t> {
 protected:
  RandomRestores() : StaleOwners(GetParam()) {
    sites.list_sites();
    sites.world.run_for(3s);
    for (const std::string& log : SiteWorld::kLogs) backups[log].push_back(sites.back_up(log));
  }

  /// A backup that is newer than the one restored is of an abandoned history.
  void restore_any(const std::string& log) {
    std::vector<SiteWorld::Backup>& own = backups[log];
    own.resize(1 + sites.world.random().below(own.size()));
    sites.restore(log, own.back());
    sites.world.run_for(2s);
  }

  /// It has reported its lines, and is offered none until it is back.
  void remove_east() {
    for (const std::string& line : offered) sites.kill_producer(line);
    heal();
    sites.cut_off("east");
    call_east_gone();
    is_east_gone = true;
  }

  void strike() {
    const std::vector<std::string> entries{"a*", "a1*", "a11*", "b*", "b2*", "*", "none"};
    Random& random = sites.world.random();
    const auto any_site = [&] { return SiteWorld::kLogs[1 + random.below(2)]; };
    const std::string& log = SiteWorld::kLogs[random.below(3)];
    if (random.chance(0.2)) backups[log].push_back(sites.back_up(log));
    if (random.chance(0.3)) {
      sites.world.network().heal();
      if (std::exchange(is_east_gone, false)) heal();
    }
    if (random.chance(0.3)) sites.cut_off(any_site());
    if (random.chance(0.3)) restore_any(log);
    if (random.chance(0.05)) call_east_gone("away");
    if (random.chance(0.05)) remove_east();
    if (random.chance(0.3)) sites.give_lines(any_site(), {entries[random.below(entries.size())]});
    if (const std::string leader = sites.leader(log); !leader.empty() && random.chance(0.2)) {
      sites.world.machine(leader).kill();
      sites.world.machine(leader).reboot();
    }
  }

  std::map<std::string, std::vector<SiteWorld::Backup>> backups;
  std::deque<std::string> offered;
  bool is_east_gone = false;
};

TEST_P(RandomRestores, AmidCutsAndRetirementsNoLineIsStoredInTwoLogs) {
  Random& random = sites.world.random();
  for (int round = 0; round < 30; ++round) {
    strike();
    const std::string line =
        fmt::format("{}{}{}", "ab"[random.below(2)], 1 + random.below(2), round);
    offered.push_back(line);
    if (offered.size() > 8) {
      sites.kill_producer(offered.front());
      offered.pop_front();
    }
    for (int tries = 0; tries < 4; ++tries) {
      const std::string& log = SiteWorld::kLogs[random.below(3)];
      if (log == "east" && is_east_gone) continue;
      for (const std::string& each : offered) offer(each, log, 0s);
      sites.world.run_for(random.below(900) * 1ms);
    }
    // The next restore might hide it.
    ASSERT_THAT(split_lines(), IsEmpty()) << "round " << round;
  }
  heal();
  EXPECT_THAT(split_lines(), IsEmpty());
  for (const char* site : {"east", "west"}) give_lines(site, {site});
  for (const char* site : {"east", "west"}) EXPECT_TRUE(takes(site, site)) << site;
  EXPECT_TRUE(takes("home", ""));
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomRestores, seeds(6));

}  // namespace
}  // namespace comove::sim
