// A quote is judged by its own time and version, whenever it arrives.
#include <gmock/gmock.h>

#include "market/price_table.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr Version kStart = to_version(1'700'000'000);

class OwnTime : public testing::Test {
 protected:
  OwnTime() {
    settings.set_window(4);
    settings.set_min_moves(2);
    settings.set_max_gap(2);
    book.set_settings(settings);
  }

  void quote(const std::string& symbol, Duration time, std::int64_t bid, std::int64_t spread = 0) {
    const Quote quote{kStart + time, book.symbols().intern(symbol), {bid}, {bid + spread}};
    book.add({&quote, 1});
  }

  void restart() {
    wire::BookState state;
    book.save(state);
    book = PriceTable(state);
  }

  /// Returns the gap with which a forgotten instrument comes back, after an old quote has come.
  std::int32_t gap_after_old_quote(bool is_format_3) {
    const auto seal = [&](int second) {
      return is_format_3 ? book.seal_format_3(kStart + second * 1s, 0)
                         : book.seal(kStart + second * 1s);
    };
    quote("A", 500ms, 1000);
    for (int second = 1; second < 20; ++second) seal(second);
    EXPECT_TRUE(book.listings().all().empty());
    restart();
    quote("A", -24h, 500);
    for (int second = 20; second < 40; ++second) seal(second);
    quote("A", 39'500ms, 1010);
    return seal(40).gap_returns().at(0);
  }

  wire::Settings settings = wire::default_settings();
  PriceTable book{settings};
};

TEST_F(OwnTime, AnOldQuoteDoesNotReplaceAForgottenPrice) {
  EXPECT_EQ(gap_after_old_quote(false), step_return(1000, 1010));
}

TEST_F(OwnTime, ItDidInALogOfFormat3) {
  EXPECT_EQ(gap_after_old_quote(true), step_return(500, 1010));
}

TEST_F(OwnTime, AVersionWithQuotesKeepsItsMaxSpread) {
  quote("A", 500ms, 1000);
  quote("A", 1100ms, 1100, 10);
  settings.set_max_spread_e4(1);
  book.set_settings(settings, book.last_open());
  restart();
  quote("A", 1500ms, 1200, 10);
  quote("A", 2500ms, 1300, 10);
  book.seal(kStart + 1s);
  EXPECT_EQ(book.seal(kStart + 2s).settings().max_spread_e4(), 1000U);
  EXPECT_EQ(book.seal(kStart + 3s).settings().max_spread_e4(), 1U);
  EXPECT_EQ(book.listings().all()[0].tick.price, 2410);
}

}  // namespace
}  // namespace comove
