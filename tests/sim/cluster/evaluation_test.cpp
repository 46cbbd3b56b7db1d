// How one shard's rules are checked: in slices, within bounds, and with only the rights that hold.
#include "sim/cluster/risk_firm.hpp"

namespace comove::sim {
namespace {

using testing::Each;
using testing::ElementsAre;

/// An evaluation by hand, of the firm's rules on moves and any that are added.
class AnEvaluation : public testing::Test {
 protected:
  AnEvaluation() {
    firm_.world.run_for(10s);
    firm_.world.machine("checker").boot([&](Env& own) {
      const auto made = std::make_shared<risk::LiveMarket>(
          own, firm_.cluster, "checker", risk::LiveMarket::Handlers{[] {}, [] {}});
      env_ = &own;
      market_ = made.get();
      return made;
    });
    firm_.world.run_for(3s);
  }
  void TearDown() override { firm_.world.machine("checker").kill(); }

  void take_rules_on_moves() {
    for (const auto& [key, entry] : firm_.catalog().starting_with(risk::kRulePrefix)) {
      if (risk::Rule(entry, {}).terms.when() == wire::Rule::MOVE) rules_.take(key, &entry, {});
    }
  }

  /// So many that fire at once.
  void add_rules(const std::string& owner, int count) {
    wire::CatalogEntry entry = *firm_.catalog().find(risk::kRulePrefix + "3");
    auto rule = risk::value_in<wire::Rule>(&entry);
    rule.set_owner(owner);
    entry.set_value(rule.SerializeAsString());
    for (; count > 0; --count) {
      rules_.take(fmt::format("{}{}@{}", risk::kRulePrefix, count, owner), &entry, {});
    }
  }

  risk::Evaluation make(risk::Evaluation::OwnerFilter is_own = {}) {
    return {*env_,
            {firm_.catalog(), rules_, firm_.services[0]->books(), *market_},
            rules_.by_view(),
            limits_,
            {},
            std::move(is_own)};
  }

  /// Returns how often it has paused.
  static int finish(risk::Evaluation& evaluation, Duration slice = 1s) {
    int pauses = 0;
    while (!evaluation.advance(Version::max(), {}, slice)) ++pauses;
    return pauses;
  }

  /// The reason of each interruption.
  static std::vector<std::string> reasons_in(const risk::Evaluation& evaluation) {
    std::vector<std::string> reasons;
    for (const risk::Evaluation::Outcome& outcome : evaluation.outcomes()) {
      for (const wire::Alert& alert : outcome.alerts) {
        if (alert.kind() == wire::Alert::INTERRUPTED) reasons.push_back(alert.reason());
      }
    }
    return reasons;
  }

  RiskFirm firm_{1};
  Env* env_ = nullptr;
  risk::LiveMarket* market_ = nullptr;
  risk::Rules rules_;
  risk::Evaluation::Limits limits_;
};

// A new holder's first result takes seconds, and it is deposed unless it beats meanwhile.
TEST_F(AnEvaluation, FindsTheSameIfItPausesAfterEveryRule) {
  take_rules_on_moves();
  int pauses = 0;
  const auto outcomes = [&](Duration slice) {
    risk::Evaluation evaluation = make();
    pauses += finish(evaluation, slice);
    std::vector<std::string> found;
    for (const auto& [rule, state, alerts] : evaluation.outcomes()) {
      found.push_back(
          fmt::format("{} {} {}", rule, alerts.size(), state.value().SerializeAsString()));
    }
    return found;
  };
  const std::vector<std::string> whole = outcomes(1s);
  EXPECT_FALSE(whole.empty());
  EXPECT_EQ(outcomes(0s), whole);
  EXPECT_GE(pauses, 10 * 10) << "ten rules have had over ten results";
}

TEST_F(AnEvaluation, WaitsForItsOutcomesToBeRecordedAndNamesWhoHoldsTheOthersUp) {
  add_rules("hog", 10'000);
  add_rules("modest", 1);
  risk::Evaluation all = make();
  finish(all);
  EXPECT_LT(all.outcomes().size(), 10'000);
  EXPECT_EQ(all.costly_owner(), std::nullopt) << "it has only just started";
  firm_.world.run_for(6s);
  EXPECT_EQ(all.costly_owner(), "hog");
  const Version last = all.last_of("default");
  while (!all.outcomes().empty()) {
    all.drop_outcomes(all.outcomes().size());
    finish(all);
  }
  EXPECT_GT(all.last_of("default"), last);

  risk::Evaluation others = make([](const std::string& owner) { return owner != "hog"; });
  finish(others);
  EXPECT_EQ(others.through(), all.through());
  EXPECT_THAT(others.outcomes(),
              Each(testing::Field(&risk::Evaluation::Outcome::rule, "1@modest")));
}

TEST_F(AnEvaluation, InterruptsARuleWhoseBreachesDoNotFitItsState) {
  add_rules("ann", 1);
  limits_.rule_bytes = 40;
  risk::Evaluation evaluation = make();
  finish(evaluation);
  EXPECT_EQ(reasons_in(evaluation).at(0), "too many breaches");
  for (const auto& outcome : evaluation.outcomes()) EXPECT_LE(outcome.state->causes_size(), 1);
}

TEST_F(AnEvaluation, GivesNoRightsToARuleFromBeforeTheClusterWasSecured) {
  rules_ = risk::Rules{true};
  add_rules("anyone", 1);
  EXPECT_THAT(firm_.services[0]->books().readable(rules_.find("1@anyone")->maker),
              testing::IsEmpty());
  risk::Evaluation evaluation = make();
  finish(evaluation);
  EXPECT_THAT(reasons_in(evaluation), ElementsAre("no owner"));
  EXPECT_EQ(evaluation.outcomes().size(), 1);
}

}  // namespace
}  // namespace comove::sim
