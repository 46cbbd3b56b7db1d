#include <gtest/gtest.h>

#include "market/price_book.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

wire::BookState saved(const PriceBook& book) {
  wire::BookState state;
  book.save(state);
  return state;
}

void add(PriceBook& book, Duration offset, std::int64_t price) {
  const Quote quote{
      to_version(1'700'000'000) + offset, book.symbols().intern("A"), {price}, {price}};
  book.add({&quote, 1});
}

TEST(SavedBook, IsTheSameWhetherOrNotItWasLoadedWhileQuotesWentBackAndForth) {
  PriceBook running(wire::default_settings());
  add(running, 100ms, 10);
  add(running, 1100ms, 11);
  add(running, 300ms, 12);
  PriceBook restarted(saved(running));
  for (PriceBook* book : {&running, &restarted}) {
    add(*book, 300ms, 13);
    add(*book, 200ms, 14);
  }
  EXPECT_EQ(saved(running).SerializeAsString(), saved(restarted).SerializeAsString());
  EXPECT_EQ(saved(running).open(0).price(0), 2 * 13);
}

}  // namespace
}  // namespace comove
