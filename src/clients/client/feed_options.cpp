#include "client/feed_options.hpp"

#include "base/error.hpp"
#include "market/quote_codec.hpp"

namespace comove {

void check_time(const FeedOptions& options, UnixNanos time) {
  if (time < kEarliestStamp && !options.any_time) [[unlikely]] {
    throw Error(
        "the time {} is before May 1970: times are nanoseconds since 1970, not seconds, "
        "milliseconds or microseconds",
        count(time));
  }
}

void check_send(const FeedOptions& options, std::size_t symbols, std::span<const Quote> quotes,
                std::string_view cursor) {
  if (cursor.size() > kMaxCursorBytes) {
    throw Error("a cursor has {} bytes, but the limit is {}", cursor.size(), kMaxCursorBytes);
  }
  if (!cursor.empty() && quotes.size() > kMaxBatchQuotes) {
    throw Error("a cursor covers {} quotes, but the limit is {}: send fewer, each with its cursor",
                quotes.size(), kMaxBatchQuotes);
  }
  for (const Quote& quote : quotes) {
    check_time(options, quote.time);
    if (index(quote.symbol) >= symbols) [[unlikely]] {
      throw Error("a quote names symbol number {}, which symbol() has not given out",
                  index(quote.symbol));
    }
  }
}

}  // namespace comove
