// What one log would count or name is not lost on the way from a site.
#include "market/quote_codec.hpp"
#include "market/stepper.hpp"
#include "sim/sites/expectations.hpp"
#include "wire/settings.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

SiteProducer& open_history(SiteWorld& sites, const std::string& line) {
  return sites.run({.options = {.line = line, .history = true}, .stays_past = true});
}

void send_seconds(SiteProducer& producer, Version start, int seconds, const std::string& symbol) {
  for (int second = 0; second < seconds; ++second)
    producer.send(start + second * 1s + 500ms, symbol);
}

void send_price(SiteProducer& producer, UnixNanos time, const std::string& symbol,
                std::int64_t price) {
  const Quote quote{time, producer.client().symbol(symbol), {price}, {price}};
  producer.client().send({&quote, 1});
}

std::int64_t last_price(SiteWorld& sites, const std::string& symbol) {
  LogStepper main;
  for (const wire::Record& record : sites.read_log("")) main.apply(record);
  const Listings& listings = main.book().listings();
  const SymbolId id = main.book().symbols().intern(symbol);
  return listings.has(id) ? listings.all()[listings.position(id)].tick.price / 2 : 0;
}

TEST(SiteDistance, HistoryStaysPacedAfterItsLineHasEnded) {
  SiteWorld sites(1);
  SiteProducer& file =
      sites.run({.options = {.line = "east", .every_version = true}, .stays_past = true});
  send_seconds(file, sites.now() - 1h, 200, "A");
  file.end();
  sites.world.run_for(30s);
  // This world has no judges.
  const auto steps = sites.steps();
  EXPECT_EQ(std::ssize(steps), wire::kMaxInTurnAhead);
  for (const auto& [version, step] : steps) EXPECT_TRUE(step.in_turn());
}

TEST(SiteDistance, ALineThatIsLateAtASiteThatIsAheadIsNamed) {
  SiteWorld sites(2);
  const Version start = sites.now() - 1h;
  SiteProducer& slow = open_history(sites, "home");
  for (const char* line : {"east-1", "east-2"}) {
    slow.send(start + sites.world.elapsed() / 100, "home");
    SiteProducer& quick = open_history(sites, line);
    send_seconds(quick, start, 30, line);
    quick.end();
    sites.world.run_for(2s);
  }
  ASSERT_THAT(sites.steps(), IsEmpty());
  send_seconds(slow, start, 30, "home");
  slow.end();
  sites.world.run_for(2s);
  const auto steps = sites.steps();
  EXPECT_EQ(steps.size(), 30);
  for (const auto& [version, step] : steps)
    EXPECT_THAT(missing(step), testing::ElementsAre("east-2"));
}

TEST(SiteDistance, ARestoredSiteWhoseClockIsBehindStillCounts) {
  SiteWorld sites(3);
  const Version start = sites.now() - 1h;
  const auto backfill = [&](Version from) {
    SiteProducer& file = open_history(sites, "east");
    send_seconds(file, from, 10, "A");
    file.end();
    sites.world.run_for(4s);
  };
  backfill(start);
  const SiteWorld::Backup backup = sites.back_up("east");
  backfill(start + 10s);
  for (const std::string& host : sites.hosts("east"))
    sites.world.machine(host).conditions.clock_error = -2min;
  sites.restore("east", backup);
  // It takes the quotes before it has heard from the main log.
  sites.cut_off("east");
  backfill(start + 20s);
  sites.world.network().heal();
  sites.world.run_for(8s);
  EXPECT_EQ(sites.steps().size(), 30);
}

TEST(SiteDistance, AProducerThatRestartsWhileTheMainLogIsDownLosesNothing) {
  SiteWorld sites(4);
  sites.produce("home");
  SiteProducer& first = sites.produce("east");
  sites.world.run_for(8s);
  for (const std::string& host : sites.hosts("")) sites.world.machine(host).kill();
  first.end();
  sites.world.run_for(3s);
  sites.produce("east");
  sites.world.run_for(8s);
  // The site's backlog comes after that of the main log's own line.
  std::map<std::string, UnixNanos> next_part;
  sites.world.network().inspector = [&](const std::string& from, const auto&,
                                        wire::Message& message) {
    if (!from.starts_with("east") || !message.site().has_prices()) return true;
    if (sites.world.true_time() < next_part[from]) return false;
    next_part[from] = sites.world.true_time() + 100ms;
    return true;
  };
  for (const std::string& host : sites.hosts("")) sites.world.machine(host).reboot();
  sites.world.run_for(8s);
  sites.world.network().inspector = nullptr;
  expect_same_as_file(sites);
}

TEST(SiteDistance, AMainLogThatHasStoodStillReadsItsLinksFirst) {
  SiteWorld sites(5);
  sites.produce("home");
  sites.run({.options = {.line = "east"}, .lag = 300ms});
  sites.world.run_for(8s);
  for (int round = 0; round < 3; ++round) {
    sites.run_to_next_close(100ms);
    for (const std::string& host : sites.hosts("")) sites.world.machine(host).pause(3s);
    sites.world.run_for(8s);
  }
  expect_same_as_file(sites);
}

TEST(SiteDistance, ASiteThatIsBackIsWaitedForAtTheNextCloseOfALongStep) {
  SiteWorld sites(6, [](wire::Settings& settings) { settings.set_step_s(10); });
  sites.produce("home");
  sites.run({.options = {.line = "east"}, .lag = 200ms});
  const Version hit = first_version(sites.now() + 20s, {}, 10s);
  sites.world.run_for(hit - 1s - sites.world.true_time());
  sites.cut_off("east");
  sites.world.run_for(4s);
  sites.world.network().heal();
  sites.world.run_for(20s);
  const auto steps = sites.steps();
  EXPECT_THAT(missing(steps.at(hit)), Contains("east"));
  EXPECT_THAT(missing(steps.at(hit + 10s)), IsEmpty());
}

TEST(SiteDistance, ASourceThatHasNeverQuotedIsSilent) {
  SiteWorld sites(7);
  sites.produce("home");
  sites.produce("east").quoting = false;
  sites.world.run_for(20s);
  const auto steps = sites.steps();
  for (Version version = sites.now() - 8s; version < sites.now(); version += 1s) {
    EXPECT_TRUE(report_of(steps.at(version), "east").silent()) << count(version);
  }
}

TEST(SiteDistance, AnyNumberOfLinesMayHaveQuotesForOneVersion) {
  SiteWorld sites(8);
  sites.produce("home");
  sites.produce("east");
  sites.world.run_for(5s);
  sites.world.network().inspector = [](const auto&, const auto&, wire::Message& message) {
    for (int i = 0; message.site().has_prices() && i < 2000; ++i) {
      wire::SiteLine& line =
          *message.mutable_site()->mutable_prices()->mutable_part()->mutable_lines()->add_lines();
      line.set_name(std::to_string(i));
      line.set_ended(true);
      line.set_late_quotes(i == 1999 ? 1 : 0);
    }
    return true;
  };
  sites.world.run_for(3s);
  const wire::Step last = sites.steps().rbegin()->second;
  EXPECT_THAT(missing(last), IsEmpty());
  EXPECT_GT(report_of(last, "site.east").late_quotes(), 0);
}

TEST(SiteDistance, ADeadLineOfHistoryDoesNotMakeItsSiteABackfill) {
  SiteWorld sites(9);
  start_lines(sites);
  open_history(sites, "east-old").send(sites.now() - 1h, "old");
  sites.world.run_for(1s);
  sites.kill_producer("east-old");
  sites.world.run_for(12s);
  const Version from = sites.now() + 1s;
  sites.cut_off("east");
  sites.world.run_for(8s);
  expect_timely(sites, from, from + 5s, 1s, {"east", "east-old", "site.east"});
}

TEST(SiteDistance, ADeadLineElsewhereDoesNotHurryADelayedOne) {
  SiteWorld sites(10, [](wire::Settings& settings) { settings.set_step_s(10); });
  sites.produce("timely");
  sites.run({.options = {.line = "home"}, .lag = 2s});
  sites.run({.options = {.line = "east"}, .lag = 6s});
  sites.world.run_for(1s);
  sites.kill_producer("timely");
  sites.world.run_for(70s);
  const auto steps = sites.steps();
  for (auto step = steps.lower_bound(sites.now() - 40s); step != steps.end(); ++step) {
    EXPECT_THAT(missing(step->second), testing::ElementsAre("timely"));
  }
}

TEST(SiteDistance, ARestoredSitesPriceLosesATie) {
  SiteWorld sites(11, [](wire::Settings& settings) { settings.set_max_gap(60); });
  sites.produce("home");
  SiteProducer& east = sites.produce("east");
  sites.world.run_for(5s);
  sites.run_to_next_close(100ms);
  const Version second = sites.now();
  send_price(east, second, "X", 100);
  sites.world.run_for(200ms);
  const SiteWorld::Backup backup = sites.back_up("east");
  send_price(east, second, "X", 105);
  sites.world.run_for(3s);
  sites.restore("east", backup);
  sites.world.run_for(12s);
  EXPECT_EQ(last_price(sites, "X"), 105);
}

TEST(SiteDistance, PricesThatTheMainLogRefusesNameTheirLine) {
  SiteWorld sites(12);
  start_lines(sites);
  const Version hit = sites.now() + 2s;
  sites.world.network().inspector = [&](const std::string& from, const auto&,
                                        wire::Message& message) {
    if (!from.starts_with("east") || to_version(message.site().prices().part().version()) != hit)
      return true;
    wire::SitePrices& prices = *message.mutable_site()->mutable_prices();
    std::vector<Quote> quotes;
    unpack_quotes(prices.packed(), 1, quotes);
    quotes[0].time = to_time(1);
    prices.set_packed(pack_quotes(quotes));
    return true;
  };
  sites.world.run_for(25s);
  expect_timely(sites, hit, hit + 8s, 60ms, {"east"});
  expect_timely(sites, hit + 18s, hit + 20s, 60ms);
}

TEST(SiteDistance, ANewMaxSpreadHoldsFromTheSameVersionAtASite) {
  SiteWorld sites(13);
  start_lines(sites);
  wire::Settings settings = sites.cluster.settings;
  for (const std::uint32_t max_spread_e4 : {1U, 100U, 10U}) {
    sites.run_to_next_close(sites.world.between(0s, 1s));
    settings.set_max_spread_e4(max_spread_e4);
    sites.propose(settings);
  }
  sites.world.run_for(5s);
  expect_timely(sites, sites.now() - 12s, sites.now() - 1s, 60ms);
  expect_same_as_file(sites);
}

TEST(SiteDistance, ASiteThatHasSealedAheadUnderAnotherMaxSpreadIsNamed) {
  SiteWorld sites(14);
  const Version start = sites.now() - 1h;
  SiteProducer& slow = open_history(sites, "home");
  slow.send(start, "home");
  sites.world.run_for(100ms);
  sites.cut_off("east");
  SiteProducer& quick = open_history(sites, "east");
  send_seconds(quick, start, 10, "east");
  quick.end();
  wire::Settings settings = sites.cluster.settings;
  settings.set_max_spread_e4(1);
  sites.propose(settings);
  sites.world.run_for(1s);
  sites.world.network().heal();
  sites.world.run_for(2s);
  send_seconds(slow, start, 10, "home");
  slow.end();
  sites.world.run_for(2s);
  EXPECT_THAT(missing(sites.steps().at(start + 10s)), testing::ElementsAre("east"));
}

TEST(SiteDistance, WhatASiteCanNoLongerSendIsNamed) {
  SiteWorld sites(16);
  start_lines(sites);
  const Version hit = sites.now() + 2s;
  sites.world.network().inspector = [&](const std::string& from, const auto&,
                                        wire::Message& message) {
    if (from.starts_with("east") && to_version(message.site().prices().part().version()) == hit) {
      message.mutable_site()->mutable_prices()->mutable_part()->set_follows_loss(true);
    }
    return true;
  };
  sites.world.run_for(25s);
  // A lost price starts a return for `max_gap` steps, which then stays for a window.
  const wire::Settings& settings = sites.cluster.settings;
  const Version last_affected = hit + 1s * (settings.max_gap() + settings.window());
  expect_timely(sites, hit - 1s, hit - 1s, 60ms);
  expect_timely(sites, hit, last_affected, 60ms, {"east", "site.east"});
  expect_timely(sites, hit + 18s, hit + 20s, 60ms);
}

TEST(SiteDistance, ASiteWhoseClockIsBehindIsWaitedForAfterItsLinesHaveEnded) {
  SiteWorld sites(17, [](wire::Settings& settings) { settings.set_step_s(5); });
  for (const std::string& host : sites.hosts("east"))
    sites.world.machine(host).conditions.clock_error = -900ms;
  sites.produce("home");
  SiteProducer& east = sites.produce("east");
  const Version hit = first_version(sites.now() + 15s, {}, 5s);
  sites.world.run_for(hit - 3s - sites.world.true_time());
  east.end();
  sites.world.run_for(6s);
  EXPECT_THAT(missing(sites.steps().at(hit)), IsEmpty());
}

TEST(SiteDistance, AProducerThatResumesAfterACrashLosesNothing) {
  SiteWorld sites(18);
  const auto send_bar = [](SiteProducer& producer, Version close) {
    producer.send(close - 500ms, "A");
    producer.client().heartbeat(close);
  };
  SiteProducer& first = sites.run({.options = {.line = "east"}, .stays_past = true});
  for (int second = 0; second < 6; ++second) {
    sites.world.run_for(sites.now() + 1010ms - sites.world.true_time());
    send_bar(first, sites.now());
  }
  sites.world.run_for(100ms);
  sites.kill_producer("east");
  const Version last = sites.now();
  sites.world.run_for(8s);
  SiteProducer& second = sites.run({.options = {.line = "east"}, .stays_past = true});
  sites.world.run_for(500ms);
  for (Version close = last + 1s; close <= sites.now(); close += 1s) send_bar(second, close);
  sites.world.run_for(3s);
  expect_same_as_file(sites);
}

TEST(SiteDistance, ALaggingLineThatRestartsInALullIsStillWaitedFor) {
  SiteWorld sites(19);
  sites.produce("home");
  const LinePlan plan{.options = {.line = "east"}, .lag = 700ms};
  SiteProducer& first = sites.run(plan);
  sites.world.run_for(8s);
  first.quoting = false;
  sites.world.run_for(1s);
  sites.kill_producer("east");
  SiteProducer& second = sites.run(plan);
  second.quoting = false;
  sites.world.run_for(6s);
  sites.run_to_next_close(300ms);
  second.quoting = true;
  sites.world.run_for(4s);
  expect_same_as_file(sites);
}

TEST(SiteDistance, ASiteThatRestartsBehindACutTakesAnyNumberOfVersions) {
  SiteWorld sites(20);
  SiteProducer& first = open_history(sites, "east");
  first.end();
  sites.world.run_for(2s);
  sites.cut_off("east");
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).kill();
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).reboot();
  SiteProducer& file = open_history(sites, "east");
  for (int part = 0; part < 34; ++part) {
    send_seconds(file, sites.now() - 24h + part * 1000s, 1000, "A");
    sites.world.run_for(200ms);
  }
  file.end();
  EXPECT_TRUE(sites.world.run_until([&] { return file.has_ended(); }, 10s));
}

TEST(SiteDistance, NoProducerStoresQuotesOnASitesOwnLine) {
  SiteWorld sites(15);
  start_lines(sites);
  SiteProducer& intruder = sites.run({.options = {.line = "site.east", .existing = true}});
  sites.world.run_for(2s);
  EXPECT_THAT(intruder.client().trouble(), HasSubstr("stands for a site"));
  EXPECT_EQ(sites.history.runs.back().acked, 0);
}

}  // namespace
}  // namespace comove::sim
