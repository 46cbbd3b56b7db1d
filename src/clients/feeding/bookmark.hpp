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
#include "feeding/carried.hpp"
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
  /// The second of that quote, or 0 if it is not known.
  std::int64_t opened_s = 0;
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
  /// How often the log had lost entries when `unstored` was reckoned.
  std::uint32_t losses = 0;
  Unstored unstored;

  bool is_sorted() const { return loose_opening != 0; }
  bool covers_the_same(const Bookmark& other) const;
};

/// What is left of the bookmarks that a cursor had no room for. It takes a fixed room however many
/// they are, so it may take a new source for one of them, but never the reverse.
struct Forgotten {
  static constexpr std::size_t kFilterBytes = 1024;

  /// None of their sources began in a later second.
  std::int64_t until_s = 0;
  /// A Bloom filter of their openings, whose size is a power of two. Empty if there are none.
  std::string filter;

  void add(const Bookmark& bookmark);
  bool may_hold(const Bookmark& bookmark) const;
  /// A smaller filter errs more often, even once it is large again.
  void resize(std::size_t bytes);
};

/// A line's cursor holds the bookmark of its source, `carried`, and then as many of `earlier` as
/// fit. The rest join `forgotten`.
std::string to_cursor(const Bookmark& bookmark, std::span<const Bookmark> earlier = {},
                      Forgotten forgotten = {}, const Carried& carried = {});

/// The newest first. None if the cursor is another program's.
std::vector<Bookmark> parse_bookmarks(std::string_view cursor);
Forgotten parse_forgotten(std::string_view cursor);

/// Moves a bookmark through a source. `symbols` is always the source's whole table.
class BookmarkKeeper {
 public:
  /// `playing` is anything besides the quotes that must be the same for a run to continue another.
  explicit BookmarkKeeper(std::uint64_t playing) : playing_(playing) {}

  /// Call it once, with the source's first quotes. `is_sorted` says that they are in time order.
  void open(std::span<const Quote> first, std::span<const std::string> symbols, bool is_sorted);
  /// Takes this source's bookmark out of a line's, if it is there.
  std::optional<Bookmark> pick_from(std::vector<Bookmark>& bookmarks) const;
  /// The time of the first of these sorted quotes with which one of `others` opened.
  std::optional<UnixNanos> find_opening(std::span<const Quote> quotes,
                                        std::span<const std::string> symbols,
                                        std::span<const Bookmark> others);
  void advance(std::span<const Quote> quotes, std::span<const std::string> symbols);
  void set_shift(std::chrono::seconds shift) { bookmark_.shift = shift; }

  const Bookmark& bookmark() const { return bookmark_; }

 private:
  std::uint64_t playing_;
  Bookmark bookmark_;
  /// What the opening would be with each of the first quotes in front.
  std::vector<std::uint64_t> early_;
  QuoteHasher hash_;
};

}  // namespace comove::feeding
