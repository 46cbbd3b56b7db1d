// Whatever quotes either form of a batch decodes to, both forms hold them exactly.

#include <zstd.h>

#include "fuzz/support/input.hpp"
#include "market/quote_codec.hpp"

namespace comove::fuzz {
namespace {

constexpr std::size_t kSymbols = 200;

std::string compress(std::string_view plain) {
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  packed.resize(ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), 1));
  return packed;
}

std::vector<Quote> decode(Input& input) {
  std::vector<Quote> quotes;
  const int form = input.ConsumeIntegralInRange(0, 3);
  if (form == 0) {
    while (input.remaining_bytes() > 0) {
      quotes.push_back({to_time(number_near(input, 0)),
                        SymbolId{input.ConsumeIntegralInRange(0U, 3U)},
                        {number_near(input, Price::kOne)},
                        {number_near(input, Price::kOne)}});
    }
    return quotes;
  }
  const std::string bytes = input.ConsumeRemainingBytesAsString();
  if (form > 1) {
    unpack_quotes(form == 2 ? bytes : compress(bytes), kSymbols, quotes);
  } else if (wire::QuoteColumns columns; columns.ParseFromString(bytes)) {
    from_columns(columns, kSymbols, quotes);
  }
  return quotes;
}

}  // namespace

void run(Input& input) {
  const std::vector<Quote> quotes = decode(input);
  std::vector<Quote> copy;
  must_succeed([&] { from_columns(to_columns(quotes), kSymbols, copy); });
  invariant(copy == quotes, "columns hold any quote");
  must_succeed([&] { unpack_quotes(pack_quotes(quotes), kSymbols, copy); });
  invariant(copy == quotes, "the stored form holds any quote");
}

}  // namespace comove::fuzz
