#include "roles/gateway/ingest/intake.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "roles/gateway/ingest/stamps.hpp"

namespace comove {
namespace {

/// A large table of symbols is not in the cache, so each is fetched this many quotes early.
constexpr std::size_t kLookAhead = 32;

/// The rest of the log's table is kept for symbols that come with a usable quote.
constexpr std::size_t kRoomForUnusable = std::size_t{kMaxSymbols} / 4 * 3;

/// A batch may have tens of thousands of ranges of refused quotes. Only so many get a reason of
/// their own, or a place in its record.
constexpr int kExplainedRanges = 64;

std::string no_room() {
  return fmt::format(
      "more than {} symbols are in use at once, so new ones wait until a seal has forgotten some",
      kRoomForUnusable);
}

/// Extends the last range if `number` adjoins it, or if there are many and they need not be exact.
/// `reason` is called only for a new range.
void refuse(wire::QuotesRecord& record, std::uint64_t number, bool exactly, const auto& reason) {
  auto& ranges = *record.mutable_refusals();
  const bool are_many = ranges.size() >= kExplainedRanges;
  if (are_many && !exactly) {
    wire::RefusedQuotes& last = *ranges.rbegin();
    last.set_stored(last.stored() + number - last.last() - 1);
  } else if (ranges.empty() || ranges.rbegin()->last() + 1 != number) {
    wire::RefusedQuotes& range = *ranges.Add();
    range.set_first(number);
    range.set_reason(are_many ? "one of many" : reason());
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

std::uint32_t Intake::slot_limit() {
  if (std::exchange(slot_limit_serial_, ledger_.settings_serial()) != ledger_.settings_serial()) {
    slot_limit_ = cluster_.max_instruments(ledger_.settings());
  }
  return slot_limit_;
}

QuoteBatch Intake::admit_whole(Symbols& symbols, UnixNanos clock,
                               wire::QuoteColumns& columns) const {
  const int size = columns.symbol_size();
  if (size == 0 || std::cmp_greater(size, kMaxBatchQuotes) || columns.time_delta_size() != size ||
      columns.bid_size() != size || columns.spread_size() != size || columns.price_unit() <= 0) {
    return {};
  }
  symbols.logged_as.refresh(symbols.names, ledger_.symbols());
  if (!symbols.logged_as.has_all({columns.symbol().data(), static_cast<std::size_t>(size)}))
    return {};
  const BatchTimes times = QuoteBatch::times_of(columns);
  if (!is_plausible(times.oldest, clock) || !is_plausible(times.newest, clock)) return {};
  return {std::move(columns), times, symbols.logged_as.snapshot()};
}

void Intake::sift(Symbols& symbols, std::uint64_t first, UnixNanos clock,
                  std::vector<Quote>& quotes, wire::QuotesRecord& record) {
  symbols.logged_as.refresh(symbols.names, ledger_.symbols());
  const bool exactly =
      record.has_places() ||
      ledger_.twins().find(record.line(), ledger_.find_line(record.line())->run()) != nullptr;
  UnixNanos reached;
  std::size_t kept = 0;
  for (std::size_t i = 0; i < quotes.size(); ++i) {
    if (i + kLookAhead < quotes.size()) {
      symbols.logged_as.prefetch(quotes[i + kLookAhead].symbol);
    }
    const Quote& quote = quotes[i];
    if (!is_plausible(quote.time, clock)) [[unlikely]] {
      refuse(record, first + i, exactly, [&] { return why_implausible(quote.time, clock); });
      continue;
    }
    if (!symbols.logged_as[quote.symbol] && !define(symbols, quote, record)) [[unlikely]] {
      refuse(record, first + i, exactly, no_room);
      continue;
    }
    reached = std::max(reached, quote.time);
    if (kept != i) quotes[kept] = quote;
    quotes[kept++].symbol = *symbols.logged_as[quote.symbol];
  }
  metrics_.add("refused_quotes", quotes.size() - kept);
  quotes.resize(kept);
  record.set_reached_ns(count(reached));
}

void Intake::join_surplus_refusals(wire::QuotesRecord& record) {
  auto& ranges = *record.mutable_refusals();
  if (ranges.size() <= kExplainedRanges) return;
  wire::RefusedQuotes& joined = ranges[kExplainedRanges - 1];
  for (int i = kExplainedRanges; i < ranges.size(); ++i) {
    joined.set_stored(joined.stored() + ranges[i].first() - joined.last() - 1);
    joined.set_last(ranges[i].last());
  }
  ranges.DeleteSubrange(kExplainedRanges, ranges.size() - kExplainedRanges);
}

/// Finds the symbol in the log's table, or adds it. Returns false if there is no room.
bool Intake::define(Symbols& symbols, const Quote& quote, wire::QuotesRecord& record) {
  const SymbolTable& table = ledger_.symbols();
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
