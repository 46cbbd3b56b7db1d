#include "market/price_table.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/error.hpp"
#include "market/trail.hpp"
#include "wire/rules.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr std::size_t kTrailBytesPerSymbol = 5;
constexpr std::size_t kBytesPerGap = 7;

constexpr std::uint32_t kFirstFormatWithPastTimes = 4;
constexpr std::uint32_t kFirstFormatWithQuietTurns = 4;

}  // namespace

void mark_quiet(wire::Step& step, std::uint32_t slot) {
  std::string& bits = *step.mutable_quiet();
  bits[slot / 8] = static_cast<char>(bits[slot / 8] | 1 << slot % 8);
}

PriceTable::PriceTable(wire::Settings settings)
    : settings_(std::move(settings)), spreads_(settings_.max_spread_e4()) {}

PriceTable::PriceTable(const wire::BookState& state)
    : settings_(state.settings()),
      spreads_(state),
      symbols_(std::vector(state.symbols().begin(), state.symbols().end())),
      open_(state),
      twin_ranks_(state.twin_ranks()),
      listings_(state),
      universe_(state.universe()),
      hours_(state.hours()),
      past_prices_(state),
      splits_(state.splits()),
      sealed_(to_version(state.sealed().version())),
      trail_from_(to_version(state.trail_from())),
      reassigned_at_(to_version(state.reassigned_at())),
      trail_turn_(state.trail_turn()) {}

void PriceTable::save(wire::BookState& state) const {
  *state.mutable_settings() = settings_;
  state.mutable_symbols()->Reserve(symbols_.size());
  for (const std::string& name : symbols_.names()) state.add_symbols(name);
  state.mutable_sealed()->set_version(count(sealed_));
  spreads_.save(state);
  listings_.save(state);
  open_.save(state);
  twin_ranks_.save(*state.mutable_twin_ranks());
  universe_.save(*state.mutable_universe());
  hours_.save(*state.mutable_hours());
  past_prices_.save(state);
  splits_.save(*state.mutable_splits());
  state.set_trail_from(count(trail_from_));
  state.set_reassigned_at(count(reassigned_at_));
  state.set_trail_turn(trail_turn_);
}

void PriceTable::set_settings(const wire::Settings& settings, Version spread_after) {
  invariant(settings.step_s() == settings_.step_s(), "the step never changes");
  settings_ = settings;
  spreads_.change(settings.max_spread_e4(), spread_after);
  spreads_.forget_until(sealed_);
}

void PriceTable::add(std::span<const Quote> quotes, const wire::TwinNumbers& numbers) {
  const std::vector<std::size_t> outranked =
      twin_ranks_.take(quotes, numbers, settings_, spreads_, sealed_);
  if (outranked.empty()) return add(quotes);
  // Like any unusable quote, these still count for a version, and displace no price.
  std::vector<Quote> ranked(quotes.begin(), quotes.end());
  for (const std::size_t place : outranked) ranked[place].bid = {};
  add(ranked);
}

void PriceTable::add(const wire::Split& split) {
  if (!splits_.has(split) && !is_late(split) && !splits_.is_full()) splits_.put(split);
}

bool PriceTable::is_late(const wire::Split& split) const {
  // One that has counted cannot move to a later time, where it would count again.
  const wire::Split* known = splits_.find(split);
  const bool counts = known != nullptr && known->shares() != known->per();
  return price_time_ns(split.symbol()) >=
         std::min(split.time_ns(), counts ? known->time_ns() : split.time_ns());
}

std::int64_t PriceTable::price_time_ns(std::string_view symbol) const {
  const std::optional<SymbolId> id = symbols_.find(symbol);
  if (id && listings_.has(*id)) {
    const Tick& last = listings_.all()[listings_.position(*id)].tick;
    if (last.price != 0) return last.time_ns;
  }
  return past_prices_.find(symbol).time_ns;
}

std::uint32_t PriceTable::count_quoted() const {
  constexpr std::uint32_t kSteps = 300;
  const std::uint32_t more = kSteps - std::min(kSteps, settings_.max_gap());
  const std::int64_t from_ns = recent_from_ns(sealed_ - more * wire::step_of(settings_), settings_);
  const auto is_quoted = [from_ns](const Listings::Listing& listing) {
    return listing.tick.price != 0 && listing.tick.time_ns >= from_ns;
  };
  return std::ranges::count_if(listings_.all(), is_quoted) + past_prices_.count_since(from_ns);
}

std::vector<wire::Split> PriceTable::splits_due(Version version) const {
  std::vector<wire::Split> due;
  const std::int64_t split_ns = splits_.newest_before(version);
  if (split_ns == Tick::kNever) return due;
  for (const Tick& tick : open_.peek(version)) {
    if (listings_.has(tick.symbol) &&
        listings_.all()[listings_.position(tick.symbol)].tick.time_ns >= split_ns) {
      continue;
    }
    const std::string& name = symbols_.name(tick.symbol);
    std::ranges::move(splits_.between(name, price_time_ns(name), tick.time_ns),
                      std::back_inserter(due));
  }
  return due;
}

std::size_t PriceTable::open_bytes() const {
  constexpr std::size_t kPrice = 20;
  constexpr std::size_t kWindow = 24;
  constexpr std::size_t kRank = 28;
  static_assert(kPrice + kWindow + kRank == kMostOpenBytesPerQuote);
  return open_.size() * kPrice + open_.windows() * kWindow + twin_ranks_.size() * kRank;
}

std::vector<SymbolId> PriceTable::holders() const {
  if (trail_from_ != Version{}) return {universe_.slots().begin(), universe_.slots().end()};
  std::vector<SymbolId> all;
  for (const Listings::Listing& listing : listings_.all()) all.push_back(listing.tick.symbol);
  return all;
}

std::vector<std::string> PriceTable::slot_names() const {
  std::vector<std::string> names;
  for (const SymbolId holder : holders()) {
    names.push_back(holder == kVacant ? std::string() : symbols_.name(holder));
  }
  return names;
}

bool PriceTable::write_quiet(wire::Step& step, const auto& slot_of) const {
  step.mutable_quiet()->resize((step.returns_size() + 7) / 8);
  const std::int64_t recent_ns = recent_from_ns(sealed_, settings_);
  std::size_t quiet = 0;
  for (const auto& [tick, seen] : listings_.stale()) {
    if (tick.time_ns >= recent_ns) continue;
    ++quiet;
    if (const std::uint32_t slot = slot_of(tick.symbol); slot != Universe::kNoSlot) {
      mark_quiet(step, slot);
    }
  }
  return quiet == listings_.all().size();
}

void PriceTable::write_quiet_turns(wire::Step& step,
                                   std::span<const Listings::Resumption> resumed) const {
  const std::int64_t recent_ns = recent_from_ns(sealed_, settings_);
  const std::int64_t was_recent_ns = recent_from_ns(to_version(step.previous()), settings_);
  wire::Step::QuietTurns& turns = *step.mutable_quiet_turns();
  std::size_t bytes = 0;
  const auto note = [&](SymbolId symbol, auto& names) {
    if (bytes > kMaxQuietTurnBytes || universe_.has_slot(symbol)) return;
    bytes += (*names.Add() = symbols_.name(symbol)).size() + 2;
  };
  for (const auto& [tick, seen] : listings_.stale()) {
    if (was_recent_ns <= tick.time_ns && tick.time_ns < recent_ns) {
      note(tick.symbol, *turns.mutable_fell());
    }
  }
  for (const Listings::Resumption& each : resumed) {
    if (listings_.all()[listings_.position(each.symbol)].tick.time_ns >= recent_ns) {
      note(each.symbol, *turns.mutable_woke());
    }
  }
  if (bytes > kMaxQuietTurnBytes) step.clear_quiet_turns();
}

wire::Step PriceTable::seal(Version version, std::uint32_t slot_limit, wire::Trail* trail) {
  return seal(version, slot_limit, trail, kFirstFormatWithPastTimes);
}

/// A seal of format 2 leaves the hours and the past prices empty, as its checkpoints have them.
wire::Step PriceTable::seal(Version version, std::uint32_t slot_limit, wire::Trail* trail,
                            std::uint32_t format) {
  const bool is_format_2 = format == 2;
  wire::Step step = begin_step(version);
  step.set_slot_limit(slot_limit);
  if (trail_from_ == Version{}) {
    leave_format_1();
    trail_from_ = version;
  }
  sealed_ = version;
  spreads_.forget_until(version);

  const std::vector<SymbolId> before = holders();
  const auto [moves, resumed] = take_ticks(version);
  if (!is_format_2) {
    write_gaps(step, resumed);
    step.set_after_hours(hours_.is_after_hours(version, moves, symbols_.names()));
  }
  universe_.advance(step, moves, symbols_.names());
  const std::span<const SymbolId> after = universe_.slots();
  if (after.size() < before.size() || step.reassigned_size() > 0) reassigned_at_ = version;
  step.set_no_quotes(
      write_quiet(step, [this](SymbolId symbol) { return universe_.slot_of(symbol); }));
  for (std::uint32_t slot = 0; slot < after.size(); ++slot) {
    if (after[slot] == kVacant) mark_quiet(step, slot);
  }
  if (format >= kFirstFormatWithQuietTurns) write_quiet_turns(step, resumed);

  std::vector<SymbolId> gone;
  for (const Tick& last : listings_.delist(version, settings_, universe_, symbols_)) {
    gone.push_back(last.symbol);
    if (last.price == 0 || is_format_2) continue;
    const std::int64_t time_ns = format < kFirstFormatWithPastTimes ? Tick::kNever : last.time_ns;
    past_prices_.remember(symbols_.name(last.symbol), {last.price, time_ns});
  }
  universe_.forget(gone);
  step.set_instruments(listings_.all().size());
  const std::vector<SymbolId> unneeded = find_unneeded();
  if (trail != nullptr) *trail = make_trail(trail_turn_, before, after, unneeded, symbols_.names());
  trail_turn_ = (trail_turn_ + 1) % kTrailSeals;
  symbols_.release(unneeded);
  for (const SymbolId symbol : unneeded) twin_ranks_.forget(symbol);
  // The count of open prices must not decide this, since a book that was loaded may have fewer.
  if (twin_ranks_.size() > 2 * symbols_.size()) twin_ranks_.prune(sealed_);
  return step;
}

/// A quote that is older than a forgotten instrument's price lists it again at that price.
Listings::Changes PriceTable::take_ticks(Version version) {
  Listings::Update update(listings_, version, settings_, splits_, symbols_);
  open_.take(version, [&](std::span<Tick> ticks, bool are_last) {
    for (Tick& tick : ticks) {
      // No forgotten price is as new as a quote that is in time.
      if (tick.time_ns >= past_prices_.newest_ns() || tick.price == 0) [[likely]]
        continue;
      const PastPrices::Past past = past_prices_.find(symbols_.name(tick.symbol));
      if (past.time_ns <= tick.time_ns) continue;
      tick.price = past.price;
      tick.time_ns = past.time_ns;
    }
    update.take(ticks, are_last);
  });
  return std::move(update).finish();
}

void PriceTable::write_gaps(wire::Step& step, std::span<const Listings::Resumption> resumed) {
  std::size_t bytes = 0;
  for (auto [symbol, turn, from] : resumed) {
    const Tick& to = listings_.all()[listings_.position(symbol)].tick;
    if (to.price == 0) continue;
    const std::string& name = symbols_.name(symbol);
    if (from.price == 0) {
      const PastPrices::Past past = past_prices_.take(name);
      from = {.time_ns = past.time_ns, .price = past.price};
    }
    if (from.price == 0) continue;
    const std::int32_t gap = step_return(splits_.restate(name, from, to), to.price);
    if (gap == 0) continue;
    if (bytes >= kMaxGapBytes) {
      step.set_gaps_left_out(step.gaps_left_out() + 1);
      continue;
    }
    step.add_gap_symbols(name);
    step.add_gap_returns(gap);
    bytes += name.size() + kBytesPerGap;
  }
}

wire::Step PriceTable::begin_step(Version version) const {
  invariant(version > sealed_ && version <= first_open().value_or(version),
            "versions are sealed in order, and only empty ones are skipped");
  wire::Step step;
  step.set_version(count(version));
  step.set_previous(count(sealed_));
  step.set_rules(wire::kRules);
  *step.mutable_settings() = settings_;
  step.mutable_settings()->set_max_spread_e4(spreads_.at(version));
  return step;
}

/// The symbols that are not listed, and have no quote in an open window either.
std::vector<SymbolId> PriceTable::find_unneeded() const {
  std::vector<SymbolId> found;
  if (symbols_.in_use() == listings_.all().size()) return found;
  std::size_t bytes = 0;
  for (std::uint32_t i = 0; i < symbols_.size() && bytes < kMaxReleasedBytes; ++i) {
    const SymbolId symbol{i};
    if (listings_.has(symbol) || symbols_.name(symbol).empty() || open_.holds(symbol)) continue;
    found.push_back(symbol);
    bytes += symbols_.name(symbol).size() + kTrailBytesPerSymbol;
  }
  return found;
}

}  // namespace comove
