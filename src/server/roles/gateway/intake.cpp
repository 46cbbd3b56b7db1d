#include "roles/gateway/intake.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "roles/gateway/stamps.hpp"

namespace comove {
namespace {

/// A large table of symbols is not in the cache, so each is fetched this many quotes early.
constexpr std::size_t kLookAhead = 32;

std::string no_room(std::size_t symbols) {
  return fmt::format("the cluster has no room for more than its {} symbols{}", symbols,
                     symbols < kMaxInstruments ? ": plan it with more --instruments" : "");
}

/// Extends the last range if `number` adjoins it. `reason` is called only for a new range.
void refuse(wire::QuotesRecord& record, std::uint64_t number, const auto& reason) {
  auto& ranges = *record.mutable_refusals();
  if (ranges.empty() || ranges.rbegin()->last() + 1 != number) {
    wire::RefusedQuotes& range = *ranges.Add();
    range.set_first(number);
    range.set_reason(reason());
  }
  ranges.rbegin()->set_last(number);
}

}  // namespace

void Intake::unpack(Symbols& symbols, const wire::Batch& batch, std::vector<Quote>& quotes) {
  if (symbols.names.size() + batch.new_symbols_size() > kMaxInstruments) {
    throw Error("a line may define at most {} symbols", kMaxInstruments);
  }
  for (const std::string& symbol : batch.new_symbols()) {
    validate_symbol(symbol);
    symbols.names.push_back(symbol);
  }
  symbols.logged_as.resize(symbols.names.size());
  from_columns(batch.quotes(), symbols.names.size(), quotes);
}

void Intake::sift(Symbols& symbols, std::uint64_t first, UnixNanos clock,
                  std::vector<Quote>& quotes, wire::QuotesRecord& record) {
  const SymbolTable& table = ledger_.book().symbols();
  const std::uint32_t max_spread_e4 = ledger_.settings().max_spread_e4();
  UnixNanos reached;
  std::size_t kept = 0;
  std::size_t unusable = 0;
  for (std::size_t i = 0; i < quotes.size(); ++i) {
    if (i + kLookAhead < quotes.size()) {
      __builtin_prefetch(&symbols.logged_as[index(quotes[i + kLookAhead].symbol)]);
    }
    const Quote& quote = quotes[i];
    if (!is_plausible(quote.time, clock)) [[unlikely]] {
      refuse(record, first + i, [&] { return why_implausible(quote.time, clock); });
      continue;
    }
    std::optional<SymbolId>& logged_as = symbols.logged_as[index(quote.symbol)];
    if (!logged_as) [[unlikely]] {
      const std::string& name = symbols.names[index(quote.symbol)];
      if (!table.find(name)) {
        if (table.size() >= cluster_.max_instruments(ledger_.settings().views_size())) {
          refuse(record, first + i, [&] { return no_room(table.size()); });
          continue;
        }
        record.add_new_symbols(name);
      }
      logged_as = ledger_.intern(name);
    }
    reached = std::max(reached, quote.time);
    unusable += is_usable(quote, max_spread_e4) ? 0 : 1;
    if (kept != i) quotes[kept] = quote;
    quotes[kept++].symbol = *logged_as;
  }
  metrics_.add("quotes", kept);
  metrics_.add("unusable_quotes", unusable);
  metrics_.add("refused_quotes", quotes.size() - kept);
  quotes.resize(kept);
  record.set_reached_ns(count(reached));
}

}  // namespace comove
