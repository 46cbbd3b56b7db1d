// While a site waits for one of its lines, it holds the prices of all the others.
#include "roles/gateway/state/line_limits.hpp"
#include "sim/sites/expectations.hpp"
#include "sim/world/seeds.hpp"
#include "wire/settings.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Not;

/// Beside the line "home" of the main log, the site has a line "east" that is always prompt.
class SiteHolds : public testing::TestWithParam<std::uint64_t> {
 protected:
  SiteHolds() {
    sites.produce("home");
    sites.produce("east");
    sites.world.run_for(8s);
  }

  Duration draw(Duration least, Duration most) {
    return least + Duration(sites.world.random().below((most - least).count()));
  }

  /// The source sends what it has missed since `from`, `speed` times as fast as the clock runs.
  void catch_up(SiteProducer& producer, UnixNanos from, double speed) {
    constexpr Duration kPeriod = 20ms;
    producer.quoting = from >= sites.world.true_time();
    if (producer.quoting) return;
    producer.send(from, "slow");
    const UnixNanos next = from + std::chrono::duration_cast<Duration>(kPeriod * speed);
    sites.world.after(kPeriod, [=, this, &producer] { catch_up(producer, next, speed); });
  }

  void open_a_slow_history_line(Duration before_a_close, Duration silence) {
    sites.run_to_next_close(-before_a_close);
    const UnixNanos opened_at = sites.world.true_time();
    SiteProducer& resumed =
        sites.run({.options = {.line = "east-resumed", .history = true}, .stays_past = true});
    sites.world.run_for(silence);
    resumed.send(opened_at, "resumed");
    resumed.send(sites.world.true_time() - 1ms, "resumed");
    resumed.send(sites.world.true_time(), "resumed");
    resumed.client().go_live();
    resumed.quoting = true;
    sites.world.run_for(6s);
  }

  /// Returns the first version that closes well after the site is back.
  Version stand_still_and_catch_up(Duration pause) {
    SiteProducer& slow = sites.produce("east-slow");
    sites.world.run_for(5s);
    sites.run_to_next_close(-draw(50ms, 900ms));
    const UnixNanos stopped_at = sites.world.true_time();
    slow.quoting = false;
    for (const std::string& host : sites.hosts("east")) sites.world.machine(host).pause(pause);
    sites.world.run_for(pause);
    catch_up(slow, stopped_at, 1.5);
    sites.world.run_for(14s);
    return first_version(stopped_at + pause + 700ms, {}, 1s);
  }

  /// The site is cut off while it holds the version that those quotes count for, so the main log
  /// has its word and not its prices.
  void lose_the_site_with(const std::function<void()>& last_quotes) {
    sites.run_to_next_close(-700ms);
    sites.run({.options = {.line = "east-resumed", .history = true}, .stays_past = true});
    last_quotes();
    sites.world.run_for(draw(1s, 2s));
    sites.cut_off("east");
    sites.world.run_for(8s);
    sites.world.network().heal();
    sites.finish();
    // Prices that come after every line has ended count once a line passes the next version.
    sites.produce("later");
    sites.world.run_for(2s);
  }

  void send_and_end(const std::string& line, Duration age) {
    SiteProducer& brief = sites.run({.options = {.line = line}, .stays_past = true});
    brief.send(sites.world.true_time() - age, "brief");
    brief.end();
    ASSERT_TRUE(sites.world.run_until([&] { return brief.has_ended(); }, 1s));
    sites.kill_producer(line);
  }

  /// The versions from `from` on that name the prompt line as missing.
  std::vector<std::int64_t> without_east(Version from = {}) {
    std::vector<std::int64_t> versions;
    for (const auto& [version, step] : sites.steps()) {
      if (version >= from && std::ranges::count(step.missing_lines(), "east") > 0) {
        versions.push_back(count(version));
      }
    }
    return versions;
  }

  SiteWorld sites{GetParam()};
};

TEST_P(SiteHolds, AHistoryLineThatIsSlowToStartCostsNoOtherItsQuotes) {
  const Duration before_a_close = draw(50ms, 900ms);
  open_a_slow_history_line(before_a_close, draw(3500ms, 4500ms));
  EXPECT_THAT(without_east(), IsEmpty());
  expect_same_as_file(sites);
}

using SabotagedHolds = SiteHolds;
INSTANTIATE_TEST_SUITE_P(Once, SabotagedHolds, testing::Values(0));

TEST_P(SabotagedHolds, TheCheckSeesASiteThatDoesNotSaySo) {
  sites.world.network().inspector = [](const auto&, const auto&, wire::Message& message) {
    if (message.site().has_pulse()) message.mutable_site()->mutable_pulse()->clear_holds();
    return true;
  };
  // The longest hold that the test above can draw. A short one does no harm even so.
  open_a_slow_history_line(50ms, 4500ms);
  EXPECT_THAT(without_east(), Not(IsEmpty()));
}

TEST_P(SiteHolds, ASiteThatIsBackWithASlowLineLosesNoPromptOne) {
  EXPECT_THAT(without_east(stand_still_and_catch_up(draw(4s, 6s))), IsEmpty());
  expect_promises(sites);
}

/// After a longer pause its `idle` has passed those versions, and it is waited for as in one log.
TEST_P(SiteHolds, ASiteDoesNotWaitForALineThatTheMainLogHasGoneWithout) {
  const Version from = stand_still_and_catch_up(draw(3s, 3800ms));
  EXPECT_THAT(without_east(from), IsEmpty());
  expect_timely(sites, from, from, 400ms, {"east-slow"});
  expect_promises(sites);
}

TEST_P(SiteHolds, ASiteThatIsLostMeanwhileIsGivenUp) {
  sites.run_to_next_close(-300ms);
  const Version held = sites.now() + 1s;
  sites.run({.options = {.line = "east-resumed", .history = true}, .stays_past = true});
  sites.world.run_for(2300ms);
  sites.cut_off("east");
  sites.world.run_for(6s);
  const wire::Step step = sites.steps().at(held);
  EXPECT_THAT(missing(step), Contains("east"));
  EXPECT_LT(delay_of(step), 2s + kHistoryPatience + 1s);
  expect_timely(sites, held + 7s, held + 7s, 400ms, {"east", "east-resumed", "site.east"});
}

TEST_P(SiteHolds, ALongRecoveryCostsNoPromptLineItsQuotes) {
  SiteProducer& slow = sites.produce("east-slow");
  sites.world.run_for(5s);
  const UnixNanos stopped_at = sites.world.true_time();
  slow.quoting = false;
  for (const NodeSpec& node : sites.cluster.nodes) sites.world.machine(node.name).pause(3s);
  sites.world.run_for(3s);
  catch_up(slow, stopped_at, 1.15);
  sites.world.run_for(22s);
  EXPECT_THAT(without_east(), IsEmpty());
  expect_same_as_file(sites);
}

TEST_P(SiteHolds, TheLateQuoteOfALineThatHasEndedIsNotLeftOutUnnamed) {
  lose_the_site_with([&] { send_and_end("east-brief", 3s); });
  expect_promises(sites);
}

TEST_P(SiteHolds, NorIsTheQuoteOfOneThatHasLostItsPlace) {
  lose_the_site_with([&] {
    send_and_end("east-brief", 0s);
    for (int running = 2; running < wire::kMaxLines; ++running) {
      sites.run({.options = {.line = fmt::format("east-{}", running)}, .stays_past = true});
    }
  });
  expect_promises(sites);
}

TEST_P(SiteHolds, NorThatOfOneThatRanAgainBetweenTwoPulses) {
  send_and_end("east-brief", 0s);
  lose_the_site_with([&] {
    sites.world.network().inspector = [](const auto&, const auto&, wire::Message& message) {
      return !message.site().has_pulse();
    };
    send_and_end("east-brief", 0s);
    sites.world.network().inspector = {};
  });
  expect_promises(sites);
}

INSTANTIATE_TEST_SUITE_P(Seed, SiteHolds, seeds(3));

}  // namespace
}  // namespace comove::sim
