#include "feeding/bookmark.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/random.hpp"
#include "feeding/refusals.hpp"
#include "market/quote_codec.hpp"

namespace comove::feeding {
namespace {

std::set<std::uint64_t> places_in(const Unstored& unstored) {
  std::set<std::uint64_t> places;
  for (const auto& [first, end] : unstored.places) {
    for (std::uint64_t place = first; place < end; ++place) places.insert(place);
  }
  return places;
}

TEST(Bookmark, UnstoredPlacesAreASetThatACursorKeeps) {
  std::mt19937 chance{1};  // NOLINT(cert-msc51-cpp)
  Bookmark bookmark{.quotes = 100};
  std::set<std::uint64_t> expected;
  for (int turn = 0; turn < 5000; ++turn) {
    const std::uint64_t first = chance() % 90;
    const std::uint64_t end = first + chance() % 10;
    if (chance() % 2 == 0) {
      bookmark.unstored.add(first, end);
      for (std::uint64_t place = first; place < end; ++place) expected.insert(place);
    } else {
      bookmark.unstored.remove(first, end);
      expected.erase(expected.lower_bound(first), expected.lower_bound(end));
    }
    ASSERT_EQ(places_in(parse_bookmarks(to_cursor(bookmark)).at(0).unstored), expected);
    ASSERT_EQ(bookmark.unstored.size(), expected.size());
  }
}

TEST(Bookmark, WhatACursorHasNoRoomForIsStillCounted) {
  Bookmark bookmark{.quotes = std::uint64_t{1} << 60};
  for (std::uint64_t i = 0; i < 1000; ++i) bookmark.unstored.add(i << 50, (i << 50) + (1 << 30));
  const std::string cursor = to_cursor(bookmark, std::vector(100, Bookmark{.quotes = 1}));
  EXPECT_LE(cursor.size(), kMaxCursorBytes);
  EXPECT_EQ(parse_bookmarks(cursor).at(0).unstored.size(), bookmark.unstored.size());
}

TEST(Bookmark, NoSourceThatALineHasCarriedLooksNew) {
  const auto source = [](std::uint64_t number, std::int64_t second) {
    return Bookmark{.opening = mix(number), .opened_s = second, .quotes = 1};
  };
  std::string cursor;
  for (int number = 1; number <= 500; ++number) {
    cursor = to_cursor(source(number, number), parse_bookmarks(cursor), parse_forgotten(cursor));
    ASSERT_LE(cursor.size(), kMaxCursorBytes);
  }
  const int remembered = static_cast<int>(parse_bookmarks(cursor).size());
  Forgotten forgotten = parse_forgotten(cursor);
  int mistaken = 0;
  for (int number = 1000; number < 2000; ++number) {
    mistaken += forgotten.may_hold(source(number, 1)) ? 1 : 0;
  }
  EXPECT_LE(mistaken, 3);
  for (const std::size_t bytes : {1024, 8, 1024}) {
    forgotten.resize(bytes);
    for (int number = 1; number <= 500; ++number) {
      ASSERT_EQ(forgotten.may_hold(source(number, number)), number <= 500 - remembered);
    }
  }
}

TEST(Bookmark, AnEarlierReleasesCursorIsUnderstood) {
  const Bookmark bookmark = parse_bookmarks("file/1 12 -60 ab cd").at(0);
  EXPECT_EQ(bookmark.opening, 0xab);
  EXPECT_EQ(bookmark.shift, -60s);
  EXPECT_TRUE(bookmark.covers_the_same({.quotes = 12, .digest = 0xcd}));
  EXPECT_FALSE(bookmark.covers_the_same({.quotes = 12, .digest = 0xce}));
  EXPECT_TRUE(parse_bookmarks("12").empty());
}

TEST(Refusals, AreTracedToTheSourceAcrossWhatWasLeftOut) {
  Unstored earlier;
  earlier.add(3, 5);
  Refusals refusals{false};
  refusals.inherit(earlier);
  refusals.note_sent(3, 2);
  refusals.note_sent(10, 5);
  wire::RefusedQuotes refused;
  refused.set_first(2);
  refused.set_last(4);
  refusals.note_refused(refused);
  EXPECT_EQ(places_in(refusals.unstored()), (std::set<std::uint64_t>{4, 10, 11}));
}

}  // namespace
}  // namespace comove::feeding
