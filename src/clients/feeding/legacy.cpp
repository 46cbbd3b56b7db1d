#include "feeding/legacy.hpp"

#include <algorithm>
#include <string>

#include "feeding/pacer.hpp"

namespace comove::feeding {
namespace legacy {
namespace {

/// Of release 0.6.0, which listed refused quotes itself.
constexpr std::string_view kSecondFormat = "file/2";
/// Until release 0.5.0. Only its first row is read: the others are of the line's earlier sources.
constexpr std::string_view kFirstFormat = "file/1";

}  // namespace

std::optional<Bookmark> read_head(std::string_view format, std::istream& words) {
  if (format != kFirstFormat && format != kSecondFormat) return std::nullopt;
  Bookmark bookmark;
  std::int64_t floor_ns = 0;
  std::int64_t after_ns = 0;
  std::int64_t shift_s = 0;
  if (format == kSecondFormat) {
    words >> floor_ns >> after_ns >> bookmark.left_out;
    bookmark.floor = to_time(floor_ns);
    bookmark.after = to_time(after_ns);
  }
  words >> bookmark.quotes >> shift_s >> std::hex >> bookmark.opening >> bookmark.digest;
  if (!words) return std::nullopt;
  bookmark.shift = std::chrono::seconds{shift_s};
  // Releases before 0.5.0 wrote no more.
  words >> bookmark.loose_opening >> bookmark.loose_digest >> bookmark.open_digest;
  if (std::string unused; format == kFirstFormat) words >> unused >> unused;
  return bookmark;
}

void allow_for_a_move(std::string_view format, Bookmark& bookmark) {
  if (format != kFirstFormat) return;
  bookmark.left_out = bookmark.quotes - std::min(bookmark.quotes, bookmark.unstored.size());
}

}  // namespace legacy

/// All but the last quote of such a bookmark have been passed.
bool Pacer::was_last_torn(const Bookmark& stored) {
  if (stored.open_digest == 0 || peek().empty()) return false;
  const auto digest_with = [&](const Quote& quote) {
    return fold(keeper_.bookmark().digest, keeper_.describe(quote, 0, source_.symbols()).whole);
  };
  const std::span<const Quote> ties = next_ties();
  return digest_with({.time = ties.front().time, .symbol = ties.front().symbol}) ==
             stored.open_digest &&
         std::ranges::find(ties, stored.digest, digest_with) == ties.end();
}

}  // namespace comove::feeding
