#include "replay/site_ties.hpp"

#include <algorithm>

#include "market/prices.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

std::int64_t price_of(const Quote& quote) { return quote.bid.nanos + quote.ask.nanos; }

}  // namespace

void SiteTies::take(const wire::Record& record, std::span<const Quote> quotes,
                    const StoredQuotes& stored, bool is_main) {
  if (record.has_settings()) settings_ = record.settings();
  if (record.seal().has_settings()) settings_ = record.seal().settings();
  is_main_ = is_main;
  if (!is_main) return;
  sealed_ = stored.sealed();
  open_.erase(open_.begin(), open_.upper_bound(sealed_));
  const wire::QuotesRecord& batch = record.quotes();
  for (const std::uint32_t symbol : batch.new_ids()) ranks_.forget(SymbolId{symbol});
  const std::uint32_t spread_e4 = settings_.max_spread_e4();
  outranked_ = ranks_.take(quotes, batch.twin(), settings_, SpreadLimits(spread_e4), sealed_);
  if (!batch.has_site()) return;
  for (const Quote& quote : quotes) {
    if (is_usable(quote, spread_e4)) compete(quote, stored.cell(quote), batch.line());
  }
}

bool SiteTies::compete(const Quote& quote, const std::string& symbol,
                       const std::string& site_line) {
  const Version version = first_version(quote.time, sealed_, wire::step_of(settings_));
  Newest& newest = open_[version][quote.symbol];
  if (quote.time < newest.time) return false;
  const bool is_shared =
      quote.time == newest.time && (newest.is_shared || site_line != newest.site_line);
  const bool wins = is_shared && price_of(quote) != newest.price;
  newest = {quote.time, price_of(quote), site_line, is_shared};
  if (wins) write_(std::exchange(winners_[quote.time][symbol], {newest.price, {}}).row);
  return wins;
}

bool SiteTies::holds(std::size_t place, const Quote& quote, const std::string& symbol,
                     std::string_view row) {
  if (!is_usable(quote, settings_.max_spread_e4())) return false;
  if (is_main_ && (std::ranges::binary_search(outranked_, place) || !compete(quote, symbol, {}))) {
    return false;
  }
  const auto tied = winners_.find(quote.time);
  if (tied == winners_.end() || !tied->second.contains(symbol)) return false;
  Winner& winner = tied->second.at(symbol);
  if (!winner.row.empty() || winner.price != price_of(quote)) return false;
  winner.row = row;
  return true;
}

void SiteTies::finish() {
  for (const auto& [time, tied] : winners_) {
    for (const auto& [symbol, winner] : tied) write_(winner.row);
  }
}

}  // namespace comove
