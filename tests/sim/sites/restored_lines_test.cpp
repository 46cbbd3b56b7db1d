// A line whose run a restored log has forgotten is missing, until a producer takes it again.
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

TEST(RestoredSite, TakesTwinsThatHadLeftBeforeItsBackup) {
  SiteWorld sites(1);
  sites.produce("home");
  const UnixNanos from = sites.world.true_time();
  const auto send_through = [&](std::uint64_t last) -> FeedClient& {
    FeedClient& client =
        sites.run({.options = {.line = "east", .twin = "today"}, .stays_past = true}).client();
    for (std::uint64_t number = 1; number <= last; ++number) {
      const Quote quote{from + number * 1ms, client.symbol("A"), {1}, {1}};
      client.send_numbered({&quote, 1}, {&number, 1});
    }
    sites.world.run_for(4s);
    return client;
  };
  send_through(2).end();
  sites.world.run_for(4s);
  sites.kill_producer("east");
  const SiteWorld::Backup backup = sites.back_up("east");
  send_through(4);
  sites.restore("east", backup);
  sites.world.run_for(15s);
  const FeedClient& again = send_through(6);
  EXPECT_EQ(again.acked(), 6U) << again.trouble();
  EXPECT_EQ(again.stored_number(), 2U);
}

class RestoredMainLog : public testing::Test {
 protected:
  /// Each line sends the next ten seconds of history with a cursor, and ends.
  void backfill(const std::vector<std::string>& lines) {
    for (const std::string& line : lines) {
      sites.kill_producer(line);
      SiteProducer& file =
          sites.run({.options = {.line = line, .history = true}, .stays_past = true});
      for (int second = 0; second < 10; ++second) file.send(next + second * 1s + 500ms, line);
      file.client().send({}, std::to_string(count(next)));
      file.end();
    }
    next += 10s;
    sites.world.run_for(12s);
  }

  explicit RestoredMainLog(const char* other = "west")
      : sites(1, [other](wire::Settings& settings) {
          settings.add_lines(other);
          settings.add_lines("east");
        }) {}

  SiteWorld sites;
  Version next = sites.now() - 1h;
};

class RestoredMainLogWithALine : public RestoredMainLog {
 protected:
  RestoredMainLogWithALine() : RestoredMainLog("home") {}
};

TEST_F(RestoredMainLogWithALine, NamesADeclaredLineThatHadRunAgainInWhatASiteResends) {
  backfill({"home", "east"});
  const SiteWorld::Backup backup = sites.back_up("");
  backfill({"home", "east"});
  sites.restore("", backup);
  sites.world.run_for(15s);
  expect_timely(sites, next - 9s, next, 2h, {"home"});
  backfill({"home", "east"});
  expect_timely(sites, next - 9s, next, 2h);

  // A later leader does not do it again.
  sites.world.machine(sites.leader("")).kill();
  backfill({"east"});
  expect_timely(sites, next - 9s, next, 2h);
}

TEST_F(RestoredMainLog, DoesNotNameOneThatHasAlwaysRunAtAnotherSite) {
  backfill({"west", "east"});
  const SiteWorld::Backup backup = sites.back_up("");
  backfill({"west", "east"});
  sites.restore("", backup);
  sites.world.run_for(15s);
  expect_timely(sites, next - 9s, next, 2h);
}

}  // namespace
}  // namespace comove::sim
