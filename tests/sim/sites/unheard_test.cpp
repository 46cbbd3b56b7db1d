// A site that must seal before it has heard from the main log loses no price by its numbers.
#include "roles/gateway/sealing/sealer.hpp"
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

/// The parameter is how far the clock of the restored site is wrong.
class UnheardSite : public testing::TestWithParam<Duration> {
 protected:
  void backfill(int seconds) {
    SiteProducer& file =
        sites.run({.options = {.line = "east", .history = true}, .stays_past = true});
    for (int second = 0; second < seconds; ++second) file.send(start + sent++ * 1s + 500ms, "A");
    file.end();
    ASSERT_TRUE(sites.world.run_until([&] { return file.has_ended(); }, 30s));
    sites.world.run_for(4s);
  }
  void restart_the_site() {
    for (const std::string& host : sites.hosts("east")) {
      sites.world.machine(host).kill();
      sites.world.machine(host).reboot();
    }
  }

  SiteWorld sites{3};
  Version start = sites.now() - 12h;
  int sent = 0;
};

TEST_P(UnheardSite, ThatWasRestoredAndFillsItsBookPassesUpEveryVersion) {
  backfill(10);
  const SiteWorld::Backup backup = sites.back_up("east");
  sites.world.run_for(20s);
  backfill(10);
  for (const std::string& host : sites.hosts("east"))
    sites.world.machine(host).conditions.clock_error = GetParam();
  sites.restore("east", backup);
  sites.cut_off("east");
  backfill(Sealer::kMaxOpenWindows + 100);
  restart_the_site();
  sites.world.run_for(2s);

  // The site renumbers, and restarts before any of those parts has arrived.
  sites.world.network().inspector = [](const auto&, const auto&, wire::Message& message) {
    if (message.site().has_prices()) message.mutable_site()->mutable_pulse();
    return true;
  };
  sites.world.network().heal();
  sites.world.run_for(3s);
  restart_the_site();
  sites.world.network().inspector = nullptr;
  sites.world.run_for(30s);

  const auto steps = sites.steps();
  EXPECT_EQ(std::ssize(steps), sent);
  const auto names_a_line = [](const auto& step) { return !missing(step.second).empty(); };
  EXPECT_EQ(std::ranges::count_if(steps, names_a_line), 0);
}

INSTANTIATE_TEST_SUITE_P(Clocks, UnheardSite, testing::Values(-2min, 0s));

}  // namespace
}  // namespace comove::sim
