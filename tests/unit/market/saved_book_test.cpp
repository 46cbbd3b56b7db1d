#include <gtest/gtest.h>

#include "market/number_ranges.hpp"
#include "market/price_table.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

wire::BookState saved(const PriceTable& book) {
  wire::BookState state;
  book.save(state);
  return state;
}

void add(PriceTable& book, Duration offset, std::int64_t price) {
  const Quote quote{
      to_version(1'700'000'000) + offset, book.symbols().intern("A"), {price}, {price}};
  book.add({&quote, 1});
}

TEST(SavedBook, IsTheSameWhetherOrNotItWasLoadedWhileQuotesWentBackAndForth) {
  PriceTable running(wire::default_settings());
  add(running, 100ms, 10);
  add(running, 1100ms, 11);
  add(running, 300ms, 12);
  PriceTable restarted(saved(running));
  for (PriceTable* book : {&running, &restarted}) {
    add(*book, 300ms, 13);
    add(*book, 200ms, 14);
  }
  EXPECT_EQ(saved(running).SerializeAsString(), saved(restarted).SerializeAsString());
  EXPECT_EQ(saved(running).open(0).price(0), 2 * 13);
}

TEST(SavedBook, HasTheSameRanksOfTwinsWhetherOrNotItWasLoaded) {
  const Version start = to_version(1'700'000'000);
  PriceTable running(wire::default_settings());
  for (std::uint64_t number = 1; number <= 8; ++number) {
    const Quote quote{start + number * 1s, running.symbols().intern("A"), {10}, {10}};
    const NumberRange range{number, number};
    wire::TwinNumbers numbers;
    numbers.set_first(number);
    *numbers.mutable_stored() = to_wire({&range, 1}, number);
    running.add({&quote, 1}, numbers);
  }
  for (const Duration offset : {20s, 21s, 20s, 21s}) add(running, offset, 10);
  PriceTable restarted(saved(running));
  while (const std::optional<Version> version = running.first_open()) {
    running.seal(*version);
    restarted.seal(*version);
    ASSERT_EQ(saved(running).SerializeAsString(), saved(restarted).SerializeAsString());
  }
  EXPECT_LE(saved(running).twin_ranks().symbol_size(), 2);
}

}  // namespace
}  // namespace comove
