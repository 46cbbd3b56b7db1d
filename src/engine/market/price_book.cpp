#include "market/price_book.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "market/seal_arena.hpp"
#include "market/seal_budget.hpp"
#include "market/trail.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Whatever the settings were, an instrument whose price is older has no move within reach.
constexpr std::int64_t kLongestMemorySteps = wire::kMaxWindow + wire::kMaxHorizon + wire::kMaxGap;

}  // namespace

void mark_quiet(wire::Step& step, std::uint32_t slot) {
  std::string& bits = *step.mutable_quiet();
  bits[slot / 8] = static_cast<char>(bits[slot / 8] | 1 << slot % 8);
}

PriceBook::PriceBook(wire::Settings settings) : settings_(std::move(settings)) {}

PriceBook::PriceBook(const wire::BookState& state)
    : settings_(state.settings()),
      symbols_(std::vector(state.symbols().begin(), state.symbols().end())),
      open_(state),
      twin_ranks_(state.twin_ranks()),
      listings_(state),
      universe_(state.universe()),
      hours_(state.hours()),
      past_prices_(state),
      sealed_(to_version(state.sealed().version())),
      trail_from_(to_version(state.trail_from())),
      reassigned_at_(to_version(state.reassigned_at())),
      trail_turn_(state.trail_turn()) {}

void PriceBook::save(wire::BookState& state) const {
  *state.mutable_settings() = settings_;
  state.mutable_symbols()->Reserve(symbols_.size());
  for (const std::string& name : symbols_.names()) state.add_symbols(name);
  state.mutable_sealed()->set_version(count(sealed_));
  listings_.save(state);
  open_.save(state);
  twin_ranks_.save(*state.mutable_twin_ranks());
  universe_.save(*state.mutable_universe());
  hours_.save(*state.mutable_hours());
  past_prices_.save(state);
  state.set_trail_from(count(trail_from_));
  state.set_reassigned_at(count(reassigned_at_));
  state.set_trail_turn(trail_turn_);
}

void PriceBook::set_settings(const wire::Settings& settings) {
  invariant(settings.step_s() == settings_.step_s(), "the step never changes");
  settings_ = settings;
}

void PriceBook::add(std::span<const Quote> quotes, const wire::TwinNumbers& numbers) {
  const std::vector<std::size_t> outranked = twin_ranks_.take(quotes, numbers, settings_, sealed_);
  if (outranked.empty()) return add(quotes);
  // Like any unusable quote, these still count for a version, and displace no price.
  std::vector<Quote> ranked(quotes.begin(), quotes.end());
  for (const std::size_t place : outranked) ranked[place].bid = {};
  add(ranked);
}

std::vector<SymbolId> PriceBook::holders() const {
  if (trail_from_ != Version{}) return {universe_.slots().begin(), universe_.slots().end()};
  std::vector<SymbolId> all;
  for (const Listings::Listing& listing : listings_.all()) all.push_back(listing.tick.symbol);
  return all;
}

std::vector<std::string> PriceBook::slot_names() const {
  std::vector<std::string> names;
  for (const SymbolId holder : holders()) {
    names.push_back(holder == kVacant ? std::string() : symbols_.name(holder));
  }
  return names;
}

wire::Step PriceBook::seal(Version version, std::uint32_t slot_limit, wire::Trail* trail,
                           std::uint32_t format) {
  wire::Step step;
  begin_seal(version, slot_limit, step, format);
  SealArena arena;
  finish_seal(step, trail != nullptr ? *trail : arena.make<wire::Trail>());
  return step;
}

/// A seal of format 2 leaves the hours and the past prices empty, as its checkpoints have them.
void PriceBook::begin_seal(Version version, std::uint32_t slot_limit, wire::Step& step,
                           std::uint32_t format) {
  const bool is_format_2 = format == 2;
  begin_step(version, step);
  step.set_slot_limit(slot_limit);
  if (trail_from_ == Version{}) {
    leave_format_1();
    trail_from_ = version;
  }
  sealed_ = version;

  std::vector<SymbolId>& before = unfinished_.holders_before;
  before.assign(universe_.slots().begin(), universe_.slots().end());
  const auto [moves, resumed] = listings_.update(open_, version, settings_);
  if (!is_format_2) {
    write_gaps(step, resumed);
    step.set_after_hours(hours_.is_after_hours(version, moves, symbols_.names()));
  }
  universe_.advance(step, moves, symbols_.names());
  const std::span<const SymbolId> after = universe_.slots();
  if (after.size() < before.size() || step.reassigned_size() > 0) reassigned_at_ = version;
  const std::vector<SymbolId> quiet = listings_.quiet(version, settings_);
  step.set_no_quotes(quiet.size() == listings_.all().size());
  step.mutable_quiet()->resize((after.size() + 7) / 8);
  for (const SymbolId symbol : quiet) {
    if (universe_.has_slot(symbol)) mark_quiet(step, universe_.slot_of(symbol));
  }
  for (std::uint32_t slot = 0, left = universe_.vacant(); left > 0; ++slot) {
    if (after[slot] != kVacant) continue;
    mark_quiet(step, slot);
    --left;
  }

  std::vector<SymbolId> gone;
  for (const Tick& last : listings_.delist(version, quiet, settings_, universe_, symbols_)) {
    gone.push_back(last.symbol);
    if (last.price != 0 && !is_format_2)
      past_prices_.remember(symbols_.name(last.symbol), last.price);
  }
  universe_.forget(gone);
  step.set_instruments(listings_.all().size());
  // Before format 4, a seal released symbols however full its record was.
  unfinished_.step_bytes.reset();
  if (format >= 4 && has_unlisted()) unfinished_.step_bytes = step.ByteSizeLong();
}

void PriceBook::finish_seal(const wire::Step& step, wire::Trail& trail) {
  const auto& [before, step_bytes] = unfinished_;
  write_trail(trail_turn_, step, before, universe_.slots(), symbols_.names(), trail);
  trail_turn_ = (trail_turn_ + 1) % kTrailSeals;
  const std::size_t taken = step_bytes ? *step_bytes + trail.ByteSizeLong() : 0;
  const std::vector<SymbolId> unneeded =
      find_unneeded(seal_budget::kBookBytes - std::min(taken, seal_budget::kBookBytes));
  add_released(trail, unneeded, symbols_.names());
  symbols_.release(unneeded);
  for (const SymbolId symbol : unneeded) twin_ranks_.forget(symbol);
  listings_.foresee(sealed_ + wire::step_of(settings_), settings_);
}

wire::Step PriceBook::seal_format_1(Version version) {
  invariant(trail_from_ == Version{}, "no seal of format 1 follows a later one");
  wire::Step step;
  begin_step(version, step);
  sealed_ = version;
  const std::size_t known = listings_.all().size();
  const std::span<const Move> moves = listings_.update(open_, version, settings_).moves;
  const std::vector<SymbolId> slots = holders();
  for (const SymbolId symbol : std::span{slots}.subspan(known)) {
    step.add_new_symbols(symbols_.name(symbol));
  }
  step.mutable_returns()->Resize(slots.size(), 0);
  for (const Move& move : moves) step.set_returns(listings_.position(move.symbol), move.value);
  step.mutable_quiet()->resize((slots.size() + 7) / 8);
  for (const SymbolId symbol : listings_.quiet(version, settings_)) {
    mark_quiet(step, listings_.position(symbol));
  }
  return step;
}

void PriceBook::write_gaps(wire::Step& step, std::span<const Listings::Resumption> resumed) {
  std::size_t bytes = 0;
  for (const auto& [symbol, turn, price_before] : resumed) {
    const std::int64_t to = listings_.all()[listings_.position(symbol)].tick.price;
    if (to == 0) continue;
    const std::string& name = symbols_.name(symbol);
    const std::int64_t from = price_before != 0 ? price_before : past_prices_.take(name);
    const std::int32_t gap = from != 0 ? step_return(from, to) : 0;
    if (gap == 0) continue;
    if (bytes >= seal_budget::kGapBytes) {
      step.set_gaps_left_out(step.gaps_left_out() + 1);
      continue;
    }
    step.add_gap_symbols(name);
    step.add_gap_returns(gap);
    bytes += name.size() + seal_budget::kBytesPerReturn;
  }
}

void PriceBook::begin_step(Version version, wire::Step& step) const {
  invariant(version > sealed_ && version <= first_open().value_or(version),
            "versions are sealed in order, and only empty ones are skipped");
  step.set_version(count(version));
  step.set_previous(count(sealed_));
  *step.mutable_settings() = settings_;
}

/// A replica may have come here from a checkpoint of format 1, which has only the prices. So every
/// replica starts from those alone, and assumes the most of what they leave open.
void PriceBook::leave_format_1() {
  const Version oldest = sealed_ - kLongestMemorySteps * wire::step_of(settings_);
  std::vector<SymbolId> busy;
  for (const auto& [tick, seen] : listings_.all()) {
    if (std::chrono::floor<std::chrono::seconds>(to_time(tick.time_ns)) >= oldest) {
      busy.push_back(tick.symbol);
    }
  }
  universe_ = Universe(sealed_, settings_, holders(), busy);
  listings_.mark_all_seen(sealed_);
}

/// The symbols that are not listed, and have no quote in an open window either: about as many as
/// a trail can name in `room` bytes.
std::vector<SymbolId> PriceBook::find_unneeded(std::size_t room) const {
  std::vector<SymbolId> found;
  if (!has_unlisted()) return found;
  room = std::min(room, seal_budget::kReleasedBytes);
  std::size_t bytes = 0;
  for (std::uint32_t i = 0; i < symbols_.size() && bytes < room; ++i) {
    const SymbolId symbol{i};
    if (listings_.has(symbol) || symbols_.name(symbol).empty() || open_.holds(symbol)) continue;
    found.push_back(symbol);
    bytes += symbols_.name(symbol).size() + seal_budget::kBytesPerPlace;
  }
  return found;
}

}  // namespace comove
