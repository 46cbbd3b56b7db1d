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

std::optional<PriceKind> join_prices(std::optional<PriceKind> line,
                                     std::optional<PriceKind> input) {
  if (line && input && line != input) {
    throw Error("the line has {0} prices, and these are {1}; send {0} ones, or give another --line",
                to_string(*line), to_string(*input));
  }
  return input ? input : line;
}

}  // namespace comove::feeding
