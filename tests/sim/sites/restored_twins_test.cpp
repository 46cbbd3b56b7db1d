// The run that stands for a line which a restored site has forgotten keeps no twin out.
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

}  // namespace
}  // namespace comove::sim
