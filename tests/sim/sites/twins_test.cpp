// A site's twins fill each other's holes there, and the main log names those that are open.
#include "market/quote_codec.hpp"
#include "market/stepper.hpp"
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Sends the numbers that it is told to, and leaves.
struct Twin {
  Twin(Env& env, const Cluster& cluster, const std::vector<std::uint64_t>& numbers, UnixNanos from)
      : client(env, cluster, {.line = "east", .twin = "today"}, {}) {
    std::uint64_t last = 0;
    for (const std::uint64_t number : numbers) {
      if (std::exchange(last, number) + 1 != number) client.note_gap();
      const Price price{Price::kOne + static_cast<std::int64_t>(number)};
      const Quote quote{from + number * 1ms, client.symbol("A"), price, price};
      client.send_numbered({&quote, 1}, {&number, 1});
    }
    client.end();
  }
  FeedClient client;
};

TEST(SiteTwins, AHoleIsNamedAfterItsLineHasEndedUntilItIsFilled) {
  SiteWorld sites(1, [](wire::Settings& settings) { settings.set_window(30); });
  sites.produce("home");
  sites.world.run_for(5s);
  const UnixNanos from = sites.world.true_time();
  Machine& machine = sites.world.machine("twin");
  const auto send = [&](const std::vector<std::uint64_t>& numbers) {
    machine.boot(
        [&](Env& env) { return std::make_shared<Twin>(env, sites.cluster, numbers, from); });
    sites.world.run_for(10s);
    machine.kill();
  };
  send({1, 2, 4, 5});
  EXPECT_THAT(missing(sites.steps().rbegin()->second), ElementsAre("east"));
  send({1, 2, 3, 4, 5});
  const auto steps = sites.steps();
  EXPECT_THAT(missing(steps.rbegin()->second), IsEmpty());

  // From the hole until the late quote is reported, no step is silent about the line.
  const auto names_none = [](const auto& entry) { return missing(entry.second).empty(); };
  const auto named = std::ranges::find_if_not(steps, names_none);
  ASSERT_NE(named, steps.end());
  std::uint64_t late = 0;
  for (auto step = named; step != std::next(std::find_if(named, steps.end(), names_none)); ++step) {
    for (const wire::LineReport& line : step->second.lines()) late += line.late_quotes();
  }
  EXPECT_GE(late, 1U);
  std::size_t stored = 0;
  std::vector<Quote> quotes;
  for (const wire::Record& record : sites.read_log("east")) {
    unpack_quotes(record.quotes().packed(), kMaxSymbols, quotes);
    stored += quotes.size();
  }
  EXPECT_EQ(stored, 5U);
}

TEST(SiteTwins, AFillLosesATieToAHigherNumber) {
  SiteWorld sites(1, [](wire::Settings& settings) { settings.set_max_gap(30); });
  sites.produce("home");
  sites.world.run_for(5s);
  const UnixNanos time = sites.world.true_time();
  Machine& machine = sites.world.machine("twin");
  for (const std::uint64_t number : {2, 1}) {
    machine.boot([&](Env& env) {
      auto client = std::make_shared<FeedClient>(
          env, sites.cluster, FeedOptions{.line = "east", .twin = "today"}, FeedClient::Handlers{});
      const Price price{Price::kOne * static_cast<std::int64_t>(number)};
      const Quote quote{time, client->symbol("A"), price, price};
      client->send_numbered({&quote, 1}, {&number, 1});
      client->end();
      return client;
    });
    sites.world.run_for(8s);
    machine.kill();
  }
  LogStepper main;
  for (const wire::Record& record : sites.read_log("")) main.apply(record);
  const Listings& listings = main.book().listings();
  const SymbolId symbol = main.book().symbols().intern("A");
  ASSERT_TRUE(listings.has(symbol));
  EXPECT_EQ(listings.all()[listings.position(symbol)].tick.price, 4 * Price::kOne);
}

}  // namespace
}  // namespace comove::sim
