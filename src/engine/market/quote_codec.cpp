#include "market/quote_codec.hpp"

#include <zstd.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/error.hpp"
#include "comove/record.pb.h"
#include "market/quote_bits.hpp"
#include "market/quote_units.hpp"
#include "market/symbol_table.hpp"

namespace comove {
namespace {

using namespace quote_units;

/// Five varints a quote, and the columns' headers.
constexpr std::size_t kMaxPackedBytes = kMaxBatchQuotes * 34 + 64;

template <typename Value>
std::span<Value> add_column(google::protobuf::RepeatedField<Value>* field, std::size_t size) {
  field->Reserve(size);
  return {field->AddNAlreadyReserved(size), size};
}

/// The symbol and time columns, which both forms share.
void write_stamps(std::span<const Quote> quotes, auto& columns) {
  const auto symbol = add_column(columns.mutable_symbol(), quotes.size());
  const auto time_delta = add_column(columns.mutable_time_delta(), quotes.size());
  std::int64_t time_ns = 0;
  for (std::size_t i = 0; i < quotes.size(); ++i) {
    symbol[i] = index(quotes[i].symbol);
    time_delta[i] = wrapping_subtract(count(quotes[i].time), time_ns);
    time_ns = count(quotes[i].time);
  }
}

/// Sizes `quotes`, fills in their symbols and times, and calls `finish(quote, i)` for each.
/// `others` are the other columns' lengths.
void read_stamps(const auto& columns, std::initializer_list<int> others, std::size_t symbols,
                 std::vector<Quote>& quotes, auto finish) {
  const int size = columns.symbol_size();
  if (columns.time_delta_size() != size || std::ranges::count(others, size) != std::ssize(others)) {
    throw Error("a batch has {} symbols, but not as many times, bids and spreads", size);
  }
  if (std::cmp_greater(size, kMaxBatchQuotes)) {
    throw Error("a batch has {} quotes, but the limit is {}", size, kMaxBatchQuotes);
  }
  quotes.resize(size);
  const std::uint32_t* const symbol = columns.symbol().data();
  const std::int64_t* const time_delta = columns.time_delta().data();
  const std::size_t defined = std::min<std::size_t>(symbols, kMaxSymbols);
  std::int64_t time_ns = 0;
  for (std::size_t i = 0; Quote & quote : quotes) {
    if (symbol[i] >= defined) throw_undefined(symbol[i], symbols);
    time_ns = wrapping_add(time_ns, time_delta[i]);
    quote.time = to_time(time_ns);
    quote.symbol = SymbolId{symbol[i]};
    finish(quote, i++);
  }
}

/// Room for each symbol's previous bid, with 0 for the symbols of `quotes`.
std::span<std::int64_t> fresh_bids(std::span<const Quote> quotes) {
  thread_local std::vector<std::int64_t> bids;
  for (const Quote& quote : quotes) {
    if (index(quote.symbol) >= bids.size()) bids.resize(index(quote.symbol) + 1);
    bids[index(quote.symbol)] = 0;
  }
  return bids;
}

}  // namespace

std::string compress(std::string_view plain) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx};
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size =
      ZSTD_compressCCtx(context.get(), packed.data(), packed.size(), plain.data(), plain.size(), 1);
  invariant(ZSTD_isError(size) == 0, "zstd compresses within its own bound");
  packed.resize(size);
  return packed;
}

std::string decompress(std::string_view packed) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context{ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx};
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kMaxPackedBytes) throw_damaged();
  std::string plain(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), plain.data(), size, packed.data(), packed.size()) !=
      size) {
    throw_damaged();
  }
  return plain;
}

wire::QuoteColumns to_columns(std::span<const Quote> quotes) {
  wire::QuoteColumns columns;
  write_stamps(quotes, columns);
  const auto bid = add_column(columns.mutable_bid(), quotes.size());
  const auto spread = add_column(columns.mutable_spread(), quotes.size());
  // A quote that needs more decimals starts it over, which seldom happens far into a batch.
  for (std::uint32_t decimals = kMinDecimals;;) {
    const Divider unit = kDividers[decimals];
    std::size_t i = 0;
    for (std::int64_t ask = 0; i < quotes.size() && unit.divide(quotes[i].bid.nanos, bid[i]) &&
                               unit.divide(quotes[i].ask.nanos, ask);
         ++i) {
      spread[i] = wrapping_subtract(ask, bid[i]);
    }
    columns.set_price_unit(kUnits[decimals]);
    if (i == quotes.size()) break;
    decimals = decimals_of(quotes[i], decimals);
  }
  return columns;
}

void from_columns(const wire::QuoteColumns& columns, std::size_t symbols,
                  std::vector<Quote>& quotes) {
  const std::int64_t unit = columns.price_unit();
  read_stamps(columns, {columns.bid_size(), columns.spread_size()}, symbols, quotes,
              [unit, bid = columns.bid().data(), spread = columns.spread().data()](
                  Quote& quote, std::size_t i) { set_prices(quote, bid[i], spread[i], unit); });
  if (!quotes.empty() && unit <= 0) {
    throw Error("a batch's price_unit is {}, but must be positive", unit);
  }
}

std::string pack_quotes(std::span<const Quote> quotes) {
  return quotes.empty() ? std::string() : to_quote_bits(quotes);
}

std::string compress_quotes(std::span<const Quote> quotes) {
  if (quotes.empty()) return {};
  wire::PackedQuotes columns;
  write_stamps(quotes, columns);
  const auto decimals = add_column(columns.mutable_decimals(), quotes.size());
  const auto bid_delta = add_column(columns.mutable_bid_delta(), quotes.size());
  const auto spread = add_column(columns.mutable_spread(), quotes.size());
  const std::span<std::int64_t> bids = fresh_bids(quotes);
  for (std::size_t i = 0; i < quotes.size(); ++i) {
    const Quote& quote = quotes[i];
    decimals[i] = decimals_of(quote, kMinDecimals);
    const std::int64_t bid = in_units(quote.bid.nanos, decimals[i]);
    const std::int64_t previous = std::exchange(bids[index(quote.symbol)], quote.bid.nanos);
    bid_delta[i] = wrapping_subtract(bid, previous / kUnits[decimals[i]]);
    spread[i] = wrapping_subtract(in_units(quote.ask.nanos, decimals[i]), bid);
  }
  return compress(columns.SerializeAsString());
}

std::string pack_names(std::string_view lines) {
  static_assert(kMaxPackedNames * (kMaxSymbolBytes + 1) <= kMaxPackedBytes);
  return lines.empty() ? std::string() : compress(lines);
}

std::vector<std::string> unpack_names(std::string_view packed) {
  std::vector<std::string> names;
  const std::string lines = packed.empty() ? std::string() : decompress(packed);
  for (std::size_t start = 0, end = 0; start < lines.size(); start = end + 1) {
    end = lines.find('\n', start);
    if (end == std::string::npos) throw_damaged();
    validate_symbol(names.emplace_back(lines, start, end - start));
  }
  return names;
}

std::size_t most_quotes_in(std::string_view packed) {
  if (packed.starts_with(kQuoteBitsTag)) return count_quote_bits(packed);
  constexpr std::size_t kColumns = 5;
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  return size > kMaxPackedBytes ? 0 : size / kColumns;
}

void unpack_quotes(std::string_view packed, std::size_t symbols, std::vector<Quote>& quotes) {
  if (packed.empty()) return quotes.clear();
  if (packed.front() == kQuoteBitsTag) return from_quote_bits(packed, symbols, quotes);
  // Reused, so that its columns do not grow from nothing for every batch.
  thread_local wire::PackedQuotes reused;
  wire::PackedQuotes& columns = reused;
  if (!columns.ParseFromString(decompress(packed))) throw_damaged();
  read_stamps(columns, {columns.decimals_size(), columns.bid_delta_size(), columns.spread_size()},
              symbols, quotes, [](Quote&, std::size_t) {});
  const std::span<std::int64_t> bids = fresh_bids(quotes);
  for (int i = 0; i < columns.decimals_size(); ++i) {
    if (columns.decimals(i) >= kUnits.size()) throw_damaged();
    const std::int64_t unit = kUnits[columns.decimals(i)];
    std::int64_t& previous = bids[index(quotes[i].symbol)];
    set_prices(quotes[i], wrapping_add(previous / unit, columns.bid_delta(i)), columns.spread(i),
               unit);
    previous = quotes[i].bid.nanos;
  }
}

}  // namespace comove
