#include "feeding/bookmark.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace comove::feeding {
namespace {

/// The cursor's first word. It names the format, and with it the way of hashing.
constexpr std::string_view kFormat = "file/2";
/// Until release 0.5.0. Only its first row is read: the others are of the line's earlier sources.
constexpr std::string_view kFirstFormat = "file/1";

/// So that a bookmark always fits in a cursor.
constexpr std::size_t kMaxStretches = 100;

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

std::string to_cursor(const Bookmark& bookmark) {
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
  return fmt::format("{} {} {} {} {} {} {:x} {:x} {:x} {:x} {:x} {:x}{}", kFormat,
                     count(bookmark.floor), count(bookmark.after), bookmark.left_out,
                     bookmark.quotes, bookmark.shift.count(), bookmark.opening, bookmark.digest,
                     bookmark.loose_opening, bookmark.loose_digest, bookmark.open_digest, untraced,
                     stretches);
}

std::optional<Bookmark> parse_bookmark(std::string_view cursor, bool has_sites) {
  std::istringstream words{std::string{cursor.substr(0, cursor.find('\n'))}};
  const auto number = [&] {
    std::int64_t value = 0;
    words >> value;
    return value;
  };
  std::string format;
  words >> format;
  Bookmark bookmark;
  if (format == kFormat) {
    bookmark.floor = to_time(number());
    bookmark.after = to_time(number());
    words >> bookmark.left_out;
  } else if (format != kFirstFormat) {
    return std::nullopt;
  }
  words >> bookmark.quotes;
  bookmark.shift = std::chrono::seconds{number()};
  words >> std::hex >> bookmark.opening >> bookmark.digest;
  if (!words || bookmark.quotes == 0) return std::nullopt;
  // Releases before 0.5 wrote no more.
  words >> bookmark.loose_opening >> bookmark.loose_digest >> bookmark.open_digest;
  if (std::string unused; format == kFirstFormat) words >> unused >> unused;
  words >> bookmark.unstored.untraced;
  for (std::uint64_t first = 0, size = 0; words >> first >> size;) {
    bookmark.unstored.add(first, first + size);
  }
  if (has_sites && format == kFirstFormat) {
    bookmark.left_out = bookmark.quotes - std::min(bookmark.quotes, bookmark.unstored.size());
  }
  return bookmark;
}

void BookmarkKeeper::open(std::span<const Quote> first, std::span<const std::string> symbols,
                          bool is_sorted) {
  bookmark_.opening = fold(hash_(first.front(), symbols), playing_);
  for (const Quote& quote : first) early_.push_back(fold(hash_(quote, symbols), playing_));
  if (!is_sorted) return;
  std::uint64_t sum = 0;
  for (const Quote& quote : first) {
    if (quote.time != first.front().time) break;
    sum += hash_(quote, symbols);
  }
  bookmark_.loose_opening = static_cast<std::uint32_t>(fold(sum, playing_)) | 1;
}

bool BookmarkKeeper::opens_as(const Bookmark& stored) const {
  if (stored.opening == bookmark_.opening) return true;
  // A followed file opens with its first row, and a sorted one with its earliest.
  if (stored.is_sorted() != bookmark_.is_sorted()) {
    return std::ranges::count(early_, stored.opening) != 0;
  }
  return stored.is_sorted() && stored.loose_opening == bookmark_.loose_opening;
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
