#include "roles/gateway/intake.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "roles/gateway/stamps.hpp"

namespace comove {
namespace {

/// The rest of the log's table is kept for symbols that come with a usable quote.
constexpr std::size_t kRoomForUnusable = std::size_t{kMaxSymbols} / 4 * 3;

std::string no_room() {
  return fmt::format(
      "more than {} symbols are in use at once, so new ones wait until a seal has forgotten some",
      kRoomForUnusable);
}

/// Extends the last range if `number` adjoins it. `reason` is called only for a new range.
[[gnu::cold, gnu::noinline]] void refuse(wire::QuotesRecord& record, std::uint64_t number,
                                         const auto& reason) {
  auto& ranges = *record.mutable_refusals();
  if (ranges.empty() || ranges.rbegin()->last() + 1 != number) {
    wire::RefusedQuotes& range = *ranges.Add();
    range.set_first(number);
    range.set_reason(reason());
  }
  ranges.rbegin()->set_last(number);
}

}  // namespace

void Intake::learn_symbols(Symbols& symbols, const wire::Batch& batch) {
  if (batch.forgets_symbols()) symbols = {};
  if (symbols.names.size() + batch.new_symbols_size() > kMaxLineSymbols) {
    throw Error("a connection may define at most {} symbols before it sets forgets_symbols",
                kMaxLineSymbols);
  }
  for (const std::string& symbol : batch.new_symbols()) {
    validate_symbol(symbol);
    symbols.names.push_back(symbol);
  }
}

BatchQuotes Intake::sift(Symbols& symbols, std::uint64_t first, UnixNanos clock,
                         std::vector<Quote>& quotes, wire::QuotesRecord& record) {
  SymbolMap& numbers = symbols.logged_as;
  numbers.refresh(symbols.names, ledger_.book().symbols());
  const std::span<Quote> all = quotes;
  BatchQuotes batch(all);
  const bool are_plausible =
      is_plausible(batch.oldest(), clock) && is_plausible(batch.newest(), clock);
  std::size_t kept = 0;
  for (std::size_t i = 0; i < all.size(); ++i) {
    // Nearly all quotes go this way.
    if (are_plausible && kept == i) i = kept += numbers.renumber_known(all.subspan(i));
    if (i == all.size()) break;
    const Quote quote = all[i];
    if (!is_plausible(quote.time, clock)) {
      refuse(record, first + i, [&] { return why_implausible(quote.time, clock); });
    } else if (!numbers[quote.symbol] && !define(symbols, quote, record)) {
      refuse(record, first + i, no_room);
    } else {
      all[kept] = quote;
      all[kept++].symbol = *numbers[quote.symbol];
    }
  }
  if (kept < all.size()) {
    metrics_.add("refused_quotes", all.size() - kept);
    quotes.resize(kept);
    batch = BatchQuotes(quotes);
  }
  metrics_.add("quotes", kept);
  metrics_.add("unusable_quotes", kept - count_usable(quotes, ledger_.settings().max_spread_e4()));
  if (kept > 0) record.set_reached_ns(count(batch.newest()));
  return batch;
}

/// Finds the symbol in the log's table, or adds it. Returns false if there is no room.
bool Intake::define(Symbols& symbols, const Quote& quote, wire::QuotesRecord& record) {
  const SymbolTable& table = ledger_.book().symbols();
  const std::string& name = symbols.names[index(quote.symbol)];
  std::optional<SymbolId> number = table.find(name);
  if (!number) {
    const bool usable = is_usable(quote, ledger_.settings().max_spread_e4());
    if (table.in_use() >= (usable ? kMaxSymbols : kRoomForUnusable)) return false;
    number = ledger_.intern(name);
    record.add_new_symbols(name);
    record.add_new_ids(index(*number));
  }
  symbols.logged_as.set(quote.symbol, *number);
  return true;
}

}  // namespace comove
