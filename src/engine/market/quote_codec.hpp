#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/quote.hpp"
#include "comove/feed.pb.h"

namespace comove {

inline constexpr std::size_t kMaxBatchQuotes = 65'536;
/// The longest cursor that a batch may carry.
inline constexpr std::size_t kMaxCursorBytes = 4096;

/// A day in April 1970. A count of seconds, milliseconds or microseconds since 1970 that is taken
/// for nanoseconds falls before it.
inline constexpr UnixNanos kEarliestStamp = to_time(10'000'000'000'000'000);

/// One zstd frame. decompress() throws Error if it is damaged, or larger than a batch can be.
std::string compress(std::string_view plain);
std::string decompress(std::string_view packed);

/// The form in which producers send quotes. Every form holds any 64-bit time and price exactly.
wire::QuoteColumns to_columns(std::span<const Quote> quotes);

/// Replaces `quotes`. Throws Error if the columns are malformed or longer than kMaxBatchQuotes, or
/// name a symbol beyond the first `symbols`.
void from_columns(const wire::QuoteColumns& columns, std::size_t symbols,
                  std::vector<Quote>& quotes);

/// The two forms in which the log stores up to kMaxBatchQuotes quotes. The first is that of
/// market/quote_bits.hpp. The second, varints in a zstd frame, takes five times as long, and is
/// smaller for very regular data such as bars. Formats 1 to 4 have only the second.
std::string pack_quotes(std::span<const Quote> quotes);
std::string compress_quotes(std::span<const Quote> quotes);

/// A bound on how many quotes a stored batch holds, from its header alone. Most hold over half.
std::size_t most_quotes_in(std::string_view packed);

/// Reads either form. Replaces `quotes`, and throws as from_columns does.
void unpack_quotes(std::string_view packed, std::size_t symbols, std::vector<Quote>& quotes);

/// The compressed form of up to kMaxPackedNames symbols, each of which ends in a line feed.
inline constexpr std::size_t kMaxPackedNames = 16'384;
std::string pack_names(std::string_view lines);

/// Throws Error if the bytes are damaged, or hold an invalid symbol.
std::vector<std::string> unpack_names(std::string_view packed);

}  // namespace comove
