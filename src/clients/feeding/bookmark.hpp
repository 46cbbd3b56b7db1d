#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "comove/feed.pb.h"
#include "feeding/earlier_inputs.hpp"
#include "feeding/quote_hasher.hpp"
#include "files/read_report.hpp"

namespace comove::feeding {

/// Quotes of a source that a bookmark has passed, and the log lacks.
struct Unstored {
  /// Their places, from 0: the first of each stretch, and the one after its last.
  std::map<std::uint64_t, std::uint64_t> places;
  /// How many more there are, whose places are not known. Until release 0.6.0 many were.
  std::uint64_t untraced = 0;

  void add(std::uint64_t first, std::uint64_t end);
  void remove(std::uint64_t first, std::uint64_t end);
  std::uint64_t size() const;
};

/// A quote that may be from a row that was not whole, or that has such a row's symbol and time.
struct OpenQuote {
  std::uint64_t place = 0;
  UnixNanos time;
  /// Hashes of its symbol, of its prices, and of all of it.
  std::uint32_t symbol = 0;
  std::uint32_t prices = 0;
  std::uint64_t whole = 0;
  bool operator==(const OpenQuote&) const = default;
};

/// What --after said of another source than the bookmark's, of which it left out every quote.
struct Aside {
  /// These are as in Bookmark.
  std::uint64_t opening = 0;
  Duration delay{};
  UnixNanos floor;
  UnixNanos after;
  /// What the log said then of the bookmark. It forgets that whenever it stores a cursor.
  wire::Floor::SinceCursor since_bookmark = wire::Floor::NOTHING;
};

/// How far a source has been sent, in a form that a later run can check its own source against. It
/// describes quotes and not bytes, so a file may be renamed, compressed or added to in between.
struct Bookmark {
  static constexpr std::size_t kMaxMissedSplits = 12;

  /// Identifies the source by its first quote, and by how it is played.
  std::uint64_t opening = 0;
  std::uint64_t quotes = 0;
  /// Identifies all those quotes, in their order.
  std::uint64_t digest = 0;
  /// What was added to their times.
  std::chrono::seconds shift{};
  /// As `opening` and `digest`, but whatever the order of quotes that have one time. The first is
  /// 0 if they are not known. Until release 0.6.0 the second had only its lower half.
  std::uint32_t loose_opening = 0;
  std::uint64_t loose_digest = 0;
  /// The hashes are of the times as they are written, plus this. So they hold whatever length a
  /// fuller file shows its bars to have. Until release 0.6.0 it was not recorded.
  std::optional<Duration> delay;
  /// The last few.
  std::vector<OpenQuote> open;
  /// In their place until release 0.6.0: `digest` without the last quote's prices, or 0.
  std::uint64_t open_digest = 0;
  /// The line has quotes of other sources up to this time, so none as old is sent unasked.
  UnixNanos floor = UnixNanos::min();
  /// The user has asked to leave out the quotes up to this time. `quotes` includes those passed.
  UnixNanos after = UnixNanos::min();
  std::uint64_t left_out = 0;
  /// Besides those that the log itself keeps as owed.
  Unstored unstored;
  /// As SplitAnnouncer::missed().
  std::vector<std::uint32_t> missed_splits;
  /// The kind of all the line's prices, once an input has shown it.
  std::optional<PriceKind> prices;
  /// Until release 0.8.0 it was not recorded.
  std::optional<FirstRow> first_row;
  /// This source is among them.
  EarlierInputs inputs;
  std::optional<Aside> aside;

  bool is_sorted() const { return loose_opening != 0; }
  bool covers_the_same(const Bookmark& other) const;
  /// How much later an input with that first row, and these symbols near its start, would put this
  /// source's rows: if it starts with the same row, or has local times in another zone. Otherwise
  /// 0.
  Duration moved_by(const FirstRow& other, std::span<const std::string> symbols) const;
};

std::string to_cursor(const Bookmark& bookmark);
/// The cursor's own bookmark stays word for word.
std::string with_aside(std::string_view cursor, const Aside& aside);
/// The same, with these in place of its missed splits. It drops an aside.
std::string with_missed(std::string_view cursor, std::span<const std::uint32_t> splits);

/// Nothing if the cursor is another program's, or covers no quote. Until release 0.5.0 a cursor
/// could come from another log, which may since have lost its quotes. So if the cluster
/// `has_sites`, those of such an old one count as left out.
std::optional<Bookmark> parse_bookmark(std::string_view cursor, bool has_sites = false);

/// Moves a bookmark through a source. `symbols` is always the source's whole table.
class BookmarkKeeper {
 public:
  /// `playing` is anything besides the quotes that must be the same for a run to continue another.
  explicit BookmarkKeeper(std::uint64_t playing) : playing_(playing) {}

  /// Call it before advance(), with the source's first quotes. `is_sorted` says that they are in
  /// time order. Their times have been `moved` so far, and are hashed as if by `delay`.
  void open(std::span<const Quote> first, std::span<const std::string> symbols, bool is_sorted,
            Duration moved = {}, Duration delay = {});
  /// Whether `stored` is of a source that began as this one does.
  bool opens_as(const Bookmark& stored) const;
  /// Comes before the quote of a row that may not be whole.
  void expect_open(std::string_view symbol, UnixNanos time);
  void advance(std::span<const Quote> quotes, std::span<const std::string> symbols);

  /// The quote as a bookmark would have it.
  OpenQuote describe(Quote quote, std::uint64_t place, std::span<const std::string> symbols);
  UnixNanos hashed_time(const Quote& quote) const { return quote.time + offset_; }

  const Bookmark& bookmark() const { return bookmark_; }

 private:
  std::uint64_t hash(Quote quote, std::span<const std::string> symbols);

  std::uint64_t playing_;
  Bookmark bookmark_;
  Duration offset_{};
  /// What the opening would be with each of the first quotes in front.
  std::vector<std::uint64_t> early_;
  /// The times and symbols of the open rows that are yet to be passed.
  std::set<std::pair<UnixNanos, std::string>> expected_;
  QuoteHasher hash_;
};

}  // namespace comove::feeding
