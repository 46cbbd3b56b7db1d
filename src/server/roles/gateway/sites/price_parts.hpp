// A version's last prices, in the form in which they pass from a site to the main log.
#pragma once

#include <string>
#include <vector>

#include "market/price_table.hpp"

namespace comove {

/// Some prices, each as a quote that has the same effect on a book as all those that led to it. A
/// part names its own symbols, so it can be sent at any later time, by any replica.
struct PricePart {
  std::string names;  ///< Each quote's symbol, and a line feed.
  std::vector<Quote> quotes;
  /// The first part has them, so that a main log which is sent the prices again gets them too.
  std::vector<wire::Split> splits;

  void pack(wire::SitePrices& prices) const;
};

/// The prices of the version that the book is about to seal. There is at least one part, if the
/// book is a site's, and otherwise none.
std::vector<PricePart> cut_into_parts(const PriceTable& book, Version version);

/// Returns the names that the quotes refer to. Throws Error if the prices are malformed.
std::vector<std::string> unpack_prices(const wire::SitePrices& prices, std::vector<Quote>& quotes);

}  // namespace comove
