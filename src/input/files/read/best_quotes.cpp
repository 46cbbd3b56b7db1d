#include "files/read/best_quotes.hpp"

#include <algorithm>

namespace comove {

void BestQuotes::apply(std::vector<Quote>& rows, std::span<const SymbolId> symbol_of) {
  venues_.resize(symbol_of.size());
  std::size_t kept = 0;
  for (const Quote& row : rows) {
    const SymbolId symbol = symbol_of[index(row.symbol)];
    std::vector<Listing>& venues = venues_[index(symbol)];
    if (!has_row_since(venues, row.time - kCarriedFor)) venues.clear();
    const Listing& latest = update(venues, row);
    Quote quote{row.time, symbol, latest.bid, latest.ask};
    // A venue that crosses itself is in error. Its quote is passed on, and moves no price.
    if (venues.size() > 1 && !latest.is_crossed()) {
      take_best(venues, latest, quote);
    }
    if (quote.bid != kWithdrawn && quote.ask != kWithdrawn) {
      rows[kept++] = quote;
    }
  }
  rows.resize(kept);
}

BestQuotes::Listing& BestQuotes::update(std::vector<Listing>& venues, const Quote& row) {
  auto listing = std::ranges::find(venues, index(row.symbol), &Listing::number);
  if (listing == venues.end()) {
    listing = venues.insert(listing, {.number = index(row.symbol)});
  }
  const bool carries = row.time - listing->time < kCarriedFor;
  const auto side = [carries](Price told, Price before) {
    return told != kUnchanged ? told : carries ? before : kWithdrawn;
  };
  listing->bid = side(row.bid, listing->bid);
  listing->ask = side(row.ask, listing->ask);
  listing->time = latest_ = row.time;
  if (row.bid != kUnchanged) listing->bid_row = rows_;
  if (row.ask != kUnchanged) listing->ask_row = rows_;
  ++rows_;
  return *listing;
}

std::uint64_t BestQuotes::spent_rows() const {
  std::uint64_t spent = rows_;
  for (const std::vector<Listing>& venues : venues_) {
    if (!has_row_since(venues, latest_ - kCarriedFor - kMostDisorder)) continue;
    for (const Listing& each : venues) {
      if (each.bid != kWithdrawn) spent = std::min(spent, each.bid_row);
      if (each.ask != kWithdrawn) spent = std::min(spent, each.ask_row);
    }
  }
  return spent;
}

bool BestQuotes::has_row_since(std::span<const Listing> venues, UnixNanos time) {
  return std::ranges::any_of(venues, [time](const Listing& each) { return each.time > time; });
}

void BestQuotes::take_best(std::span<Listing> venues, const Listing& latest, Quote& quote) {
  for (Listing& other : venues) {
    const bool traded_through = (other.ask.nanos > 0 && latest.bid > other.ask) ||
                                (latest.ask.nanos > 0 && other.bid > latest.ask);
    if (other.is_crossed() || (traded_through && latest.time - other.time >= kCrossedFor)) {
      other.bid = other.ask = kWithdrawn;
    }
    quote.bid = std::max(quote.bid, other.bid);
    if (other.ask.nanos > 0 && (quote.ask.nanos <= 0 || other.ask < quote.ask)) {
      quote.ask = other.ask;
    }
  }
  if (quote.ask.nanos > 0 && quote.bid > quote.ask) {
    std::swap(quote.bid, quote.ask);
  }
}

}  // namespace comove
