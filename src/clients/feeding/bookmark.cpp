#include "feeding/bookmark.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <ranges>
#include <sstream>

#include "feeding/legacy.hpp"
#include "feeding/line_prices.hpp"

namespace comove::feeding {
namespace {

/// The cursor's first word. It names the format, and with it the way of hashing.
constexpr std::string_view kFormat = "file/3";

constexpr std::string_view kFirstRow = "\nrow ";
constexpr std::string_view kMissed = "\nmissed";
constexpr std::string_view kAside = "\nafter ";

/// So that a bookmark always fits in a cursor, with room for an aside.
constexpr std::size_t kMaxStretches = 100;
constexpr std::size_t kMaxOpen = 32;
constexpr std::size_t kListBytes = 3450;

std::int64_t read_number(std::istream& words) {
  std::int64_t value = 0;
  words >> std::dec >> value >> std::hex;
  return value;
}

/// Reads what follows the format, up to the quotes that are not stored.
std::optional<Bookmark> read_head(std::istream& words) {
  Bookmark bookmark;
  bookmark.floor = to_time(read_number(words));
  bookmark.after = to_time(read_number(words));
  bookmark.left_out = read_number(words);
  bookmark.quotes = read_number(words);
  bookmark.shift = std::chrono::seconds{read_number(words)};
  if (!(words >> bookmark.opening >> bookmark.digest)) return std::nullopt;
  words >> bookmark.loose_opening >> bookmark.loose_digest;
  bookmark.delay = Duration{read_number(words)};
  bookmark.open.resize(std::min<std::size_t>(read_number(words), kMaxOpen));
  for (OpenQuote& quote : bookmark.open) {
    quote.time = to_time(read_number(words));
    words >> quote.place >> quote.symbol >> quote.prices >> quote.whole;
  }
  return bookmark;
}

std::vector<std::uint32_t> parse_missed(std::string_view cursor) {
  const std::size_t start = cursor.find(kMissed);
  if (start == std::string_view::npos) return {};
  cursor.remove_prefix(start + kMissed.size());
  std::istringstream words{std::string{cursor.substr(0, cursor.find('\n'))}};
  return {std::istream_iterator<std::uint32_t>{words >> std::hex}, {}};
}

std::string first_row_note(const std::optional<FirstRow>& row) {
  if (!row) return "";
  return fmt::format("{}{} {} {} {:x}", kFirstRow, count(row->time), static_cast<int>(row->clock),
                     row->offset.count(), row->hash);
}

std::optional<FirstRow> parse_first_row(std::string_view cursor) {
  const std::size_t start = cursor.find(kFirstRow);
  if (start == std::string_view::npos) return std::nullopt;
  std::istringstream words{std::string{cursor.substr(start + kFirstRow.size())}};
  FirstRow row;
  row.time = to_time(read_number(words));
  row.clock = static_cast<FirstRow::Clock>(read_number(words));
  row.offset = std::chrono::seconds{read_number(words)};
  const bool is_sound =
      words >> row.hash && row.time >= UnixNanos{} && row.offset > -24h && row.offset < 24h;
  return is_sound ? std::optional{row} : std::nullopt;
}

std::optional<Aside> parse_aside(std::string_view cursor) {
  const std::size_t start = cursor.find(kAside);
  if (start == std::string_view::npos) return std::nullopt;
  std::istringstream words{std::string{cursor.substr(start + kAside.size())}};
  Aside aside;
  aside.delay = Duration{read_number(words)};
  aside.floor = to_time(read_number(words));
  aside.after = to_time(read_number(words));
  const std::int64_t since = read_number(words);
  if (!(words >> aside.opening) || since < 0 || since > wire::Floor::SinceCursor_MAX) {
    return std::nullopt;
  }
  aside.since_bookmark = static_cast<wire::Floor::SinceCursor>(since);
  return aside;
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
  // In another order, the places that are owed would be those of other quotes.
  const bool is_loose =
      other.unstored.places.empty() &&
      (is_sorted() != other.is_sorted() || (is_sorted() && loose_opening == other.loose_opening));
  const std::uint64_t known = other.delay ? ~std::uint64_t{0} : ~std::uint32_t{0};
  return quotes == other.quotes &&
         (digest == other.digest || (is_loose && (loose_digest & known) == other.loose_digest));
}

Duration Bookmark::moved_by(const FirstRow& other, std::span<const std::string> symbols) const {
  if (!first_row) return 0s;
  if (first_row->hash == other.hash) return other.time - first_row->time;
  if (first_row->clock == FirstRow::kOwnZone || other.clock == FirstRow::kOwnZone) return 0s;
  // Two zones may well be those of two markets, and an hour that of summer time.
  if (!inputs.has_any_of(symbols)) return 0s;
  const Duration moved = first_row->offset - other.offset;
  return first_row->clock != other.clock || moved > 1h ? moved : 0s;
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
  std::string open;
  std::size_t opened = 0;
  for (const OpenQuote& quote : std::views::reverse(bookmark.open)) {
    const std::string words = fmt::format(" {} {:x} {:x} {:x} {:x}", count(quote.time), quote.place,
                                          quote.symbol, quote.prices, quote.whole);
    if (stretches.size() + open.size() + words.size() > kListBytes) break;
    open.insert(0, words);
    ++opened;
  }
  const std::size_t room = kListBytes - std::min(kListBytes, stretches.size() + open.size());
  const std::string notes =
      with_missed(prices_note(bookmark.prices) + first_row_note(bookmark.first_row) +
                      bookmark.inputs.note(room),
                  bookmark.missed_splits);
  return fmt::format("{} {} {} {} {} {} {:x} {:x} {:x} {:x} {} {}{} {:x}{}{}", kFormat,
                     count(bookmark.floor), count(bookmark.after), bookmark.left_out,
                     bookmark.quotes, bookmark.shift.count(), bookmark.opening, bookmark.digest,
                     bookmark.loose_opening, bookmark.loose_digest,
                     bookmark.delay.value_or(0s).count(), opened, open, untraced, stretches, notes);
}

std::string with_missed(std::string_view cursor, std::span<const std::uint32_t> splits) {
  std::string text{cursor.substr(0, std::min(cursor.find(kMissed), cursor.find(kAside)))};
  if (!splits.empty()) text += kMissed;
  for (const std::uint32_t hash : splits) text += fmt::format(" {:x}", hash);
  return text;
}

std::string with_aside(std::string_view cursor, const Aside& aside) {
  return fmt::format("{}{}{} {} {} {} {:x}", cursor.substr(0, cursor.find(kAside)), kAside,
                     aside.delay.count(), count(aside.floor), count(aside.after),
                     static_cast<int>(aside.since_bookmark), aside.opening);
}

std::optional<Bookmark> parse_bookmark(std::string_view cursor, bool has_sites) {
  std::istringstream words{std::string{cursor.substr(0, cursor.find('\n'))}};
  std::string format;
  words >> format;
  std::optional<Bookmark> head =
      format == kFormat ? read_head(words) : legacy::read_head(format, words);
  if (!head || head->quotes == 0) return std::nullopt;
  Bookmark& bookmark = *head;
  words >> bookmark.unstored.untraced;
  for (std::uint64_t first = 0, size = 0; words >> first >> size;) {
    bookmark.unstored.add(first, first + size);
  }
  bookmark.prices = prices_in(cursor);
  bookmark.first_row = parse_first_row(cursor);
  bookmark.inputs = EarlierInputs{cursor};
  bookmark.missed_splits = parse_missed(cursor);
  bookmark.aside = parse_aside(cursor);
  if (has_sites) legacy::allow_for_a_move(format, bookmark);
  return head;
}

void BookmarkKeeper::open(std::span<const Quote> first, std::span<const std::string> symbols,
                          bool is_sorted, Duration moved, Duration delay) {
  bookmark_.delay = delay;
  offset_ = delay - moved;
  early_.clear();
  for (const Quote& quote : first) early_.push_back(fold(hash(quote, symbols), playing_));
  bookmark_.opening = early_.front();
  if (!is_sorted) return;
  std::uint64_t sum = 0;
  for (const Quote& quote : first) {
    if (quote.time != first.front().time) break;
    sum += hash(quote, symbols);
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

void BookmarkKeeper::expect_open(std::string_view symbol, UnixNanos time) {
  expected_.emplace(time, symbol);
}

void BookmarkKeeper::advance(std::span<const Quote> quotes, std::span<const std::string> symbols) {
  for (const Quote& quote : quotes) {
    while (!expected_.empty() && expected_.begin()->first < quote.time) {
      expected_.erase(expected_.begin());
    }
    if (!expected_.empty() && expected_.begin()->first == quote.time &&
        expected_.contains({quote.time, symbols[index(quote.symbol)]})) {
      if (bookmark_.open.size() == kMaxOpen) bookmark_.open.erase(bookmark_.open.begin());
      bookmark_.open.push_back(describe(quote, bookmark_.quotes, symbols));
    }
    const std::uint64_t own = hash(quote, symbols);
    bookmark_.digest = fold(bookmark_.digest, own);
    bookmark_.loose_digest += own;
    ++bookmark_.quotes;
  }
}

OpenQuote BookmarkKeeper::describe(Quote quote, std::uint64_t place,
                                   std::span<const std::string> symbols) {
  return {place, hashed_time(quote),
          static_cast<std::uint32_t>(hash_of(symbols[index(quote.symbol)])),
          static_cast<std::uint32_t>(fold(fold(0, quote.bid.nanos), quote.ask.nanos)),
          hash(quote, symbols)};
}

std::uint64_t BookmarkKeeper::hash(Quote quote, std::span<const std::string> symbols) {
  quote.time = hashed_time(quote);
  return hash_(quote, symbols);
}

}  // namespace comove::feeding
