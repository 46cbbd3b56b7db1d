#include "feeding/bookmark.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "base/random.hpp"
#include "market/quote_codec.hpp"

namespace comove::feeding {
namespace {

/// The cursor's first word. It names the format, and with it the way of hashing.
constexpr std::string_view kFormat = "file/1";

constexpr std::uint64_t fold(std::uint64_t hash, std::uint64_t number) {
  return mix(hash + number + 0x9e3779b97f4a7c15);
}

/// So that one bookmark always fits in a cursor.
constexpr std::size_t kMaxStretches = 100;

std::string to_text(const Bookmark& bookmark) {
  std::string stretches;
  std::size_t listed = 0;
  std::uint64_t untraced = bookmark.unstored.untraced;
  for (const auto& [first, end] : bookmark.unstored.places) {
    if (++listed <= kMaxStretches) {
      stretches += fmt::format(" {:x} {:x}", first, end - first);
    } else {
      untraced += end - first;
    }
  }
  return fmt::format("{} {} {:x} {:x} {:x} {:x} {:x} {:x}{}", bookmark.quotes,
                     bookmark.shift.count(), bookmark.opening, bookmark.digest,
                     bookmark.loose_opening, bookmark.loose_digest, bookmark.open_digest, untraced,
                     stretches);
}

std::optional<Bookmark> parse_bookmark(const std::string& text) {
  std::istringstream words{text};
  std::int64_t shift_s = 0;
  Bookmark bookmark;
  words >> bookmark.quotes >> shift_s >> std::hex >> bookmark.opening >> bookmark.digest;
  if (!words) return std::nullopt;
  bookmark.shift = std::chrono::seconds{shift_s};
  // Releases before 0.5 wrote no more.
  words >> bookmark.loose_opening >> bookmark.loose_digest >> bookmark.open_digest >>
      bookmark.unstored.untraced;
  for (std::uint64_t first = 0, size = 0; words >> first >> size;) {
    bookmark.unstored.add(first, first + size);
  }
  return bookmark;
}

}  // namespace

void Unstored::add(std::uint64_t first, std::uint64_t end) {
  if (first >= end) return;
  remove(first, end);
  if (const auto after = places.extract(end)) end = after.mapped();
  const auto next = places.lower_bound(first);
  if (next != places.begin() && std::prev(next)->second == first) first = std::prev(next)->first;
  places[first] = end;
}

void Unstored::remove(std::uint64_t first, std::uint64_t end) {
  auto stretch = places.upper_bound(first);
  if (stretch != places.begin() && std::prev(stretch)->second > first) --stretch;
  while (first < end && stretch != places.end() && stretch->first < end) {
    const auto [from, until] = *stretch;
    stretch = places.erase(stretch);
    if (from < first) places[from] = first;
    if (until > end) places[end] = until;
  }
}

std::uint64_t Unstored::size() const {
  std::uint64_t size = untraced;
  for (const auto& [first, end] : places) size += end - first;
  return size;
}

bool Bookmark::covers_the_same(const Bookmark& other) const {
  const bool is_loose = loose_opening != 0 && loose_opening == other.loose_opening;
  return quotes == other.quotes &&
         (digest == other.digest || (is_loose && loose_digest == other.loose_digest));
}

std::string to_cursor(const Bookmark& bookmark, std::span<const Bookmark> earlier) {
  std::string cursor = fmt::format("{} {}", kFormat, to_text(bookmark));
  for (const Bookmark& other : earlier) {
    const std::string text = '\n' + to_text(other);
    if (cursor.size() + text.size() > kMaxCursorBytes) break;
    cursor += text;
  }
  return cursor;
}

std::vector<Bookmark> parse_bookmarks(std::string_view cursor) {
  std::istringstream lines{std::string{cursor}};
  std::vector<Bookmark> bookmarks;
  std::string text;
  if (!(lines >> text) || text != kFormat) return bookmarks;
  while (std::getline(lines, text)) {
    const std::optional<Bookmark> bookmark = parse_bookmark(text);
    if (bookmark && bookmark->quotes != 0) bookmarks.push_back(*bookmark);
  }
  return bookmarks;
}

void BookmarkKeeper::open(std::span<const Quote> first, std::span<const std::string> symbols,
                          bool is_sorted) {
  bookmark_.opening = fold(hash(first.front(), symbols), playing_);
  if (!is_sorted) return;
  std::uint64_t sum = 0;
  for (const Quote& quote : first) {
    if (quote.time != first.front().time) break;
    sum += hash(quote, symbols);
  }
  bookmark_.loose_opening = static_cast<std::uint32_t>(fold(sum, playing_)) | 1;
}

std::optional<Bookmark> BookmarkKeeper::pick_from(std::vector<Bookmark>& bookmarks) const {
  auto own = std::ranges::find(bookmarks, bookmark_.opening, &Bookmark::opening);
  if (own == bookmarks.end() && bookmark_.loose_opening != 0) {
    own = std::ranges::find(bookmarks, bookmark_.loose_opening, &Bookmark::loose_opening);
  }
  if (own == bookmarks.end()) return std::nullopt;
  Bookmark bookmark = std::move(*own);
  bookmarks.erase(own);
  return bookmark;
}

void BookmarkKeeper::advance(std::span<const Quote> quotes, std::span<const std::string> symbols) {
  for (const Quote& quote : quotes) {
    const std::uint64_t own = hash(quote, symbols);
    if (&quote == &quotes.back()) {
      const Quote unpriced{.time = quote.time, .symbol = quote.symbol};
      bookmark_.open_digest = fold(bookmark_.digest, hash(unpriced, symbols));
    }
    bookmark_.digest = fold(bookmark_.digest, own);
    bookmark_.loose_digest += static_cast<std::uint32_t>(own);
  }
  bookmark_.quotes += quotes.size();
}

std::uint64_t BookmarkKeeper::hash(const Quote& quote, std::span<const std::string> symbols) {
  while (symbol_hashes_.size() <= index(quote.symbol)) {
    std::uint64_t hash = 0;
    for (const unsigned char byte : symbols[symbol_hashes_.size()]) hash = fold(hash, byte);
    symbol_hashes_.push_back(hash);
  }
  const std::uint64_t stamp = fold(symbol_hashes_[index(quote.symbol)], count(quote.time));
  return fold(fold(stamp, quote.bid.nanos), quote.ask.nanos);
}

}  // namespace comove::feeding
