#include "universe/activity.hpp"

#include <algorithm>
#include <utility>

#include "wire/settings.hpp"

namespace comove {

Activity::Activity(const wire::UniverseState& state)
    : tick_(state.tick()),
      period_start_(state.period_start()),
      reach_(state.reach()),
      trading_time_(state.trading_time()) {
  std::int64_t version = 0;
  for (const std::int64_t delta : state.place_deltas()) {
    places_.push_back(to_version(version += delta));
  }
  for (int i = 0; i < state.symbol_size(); ++i) {
    Counter& moves = counter(SymbolId{state.symbol(i)});
    moves.now = state.moves_now(i);
    moves.before = state.moves_before(i);
    moves.last = tick_ - state.idle_ticks(i);
  }
}

void Activity::save(wire::UniverseState& state) const {
  state.set_tick(tick_);
  state.set_period_start(period_start_);
  state.set_reach(reach_);
  state.set_trading_time(trading_time_);
  Version before;
  for (const Version place : places_) {
    state.add_place_deltas((place - std::exchange(before, place)).count());
  }
  for (auto* column : {state.mutable_symbol(), state.mutable_moves_now(),
                       state.mutable_moves_before(), state.mutable_idle_ticks()}) {
    column->Reserve(movers_.size());
  }
  for (const SymbolId symbol : movers_) {
    const Counter& moves = counters_[index(symbol)];
    state.add_symbol(index(symbol));
    state.add_moves_now(moves.now);
    state.add_moves_before(moves.before);
    state.add_idle_ticks(idle_ticks(moves));
  }
}

void Activity::start_after(Version last, const wire::Settings& settings) {
  reach_ = wire::reach(settings);
  trading_time_ = settings.trading_time();
  for (std::uint32_t back = 0; back < reach_; ++back) {
    places_.push_front(last - back * wire::step_of(settings));
  }
}

void Activity::assume_busy(SymbolId symbol) {
  Counter& moves = counter(symbol);
  moves.before = reach_;
  moves.last = tick_;
}

void Activity::advance(const wire::Step& step, std::span<const Move> moves) {
  if (wire::is_passed_over(step)) moves = {};
  take_places(step, !moves.empty());
  age_counters();
  std::vector<Move> first_moves;
  for (const Move& move : moves) {
    if (this->moves(move.symbol) == 0) [[unlikely]] {
      first_moves.push_back(move);
    } else {
      counters_[index(move.symbol)].add_move(tick_);
    }
  }
  sort_by_turn(first_moves);
  for (const Move& move : first_moves) counter(move.symbol).add_move(tick_);
}

/// Starts a new period if it is due, and drops the counts that have gone out of reach.
void Activity::age_counters() {
  const bool period_ends = tick_ - period_start_ >= reach_;
  if (period_ends) period_start_ = tick_;
  const std::size_t places = places_.size();
  std::size_t still_moving = 0;
  for (Counter& counted : counters_) {
    if (period_ends) counted.before = std::exchange(counted.now, 0);
    if (idle_ticks(counted) >= places) counted = {};
    still_moving += counted.total() > 0 ? 1 : 0;
  }
  if (still_moving < movers_.size()) drop_idle_movers();
}

void Activity::take_places(const wire::Step& step, bool has_moves) {
  const wire::Settings& settings = step.settings();
  const std::uint32_t reach = wire::reach(settings);
  // What lay beyond the old reach is gone, also if the new one is longer.
  const std::uint32_t kept = reach_ == 0 ? reach : std::min(reach_, reach);
  reach_ = reach;
  // Switching trading time on or off starts the windows afresh.
  const bool starts = trading_time_ != settings.trading_time() || step.previous() == 0;
  trading_time_ = settings.trading_time();
  if (starts) places_.clear();

  std::int64_t ticks = has_moves ? 1 : 0;
  if (!settings.trading_time()) {
    const std::int64_t versions = (step.version() - step.previous()) / settings.step_s();
    ticks = starts ? 1 : std::min<std::int64_t>(versions, kept);
  }
  tick_ += ticks;
  while (ticks-- > 0) {
    places_.push_back(to_version(step.version()) - ticks * wire::step_of(settings));
  }
  while (places_.size() > kept) places_.pop_front();
}

Activity::Counter& Activity::counter(SymbolId symbol) {
  if (index(symbol) >= counters_.size()) counters_.resize(index(symbol) + 1);
  Counter& found = counters_[index(symbol)];
  if (found.total() == 0) movers_.push_back(symbol);
  return found;
}

void Activity::forget(std::span<const SymbolId> symbols) {
  if (symbols.empty()) return;
  for (const SymbolId symbol : symbols) {
    if (index(symbol) < counters_.size()) counters_[index(symbol)] = {};
  }
  drop_idle_movers();
}

void Activity::drop_idle_movers() {
  std::erase_if(movers_, [this](SymbolId symbol) { return moves(symbol) == 0; });
}

}  // namespace comove
