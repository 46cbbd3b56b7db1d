// A version with more prices than one part holds may be taken in by several steps.
#include <ranges>

#include "market/quote_codec.hpp"
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

constexpr std::size_t kQuotes = kMaxPackedNames + 100;

/// Without the cut, only the second part is late.
void send_two_late_parts(SiteWorld& sites, bool is_cut = true) {
  sites.produce("home");
  SiteProducer& east = sites.produce("east");
  sites.world.run_for(8s);
  east.quoting = false;
  sites.world.run_for(6s);
  sites.run_to_next_close(100ms);
  if (is_cut) sites.cut_off("east");
  for (std::size_t i = 0; i < kQuotes; ++i) {
    east.send(sites.world.true_time() - i * 1us, fmt::format("east/many-{}", i));
  }
  east.end();
  if (is_cut) sites.world.run_for(4s);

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
}

TEST(SiteParts, EachStepThatTakesInALatePartNamesItsLines) {
  SiteWorld sites(1);
  send_two_late_parts(sites);
  std::vector<std::uint64_t> counts;
  for (const auto& [version, step] : sites.steps()) {
    if (const auto late = report_of(step, "east").late_quotes()) counts.push_back(late);
  }
  EXPECT_THAT(counts, testing::ElementsAre(kQuotes));
  EXPECT_THAT(missing(sites.steps().rbegin()->second), testing::Contains("east"));
  expect_promises(sites);
}

TEST(SiteParts, NoTimelyQuoteCountsAsLateWithTheLastPart) {
  SiteWorld sites(1);
  send_two_late_parts(sites, false);
  std::uint64_t late = 0;
  for (const auto& [version, step] : sites.steps()) late += report_of(step, "east").late_quotes();
  EXPECT_EQ(late, 0);
  EXPECT_THAT(missing(sites.steps().rbegin()->second), testing::Contains("east"));
  expect_promises(sites);
}

TEST(SiteParts, TheAuditWantsTheCountAndTheNameForAWholeWindow) {
  SiteWorld sites(1);
  send_two_late_parts(sites);
  SiteHistory history = sites.finish();
  auto seals = history.logs.at("") | std::views::filter(&wire::Record::has_seal);
  const auto has = [](const char* text) { return testing::Contains(testing::HasSubstr(text)); };
  seals.back().mutable_seal()->clear_missing_lines();
  EXPECT_THAT(audit(history).breaches, has("hides a further late part"));
  seals.back().mutable_seal()->add_missing_lines("east");
  for (wire::Record& record : seals) {
    for (auto& line : *record.mutable_seal()->mutable_lines()) line.clear_late_quotes();
  }
  EXPECT_THAT(audit(history).breaches, has("hides late quotes"));
}

}  // namespace
}  // namespace comove::sim
