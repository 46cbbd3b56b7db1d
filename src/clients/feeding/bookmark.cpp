#include "feeding/bookmark.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <sstream>
#include <utility>

#include "market/quote_codec.hpp"

namespace comove::feeding {
namespace {

/// The cursor's first word. It names the format, and with it the way of hashing.
constexpr std::string_view kFormat = "file/1";

/// Ends the bookmarks. Forgotten::until_s follows, then a space and the filter's bytes.
constexpr std::string_view kForgottenMark = "\nforgotten ";
constexpr std::size_t kForgottenBytes = kForgottenMark.size() + 21 + Forgotten::kFilterBytes;
constexpr std::uint64_t kFilterProbes = 6;

/// So that one bookmark always fits in a cursor, beside what is carried and forgotten.
constexpr std::size_t kMaxStretches = 72;

/// The byte and the bit of a filter that one probe for a source meets.
std::pair<std::size_t, char> probe(const Bookmark& bookmark, std::uint64_t turn,
                                   std::size_t bytes) {
  const std::uint64_t hash = fold(bookmark.opening, turn);
  return {hash / 8 % bytes, static_cast<char>(1U << hash % 8)};
}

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
  return fmt::format("{} {} {:x} {:x} {:x} {:x} {:x} {:x} {:x} {:x}{}", bookmark.quotes,
                     bookmark.shift.count(), bookmark.opening, bookmark.digest,
                     bookmark.loose_opening, bookmark.loose_digest, bookmark.open_digest,
                     bookmark.opened_s, bookmark.losses, untraced, stretches);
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
      bookmark.opened_s >> bookmark.losses >> bookmark.unstored.untraced;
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
  const bool is_loose = is_sorted() == other.is_sorted()
                            ? is_sorted() && loose_opening == other.loose_opening
                            : other.unstored.places.empty();
  return quotes == other.quotes &&
         (digest == other.digest || (is_loose && loose_digest == other.loose_digest));
}

void Forgotten::add(const Bookmark& bookmark) {
  if (filter.empty()) filter.resize(kFilterBytes);
  until_s = std::max(until_s, bookmark.opened_s);
  for (std::uint64_t turn = 0; turn < kFilterProbes; ++turn) {
    const auto [byte, bit] = probe(bookmark, turn, filter.size());
    filter[byte] = static_cast<char>(filter[byte] | bit);
  }
}

bool Forgotten::may_hold(const Bookmark& bookmark) const {
  if (filter.empty() || bookmark.opened_s > until_s) return false;
  for (std::uint64_t turn = 0; turn < kFilterProbes; ++turn) {
    const auto [byte, bit] = probe(bookmark, turn, filter.size());
    if ((filter[byte] & bit) == 0) return false;
  }
  return true;
}

void Forgotten::resize(std::size_t bytes) {
  if (filter.empty()) return;
  const std::string before = std::exchange(filter, std::string(bytes, '\0'));
  for (std::size_t i = 0; i < std::max(bytes, before.size()); ++i) {
    filter[i % bytes] = static_cast<char>(filter[i % bytes] | before[i % before.size()]);
  }
}

std::string to_cursor(const Bookmark& bookmark, std::span<const Bookmark> earlier,
                      Forgotten forgotten, const Carried& carried) {
  std::string cursor = fmt::format("{} {}{}", kFormat, to_text(bookmark), carried.to_text());
  for (const Bookmark& other : earlier) {
    const std::string text = '\n' + to_text(other);
    if (cursor.size() + text.size() + kForgottenBytes > kMaxCursorBytes) {
      forgotten.add(other);
    } else {
      cursor += text;
    }
  }
  if (forgotten.filter.empty()) return cursor;
  return fmt::format("{}{}{} {}", cursor, kForgottenMark, forgotten.until_s, forgotten.filter);
}

std::vector<Bookmark> parse_bookmarks(std::string_view cursor) {
  std::istringstream lines{std::string{cursor.substr(0, cursor.find(kForgottenMark))}};
  std::vector<Bookmark> bookmarks;
  std::string text;
  if (!(lines >> text) || text != kFormat) return bookmarks;
  while (std::getline(lines, text)) {
    const std::optional<Bookmark> bookmark = parse_bookmark(text);
    if (bookmark && bookmark->quotes != 0) bookmarks.push_back(*bookmark);
  }
  return bookmarks;
}

Forgotten parse_forgotten(std::string_view cursor) {
  const std::size_t mark = cursor.find(kForgottenMark);
  if (!cursor.starts_with(kFormat) || mark == std::string_view::npos) return {};
  cursor.remove_prefix(mark + kForgottenMark.size());
  Forgotten forgotten{.filter = std::string{cursor.substr(cursor.find(' ') + 1)}};
  std::from_chars(cursor.begin(), cursor.end(), forgotten.until_s);
  return forgotten;
}

void BookmarkKeeper::open(std::span<const Quote> first, std::span<const std::string> symbols,
                          bool is_sorted) {
  bookmark_.opening = fold(hash_(first.front(), symbols), playing_);
  bookmark_.opened_s = count(std::chrono::floor<std::chrono::seconds>(first.front().time));
  for (const Quote& quote : first) early_.push_back(fold(hash_(quote, symbols), playing_));
  if (!is_sorted) return;
  std::uint64_t sum = 0;
  for (const Quote& quote : first) {
    if (quote.time != first.front().time) break;
    sum += hash_(quote, symbols);
  }
  bookmark_.loose_opening = static_cast<std::uint32_t>(fold(sum, playing_)) | 1;
}

std::optional<Bookmark> BookmarkKeeper::pick_from(std::vector<Bookmark>& bookmarks) const {
  auto own = std::ranges::find(bookmarks, bookmark_.opening, &Bookmark::opening);
  if (own == bookmarks.end() && bookmark_.loose_opening != 0) {
    own = std::ranges::find(bookmarks, bookmark_.loose_opening, &Bookmark::loose_opening);
  }
  if (own == bookmarks.end()) {
    // A followed file opens with its first row, and a sorted one with its earliest.
    own = std::ranges::find_if(bookmarks, [&](const Bookmark& other) {
      return other.is_sorted() != bookmark_.is_sorted() &&
             std::ranges::count(early_, other.opening) != 0;
    });
  }
  if (own == bookmarks.end()) return std::nullopt;
  Bookmark bookmark = std::move(*own);
  bookmarks.erase(own);
  return bookmark;
}

std::optional<UnixNanos> BookmarkKeeper::find_opening(std::span<const Quote> quotes,
                                                      std::span<const std::string> symbols,
                                                      std::span<const Bookmark> others) {
  std::optional<UnixNanos> first;
  for (const Bookmark& other : others) {
    const UnixNanos second = to_version(other.opened_s);
    for (auto quote = std::ranges::lower_bound(quotes, second, {}, &Quote::time);
         quote != quotes.end() && quote->time < first.value_or(UnixNanos::max()) &&
         quote->time < second + 1s;
         ++quote) {
      if (fold(hash_(*quote, symbols), playing_) == other.opening) first = quote->time;
    }
  }
  return first;
}

void BookmarkKeeper::advance(std::span<const Quote> quotes, std::span<const std::string> symbols) {
  for (const Quote& quote : quotes) {
    const std::uint64_t own = hash_(quote, symbols);
    if (&quote == &quotes.back()) {
      const Quote unpriced{.time = quote.time, .symbol = quote.symbol};
      bookmark_.open_digest = fold(bookmark_.digest, hash_(unpriced, symbols));
    }
    bookmark_.digest = fold(bookmark_.digest, own);
    bookmark_.loose_digest += static_cast<std::uint32_t>(own);
  }
  bookmark_.quotes += quotes.size();
}

}  // namespace comove::feeding
