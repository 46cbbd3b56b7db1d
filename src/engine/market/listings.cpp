#include "market/listings.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "market/step_returns.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Release 0.2.0 stored no return beyond 10%, and its logs replay as they were sealed.
constexpr std::int32_t kEarlierClamp = 1'000'000;

/// The time of the oldest tick that is recent enough to start a return at `version`.
std::int64_t recent_from_ns(Version version, const wire::Settings& settings) {
  const Version from = version - settings.max_gap() * wire::step_of(settings);
  // Nanoseconds reach only some 292 years from 1970. The lower bound still leaves out Tick::kNever.
  constexpr std::int64_t kFurthest = std::numeric_limits<std::int64_t>::max() / 1'000'000'000;
  return count(UnixNanos{to_version(std::clamp(count(from), -kFurthest, kFurthest))});
}

/// Lists the returns that are not 0, at most `bound` in size. They are worked out a block at a
/// time.
class MoveList {
 public:
  MoveList(std::size_t most, std::int32_t bound) : bound_(bound) {
    // It is kept, which spares zeroing it.
    thread_local std::vector<Move> room;
    if (room.size() < most) room.resize(most);
    first_ = block_ = room.data();
  }

  void add(const Tick& end, std::int64_t from, std::uint32_t turn) {
    block_[waiting_].symbol = end.symbol;
    block_[waiting_].turn = turn;
    pairs_.from[waiting_] = from;
    pairs_.to[waiting_] = end.price;
    if (++waiting_ == StepReturns::kMost) finish();
  }

  std::span<const Move> finish() {
    const std::span<const Move> block{block_, std::exchange(waiting_, 0)};
    pairs_.find(block.size());
    // Whether a price has moved cannot be predicted, so this does without a branch.
    Move* next = block_;
    for (std::size_t i = 0; i < block.size(); ++i) {
      const std::int32_t value = std::min(std::max(pairs_.returns[i], -bound_), bound_);
      *next = {block[i].symbol, value, block[i].turn};
      next += value != 0 ? 1 : 0;
    }
    block_ = next;
    return {first_, block_};
  }

 private:
  std::int32_t bound_;
  Move* first_;
  Move* block_;
  std::size_t waiting_ = 0;
  StepReturns pairs_;
};

}  // namespace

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

Listings::Changes Listings::update(OpenWindows& open, Version version,
                                   const wire::Settings& settings) {
  const std::int64_t recent_ns = recent_from_ns(aged_to(version, settings), settings);
  const std::int32_t bound =
      settings.whole_returns() ? std::numeric_limits<std::int32_t>::max() : kEarlierClamp;
  MoveList moves(listings_.size(), bound);
  // The prices that symbols with further ticks to come start from.
  std::vector<Tick> starts;
  std::vector<Tick> unlisted;
  std::vector<Resumption> resumed;
  open.take(version, [&, listings = listings_.data(), positions = std::span{position_of_}, version,
                      recent_ns](const Tick tick, auto is_last) {
    if (index(tick.symbol) >= positions.size() || positions[index(tick.symbol)] == kUnlisted)
        [[unlikely]] {
      return unlisted.push_back({tick.symbol, tick.turn, tick.time_ns, tick.price});
    }
    Listing& listing = listings[positions[index(tick.symbol)]];
    const bool is_first = listing.seen != version;
    const bool is_recent = listing.tick.time_ns >= recent_ns;
    const std::int64_t price_before = listing.tick.price;
    listing.take(tick, version);
    if (!is_first) return;
    if (!is_recent) [[unlikely]] {
      resumed.push_back({tick.symbol, tick.turn, price_before});
    } else if (is_last) {
      moves.add(listing.tick, price_before, tick.turn);
    } else {
      starts.push_back({.symbol = tick.symbol, .turn = tick.turn, .price = price_before});
    }
  });
  for (const Tick& start : starts) {
    moves.add(listings_[position(start.symbol)].tick, start.price, start.turn);
  }
  std::ranges::sort(unlisted, {}, &Tick::turn);
  for (const Tick& tick : unlisted) {
    if (!has(tick.symbol)) resumed.push_back({tick.symbol, tick.turn});
    list(tick.symbol).take(tick, version);
  }
  std::ranges::stable_sort(resumed, {}, &Resumption::turn);
  return {moves.finish(), std::move(resumed)};
}

std::vector<SymbolId> Listings::quiet(Version version, const wire::Settings& settings) const {
  const std::int64_t recent_ns = recent_from_ns(version, settings);
  const auto is_quiet = [recent_ns](const Listing& each) { return each.tick.time_ns < recent_ns; };
  std::vector<SymbolId> found;
  auto next = listings_.begin();
  if (recent_ns <= foresight_.recent_ns) {
    std::ranges::copy_if(foresight_.stale, std::back_inserter(found),
                         [&](SymbolId symbol) { return is_quiet(listings_[position(symbol)]); });
    next += foresight_.listed;
  }
  for (; (next = std::find_if(next, listings_.end(), is_quiet)) != listings_.end(); ++next) {
    found.push_back(next->tick.symbol);
  }
  return found;
}

void Listings::foresee(Version version, const wire::Settings& settings) {
  foresight_ = {listings_.size(), recent_from_ns(version, settings), quiet(version, settings)};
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

std::vector<Tick> Listings::delist(Version version, std::span<const SymbolId> quiet,
                                   const wire::Settings& settings, const Universe& universe,
                                   const SymbolTable& symbols) {
  // One with a price is kept for longer than returns need, so that a thinly quoted instrument does
  // not come and go between its quotes.
  const std::chrono::seconds step = wire::step_of(settings);
  version = aged_to(version, settings);
  const Version priceless_due = version - settings.max_gap() * step;
  const Version priced_due = std::min(priceless_due, version - wire::reach(settings) * step);
  std::vector<Tick> gone;
  for (const SymbolId symbol : quiet) {
    const auto& [tick, seen] = listings_[position(symbol)];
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
  foresight_ = {};
  for (const Tick& tick : ticks) position_of_[index(tick.symbol)] = kUnlisted;
  std::erase_if(listings_, [this](const Listing& listing) { return !has(listing.tick.symbol); });
  for (std::uint32_t i = 0; i < listings_.size(); ++i) {
    position_of_[index(listings_[i].tick.symbol)] = i;
  }
}

}  // namespace comove
