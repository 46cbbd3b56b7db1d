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

/// Ticks that a later window has displaced come in no order of their symbols.
void prefetch(const Listings& listings, std::span<const Tick> ticks, std::size_t now) {
  constexpr std::size_t kLookAhead = 24;
  if (now + kLookAhead >= ticks.size()) return;
  const SymbolId symbol = ticks[now + kLookAhead].symbol;
  if (listings.has(symbol)) __builtin_prefetch(&listings.all()[listings.position(symbol)]);
}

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

Listings::Update::Update(Listings& listings, Version version, const wire::Settings& settings,
                         const Splits& splits, const SymbolTable& symbols)
    : listings_(listings),
      version_(version),
      settings_(settings),
      splits_(splits),
      symbols_(symbols),
      recent_ns_(recent_from_ns(listings.aged_to(version, settings), settings)),
      split_ns_(splits.newest_before(version)) {
  changes_.moves.reserve(listings.all().size());
}

void Listings::Update::take(std::span<const Tick> ticks, bool are_last) {
  const std::size_t earlier = starts_.size();
  starts_.resize(earlier + ticks.size());
  Tick* start = starts_.data() + earlier;
  const Version version = version_;
  const std::int64_t recent_ns = recent_ns_;
  for (std::size_t i = 0; i < ticks.size(); ++i) {
    if (!are_last) prefetch(listings_, ticks, i);
    const Tick& tick = ticks[i];
    if (!listings_.has(tick.symbol)) [[unlikely]] {
      unlisted_.push_back(tick);
      continue;
    }
    Listing& listing = listings_.listings_[listings_.position(tick.symbol)];
    if (listing.seen != version && listing.tick.time_ns >= recent_ns) {
      *start++ = {tick.symbol, tick.turn, listing.tick.time_ns, listing.tick.price};
    } else if (listing.seen != version) {
      changes_.resumed.push_back({tick.symbol, tick.turn, listing.tick});
    }
    listing.take(tick, version);
  }
  starts_.resize(start - starts_.data());
  if (!are_last) return;
  make_moves(std::span(starts_).subspan(earlier));
  starts_.resize(earlier);
}

void Listings::Update::make_moves(std::span<const Tick> starts) {
  const std::int32_t bound =
      settings_.whole_returns() ? std::numeric_limits<std::int32_t>::max() : kEarlierClamp;
  std::vector<Move>& moves = changes_.moves;
  const std::size_t earlier = moves.size();
  moves.resize(earlier + starts.size());
  Move* move = moves.data() + earlier;
  for (std::size_t i = 0; i < starts.size(); ++i) {
    prefetch(listings_, starts, i);
    const Tick& start = starts[i];
    const Tick& end = listings_.all()[listings_.position(start.symbol)].tick;
    const std::int64_t from = start.time_ns >= split_ns_
                                  ? start.price
                                  : splits_.restate(symbols_.name(start.symbol), start, end);
    const std::int32_t value = std::clamp(step_return(from, end.price), -bound, bound);
    // Whether a price has moved cannot be predicted, so this does without a branch.
    *move = {end.symbol, value, start.turn};
    move += value != 0 ? 1 : 0;
  }
  moves.resize(move - moves.data());
}

Listings::Changes Listings::Update::finish() && {
  make_moves(starts_);
  std::ranges::sort(unlisted_, {}, &Tick::turn);
  for (const Tick& tick : unlisted_) {
    if (!listings_.has(tick.symbol)) changes_.resumed.push_back({tick.symbol, tick.turn});
    listings_.list(tick.symbol).take(tick, version_);
  }
  std::ranges::stable_sort(changes_.resumed, {}, &Resumption::turn);
  listings_.find_stale(version_, settings_);
  return std::move(changes_);
}

void Listings::find_stale(Version version, const wire::Settings& settings) {
  const std::int64_t recent_ns = recent_from_ns(version, settings);
  const Version unseen_since = version - settings.max_gap() * wire::step_of(settings);
  stale_.clear();
  for (std::uint32_t position = 0; const auto& [tick, seen] : listings_) {
    if (tick.time_ns < recent_ns || seen <= unseen_since) stale_.push_back(position);
    ++position;
  }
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
  for (const auto& [tick, seen] : stale()) {
    if (seen <= (tick.price == 0 ? priceless_due : priced_due) &&
        universe.activity().moves(tick.symbol) == 0) {
      gone.push_back(tick);
    }
  }
  stale_.clear();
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
