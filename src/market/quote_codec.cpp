#include "market/quote_codec.hpp"

#include <zstd.h>

#include <algorithm>
#include <cstdint>
#include <memory>

#include "base/error.hpp"

namespace comove {
namespace {

/// Four varints a quote, and the columns' headers.
constexpr std::size_t kMaxColumnsBytes = kMaxBatchQuotes * 35 + 64;

std::int64_t wrapping_add(std::uint64_t a, std::uint64_t b) { return a + b; }
std::int64_t wrapping_subtract(std::uint64_t a, std::uint64_t b) { return a - b; }
std::int64_t wrapping_multiply(std::uint64_t a, std::uint64_t b) { return a * b; }

/// The greatest power of ten, up to one currency unit, that divides every price.
std::int64_t common_unit(std::span<const Quote> quotes) {
  std::int64_t unit = Price::kOne;
  for (const Quote& quote : quotes) {
    while (quote.bid.nanos % unit != 0 || quote.ask.nanos % unit != 0) unit /= 10;
  }
  return unit;
}

}  // namespace

wire::QuoteColumns to_columns(std::span<const Quote> quotes) {
  wire::QuoteColumns columns;
  const std::int64_t unit = common_unit(quotes);
  columns.set_price_unit(unit);
  const auto column = [&](auto* field) {
    field->Reserve(quotes.size());
    return field->AddNAlreadyReserved(quotes.size());
  };
  auto* symbol = column(columns.mutable_symbol());
  auto* time_delta = column(columns.mutable_time_delta());
  auto* bid = column(columns.mutable_bid());
  auto* spread = column(columns.mutable_spread());
  std::int64_t time_ns = 0;
  for (std::size_t i = 0; i < quotes.size(); ++i) {
    symbol[i] = index(quotes[i].symbol);
    time_delta[i] = wrapping_subtract(count(quotes[i].time), time_ns);
    time_ns = count(quotes[i].time);
    bid[i] = quotes[i].bid.nanos / unit;
    spread[i] = wrapping_subtract(quotes[i].ask.nanos / unit, bid[i]);
  }
  return columns;
}

void from_columns(const wire::QuoteColumns& columns, std::size_t symbols,
                  std::vector<Quote>& quotes) {
  const int size = columns.symbol_size();
  if (columns.time_delta_size() != size || columns.bid_size() != size ||
      columns.spread_size() != size) {
    throw Error("a batch's columns differ in length: {} symbols, {} times, {} bids and {} spreads",
                size, columns.time_delta_size(), columns.bid_size(), columns.spread_size());
  }
  if (static_cast<std::size_t>(size) > kMaxBatchQuotes) {
    throw Error("a batch has {} quotes, but the limit is {}", size, kMaxBatchQuotes);
  }
  const std::int64_t unit = columns.price_unit();
  if (size > 0 && unit <= 0) throw Error("a batch's price_unit is {}, but must be positive", unit);
  quotes.resize(size);
  std::int64_t time_ns = 0;
  for (int i = 0; i < size; ++i) {
    if (columns.symbol(i) >= symbols) {
      throw Error("a quote names symbol number {}, but only {} have been defined",
                  columns.symbol(i), symbols);
    }
    time_ns = wrapping_add(time_ns, columns.time_delta(i));
    quotes[i] = {to_time(time_ns),
                 SymbolId{columns.symbol(i)},
                 {wrapping_multiply(columns.bid(i), unit)},
                 {wrapping_multiply(wrapping_add(columns.bid(i), columns.spread(i)), unit)}};
  }
}

std::string pack_quotes(std::span<const Quote> quotes) {
  if (quotes.empty()) return {};
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext{
      ZSTD_createCCtx(), ZSTD_freeCCtx};
  const std::string plain = to_columns(quotes).SerializeAsString();
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size = ZSTD_compressCCtx(kContext.get(), packed.data(), packed.size(),
                                             plain.data(), plain.size(), 1);
  invariant(ZSTD_isError(size) == 0, "zstd compresses within its own bound");
  packed.resize(size);
  return packed;
}

void unpack_quotes(std::string_view packed, std::size_t symbols, std::vector<Quote>& quotes) {
  if (packed.empty()) return quotes.clear();
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext{
      ZSTD_createDCtx(), ZSTD_freeDCtx};
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  std::string plain(size <= kMaxColumnsBytes ? size : 0, '\0');
  wire::QuoteColumns columns;
  if (ZSTD_decompressDCtx(kContext.get(), plain.data(), plain.size(), packed.data(),
                          packed.size()) != size ||
      !columns.ParseFromString(plain)) {
    throw Error("a stored batch of quotes is damaged");
  }
  from_columns(columns, symbols, quotes);
}

}  // namespace comove
