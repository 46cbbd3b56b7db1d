// A version with more prices than one part holds may be taken in by several steps.
#include "market/quote_codec.hpp"
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

TEST(SiteParts, EachStepThatTakesInALatePartNamesItsLines) {
  SiteWorld sites(1);
  sites.produce("home");
  SiteProducer& east = sites.produce("east");
  sites.world.run_for(8s);
  east.quoting = false;
  sites.world.run_for(6s);
  sites.run_to_next_close(100ms);
  sites.cut_off("east");
  constexpr std::size_t kQuotes = kMaxPackedNames + 100;
  for (std::size_t i = 0; i < kQuotes; ++i) {
    east.send(sites.world.true_time() - i * 1us, fmt::format("east/many-{}", i));
  }
  east.end();
  sites.world.run_for(4s);

  bool holds_last_part = true;
  sites.world.network().inspector = [&](const auto&, const auto&, const wire::Message& message) {
    const wire::SitePart& part = message.site().prices().part();
    return !holds_last_part || !part.closes() || part.lines().lines(0).quotes() == 0;
  };
  sites.world.network().heal();
  sites.world.run_for(8s);
  holds_last_part = false;
  for (const std::string& host : sites.hosts("east")) sites.world.network().reset_connections(host);
  sites.world.run_for(4s);
  sites.world.network().inspector = nullptr;

  std::vector<std::uint64_t> counts;
  for (const auto& [version, step] : sites.steps()) {
    if (const auto late = report_of(step, "east").late_quotes()) counts.push_back(late);
  }
  EXPECT_THAT(counts, testing::ElementsAre(kQuotes));
  EXPECT_THAT(missing(sites.steps().rbegin()->second), testing::Contains("east"));
  expect_promises(sites);
}

}  // namespace
}  // namespace comove::sim
