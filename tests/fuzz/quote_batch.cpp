// Whatever quotes any form of a batch decodes to, every form holds them exactly.

#include <zstd.h>

#include "fuzz/support/input.hpp"
#include "market/quote_codec.hpp"

namespace comove::fuzz {
namespace {

constexpr std::size_t kSymbols = 5000;

std::string compress(std::string_view plain) {
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  packed.resize(ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), 1));
  return packed;
}

/// Some of the symbols share a place in the quick form's table of repeats.
std::vector<Quote> make_up(Input& input) {
  std::vector<Quote> quotes;
  while (input.remaining_bytes() > 0) {
    const auto unit = input.PickValueInArray<std::uint64_t>({1, 1000, 10'000'000});
    const auto number = [&] { return static_cast<std::int64_t>(number_near(input, 100) * unit); };
    quotes.push_back({to_time(number()),
                      SymbolId{input.PickValueInArray({0U, 1U, 2U, 4096U, 4097U})},
                      {number()},
                      {number()}});
  }
  return quotes;
}

/// Bytes from nowhere would seldom get past the quick form's header.
std::string damaged_bits(Input& input) {
  std::vector<std::pair<std::uint16_t, char>> faults(input.ConsumeIntegralInRange(1, 4));
  for (auto& fault : faults)
    fault = {input.ConsumeIntegral<std::uint16_t>(), input.ConsumeIntegral<char>()};
  std::string bytes = pack_quotes(make_up(input));
  for (const auto& [place, byte] : faults) {
    if (bytes.size() > 1) bytes[1 + place % (bytes.size() - 1)] = byte;
  }
  return bytes;
}

std::vector<Quote> decode(Input& input) {
  std::vector<Quote> quotes;
  const int form = input.ConsumeIntegralInRange(0, 4);
  if (form == 0) return make_up(input);
  if (form == 4) {
    unpack_quotes(damaged_bits(input), kSymbols, quotes);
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
  invariant(copy == quotes, "the quick stored form holds any quote");
  must_succeed([&] { unpack_quotes(compress_quotes(quotes), kSymbols, copy); });
  invariant(copy == quotes, "the compressed form holds any quote");
}

}  // namespace comove::fuzz
