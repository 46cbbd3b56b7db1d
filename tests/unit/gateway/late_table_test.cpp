#include "roles/gateway/state/late_table.hpp"

#include <gmock/gmock.h>

#include "wire/settings.hpp"

namespace comove {
namespace {

using testing::ElementsAre;

/// Returns the late quotes that linger in each step. The first step takes three in.
std::vector<std::uint64_t> lingering(const wire::Settings& settings,
                                     const std::vector<int>& movers) {
  constexpr std::uint32_t kFew = 2;
  LateTable book;
  std::vector<std::uint64_t> counts;
  for (const int moved : movers) {
    wire::Step step;
    *step.mutable_settings() = settings;
    step.mutable_returns()->Resize(moved, 1);
    step.add_lines()->set_name("nyse");
    step.mutable_lines(0)->set_late_quotes(counts.empty() ? 3 : 0);
    book.mark(step, kFew);
    book.add(step);
    counts.push_back(step.lingering().empty() ? 0 : step.lingering(0).late_quotes());
    wire::LedgerState state;
    book.save(state);
    book = LateTable(state);
  }
  return counts;
}

TEST(LateTable, InTradingTimeLateQuotesLingerUntilTheMarketOpens) {
  wire::Settings settings = wire::default_settings();
  EXPECT_THAT(lingering(settings, {1, 0, 2, 20}), ElementsAre(0, 0, 0, 0));
  settings.set_trading_time(true);
  EXPECT_THAT(lingering(settings, {1, 0, 2, 20, 1}), ElementsAre(0, 3, 3, 0, 0));
  EXPECT_THAT(lingering(settings, {20, 20, 1}), ElementsAre(0, 0, 0));
}

TEST(LateTable, AtADailyStepTheyReachTheNextDayWithMoves) {
  wire::Settings settings = wire::default_settings();
  settings.set_step_s(wire::kDailyStepS);
  settings.set_skips_shut_days(true);
  EXPECT_THAT(lingering(settings, {1, 0, 20, 20}), ElementsAre(0, 3, 3, 0));
}

}  // namespace
}  // namespace comove
