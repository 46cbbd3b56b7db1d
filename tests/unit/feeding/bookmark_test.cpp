#include "feeding/bookmark.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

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
    ASSERT_EQ(places_in(parse_bookmark(to_cursor(bookmark)).value_or(Bookmark{}).unstored),
              expected);
    ASSERT_EQ(bookmark.unstored.size(), expected.size());
  }
}

TEST(Bookmark, WhatACursorHasNoRoomForIsStillCounted) {
  Bookmark bookmark{.quotes = std::uint64_t{1} << 60};
  for (std::uint64_t i = 0; i < 1000; ++i) bookmark.unstored.add(i << 50, (i << 50) + (1 << 30));
  const std::string cursor = to_cursor(bookmark);
  EXPECT_LE(cursor.size(), kMaxCursorBytes);
  EXPECT_EQ(parse_bookmark(cursor).value_or(Bookmark{}).unstored.size(), bookmark.unstored.size());
}

TEST(Bookmark, ACursorKeepsWhichTimesAreSent) {
  const Bookmark written{.quotes = 9, .floor = to_time(1'700'000'000'123'456'789), .left_out = 4};
  const Bookmark read = parse_bookmark(to_cursor(written)).value_or(Bookmark{});
  EXPECT_EQ(read.floor, written.floor);
  EXPECT_EQ(read.after, UnixNanos::min());
  EXPECT_EQ(read.left_out, 4);
}

TEST(Bookmark, OnlyTheNewestOfSeveralInACursorIsRead) {
  const Bookmark bookmark =
      parse_bookmark("file/1 12 0 ab cd 1 2 3 6553f100 0 1 a 2\ncarried 1 2 3 4 5\n7 0 ef ef")
          .value_or(Bookmark{});
  EXPECT_EQ(bookmark.quotes, 12);
  EXPECT_EQ(bookmark.open_digest, 3);
  EXPECT_EQ(bookmark.unstored.untraced, 1);
  EXPECT_EQ(places_in(bookmark.unstored), (std::set<std::uint64_t>{10, 11}));
  EXPECT_FALSE(parse_bookmark("file/1 0 0 0 0 0 0 0 0 0 0\n7 0 ef ef"));
}

TEST(Bookmark, AnEarlierReleasesCursorIsUnderstood) {
  const Bookmark bookmark = parse_bookmark("file/1 12 -60 ab cd").value_or(Bookmark{});
  EXPECT_EQ(bookmark.opening, 0xab);
  EXPECT_EQ(bookmark.shift, -60s);
  EXPECT_TRUE(bookmark.covers_the_same({.quotes = 12, .digest = 0xcd}));
  EXPECT_FALSE(bookmark.covers_the_same({.quotes = 12, .digest = 0xce}));
  EXPECT_FALSE(parse_bookmark("12"));
}

TEST(Bookmark, ACursorOfTheSecondFormatKeepsItsRefusedPlacesAndHalfADigest) {
  const Bookmark old = parse_bookmark("file/2 5 7 3 12 0 ab cd 1 2 3 1 a 2").value_or(Bookmark{});
  EXPECT_EQ(old.after, to_time(7));
  EXPECT_EQ(old.left_out, 3);
  EXPECT_EQ(old.open_digest, 3);
  EXPECT_FALSE(old.delay);
  EXPECT_EQ(old.unstored.untraced, 1);
  EXPECT_EQ(places_in(old.unstored), (std::set<std::uint64_t>{10, 11}));
  const Bookmark reordered{.quotes = 12, .loose_opening = 1, .loose_digest = 0x900000002};
  EXPECT_FALSE(reordered.covers_the_same(old));
  EXPECT_TRUE(reordered.covers_the_same(
      parse_bookmark("file/2 5 7 3 12 0 ab cd 1 2 3 0").value_or(Bookmark{})));
}

TEST(Bookmark, TheLargestFitsACursorWithAnAside) {
  constexpr std::uint64_t kMost = ~std::uint64_t{0};
  Bookmark bookmark{kMost >> 1, kMost >> 1, kMost, -1000000h, ~0U, kMost, 24h};
  bookmark.open.assign(32, {kMost, UnixNanos::max(), ~0U, ~0U, kMost});
  bookmark.missed_splits.assign(Bookmark::kMaxMissedSplits, ~0U);
  const Aside aside{kMost, 24h, UnixNanos::min(), UnixNanos::max(), wire::Floor::QUOTES};
  const Bookmark read = parse_bookmark(with_aside(to_cursor(bookmark), aside)).value_or(Bookmark{});
  EXPECT_EQ(read.open, bookmark.open);
  EXPECT_EQ(read.delay, 24h);
  EXPECT_EQ(read.missed_splits, bookmark.missed_splits);
  EXPECT_EQ(read.aside.value_or(Aside{}).after, aside.after);
  for (std::uint64_t i = 0; i < 100; ++i) bookmark.unstored.add(i << 56, (i << 56) + (kMost >> 9));
  EXPECT_LE(with_aside(to_cursor(bookmark), aside).size(), kMaxCursorBytes);
}

}  // namespace
}  // namespace comove::feeding
