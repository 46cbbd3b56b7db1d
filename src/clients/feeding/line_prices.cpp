#include "feeding/line_prices.hpp"

#include "base/error.hpp"

namespace comove::feeding {
namespace {

constexpr std::string_view kPrices = "\nprices ";

}  // namespace

std::string prices_note(std::optional<PriceKind> kind) {
  return kind ? fmt::format("{}{}", kPrices, to_string(*kind)) : "";
}

std::optional<PriceKind> prices_in(std::string_view cursor) {
  for (const PriceKind kind : {PriceKind::kTraded, PriceKind::kAdjusted}) {
    if (cursor.find(prices_note(kind)) != cursor.npos) return kind;
  }
  return std::nullopt;
}

std::string_view before_prices(std::string_view cursor) {
  return cursor.substr(0, cursor.find(kPrices));
}

LinePrices::LinePrices(Feed& feed) : feed_(feed) {
  const wire::PriceKind kept = feed.stored_floor().prices();
  join(kept == wire::PRICES_UNSTATED ? prices_in(feed.stored_cursor())
       : kept == wire::PRICES_TRADED ? PriceKind::kTraded
                                     : PriceKind::kAdjusted);
}

void LinePrices::join(std::optional<PriceKind> input) {
  if (!input || input == kind_) return;
  if (kind_) {
    throw Error("the line has {0} prices, and these are {1}; send {0} ones, or give another --line",
                to_string(*kind_), to_string(*input));
  }
  kind_ = input;
  feed_.state_prices(input == PriceKind::kTraded ? wire::PRICES_TRADED : wire::PRICES_ADJUSTED);
}

}  // namespace comove::feeding
