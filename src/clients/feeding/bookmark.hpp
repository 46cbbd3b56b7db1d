#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "feeding/quote_hasher.hpp"

namespace comove::feeding {

/// The quotes of a source that were sent and refused.
struct Unstored {
  /// Their places, from 0: the first of each stretch, and the one after its last.
  std::map<std::uint64_t, std::uint64_t> places;
  /// How many more there are, whose places are not known.
  std::uint64_t untraced = 0;

  void add(std::uint64_t first, std::uint64_t end);
  void remove(std::uint64_t first, std::uint64_t end);
  std::uint64_t size() const;
};

/// How far a source has been sent, in a form that a later run can check its own source against. It
/// describes quotes and not bytes, so a file may be renamed, compressed or added to in between.
struct Bookmark {
  /// Identifies the source by its first quote, and by how it is played.
  std::uint64_t opening = 0;
  std::uint64_t quotes = 0;
  /// Identifies all those quotes, in their order.
  std::uint64_t digest = 0;
  /// What was added to their times.
  std::chrono::seconds shift{};
  /// As `opening` and `digest`, but whatever the order of quotes that have one time. The first is
  /// 0 if they are not known.
  std::uint32_t loose_opening = 0;
  std::uint32_t loose_digest = 0;
  /// If not 0, the last quote may be from a row that was not whole, and this is `digest` without
  /// its prices.
  std::uint64_t open_digest = 0;
  /// The line has quotes of other sources up to this time, so none as old is sent unasked.
  UnixNanos floor = UnixNanos::min();
  /// The user has asked to leave out the quotes up to this time. `quotes` includes those passed.
  UnixNanos after = UnixNanos::min();
  std::uint64_t left_out = 0;
  Unstored unstored;

  bool is_sorted() const { return loose_opening != 0; }
  bool covers_the_same(const Bookmark& other) const;
};

std::string to_cursor(const Bookmark& bookmark);

/// Nothing if the cursor is another program's, or covers no quote. Until release 0.5.0 a cursor
/// could come from another log, which may since have lost its quotes. So if the cluster
/// `has_sites`, those of such an old one count as left out.
std::optional<Bookmark> parse_bookmark(std::string_view cursor, bool has_sites = false);

/// Moves a bookmark through a source. `symbols` is always the source's whole table.
class BookmarkKeeper {
 public:
  /// `playing` is anything besides the quotes that must be the same for a run to continue another.
  explicit BookmarkKeeper(std::uint64_t playing) : playing_(playing) {}

  /// Call it once, with the source's first quotes. `is_sorted` says that they are in time order.
  void open(std::span<const Quote> first, std::span<const std::string> symbols, bool is_sorted);
  /// Whether `stored` is of a source that began as this one does.
  bool opens_as(const Bookmark& stored) const;
  void advance(std::span<const Quote> quotes, std::span<const std::string> symbols);

  const Bookmark& bookmark() const { return bookmark_; }

 private:
  std::uint64_t playing_;
  Bookmark bookmark_;
  /// What the opening would be with each of the first quotes in front.
  std::vector<std::uint64_t> early_;
  QuoteHasher hash_;
};

}  // namespace comove::feeding
