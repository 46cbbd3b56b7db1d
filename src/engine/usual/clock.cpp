#include "usual/clock.hpp"

#include <algorithm>
#include <cstdlib>
#include <span>

#include "base/error.hpp"
#include "comove/usual.pb.h"
#include "usual/returns.hpp"
#include "usual/runs.hpp"
#include "usual/scale.hpp"

namespace comove::usual {
namespace {

constexpr std::int64_t kHour = 3600;
constexpr std::int64_t kDay = kSecondsInADay;

/// A night is longer than any lunch break, and ends a day only this long after its start. So
/// neither an outage nor a second session makes two days of one.
constexpr std::int64_t kLeastNight = 4 * kHour;
constexpr std::int64_t kLeastDay = 16 * kHour;

/// Two days whose starts are an hour apart, within this, lie on both sides of a change of clocks.
constexpr std::int64_t kStartSlack = 120;

/// A bar with fewer moves says little, and is pooled with its neighbours within this time.
constexpr std::uint64_t kEnoughMoves = 200;
constexpr std::int64_t kWidestPool = 900;

std::int64_t bar_length(const wire::Step& step) {
  return std::max<std::int64_t>(60, step.settings().step_s());
}

/// Bars end at multiples of their length, and a day's first has the index 0.
std::int64_t bar_index(std::int64_t version, std::int64_t start, std::int64_t bar_s) {
  return floor_div(version - 1, bar_s) - floor_div(start - 1, bar_s);
}

void measure(const wire::Step& step, std::uint32_t instruments, wire::Usual& usual) {
  std::uint64_t sum = 0;
  std::uint32_t moves = 0;
  for (const auto* returns : {&step.returns(), &step.unslotted_returns()}) {
    for (const std::int32_t value : std::span(returns->data(), returns->size())) {
      sum += std::abs(clamped(value));
      moves += value != 0 ? 1 : 0;
    }
  }
  if (moves == 0 || step.after_hours()) return;
  usual.set_moves(moves);
  usual.set_size(std::max<std::uint64_t>(1, sum * kSizeUnits / std::max(instruments, moves)));
}

}  // namespace

std::int64_t change_of_clocks(std::int64_t earlier_start, std::int64_t later_start) {
  const std::int64_t later = modulo(later_start - earlier_start + kDay / 2, kDay) - kDay / 2;
  if (std::abs(std::abs(later) - kHour) > kStartSlack) return 0;
  return later > 0 ? kHour : -kHour;
}

Clock::Clock(std::string_view state) {
  wire::ClockState parsed;
  invariant(parsed.ParseFromArray(state.data(), static_cast<int>(state.size())), "a clock parses");
  last_open_ = parsed.last_open();
  for (const wire::ClockState::Day& saved : parsed.days()) {
    Day& day = days_.emplace_back(Day{saved.start()});
    for (int i = 0; i < saved.sizes_size(); ++i) {
      day.bars.push_back({saved.sizes(i), saved.moves(i), saved.steps(i)});
    }
  }
}

std::string Clock::save() const {
  wire::ClockState state;
  state.set_last_open(last_open_);
  for (const Day& day : days_) {
    wire::ClockState::Day& saved = *state.add_days();
    saved.set_start(day.start);
    for (const Bar& bar : day.bars) {
      saved.add_sizes(bar.sizes);
      saved.add_moves(bar.moves);
      saved.add_steps(bar.steps);
    }
  }
  return state.SerializeAsString();
}

std::int64_t Clock::day_of(std::int64_t version) const {
  if (days_.empty()) return version;
  const std::int64_t start = days_.back().start;
  if (version - last_open_ >= kLeastNight && version - start >= kLeastDay) return version;
  return start + (version - start) / kDay * kDay;
}

std::uint64_t Clock::Day::size_at(std::int64_t version, std::int64_t today,
                                  std::int64_t bar_s) const {
  version -= change_of_clocks(start, today);
  // The same time of day, within the 24 hours from the beginning of the first bar.
  const std::int64_t first = floor_div(start - 1, bar_s) * bar_s + 1;
  const std::int64_t at = bar_index(first + modulo(version - first, kDay), start, bar_s);
  const std::int64_t count = std::ssize(bars);
  const std::int64_t widest = kWidestPool / bar_s;
  Bar pool;
  const auto take = [&](std::int64_t index) {
    if (index < 0 || index >= count) return;
    pool.sizes += bars[index].sizes;
    pool.moves += bars[index].moves;
    pool.steps += bars[index].steps;
  };
  take(at);
  for (std::int64_t away = 1; away <= widest && pool.moves < kEnoughMoves; ++away) {
    take(at - away);
    take(at + away);
  }
  return pool.steps == 0 ? 0 : pool.sizes / pool.steps;
}

void Clock::stamp(wire::Step& step, std::uint32_t instruments) const {
  if (step.settings().step_s() > kHour) return;
  wire::Usual usual;
  measure(step, instruments, usual);
  const bool is_open = usual.size() > 0;
  if (!is_open && days_.empty()) return;
  // While the market is closed its time stands still, and so do the figures that go by it.
  const std::int64_t version = is_open ? step.version() : last_open_;
  usual.set_day(is_open ? day_of(version) : days_.back().start);

  const auto end = std::ranges::find(days_, usual.day(), &Day::start);
  std::vector<std::uint64_t> sizes;
  for (auto day = end - std::min<std::ptrdiff_t>(kDays, end - days_.begin()); day != end; ++day) {
    usual.add_past_days(day->start);
    const std::uint64_t size = day->size_at(version, usual.day(), bar_length(step));
    if (size > 0) sizes.push_back(size);
  }
  if (!sizes.empty()) {
    std::ranges::sort(sizes);
    usual.set_usual_size((sizes[(sizes.size() - 1) / 2] + sizes[sizes.size() / 2]) / 2);
    usual.set_days(sizes.size());
  }
  *step.mutable_usual() = std::move(usual);
}

void Clock::add(const wire::Step& step) {
  const wire::Usual& usual = step.usual();
  if (usual.size() == 0) return;
  if (days_.empty() || days_.back().start != usual.day()) days_.push_back({usual.day()});
  if (days_.size() > kDays + 1) days_.pop_front();
  last_open_ = step.version();
  const std::int64_t since = step.version() - usual.day();
  // No step that stamp() has seen lies outside its day.
  if (since < 0 || since >= kDay) return;
  std::vector<Bar>& bars = days_.back().bars;
  const std::size_t at = bar_index(step.version(), usual.day(), bar_length(step));
  bars.resize(std::max(bars.size(), at + 1));
  bars[at].sizes += usual.size();
  bars[at].moves += usual.moves();
  ++bars[at].steps;
}

}  // namespace comove::usual
