#include "roles/gateway/sites/price_parts.hpp"

#include "base/error.hpp"
#include "market/quote_codec.hpp"

namespace comove {
namespace {

/// Its spread is a billionth at most, and no wider than that of the quote that gave the price. An
/// unusable quote has no price but lists its symbol, and so does this one.
Quote as_quote(const Tick& tick, Version version) {
  const bool is_usable = tick.time_ns != Tick::kNever;
  return {.time = is_usable ? to_time(tick.time_ns) : version - 1ns,
          .bid = {tick.price / 2},
          .ask = {tick.price - tick.price / 2}};
}

}  // namespace

void PricePart::pack(wire::SitePrices& prices) const {
  prices.set_symbols(pack_names(names));
  prices.set_packed(compress_quotes(quotes));
  prices.mutable_part()->mutable_splits()->Add(splits.begin(), splits.end());
}

std::vector<PricePart> cut_into_parts(const PriceTable& book, Version version) {
  if (book.settings().site().empty()) return {};
  std::vector<PricePart> parts(1);
  parts.front().splits = book.splits_due(version);
  for (const Tick& tick : book.open_ticks(version)) {
    if (parts.back().quotes.size() == kMaxPackedNames) parts.emplace_back();
    parts.back().names.append(book.symbols().name(tick.symbol)).push_back('\n');
    parts.back().quotes.push_back(as_quote(tick, version));
  }
  return parts;
}

std::vector<std::string> unpack_prices(const wire::SitePrices& prices, std::vector<Quote>& quotes) {
  std::vector<std::string> names = unpack_names(prices.symbols());
  unpack_quotes(prices.packed(), 1, quotes);
  if (names.size() != quotes.size()) {
    throw Error("a site sent {} prices for {} symbols", quotes.size(), names.size());
  }
  for (std::uint32_t i = 0; i < quotes.size(); ++i) quotes[i].symbol = SymbolId{i};
  return names;
}

}  // namespace comove
