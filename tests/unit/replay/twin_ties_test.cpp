// A source with coarse stamps is stored out of order, as lossy twins do. The book and the exported
// rows must both give the prices that the source gives.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "base/random.hpp"
#include "market/number_ranges.hpp"
#include "market/stepper.hpp"
#include "replay/tie_order.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr Version kT = to_version(1'700'000'000);
constexpr std::size_t kPerSecond = 40;

using Prices = std::map<std::pair<Version, SymbolId>, std::int64_t>;

class TwinTies : public testing::Test {
 protected:
  TwinTies() {
    Random random{1};
    for (std::size_t place = 0; place < 50 * kPerSecond; ++place) {
      const Price bid{Price::kOne + static_cast<std::int64_t>(place)};
      source.push_back({kT + place / 10 * 250ms, SymbolId{std::uint32_t(random.below(3))}, bid,
                        random.chance(0.2) ? Price{} : bid});
    }
  }

  /// The places of the source in the order of a log, a third of them up to `lag` places behind.
  std::vector<std::size_t> shuffled(std::size_t lag) const {
    Random random{2};
    std::multimap<std::size_t, std::size_t> due;
    for (std::size_t place = 0; place < source.size(); ++place) {
      due.emplace(place + (random.chance(0.3) ? random.below(lag) : 0), place);
    }
    std::vector<std::size_t> places;
    for (const auto& [when, place] : due) places.push_back(place);
    return places;
  }

  static wire::Record record_of(std::size_t place, std::uint64_t run = 1) {
    wire::Record record;
    record.mutable_quotes()->set_through(1'000'000);
    wire::TwinNumbers& numbers = *record.mutable_quotes()->mutable_twin();
    const NumberRange range{place + 1, place + 1};
    numbers.set_first(range.first);
    numbers.set_source(run);
    *numbers.mutable_stored() = to_wire({&range, 1}, range.first);
    return record;
  }

  /// The last price in each window, if these places were a file.
  Prices as_file(std::vector<std::size_t> places) const {
    std::ranges::stable_sort(places, {}, [&](std::size_t place) { return source[place].time; });
    Prices prices;
    for (const std::size_t place : places) {
      const auto& [time, symbol, bid, ask] = source[place];
      if (ask.nanos != 0) prices[{first_version(time, {}, 1s), symbol}] = 2 * bid.nanos;
    }
    return prices;
  }

  /// Returns whether the order is in doubt.
  bool export_rows(const std::vector<std::size_t>& log, std::size_t held_bytes,
                   std::vector<std::size_t>& rows) const {
    std::stringstream file;
    TieOrder order(
        settings, [&](std::string_view text) { file << text; }, held_bytes);
    for (const std::size_t place : log) {
      const std::string row = std::to_string(place) + '\n';
      order.take(record_of(place), {&source[place], 1}, row, std::array{row.size()});
    }
    order.finish();
    for (std::size_t place = 0; file >> place;) rows.push_back(place);
    return order.is_in_doubt();
  }

  /// From a checkpoint of its own.
  void store(const Quote& quote, const wire::Record& record) {
    wire::BookState state;
    stepper.book().save(state);
    stepper = LogStepper(state);
    stepper.apply(record.quotes(), {&quote, 1});
  }

  std::int64_t price(SymbolId symbol) const {
    const Listings& listings = stepper.book().listings();
    return listings.all()[listings.position(symbol)].tick.price;
  }

  static LogStepper started(const wire::Settings& settings) {
    PriceTable book(settings);
    for (const char* name : {"A", "B", "C"}) book.symbols().intern(name);
    wire::BookState state;
    book.save(state);
    return LogStepper(state);
  }

  std::vector<Quote> source;
  wire::Settings settings = wire::default_settings();
  LogStepper stepper = started(settings);
};

TEST_F(TwinTies, TheHigherNumberWinsInEveryOpenWindowAcrossCheckpoints) {
  const std::vector<std::size_t> log = shuffled(3 * kPerSecond);
  for (const std::size_t place : log) store(source[place], record_of(place));
  const Prices expected = as_file(shuffled(1));
  ASSERT_NE(as_file(log), expected);
  for (const auto& [key, value] : expected) {
    if (stepper.book().sealed() < key.first) stepper.book().seal(key.first);
    EXPECT_EQ(price(key.second), value);
  }
}

TEST_F(TwinTies, ALateFillLosesToItsOwnRunAlone) {
  const auto then_seal = [&](std::size_t place, std::uint64_t run) {
    const Price bid{static_cast<std::int64_t>(100 * run + place)};
    store({kT, {}, bid, bid}, record_of(place, run));
    stepper.book().seal(*stepper.book().first_open());
    return price({}) / 2;
  };
  EXPECT_EQ(then_seal(6, 1), 106);
  EXPECT_EQ(then_seal(5, 1), 106);
  EXPECT_EQ(then_seal(3, 2), 203);
  EXPECT_EQ(then_seal(4, 1), 203);
  EXPECT_EQ(then_seal(7, 1), 107);
}

TEST_F(TwinTies, ExportedRowsGiveThePricesOfTheSource) {
  for (const std::size_t held_bytes : {20'000, 1'000'000}) {
    std::vector<std::size_t> rows;
    EXPECT_FALSE(export_rows(shuffled(3 * kPerSecond), held_bytes, rows));
    EXPECT_EQ(as_file(rows), as_file(shuffled(1)));
    std::ranges::sort(rows);
    EXPECT_EQ(rows, shuffled(1));
  }
}

TEST_F(TwinTies, AFillThatComesAfterItsRowsWereWrittenLeavesTheOrderInDoubt) {
  std::vector<std::size_t> rows;
  EXPECT_TRUE(export_rows(shuffled(20 * kPerSecond), 2000, rows));
  EXPECT_EQ(rows.size(), source.size());
}

}  // namespace
}  // namespace comove
