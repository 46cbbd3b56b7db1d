#include "factors/remover.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "base/error.hpp"
#include "factors/fit.hpp"
#include "unit/view/steps.hpp"
#include "usual/clock.hpp"
#include "usual/memory.hpp"

namespace comove::factors {
namespace {

constexpr int kNames = 120;

double beta_of(int v) { return 0.5 + v / 100.0; }

/// A market and four sectors, which dwarf what is each instrument's own.
TablePtr sector_table() {
  std::vector<Exposures> model;
  for (int v = 0; v < kNames; ++v) {
    model.push_back({"S" + std::to_string(v), 1, {beta_of(v), 0, 0, 0, 0}});
    model.back().factors[1 + v % 4] = 1;
  }
  return std::make_shared<wire::FactorTable>(from_exposures(model));
}

struct Draw {
  test::Returns returns;
  std::vector<double> own;
};

Draw draw_market(Random& random, double still) {
  const auto draw = [&] { return static_cast<double>(random.below(2001)) - 1000; };
  const std::array shared{draw(), draw(), draw(), draw(), draw()};
  Draw made;
  for (int v = 0; v < kNames; ++v) {
    made.own.push_back(random.chance(still) ? 0 : draw());
    const double whole = made.own[v] + 4 * (beta_of(v) * shared[4] + shared.at(v % 4));
    made.returns.push_back(made.own[v] == 0 ? 0 : static_cast<std::int32_t>(whole));
  }
  return made;
}

/// The correlation of the residuals with what was each instrument's own.
double likeness(const std::string& residuals, const std::vector<double>& own) {
  double shared = 0;
  double first = 0;
  double second = 0;
  for (std::size_t v = 0; v < own.size(); ++v) {
    const double x = static_cast<std::int8_t>(residuals.at(v));
    shared += x * own[v];
    first += x * x;
    second += own[v] * own[v];
  }
  return shared / std::sqrt(first * second);
}

TEST(Remover, LeavesWhatIsEachInstrumentsOwnHoweverManyStandStill) {
  Random random(1);
  test::Steps steps{wire::default_settings()};
  Remover remover(sector_table(), to_version(1), {});
  for (const double still : {0.0, 0.5, 0.1, 0.0, 0.4}) {
    const Draw made = draw_market(random, still);
    wire::Step step = steps.next(made.returns);
    remover.apply(step);
    EXPECT_GT(likeness(step.residuals(), made.own), 0.85);
    for (int v = 0; v < kNames; ++v) EXPECT_EQ(step.residuals()[v] == 0, made.returns[v] == 0);
  }
}

TEST(Remover, GoesBySymbolsAndByNoEarlierStep) {
  Random random(2);
  test::Steps steps{wire::default_settings()};
  const TablePtr table = sector_table();
  Remover running(table, to_version(1), {});
  for (int t = 0; t < 10; ++t) {
    wire::Step step = steps.next(draw_market(random, 0.3).returns);
    running.apply(step);
    wire::Step unslotted;
    for (int v = kNames; v-- > 0;) {
      unslotted.add_unslotted_symbols("S" + std::to_string(v));
      unslotted.add_unslotted_returns(step.returns(v));
    }
    Remover(table, to_version(1), {}).apply(unslotted);
    std::ranges::reverse(*unslotted.mutable_residuals());
    EXPECT_EQ(unslotted.residuals(), step.residuals());
  }
}

TEST(Remover, GivesNothingWhileFewMove) {
  test::Steps steps{wire::default_settings()};
  Remover remover(sector_table(), to_version(7), {});
  wire::Step step = steps.next(test::Returns(movers_needed(5) - 1, 100));
  remover.apply(step);
  EXPECT_EQ(step.residuals(), "");
  EXPECT_EQ(step.factors_from(), 7);
}

TEST(Remover, StaysWithinItsIntegersAtEveryLimit) {
  Random random(3);
  auto table = std::make_shared<wire::FactorTable>();
  table->set_factors(kMaxFactors);
  wire::Step step;
  for (int v = 0; v < 5000; ++v) {
    table->add_symbols(std::to_string(10'000 + v));
    table->add_weights(v % 2 == 0 ? kMaxWeight : 1);
    table->add_gains(kMaxWeight);
    for (std::uint32_t k = 0; k < kMaxFactors; ++k) {
      table->mutable_loadings()->push_back(random.chance(0.001) ? char{1} : char{kMaxLoading});
    }
    step.add_new_symbols(table->symbols(v));
    step.add_returns(v % 3 == 0 ? -20'000'000 : 20'000'000);
  }
  validate(*table);
  Remover(table, to_version(1), {}).apply(step);
  for (int v = 0; v < 5000; v += 2) EXPECT_EQ(step.residuals()[v] < 0, v % 3 == 0);
}

usual::PastPtr past_after(int minutes, const std::function<test::Returns()>& draw) {
  test::Steps steps{wire::default_settings(), 1'700'000'040};
  steps.settings.set_step_s(60);
  usual::Clock clock;
  usual::Memory memory;
  for (int t = 0; t <= minutes; ++t) {
    wire::Step step = steps.next(draw(), t == minutes ? 1000 : 0);
    clock.stamp(step);
    clock.add(step);
    memory.add(step);
  }
  return memory.past();
}

TEST(Fit, FindsTheFactorsOfADay) {
  Random random(4);
  const auto past = past_after(390, [&] { return draw_market(random, 0).returns; });
  const auto table = std::make_shared<wire::FactorTable>(fit(*past));
  validate(*table);
  EXPECT_EQ(table->symbols_size(), kNames);
  EXPECT_EQ(table->factors(), kNames / 20);
  const Draw made = draw_market(random, 0);
  wire::Step step = test::Steps{wire::default_settings()}.next(made.returns);
  Remover(table, to_version(1), {}).apply(step);
  EXPECT_GT(likeness(step.residuals(), made.own), 0.9);
}

TEST(Fit, GivesAValidTableForAnyMarket) {
  Random random(5);
  const auto rows_for = [](const usual::PastPtr& past) {
    const wire::FactorTable table = fit(*past);
    validate(table);
    EXPECT_EQ(table.day(), past->before());
    return table.symbols_size();
  };
  EXPECT_EQ(rows_for(past_after(59, [&] { return draw_market(random, 0).returns; })), 0);
  EXPECT_EQ(rows_for(past_after(390, [&] { return draw_market(random, 0.5).returns; })), 0);
  // One factor is all that there is.
  EXPECT_LE(rows_for(past_after(100, [] { return test::Returns(kNames, 5); })), kNames);
}

TEST(Table, IsRefusedIfMalformed) {
  const std::vector<std::function<void(wire::FactorTable&)>> spoilers{
      [](auto& table) { table.mutable_loadings()->pop_back(); },
      [](auto& table) { table.set_weights(3, 0); },
      [](auto& table) { table.set_gains(3, kMaxWeight + 1); },
      [](auto& table) { table.mutable_gains()->RemoveLast(); },
      [](auto& table) { table.set_symbols(1, table.symbols(0)); },
      [](auto& table) { table.set_symbols(kNames - 1, std::string(kMaxTableBytes, 'Z')); }};
  for (const auto& spoil : spoilers) {
    wire::FactorTable table = *sector_table();
    spoil(table);
    EXPECT_THROW(validate(table), Error);
  }
}

}  // namespace
}  // namespace comove::factors
