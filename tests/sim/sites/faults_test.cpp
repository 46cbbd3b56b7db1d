// The promises hold across sites when machines, disks and the tails of logs are lost.
#include <set>

#include "market/quote_codec.hpp"
#include "roles/gateway/sealing/sealer.hpp"
#include "sim/sites/expectations.hpp"
#include "sim/world/seeds.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class SiteFaults : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seed, SiteFaults, seeds(4));

const std::string& pick(Random& random, const std::vector<std::string>& from) {
  return from[random.below(from.size())];
}

/// Kills, pauses or cuts off a machine, and brings it back after `length`.
void strike(SiteWorld& sites, const std::string& host, Duration length) {
  Machine& machine = sites.world.machine(host);
  switch (sites.world.random().below(4)) {
    case 0:
      machine.kill();
      break;
    case 1:
      machine.lose_power();
      break;
    case 2:
      machine.pause(length);
      break;
    default:
      sites.world.network().isolate(host);
  }
  sites.world.after(length, [&sites, &machine] {
    sites.world.network().rejoin(machine.host());
    machine.reboot();
  });
}

void expect_recovery(SiteWorld& sites) {
  sites.world.run_for(20s);
  const wire::Step last = sites.steps().rbegin()->second;
  EXPECT_GE(to_version(last.version()), sites.now() - 1s);
  EXPECT_THAT(missing(last), IsEmpty());
}

TEST_P(SiteFaults, OneMachineLostAtACloseCostsNoQuote) {
  SiteWorld sites(GetParam());
  start_lines(sites);
  Random& random = sites.world.random();
  for (int round = 0; round < 8; ++round) {
    sites.run_to_next_close(sites.world.between(-10ms, 30ms));
    const std::string& site = pick(random, SiteWorld::kLogs);
    const std::string leader = sites.leader(site);
    strike(sites, random.chance(0.7) && !leader.empty() ? leader : pick(random, sites.hosts(site)),
           2s);
    sites.world.run_for(4s);
  }
  for (const auto& [version, step] : sites.steps()) {
    EXPECT_THAT(missing(step), IsEmpty()) << count(version);
  }
  expect_same_as_file(sites);
}

TEST_P(SiteFaults, AGatewayWithAnOldOrEmptyDiskPassesUpNothingWrong) {
  SiteWorld sites(GetParam());
  start_lines(sites);
  const SiteWorld::Backup old = sites.back_up("east");
  for (const std::string& host : sites.hosts("east")) {
    // The main log then needs what this gateway no longer has.
    sites.cut_off("east");
    sites.world.run_for(4s);
    Machine& machine = sites.world.machine(host);
    machine.kill();
    machine.sim_disk().restore(sites.world.random().chance(0.5) ? old.at(host) : DiskImage{});
    machine.reboot();
    sites.world.network().heal();
    sites.world.run_for(8s);
  }
  expect_recovery(sites);
  expect_promises(sites);
}

TEST_P(SiteFaults, ARestoredSiteGoesOnWithoutRepeatingItself) {
  SiteWorld sites(GetParam());
  start_lines(sites);
  const SiteWorld::Backup backup = sites.back_up("east");
  sites.world.run_for(sites.world.between(3s, 8s));
  if (GetParam() % 2 == 1) {
    sites.wipe("east");
    sites.retire("site.east");
  } else {
    sites.restore("east", backup);
  }
  // Its first quotes are for versions that it had passed up before, and must count all the same.
  sites.run({.options = {.line = "east", .history = true}, .history = 6s});
  expect_recovery(sites);
  EXPECT_GT(expect_promises(sites)["east"], 0);
}

TEST_P(SiteFaults, ARestoredMainLogGetsItsTailBackFromTheSites) {
  SiteWorld sites(GetParam());
  sites.produce("east");
  sites.produce("west");
  sites.world.run_for(8s);
  const SiteWorld::Backup backup = sites.back_up("");
  sites.world.run_for(sites.world.between(3s, 20s));
  sites.restore("", backup);
  expect_recovery(sites);
  expect_same_as_file(sites);
}

TEST_P(SiteFaults, ThePromisesHoldThroughAnyMixOfFaults) {
  SiteWorld sites(GetParam());
  Random& random = sites.world.random();
  sites.world.network().conditions.loss = random.chance(0.5) ? 0.002 : 0;
  sites.run({.options = {.line = "west-2"}, .lag = sites.world.between(0s, 1s)});
  start_lines(sites);
  for (int round = 0; round < 25; ++round) {
    const std::string& site = pick(random, SiteWorld::kLogs);
    const Duration length = sites.world.between(100ms, 5s);
    const std::uint64_t kind = random.below(10);
    if (kind < 6) {
      strike(sites, pick(random, sites.hosts(site)), length);
    } else if (kind < 8 && !site.empty()) {
      sites.cut_off(site);
      sites.world.after(length, [&] { sites.world.network().heal(); });
    } else if (kind < 9) {
      sites.world.network().reset_connections(pick(random, sites.hosts(site)));
    } else {
      const std::string line = site.empty() ? "home" : site;
      sites.kill_producer(line);
      sites.world.after(length, [&sites, line] { sites.produce(line); });
    }
    sites.world.run_for(sites.world.between(0s, 2s));
  }
  expect_recovery(sites);
  expect_promises(sites);
}

TEST_P(SiteFaults, LinesThatComeAndGoAtSitesThatAreCutOffAreNeverHidden) {
  SiteWorld sites(GetParam(), [](wire::Settings& settings) { settings.add_lines("east"); });
  Random& random = sites.world.random();
  sites.produce("home");
  std::map<std::string, SiteProducer*> running;
  for (int round = 0; round < 15; ++round) {
    const std::string site = random.chance(0.5) ? "east" : "west";
    const std::string line = random.chance(0.7) ? site : fmt::format("{}-{}", site, round);
    if (const auto old = running.extract(line)) {
      old.mapped()->end();
      sites.world.run_for(sites.world.between(0s, 3s));
      continue;
    }
    sites.run_to_next_close(sites.world.between(-300ms, 0ms));
    sites.cut_off(site);
    sites.world.run_for(random.chance(0.5) ? 0s : sites.world.between(0s, 3s));
    const Duration backlog = random.chance(0.3) ? sites.world.between(0s, 10s) : 0s;
    running[line] =
        &sites.run({.options = {.line = line, .history = random.chance(0.3)}, .history = backlog});
    sites.world.run_for(sites.world.between(0s, 4s));
    sites.world.network().heal();
  }
  // Late quotes count for the next version, so there must be one after the last backlog.
  sites.world.run_for(10s);
  expect_promises(sites);
}

TEST(SiteTrouble, AClockThatIsFarAheadHoldsThePricesBackAndLosesNone) {
  SiteWorld sites(1);
  sites.produce("home");
  const auto set_clocks = [&](Duration error) {
    for (const std::string& host : sites.hosts("east")) {
      sites.world.machine(host).conditions.clock_error = error;
    }
  };
  set_clocks(5s);
  sites.world.run_for(3s);
  sites.run({.options = {.line = "east"}, .lag = -5s});
  bool has_said_why = false;
  for (int i = 0; i < 100; ++i) {
    sites.world.run_for(100ms);
    const std::string detail = sites.status(sites.leader("east")).detail();
    has_said_why |= detail.find("clock is more than a second ahead") != std::string::npos;
  }
  EXPECT_TRUE(has_said_why);
  sites.kill_producer("east");
  sites.world.run_for(15s);
  expect_promises(sites);
}

TEST(SiteTrouble, HistoryThatIsFarAheadOfAnotherSitesWaitsOnItsOwnDisk) {
  SiteWorld sites(2, [](wire::Settings& settings) {
    settings.add_lines("east");
    settings.add_lines("west");
  });
  const Version start = sites.now() - 1h;
  SiteProducer& quick =
      sites.run({.options = {.line = "east", .history = true}, .stays_past = true});
  SiteProducer& slow =
      sites.run({.options = {.line = "west", .history = true}, .stays_past = true});
  constexpr int kSymbols = 10'000;
  constexpr int kVersions = Sealer::kMaxOpenPrices / kSymbols * 3 / 2;
  std::vector<Quote> quotes(kSymbols);
  for (int version = 0; version < kVersions; ++version) {
    for (int i = 0; i < kSymbols; ++i) {
      const Price price{Price::kOne + version};
      quotes[i] = {start + version * 1s, quick.client().symbol(std::to_string(i)), price, price};
    }
    quick.client().send(quotes);
    slow.send(start + version * 1ms, "slow");
    sites.world.run_for(50ms);
  }
  quick.client().end();
  for (int i = 0; i < 4; ++i) {
    slow.send(start + 500ms + i * 1ms, "slow");
    sites.world.run_for(1s);
  }
  EXPECT_TRUE(quick.has_ended());
  EXPECT_THAT(sites.status(sites.leader("east")).detail(), HasSubstr("has been behind"));

  slow.client().end();
  sites.world.run_for(10s);
  EXPECT_THAT(sites.status(sites.leader("east")).detail(), HasSubstr("linked"));
  EXPECT_EQ(to_version(sites.status(sites.leader("")).version()), start + kVersions * 1s);
  // A hundred versions were due at once. Sealing them in one turn would have cost the leader its
  // lead.
  std::set<std::int64_t> moments;
  const auto steps = sites.steps();
  for (const auto& [version, step] : steps) moments.insert(step.sealed_at_ns());
  EXPECT_EQ(moments.size(), steps.size());
}

/// Each test breaks something on purpose, and the audit must notice.
class SiteSabotage : public testing::Test {
 protected:
  /// Changes every message of prices on its way to the main log.
  void tamper(const std::function<void(wire::SitePrices&)>& change) {
    sites.world.network().inspector = [=](const auto&, const auto&, wire::Message& message) {
      if (message.site().has_prices()) change(*message.mutable_site()->mutable_prices());
      return true;
    };
  }
  void expect_breach(const std::string& text) {
    EXPECT_THAT(audit(sites.finish()).breaches, Contains(HasSubstr(text)));
  }

  SiteWorld sites{1};
};

TEST_F(SiteSabotage, AVersionWithoutItsPrices) {
  start_lines(sites);
  tamper([hit = sites.now() + 2s](wire::SitePrices& prices) {
    if (to_version(prices.part().version()) != hit) return;
    prices.clear_symbols();
    prices.clear_packed();
  });
  sites.world.run_for(5s);
  expect_breach("is not what one log gives");
}

TEST_F(SiteSabotage, PricesWithoutTheirTimesDecideASharedSymbolWrongly) {
  start_lines(sites);
  tamper([](wire::SitePrices& prices) {
    std::vector<Quote> quotes;
    unpack_quotes(prices.packed(), 1, quotes);
    for (Quote& quote : quotes) quote.time = to_version(prices.part().version()) - 1ns;
    prices.set_packed(pack_quotes(quotes));
  });
  sites.world.run_for(5s);
  expect_breach("is not what one log gives");
}

TEST_F(SiteSabotage, LatePricesThatNameNoLine) {
  start_lines(sites);
  tamper([](wire::SitePrices& prices) {
    for (auto& line : *prices.mutable_part()->mutable_lines()->mutable_lines()) line.clear_quotes();
  });
  sites.cut_off("east");
  sites.world.run_for(5s);
  sites.world.network().heal();
  sites.world.run_for(5s);
  expect_breach("hides late quotes");
}

TEST_F(SiteSabotage, AStepThatNamesNeitherLineNorSite) {
  start_lines(sites);
  sites.cut_off("east");
  sites.world.run_for(5s);
  sites.world.network().heal();
  sites.world.run_for(3s);
  SiteHistory history = sites.finish();
  for (wire::Record& record : history.logs.at("")) {
    if (record.has_seal()) record.mutable_seal()->clear_missing_lines();
  }
  EXPECT_THAT(audit(history).breaches, Contains(HasSubstr("lacks an acknowledged quote of east")));
}

TEST_F(SiteSabotage, NumbersThatDoNotGrow) {
  start_lines(sites);
  tamper([](wire::SitePrices& prices) { prices.mutable_part()->set_number(1); });
  sites.world.run_for(5s);
  expect_breach("never counted");
}

TEST_F(SiteSabotage, ASiteThatForgetsWhatItAcknowledged) {
  start_lines(sites);
  const SiteWorld::Backup backup = sites.back_up("east");
  sites.world.run_for(3s);
  sites.restore("east", backup);
  sites.history.lost_logs.clear();
  expect_breach("durable: quote");
}

}  // namespace
}  // namespace comove::sim
