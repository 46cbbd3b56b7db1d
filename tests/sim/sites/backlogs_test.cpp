// Sites that are ahead of the main log, or behind it, give the windows and marks of one log.
#include "roles/gateway/sealing/sealer.hpp"
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;

void declare_both(wire::Settings& settings) {
  settings.set_window(20);
  settings.add_lines("home");
  settings.add_lines("east");
}

class Outage : public testing::TestWithParam<std::pair<const char*, const char*>> {};

TEST_P(Outage, ADeclaredLineOfAnotherLogIsGivenTimeToBringItsBacklog) {
  SiteWorld sites(1, declare_both);
  const auto [first, second] = GetParam();
  for (const char* line : {first, second}) sites.produce(line);
  sites.world.run_for(8500ms);
  for (const char* line : {first, second}) sites.kill_producer(line);
  sites.world.run_for(12s);
  sites.run({.options = {.line = first, .history = true}, .history = 12s});
  sites.world.run_for(3s);
  sites.run({.options = {.line = second, .history = true}, .history = 15s});
  sites.world.run_for(10s);
  expect_same_as_file(sites);
}

INSTANTIATE_TEST_SUITE_P(Order, Outage,
                         testing::Values(std::pair{"home", "east"}, std::pair{"east", "home"}));

class Rounds : public testing::TestWithParam<std::vector<std::string>> {
 protected:
  /// Each line in turn sends 20 s of history, and ends.
  void backfill(Version from, Duration stagger) {
    for (const std::string& line : GetParam()) {
      SiteProducer& file =
          sites.run({.options = {.line = line, .history = true}, .stays_past = true});
      for (int second = 0; second < 20; ++second) file.send(from + second * 1s + 500ms, line);
      file.end();
      sites.world.run_for(stagger);
      sites.kill_producer(line);
    }
  }

  SiteWorld sites{1, [](wire::Settings& settings) {
                    settings.mutable_lines()->Add(GetParam().begin(), GetParam().end());
                  }};
  Version start = sites.now() - 1h;
};

TEST_P(Rounds, EachOfAQuickBackfillWaitsForEveryLine) {
  sites.world.run_for(3s);
  for (int day = 0; day < 6; ++day) backfill(start + day * 20s, 300ms);
  expect_same_as_file(sites);
  EXPECT_LT(to_time(sites.steps().at(start + 120s).sealed_at_ns()),
            start + 1h + 4s + 6 * GetParam().size() * 300ms);
}

TEST_P(Rounds, ASlowOneWaitsForEveryLine) {
  backfill(start, 3s);
  expect_same_as_file(sites);
}

INSTANTIATE_TEST_SUITE_P(Order, Rounds,
                         testing::ValuesIn(std::vector<std::vector<std::string>>{
                             {"east", "home"},
                             {"home", "east"},
                             {"east", "west"},
                             {"east", "home", "home-2", "west", "east-2"},
                             {"home", "east", "east-2", "east-3", "home-2"}}));

TEST(SiteBacklogs, ALineThatNeverConnectsHoldsUpTheFirstVersionsNoLongerThanInOneLog) {
  SiteWorld sites(2, [](wire::Settings& settings) {
    settings.add_lines("east");
    settings.add_lines("east-2");
  });
  sites.produce("east");
  sites.world.run_for(12s);
  EXPECT_LT(delay_of(sites.steps().begin()->second), 3s);
}

TEST(SiteBacklogs, AHoleIsNamedByTheMainLogsWindowsAndNotTheSites) {
  SiteWorld sites(3, declare_both);
  const Version start = sites.now() - 1000s;
  SiteProducer& home =
      sites.run({.options = {.line = "home", .history = true}, .stays_past = true});
  home.send(start, "H");
  Machine& machine = sites.world.machine("twin");
  machine.boot([&](Env& env) {
    auto client = std::make_shared<FeedClient>(
        env, sites.cluster, FeedOptions{.line = "east", .history = true, .twin = "today"},
        FeedClient::Handlers{});
    for (std::uint64_t number = 1; number < 300; ++number) {
      // The second call only ends the batch.
      if (number == 30 || number == 200) client->note_gap();
      if (number == 30 || (number > 33 && number < 200)) continue;
      const std::uint64_t own = number < 200 ? number : number - 166;
      const Quote quote{start + number * 1s, client->symbol("A"), {Price::kOne}, {Price::kOne}};
      client->send_numbered({&quote, 1}, {&own, 1});
    }
    client->end();
    return client;
  });
  sites.world.run_for(4s);
  for (int second = 1; second < 300; ++second) home.send(start + second * 1s, "H");
  home.end();
  sites.world.run_for(10s);
  machine.kill();
  const auto steps = sites.steps();
  for (Version version = start + 32s; version <= start + 51s; version += 1s) {
    EXPECT_THAT(missing(steps.at(version)), Contains("east")) << (version - start).count();
  }
  EXPECT_THAT(missing(steps.at(start + 100s)), IsEmpty());
}

TEST(SiteBacklogs, ResultsThatASiteAsksForDoNotKeepALiveLineFromBeingRead) {
  SiteWorld sites(4);
  const Version start = sites.now() - 24h;
  SiteProducer& file =
      sites.run({.options = {.line = "east", .every_version = true}, .stays_past = true});
  for (std::size_t second = 0; second < Sealer::kMaxOpenWindows + 500; ++second) {
    file.send(start + second * 1s, "A");
  }
  file.end();
  sites.world.run_for(20s);
  SiteProducer& live = sites.produce("home");
  sites.world.run_for(3 * Sealer::kOwedPatience);
  EXPECT_GT(live.client().acked(), live.client().sent() - 100);
}

}  // namespace
}  // namespace comove::sim
