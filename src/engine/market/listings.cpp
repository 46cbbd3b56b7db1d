#include "market/listings.hpp"

#include <algorithm>
#include <tuple>

#include "market/prices.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Release 0.2.0 stored no return beyond 10%, and its logs replay as they were sealed.
constexpr std::int32_t kEarlierClamp = 1'000'000;

}  // namespace

bool is_recent(const Tick& tick, Version version, const wire::Settings& settings) {
  return std::chrono::floor<std::chrono::seconds>(to_time(tick.time_ns)) >=
         version - settings.max_gap() * wire::step_of(settings);
}

Listings::Listings(const wire::BookState& state) {
  const wire::PriceColumns& columns = state.sealed();
  for (int row = 0; row < columns.symbol_size(); ++row) {
    const Tick tick = read_tick(columns, row);
    const std::int64_t idle_s = row < state.idle_s_size() ? state.idle_s(row) : 0;
    list(tick.symbol) = {tick, to_version(columns.version() - idle_s)};
  }
}

void Listings::save(wire::BookState& state) const {
  for (const Listing& listing : listings_) {
    write_tick(listing.tick, *state.mutable_sealed());
    state.add_idle_s(state.sealed().version() - count(listing.seen));
  }
}

std::vector<Move> Listings::update(std::span<const Tick> ticks, Version version,
                                   const wire::Settings& settings) {
  // The prices that can start a return. A symbol may have several ticks, so moves come last.
  std::vector<Tick> starts;
  for (const Tick& tick : ticks) {
    Listing& listing = list(tick.symbol);
    if (listing.seen != version && is_recent(listing.tick, version, settings)) {
      starts.push_back(listing.tick);
    }
    listing.seen = version;
    if (tick.time_ns >= listing.tick.time_ns) listing.tick = tick;
  }
  std::vector<Move> moves;
  for (const Tick& start : starts) {
    const std::int64_t price = listings_[position(start.symbol)].tick.price;
    std::int32_t value = price == start.price ? 0 : step_return(start.price, price);
    if (!settings.whole_returns()) value = std::clamp(value, -kEarlierClamp, kEarlierClamp);
    if (value != 0) moves.push_back({start.symbol, value});
  }
  return moves;
}

void Listings::mark_all_seen(Version version) {
  for (Listing& listing : listings_) listing.seen = version;
}

std::vector<SymbolId> Listings::delist(Version version, const wire::Settings& settings,
                                       const Universe& universe,
                                       std::span<const std::string> names) {
  // One with a price is kept for longer than returns need, so that a thinly quoted instrument does
  // not come and go between its quotes.
  const std::chrono::seconds step = wire::step_of(settings);
  const Version priceless_due = version - settings.max_gap() * step;
  const Version priced_due = std::min(priceless_due, version - wire::reach(settings) * step);
  std::vector<SymbolId> gone;
  for (const auto& [tick, seen] : listings_) {
    if (seen <= (tick.price == 0 ? priceless_due : priced_due) &&
        universe.activity().moves(tick.symbol) == 0) {
      gone.push_back(tick.symbol);
    }
  }
  remove(gone);
  const std::vector<SymbolId> early = surplus(universe, names);
  remove(early);
  gone.insert(gone.end(), early.begin(), early.end());
  return gone;
}

/// What must go to keep the bounds: first those that never had a usable quote, and then those that
/// have been silent longest. So a flood of junk pushes out older junk, and not a new listing.
std::vector<SymbolId> Listings::surplus(const Universe& universe,
                                        std::span<const std::string> names) const {
  std::size_t listed = listings_.size();
  if (listed * kMaxSymbolBytes <= kMaxListedBytes) return {};
  std::size_t bytes = 0;
  for (const Listing& listing : listings_) bytes += names[index(listing.tick.symbol)].size();
  const auto fits = [&] { return listed <= kMaxListed && bytes <= kMaxListedBytes; };
  if (fits()) return {};

  std::vector<Listing> candidates = listings_;
  std::ranges::stable_sort(candidates, {}, [&](const Listing& listing) {
    return std::tuple(listing.tick.price != 0, listing.seen,
                      universe.activity().moves(listing.tick.symbol));
  });
  std::vector<SymbolId> chosen;
  for (const auto& [tick, seen] : candidates) {
    if (fits()) break;
    if (universe.has_slot(tick.symbol)) continue;
    chosen.push_back(tick.symbol);
    --listed;
    bytes -= names[index(tick.symbol)].size();
  }
  return chosen;
}

Listings::Listing& Listings::list(SymbolId symbol) {
  if (!has(symbol)) [[unlikely]] {
    if (index(symbol) >= position_of_.size()) position_of_.resize(index(symbol) + 1, kUnlisted);
    position_of_[index(symbol)] = listings_.size();
    listings_.push_back({.tick = {symbol}});
  }
  return listings_[position(symbol)];
}

void Listings::remove(std::span<const SymbolId> symbols) {
  if (symbols.empty()) return;
  for (const SymbolId symbol : symbols) position_of_[index(symbol)] = kUnlisted;
  std::erase_if(listings_, [this](const Listing& listing) { return !has(listing.tick.symbol); });
  for (std::uint32_t i = 0; i < listings_.size(); ++i) {
    position_of_[index(listings_[i].tick.symbol)] = i;
  }
}

}  // namespace comove
