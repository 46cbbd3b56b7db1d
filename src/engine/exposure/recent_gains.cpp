#include "exposure/recent_gains.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "usual/past.hpp"

namespace comove::risk {
namespace {

/// Adds the sum of the instrument's changes in those steps, times the position's value.
void add_gain(const Position& position, std::span<const MovesPtr> steps, bool with_gaps,
              absl::flat_hash_map<std::uint64_t, RecentGains::Name>& names) {
  const Numbering* numbering = nullptr;
  std::uint32_t number = 0;
  std::string_view symbol;
  std::int64_t sum = 0;
  for (const MovesPtr& moves : steps) {
    if (std::exchange(numbering, moves->numbering.get()) != moves->numbering.get()) {
      number = numbering->of(position.key);
      if (number != 0) symbol = numbering->symbols[number];
    }
    const Change change = moves->changes[number];
    sum += change.size() - (with_gaps ? 0 : change.gap());
  }
  if (sum == 0) return;
  names.try_emplace(position.key, RecentGains::Name{position.key, symbol}).first->second.gain +=
      kReturnUnit * position.value * static_cast<double>(sum);
}

double value_in(const Positions& positions, std::uint64_t key) {
  double sum = 0;
  for (const Position& it : std::ranges::equal_range(positions, key, {}, &Position::key)) {
    sum += it.value;
  }
  return sum;
}

}  // namespace

bool RecentGains::has(const ReturnHistory& history, const Need& need) const {
  if (!history_ || need.after < since_ || at_ < need.after || at_ > history.version()) return false;
  // The steps of a book that has not traded in them can be weighed anew.
  return is_weighed(history, need) ||
         std::ranges::all_of(steps_, [](const Step& step) { return step.changes.empty(); });
}

bool RecentGains::is_weighed(const ReturnHistory& history, const Need& need) const {
  return has_deviations_ ? history.past() == history_->past() : !need.deviations;
}

std::optional<Version> RecentGains::past_needed(const ReturnHistory& history,
                                                const Need& need) const {
  if (!has(history, need)) return need.after;
  return history.moves_after(at_).size() > 1 ? std::optional{at_} : std::nullopt;
}

void RecentGains::follow(const HistoryPtr& history, const Need& need, const PositionsPtr& positions,
                         const BookPast* past) {
  if (!has(*history, need)) {
    RecentGains fresh;
    fresh.since_ = fresh.at_ = need.after;
    fresh.span_ = span_;
    fresh.has_deviations_ = has_deviations_ || need.deviations;
    fresh.usual_ = std::move(usual_);
    fresh.window_gains_ = std::move(window_gains_);
    *this = std::move(fresh);
  } else if (!is_weighed(*history, need)) {
    has_deviations_ = true;
    const auto deviation =
        positions_ ? usual_.deviation(history->past(), positions_) : std::nullopt;
    for (Step& step : steps_) step.unit_deviation = deviation.value_or(0);
  }
  history_ = history;
  span_ = std::max(span_, history->version() - need.after);

  PositionsPtr held = past != nullptr ? past->positions : positions;
  std::span<const NewValue> trades = past != nullptr ? past->trades : std::span<const NewValue>{};
  for (const MovesPtr& moves : history->moves_after(at_)) {
    const auto is_due = [&](const NewValue& trade) { return trade.after < moves->version; };
    const std::size_t due = std::ranges::partition_point(trades, is_due) - trades.begin();
    if (moves->version == history->version()) {
      held = positions;
    } else if (due > 0) {
      held = std::make_shared<const Positions>(traded(*held, trades.first(due)));
    }
    trades = trades.subspan(due);
    take(moves, held);
  }
  at_ = history->version();
  since_ = std::max(since_, at_ - span_);
  while (!steps_.empty() && steps_.front().version <= since_) steps_.pop_front();
}

void RecentGains::take(const MovesPtr& moves, const PositionsPtr& positions) {
  Step& step = steps_.emplace_back(Step{moves->version, moves->scale});
  const PositionsPtr former = std::exchange(positions_, positions);
  if (former && former != positions) step.changes = difference(*former, *positions);
  look_up(moves->numbering, !former || !step.changes.empty());
  if (has_deviations_)
    step.unit_deviation = usual_.deviation(history_->past(), positions).value_or(0);
  double gain = 0;
  double of_gaps = 0;
  for (std::size_t i = 0; i < values_.size(); ++i) {
    const Change change = moves->changes[numbers_[i]];
    gain += values_[i] * change.size();
    of_gaps += values_[i] * change.gap();
  }
  step.gain = gain;
  step.of_gaps = of_gaps;
  moves->for_each_undone(*positions, [&](const Position& position, const Undoing&) {
    if (step.undone.empty() || step.undone.back() != position.key)
      step.undone.push_back(position.key);
  });
  std::ranges::sort(step.undone);
  if (!step.undone.empty()) step.moves = moves;
}

void RecentGains::for_each_extra(Version after, bool with_gaps, const Visit& visit) const {
  const std::ranges::subrange steps{std::ranges::upper_bound(steps_, after, {}, &Step::version),
                                    steps_.end()};
  // By key, of those that have an undoing: first their present values, and then those at `after`.
  absl::flat_hash_map<std::uint64_t, double> values;
  for (const Step& step : steps) {
    for (const std::uint64_t key : step.undone) values.try_emplace(key, value_in(*positions_, key));
  }
  if (values.empty()) return;
  for (const Step& step : steps) {
    for (const Position& change : step.changes) {
      if (const auto own = values.find(change.key); own != values.end())
        own->second -= change.value;
    }
  }
  Corrections corrections(after);
  for (const Step& step : steps) {
    for (const Position& change : step.changes) {
      const auto own = values.find(change.key);
      if (own == values.end()) continue;
      const double former = std::exchange(own->second, own->second + change.value);
      corrections.trade(change.key, former, own->second, step.version - 1s);
    }
    for (const std::uint64_t key : step.undone) {
      const Amount extra =
          corrections.undo(key, values.at(key), step.moves->undoings.at(key), step.version);
      visit(step, key, extra.all - (with_gaps ? 0 : extra.gaps));
    }
  }
}

void RecentGains::look_up(const std::shared_ptr<const Numbering>& numbering, bool has_traded) {
  if (!has_traded && numbering == numbering_) return;
  if (has_traded || numbering->lineage != numbering_->lineage) {
    numbers_.assign(positions_->size(), 0);
    values_.resize(positions_->size());
    std::ranges::transform(*positions_, values_.begin(), &Position::value);
  }
  for (std::size_t i = 0; i < numbers_.size(); ++i) {
    if (numbers_[i] == 0) numbers_[i] = numbering->of((*positions_)[i].key);
  }
  numbering_ = numbering;
}

double RecentGains::gain(Version after) const {
  double sum = 0;
  for (auto step = steps_.rbegin(); step != steps_.rend() && step->version > after; ++step) {
    sum += step->gain;
  }
  for_each_extra(after, true, [&](const Step&, std::uint64_t, double extra) { sum += extra; });
  return kReturnUnit * sum;
}

std::optional<RecentGains::Measured> RecentGains::measure(Version after) {
  const std::span<const MovesPtr> moves = history_->moves_after(after);
  if (moves.empty() || history_->scales().back() == 0) return std::nullopt;
  const auto is_traded = [&](std::uint64_t key) { return history_->knows(key); };
  if (moves.back()->days == 0 || !usual_.deviation(history_->past(), positions_) ||
      !usual_.knows_book(is_traded)) {
    return measure_by_window(after);
  }
  double gain = 0;
  double variance = 0;
  for (auto step = steps_.rbegin(); step != steps_.rend() && step->version > after; ++step) {
    const double deviation = step->unit_deviation * step->scale;
    if (deviation > 0) gain += step->gain - step->of_gaps;
    variance += deviation * deviation;
  }
  if (variance == 0) return measure_by_window(after);
  for_each_extra(after, false, [&](const Step& step, std::uint64_t, double extra) {
    if (step.unit_deviation * step.scale > 0) gain += extra;
  });
  return Measured{kReturnUnit * gain, kReturnUnit * std::sqrt(variance),
                  std::min(moves.back()->days, history_->past()->days())};
}

std::optional<RecentGains::Measured> RecentGains::measure_by_window(Version after) {
  const std::span<const double> gains = window_gains_.follow(history_, positions_);
  const std::size_t first = history_->places_until(after);
  std::vector<double> before;
  for (std::size_t place = 0; place < first; ++place) {
    if (history_->scales()[place] > 0) before.push_back(gains[place]);
  }
  const auto own = std::ranges::count_if(history_->scales().subspan(first), std::identity{});
  const double deviation = deviation_of(before).value_or(0) * std::sqrt(static_cast<double>(own));
  if (deviation == 0) return std::nullopt;
  return Measured{gain_in_hours(after), kReturnUnit * deviation};
}

double RecentGains::gain_in_hours(Version after) const {
  double gain = 0;
  for (auto step = steps_.rbegin(); step != steps_.rend() && step->version > after; ++step) {
    gain += step->gain - step->of_gaps;
  }
  for_each_extra(after, false, [&](const Step&, std::uint64_t, double extra) { gain += extra; });
  return kReturnUnit * gain;
}

std::vector<RecentGains::Name> RecentGains::names(Version after, bool with_gaps) const {
  const std::span<const MovesPtr> moves = history_->moves_after(after);
  absl::flat_hash_map<std::uint64_t, Name> by_key;
  for (const Position& position : *positions_) add_gain(position, moves, with_gaps, by_key);
  // What was added later was not held in the steps before.
  for (const Step& step : steps_) {
    const auto earlier = moves.first(
        moves.size() - history_->moves_after(std::max(after, step.version - 1s)).size());
    for (const Position& change : step.changes) {
      add_gain({change.key, -change.value}, earlier, with_gaps, by_key);
    }
  }
  for_each_extra(after, with_gaps, [&](const Step& step, std::uint64_t key, double extra) {
    const Numbering& numbering = *step.moves->numbering;
    const Name name{key, numbering.symbols[numbering.of(key)]};
    by_key.try_emplace(key, name).first->second.gain += kReturnUnit * extra;
  });
  const auto all = std::views::values(by_key);
  return {all.begin(), all.end()};
}

}  // namespace comove::risk
