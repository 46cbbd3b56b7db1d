// Versions that are searched side by side get the results that they would one by one.
#include "base/error.hpp"
#include "round/round.hpp"
#include "unit/arena/market.hpp"

namespace comove::test {
namespace {

constexpr Work kWork = 100'000;

/// Groups form, grow and fade, with no two of a size.
std::vector<Round::Leg> make_legs() {
  Market market(1, 200, settings_for({}, 60, 6500));
  Stripe stripe;
  std::vector<Round::Leg> legs;
  market.groups = {range(0, 20), range(50, 12)};
  market.run(60);
  while (legs.size() < 24) {
    if (legs.size() == 5) market.jump(range(100, 30), 30);
    if (legs.size() == 14) market.jump(range(0, 4), 60);
    market.run(1);
    add_part(legs.emplace_back(Round::Leg{market.window(), {}}).update,
             stripe.advance(market.window()));
  }
  return legs;
}

std::vector<std::string> decide_all(std::span<const Round::Leg> legs, std::size_t stretch) {
  Crew crew(3);
  Round round(1, 1, crew);
  Drafter drafter;
  ResultPtr last = std::make_shared<wire::Result>();
  std::vector<std::string> results;
  for (; !legs.empty(); legs = legs.subspan(stretch)) {
    round.move_to(legs.front().window, legs.front().update, *last);
    std::vector<wire::Result> made;
    round.decide_stretch(legs.subspan(1, stretch - 1), kWork, last, drafter, made);
    for (const wire::Result& result : made) {
      results.push_back(result.SerializeAsString());
      last = std::make_shared<wire::Result>(result);
    }
  }
  EXPECT_EQ(groups_of(*last, round.window().symbols()).front(), range(100, 30));
  return results;
}

TEST(Stretch, GivesTheSameGroupsNamesTrendsAndDigests) {
  const std::vector<Round::Leg> legs = make_legs();
  const std::vector<std::string> one_by_one = decide_all(legs, 1);
  for (const std::size_t stretch : {2, 3, 8}) {
    EXPECT_TRUE(decide_all(legs, stretch) == one_by_one) << stretch;
  }
}

TEST(Stretch, ABadUpdateLeavesTheEarlierResultsAndNoGraph) {
  std::vector<Round::Leg> legs = make_legs();
  legs[2].update.mutable_parts(0)->set_flips("\xff");
  Crew crew(3);
  Round round(1, 1, crew);
  Drafter drafter;
  const ResultPtr none = std::make_shared<wire::Result>();
  round.move_to(legs.front().window, legs.front().update, *none);
  std::vector<wire::Result> made;
  EXPECT_THROW(round.decide_stretch(std::span(legs).subspan(1, 3), kWork, none, drafter, made),
               Error);
  EXPECT_EQ(made.size(), 2);
  EXPECT_EQ(round.stage(), Round::Stage::kNoGraph);
}

}  // namespace
}  // namespace comove::test
