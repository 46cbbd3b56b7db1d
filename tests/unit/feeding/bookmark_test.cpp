#include "feeding/bookmark.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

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
