#include "market/listings.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "market/prices.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Release 0.2.0 stored no return beyond 10%, and its logs replay as they were sealed.
constexpr std::int32_t kEarlierClamp = 1'000'000;

}  // namespace

std::int64_t recent_from_ns(Version version, const wire::Settings& settings) {
  const Version from = version - settings.max_gap() * wire::step_of(settings);
  // Nanoseconds reach only some 292 years from 1970. The lower bound still leaves out Tick::kNever.
  constexpr std::int64_t kFurthest = std::numeric_limits<std::int64_t>::max() / 1'000'000'000;
  return count(UnixNanos{to_version(std::clamp(count(from), -kFurthest, kFurthest))});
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
  write_ticks(listings_, *state.mutable_sealed(), &Listing::tick);
  state.mutable_idle_s()->Reserve(listings_.size());
  for (const Listing& listing : listings_) {
    state.add_idle_s(state.sealed().version() - count(listing.seen));
  }
}

Listings::Changes Listings::update(std::span<const Tick> ticks, Version version,
                                   const wire::Settings& settings, const Splits& splits,
                                   const SymbolTable& symbols) {
  const std::int64_t recent_ns = recent_from_ns(aged_to(version, settings), settings);
  const std::int32_t bound =
      settings.whole_returns() ? std::numeric_limits<std::int32_t>::max() : kEarlierClamp;
  // A symbol may have several ticks, so moves come last. These are the prices that they start from.
  std::vector<Tick> starts;
  starts.reserve(ticks.size());
  std::vector<Tick> unlisted;
  std::vector<Resumption> resumed;
  for (const Tick& tick : ticks) {
    if (!has(tick.symbol)) [[unlikely]] {
      unlisted.push_back(tick);
      continue;
    }
    Listing& listing = listings_[position(tick.symbol)];
    if (listing.seen != version && listing.tick.time_ns >= recent_ns) {
      starts.push_back({tick.symbol, tick.turn, listing.tick.time_ns, listing.tick.price});
    } else if (listing.seen != version) {
      resumed.push_back({tick.symbol, tick.turn, listing.tick});
    }
    listing.take(tick, version);
  }
  std::ranges::sort(unlisted, {}, &Tick::turn);
  for (const Tick& tick : unlisted) {
    if (!has(tick.symbol)) resumed.push_back({tick.symbol, tick.turn});
    list(tick.symbol).take(tick, version);
  }
  std::ranges::stable_sort(resumed, {}, &Resumption::turn);

  std::vector<Move> moves(starts.size());
  std::size_t moved = 0;
  const std::int64_t split_ns = splits.newest_before(version);
  for (const Tick& start : starts) {
    const Tick& end = listings_[position(start.symbol)].tick;
    const std::int64_t from = start.time_ns >= split_ns
                                  ? start.price
                                  : splits.restate(symbols.name(start.symbol), start, end);
    const std::int32_t value = std::clamp(step_return(from, end.price), -bound, bound);
    // Whether a price has moved cannot be predicted, so this does without a branch.
    moves[moved] = {end.symbol, value, start.turn};
    moved += value != 0 ? 1 : 0;
  }
  moves.resize(moved);
  return {std::move(moves), std::move(resumed)};
}

Version Listings::aged_to(Version version, const wire::Settings& settings) const {
  if (!settings.skips_shut_days() || settings.step_s() != wire::kDailyStepS || listings_.empty()) {
    return version;
  }
  const Version last_open = std::ranges::max(listings_, {}, &Listing::seen).seen;
  return std::min(version, last_open + wire::step_of(settings));
}

void Listings::mark_all_seen(Version version) {
  for (Listing& listing : listings_) listing.seen = version;
}

std::vector<Tick> Listings::delist(Version version, const wire::Settings& settings,
                                   const Universe& universe, const SymbolTable& symbols) {
  // One with a price is kept for longer than returns need, so that a thinly quoted instrument does
  // not come and go between its quotes.
  const std::chrono::seconds step = wire::step_of(settings);
  version = aged_to(version, settings);
  const Version priceless_due = version - settings.max_gap() * step;
  const Version priced_due = std::min(priceless_due, version - wire::reach(settings) * step);
  std::vector<Tick> gone;
  for (const auto& [tick, seen] : listings_) {
    if (seen <= (tick.price == 0 ? priceless_due : priced_due) &&
        universe.activity().moves(tick.symbol) == 0) {
      gone.push_back(tick);
    }
  }
  remove(gone);
  const std::vector<Tick> early = surplus(universe, symbols);
  remove(early);
  gone.insert(gone.end(), early.begin(), early.end());
  return gone;
}

/// What must go to keep the bounds: first those that never had a usable quote, and then those that
/// have been silent longest. So a flood of junk pushes out older junk, and not a new listing.
std::vector<Tick> Listings::surplus(const Universe& universe, const SymbolTable& symbols) const {
  std::size_t listed = listings_.size();
  if (listed <= kMaxListed && symbols.bytes() <= kMaxListedBytes) return {};
  std::size_t bytes = 0;
  for (const Listing& listing : listings_) bytes += symbols.name(listing.tick.symbol).size();
  const auto fits = [&] { return listed <= kMaxListed && bytes <= kMaxListedBytes; };
  if (fits()) return {};

  std::vector<Listing> candidates = listings_;
  std::ranges::stable_sort(candidates, {}, [&](const Listing& listing) {
    return std::tuple(listing.tick.price != 0, listing.seen,
                      universe.activity().moves(listing.tick.symbol));
  });
  std::vector<Tick> chosen;
  for (const auto& [tick, seen] : candidates) {
    if (fits()) break;
    if (universe.has_slot(tick.symbol)) continue;
    chosen.push_back(tick);
    --listed;
    bytes -= symbols.name(tick.symbol).size();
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

void Listings::remove(std::span<const Tick> ticks) {
  if (ticks.empty()) return;
  for (const Tick& tick : ticks) position_of_[index(tick.symbol)] = kUnlisted;
  std::erase_if(listings_, [this](const Listing& listing) { return !has(listing.tick.symbol); });
  for (std::uint32_t i = 0; i < listings_.size(); ++i) {
    position_of_[index(listings_[i].tick.symbol)] = i;
  }
}

}  // namespace comove
