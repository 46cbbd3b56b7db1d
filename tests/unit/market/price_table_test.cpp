#include "market/price_table.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "market/stepper.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using testing::ElementsAre;

constexpr Version kT = to_version(1'700'000'000);
constexpr std::int64_t kCent = Price::kOne / 100;

Quote spread(std::int64_t bid, std::int64_t ask) { return {kT, {}, {bid}, {ask}}; }

/// With these, an instrument has a slot from its first move.
wire::Settings one_move_settings() {
  wire::Settings settings = wire::default_settings();
  settings.set_min_moves(1);
  return settings;
}

class PriceTableTest : public testing::Test {
 protected:
  void add(std::string_view symbol, UnixNanos time, std::int64_t cents) {
    const Quote quote{time, book.symbols().intern(symbol), {cents * kCent}, {cents * kCent}};
    book.add({&quote, 1});
  }

  PriceTable book{one_move_settings()};
};

TEST(StepReturn, RoundsHalfAwayFromZeroAndStaysUnder200Percent) {
  EXPECT_EQ(step_return(10'000 * kCent, 10'001 * kCent), 1000);
  EXPECT_EQ(step_return(19'999'999, 20'000'001), 1);
  EXPECT_EQ(step_return(39'999'999, 40'000'001), 1);  // Exactly a half.
  EXPECT_EQ(step_return(40'000'001, 39'999'999), -1);
  EXPECT_EQ(step_return(40'000'000, 40'000'002), 0);
  EXPECT_EQ(step_return(2, 1'999'999'999'999'999'998), 20'000'000);
  EXPECT_EQ(step_return(1'999'999'999'999'999'998, 2), -20'000'000);
}

TEST(StepReturn, IsExactOnBothSidesOfTheLimitsOf64Bits) {
  for (int scale = 0; scale < 61; ++scale) {
    for (int shift = 0; shift < 61; ++shift) {
      for (const std::int64_t offset : {-1, 0}) {
        const std::int64_t a = std::int64_t{2} << scale;
        const std::int64_t difference = (std::int64_t{1} << shift) + offset;
        const __int128_t sum = __int128_t{2} * a + difference;
        const __int128_t error =
            step_return(a, a + difference) * sum - __int128_t{difference} * 20'000'000;
        ASSERT_TRUE(-sum < 2 * error && 2 * error <= sum) << a << " + " << difference;
      }
    }
  }
}

TEST(Usable, NeedsAPositiveUncrossedNarrowQuote) {
  constexpr std::int64_t kLimit = Price::kOne * Price::kOne;
  EXPECT_TRUE(is_usable(spread(95, 105), 1000));
  EXPECT_FALSE(is_usable(spread(95'000, 105'001), 1000));
  EXPECT_FALSE(is_usable(spread(0, 0), 1000));
  EXPECT_FALSE(is_usable(spread(101, 100), 1000));
  EXPECT_TRUE(is_usable(spread(kLimit - 1, kLimit - 1), 1000));
  EXPECT_FALSE(is_usable(spread(kLimit - 1, kLimit), 1000));
  EXPECT_FALSE(is_usable(spread(INT64_MIN, INT64_MAX), 1000));
}

TEST_F(PriceTableTest, ReturnsAreClampedOnlyUnderTheSettingsOfAnEarlierRelease) {
  add("A", kT - 1s, 100);
  add("A", kT, 300);
  add("A", kT + 1s, 100);
  book.seal(kT);
  EXPECT_THAT(book.seal(kT + 1s).returns(), ElementsAre(10'000'000));
  wire::Settings earlier = book.settings();
  earlier.clear_whole_returns();
  book.set_settings(earlier);
  EXPECT_THAT(book.seal(kT + 2s).returns(), ElementsAre(-1'000'000));
}

/// The returns of A and B on the day after a holiday of 20 days, in which no quote came or else
/// only those of A. `is_live` seals each day, as a cluster does whose line is idle.
std::vector<std::int32_t> returns_after_holiday(bool skips, bool is_a_open, bool is_live) {
  wire::Settings settings = one_move_settings();
  settings.set_step_s(wire::kDailyStepS);
  settings.set_window(5);
  settings.set_skips_shut_days(skips);
  PriceTable daily{settings};
  wire::Step step;
  for (int day = 0; day <= 21; ++day) {
    const Version start = to_version(std::int64_t{20'000 + day} * wire::kDailyStepS);
    const bool is_open = day == 0 || day == 21;
    const Price price{(day == 21 ? 101 : 100) * Price::kOne};
    for (const std::string_view symbol : {"A", "B"}) {
      if (!is_open && !(is_a_open && symbol == "A")) continue;
      const Quote quote{start, daily.symbols().intern(symbol), price, price};
      daily.add({&quote, 1});
    }
    if (is_open || is_a_open || is_live) step = daily.seal(start + 24h);
  }
  return {step.returns().begin(), step.returns().end()};
}

TEST(Holiday, IsNoGapButAHaltIsAndEarlierSettingsKeepTheirReturns) {
  for (const bool is_live : {false, true}) {
    EXPECT_THAT(returns_after_holiday(true, false, is_live), ElementsAre(99'502, 99'502));
    EXPECT_THAT(returns_after_holiday(true, true, is_live), ElementsAre(99'502));
    EXPECT_THAT(returns_after_holiday(false, false, is_live), ElementsAre());
  }
}

TEST_F(PriceTableTest, AQuoteAtTheCloseBelongsToTheNextWindow) {
  add("A", kT - 1ns, 10'000);
  add("A", kT, 10'001);
  add("B", kT, 500);
  const wire::Step first = book.seal(kT);
  EXPECT_EQ(first.instruments(), 1U);
  EXPECT_THAT(first.returns(), ElementsAre());
  const wire::Step second = book.seal(kT + 1s);
  EXPECT_THAT(second.new_symbols(), ElementsAre("A"));
  EXPECT_EQ(second.instruments(), 2U);
  EXPECT_THAT(second.returns(), ElementsAre(1000));
  EXPECT_EQ(second.previous(), count(kT));
}

TEST_F(PriceTableTest, ALateQuoteCountsFromTheNextVersionUnlessOlderThanThePrice) {
  add("A", kT - 500ms, 10'000);
  add("B", kT - 500ms, 10'000);
  book.seal(kT);
  add("A", kT - 500ms, 10'001);
  add("B", kT - 501ms, 10'001);
  EXPECT_EQ(book.first_open(), kT + 1s);
  const wire::Step step = book.seal(kT + 1s);
  EXPECT_THAT(step.new_symbols(), ElementsAre("A"));
  EXPECT_THAT(step.returns(), ElementsAre(1000));
}

TEST_F(PriceTableTest, AGapYieldsNoCatchUpReturn) {
  add("A", kT - 3s, 9999);
  add("B", kT - 3s, 9999);
  add("A", kT - 1s, 10'000);
  add("B", kT - 1s - 1ns, 10'000);
  book.seal(kT - 2s);
  book.seal(kT - 1s);
  book.seal(kT);
  EXPECT_EQ(book.seal(kT + 8s).quiet(), std::string(1, 0));
  add("A", kT + 8s, 10'001);
  add("B", kT + 8s, 10'001);
  EXPECT_THAT(book.seal(kT + 9s).returns(), testing::UnorderedElementsAre(1000, 0));
  EXPECT_FALSE(book.seal(kT + 18s).no_quotes());
  const wire::Step silent = book.seal(kT + 19s);
  EXPECT_EQ(silent.quiet(), "\3");
  EXPECT_TRUE(silent.no_quotes());
}

TEST_F(PriceTableTest, QuotesThatAlternateBetweenWindowsTakeBoundedRoom) {
  for (int i = 0; i < 1000; ++i) add("A", kT - 1ns + Duration{i % 2}, 10'000 + i);
  EXPECT_LE(book.open_prices(), 8U);
  book.seal(kT);
  EXPECT_THAT(book.seal(kT + 1s).returns(), ElementsAre(step_return(10'998, 10'999)));
}

TEST(SymbolTable, RefusesWhatIsNotShortText) {
  SymbolTable table;
  for (const std::string& bad :
       {std::string(), std::string(65, 'A'), std::string("A\n"), std::string("\xff")}) {
    EXPECT_THROW(table.intern(bad), Error);
  }
  EXPECT_EQ(index(table.intern("日経 225")), 0U);
  for (std::uint32_t i = 1; i < kMaxSymbols; ++i) table.intern(std::to_string(i));
  EXPECT_THROW(table.intern("one more"), Error);
}

TEST(SymbolMap, FindsAllTheNamesThatTheTableHas) {
  SymbolTable table;
  std::vector<std::string> names;
  names.reserve(100);
  for (int i = 0; i < 100; ++i) names.push_back(std::to_string(i));
  for (int i = 99; i >= 0; i -= 3) table.intern(names[i]);
  SymbolMap map;
  map.find_all(names, table);
  for (std::uint32_t i = 0; i < names.size(); ++i)
    EXPECT_EQ(map[SymbolId{i}], table.find(names[i]));
}

/// Gives one quote a block.
struct ListSource : QuoteSource {
  std::span<const Quote> next() override {
    return given < quotes.size() ? std::span{quotes}.subspan(given++, 1) : std::span<Quote>{};
  }
  std::span<const std::string> symbols() const override { return names; }

  std::vector<Quote> quotes;
  std::vector<std::string> names{"A"};
  std::size_t given = 0;
};

TEST(SourceStepper, SkipsEmptyWindowsFrom1970ToTheEndOfTime) {
  ListSource source;
  for (const UnixNanos time : {UnixNanos{-5s}, UnixNanos{kT}, kT + 1ns, UnixNanos::max() - 1ns}) {
    source.quotes.push_back({time, {}, {kCent}, {kCent}});
  }
  SourceStepper stepper(source, wire::default_settings());
  std::vector<std::int64_t> versions;
  while (const auto step = stepper.next()) versions.push_back(step->version());
  EXPECT_THAT(versions, ElementsAre(1, count(kT + 1s), 9'223'372'037));
}

}  // namespace
}  // namespace comove
