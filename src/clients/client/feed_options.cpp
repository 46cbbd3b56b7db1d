#include "client/feed_options.hpp"

#include <limits>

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

void check_numbers(const FeedOptions& options, std::uint64_t last, std::size_t quotes,
                   std::span<const std::uint64_t> numbers) {
  if (options.twin.empty()) {
    if (!numbers.empty()) throw Error("only a twin numbers its quotes: set the option `twin`");
  } else if (numbers.size() != quotes) {
    throw Error("a twin calls send_numbered() with a number for each quote, but {} quotes have {}",
                quotes, numbers.size());
  }
  for (const std::uint64_t number : numbers) {
    if (number <= last || number > std::numeric_limits<std::int64_t>::max()) [[unlikely]] {
      throw Error("a twin's numbers must rise from 1 and stay below 2^63, but {} follows {}",
                  number, last);
    }
    last = number;
  }
}

void check_placing(const std::optional<Placing>& placing, std::size_t quotes,
                   std::string_view cursor) {
  if (placing && (cursor.empty() || (quotes != 0 && placing->first == 0) ||
                  placing->first + quotes > placing->through + 1)) {
    throw Error("quotes with places need a cursor that stands for them, and places count from 1");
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
