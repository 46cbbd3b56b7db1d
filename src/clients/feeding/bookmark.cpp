#include "feeding/bookmark.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/random.hpp"

namespace comove::feeding {
namespace {

/// The cursor's first word. It names the format, and with it the way of hashing.
constexpr std::string_view kFormat = "file/1";

constexpr std::uint64_t fold(std::uint64_t hash, std::uint64_t number) {
  return mix(hash + number + 0x9e3779b97f4a7c15);
}

}  // namespace

std::string to_cursor(const Bookmark& bookmark) {
  return fmt::format("{} {} {} {:x} {:x}", kFormat, bookmark.quotes, bookmark.shift.count(),
                     bookmark.opening, bookmark.digest);
}

std::optional<Bookmark> parse_bookmark(std::string_view cursor) {
  std::istringstream words{std::string{cursor}};
  std::string format;
  std::int64_t shift_s = 0;
  Bookmark bookmark;
  words >> format >> bookmark.quotes >> shift_s >> std::hex >> bookmark.opening >> bookmark.digest;
  if (!words || format != kFormat) return std::nullopt;
  bookmark.shift = std::chrono::seconds{shift_s};
  return bookmark;
}

void BookmarkKeeper::open(const Quote& first, std::span<const std::string> symbols) {
  bookmark_.opening = fold(hash(first, symbols), playing_);
}

void BookmarkKeeper::advance(std::span<const Quote> quotes, std::span<const std::string> symbols) {
  for (const Quote& quote : quotes) bookmark_.digest = fold(bookmark_.digest, hash(quote, symbols));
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
