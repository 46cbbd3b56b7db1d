// Gaps, and the hours of a market, as a book seals them.
#include <gmock/gmock.h>

#include <string>

#include "market/price_table.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Goes on from its own checkpoint at every seal.
struct Market {
  void quote(const std::string& symbol, std::int64_t price) {
    const Quote quote{version, book.symbols().intern(symbol), {price}, {price}};
    book.add({&quote, 1});
  }

  wire::Step seal() {
    wire::Step step = is_format_2 ? book.seal_format_2(version += 1s, 0) : book.seal(version += 1s);
    wire::BookState state;
    book.save(state);
    book = PriceTable(state);
    return step;
  }

  /// Moves `movers` instruments from number `first` on, and returns whether that is after hours.
  bool trade(int movers, int first = 0) {
    for (int i = first; i < first + movers; ++i) quote(std::to_string(i), ++last_price);
    return seal().after_hours();
  }

  PriceTable book{wire::default_settings()};
  Version version = to_version(1'700'000'000);
  bool is_format_2 = false;
  std::int64_t last_price = 1'000'000;
};

Market busy_market(int movers) {
  Market market;
  for (int step = 0; step < 20; ++step) EXPECT_FALSE(market.trade(movers));
  return market;
}

TEST(Hours, AFewInstrumentsDoNotKeepAMarketOpen) {
  for (const auto& [usual, few] : {std::pair{9, 0}, {10, 1}, {100, 10}, {1000, 30}}) {
    Market market = busy_market(usual);
    for (int step = 0; step < 5; ++step) EXPECT_EQ(market.trade(few), few > 0) << usual;
    EXPECT_FALSE(market.trade(few + 1)) << usual;
  }
}

TEST(Hours, AThinMarketOpensOnceEnoughOfItsInstrumentsHaveMoved) {
  Market market = busy_market(100);
  EXPECT_TRUE(market.trade(4, 0));
  EXPECT_TRUE(market.trade(4, 4));
  EXPECT_FALSE(market.trade(4, 8));
}

TEST(Hours, DataThatBeginsAtNightLearnsOfTheDay) {
  Market market;
  for (int step = 0; step < 400; ++step) EXPECT_FALSE(market.trade(1));
  for (int step = 0; step < 40; ++step) EXPECT_FALSE(market.trade(50));
  EXPECT_TRUE(market.trade(1));
}

TEST(Hours, AFeedThatHasShrunkForGoodIsAMarketAgain) {
  Market market = busy_market(100);
  market.version += std::chrono::days{13};
  market.trade(3);
  EXPECT_TRUE(market.trade(3));
  market.version += std::chrono::days{1};
  market.trade(3);
  EXPECT_FALSE(market.trade(3));
}

TEST(Gaps, OutliveTheirInstrumentsListingAndAnUnusableQuote) {
  Market market;
  market.quote("A", 1000);
  EXPECT_THAT(market.seal().gap_symbols(), IsEmpty());
  market.version += 400s;
  EXPECT_EQ(market.seal().instruments(), 0);
  market.quote("A", 0);
  EXPECT_THAT(market.seal().gap_symbols(), IsEmpty());
  market.quote("A", 920);
  const wire::Step step = market.seal();
  EXPECT_THAT(step.gap_symbols(), ElementsAre("A"));
  EXPECT_THAT(step.gap_returns(), ElementsAre(-833'333));
  EXPECT_THAT(step.unslotted_symbols(), IsEmpty());
}

TEST(Gaps, AndHoursAreUnknownToSealsOfFormat2) {
  Market market{.is_format_2 = true};
  for (int step = 0; step < 20; ++step) market.trade(100);
  EXPECT_FALSE(market.trade(1));
  market.version += 20s;
  market.quote("0", 5);
  EXPECT_THAT(market.seal().gap_symbols(), IsEmpty());
}

}  // namespace
}  // namespace comove
