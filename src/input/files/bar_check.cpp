#include "files/bar_check.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "files/csv.hpp"

namespace comove {
namespace {

using std::chrono::floor;

/// The ratios of splits, and of one unit of money to another.
constexpr auto kRoundFactors = std::to_array<double>(
    {2, 3, 4, 5, 6, 7, 8, 10, 15, 20, 25, 30, 40, 50, 100, 200, 1e3, 1e4, 1e5, 1e6});

bool is_jump(double from, double to, double factor) {
  return from != 0 && (to >= from * factor || to * factor <= from);
}

}  // namespace

void BarCheck::apply(std::vector<Quote>& rows, Census& census) {
  last_.resize(census.symbol_of().size());
  std::size_t kept = 0;
  for (Quote bar : rows) {
    if (const RowKind kind = census.kind_of(bar.symbol);
        kind != RowKind::kQuote && bar.bid.nanos > 0 && bar.ask.nanos > 0) {
      Last& last = last_[index(bar.symbol)];
      const double price = std::midpoint<double>(bar.bid.nanos, bar.ask.nanos) / Price::kOne;
      if (bar.time == last.time && price != last.price && options_.repeats != RepeatRule::kLast) {
        if (options_.repeats == RepeatRule::kFirst) continue;
        throw UnclearBar(
            bar, census, true,
            fmt::format("{} has two different bars at {}, {} and {}; give --repeats first or last "
                        "if one of them is to count",
                        shown(census.name_of(bar.symbol)), in_utc(bar.time), last.price, price));
      }
      if (is_jump(last.price, price, kLeastJump)) take_jump(last, bar, price, census);
      if (kind == RowKind::kDailyBar && !options_.next_day_from) check_hour(bar, census);
      last.time = bar.time;
      last.price = price;
      if (last.scale != 1) {
        for (Price* side : {&bar.bid, &bar.ask}) {
          side->nanos = std::llround(std::min(side->nanos * last.scale, 2e18));
        }
      }
    }
    rows[kept++] = bar;
  }
  rows.resize(kept);
}

void BarCheck::take_jump(Last& last, const Quote& bar, double price, Census& census) {
  std::string what = fmt::format("{} jumps from {} to {} at {}", shown(census.name_of(bar.symbol)),
                                 last.price, price, in_utc(bar.time));
  // At a short step, returns are clamped and none spans a night, so few jumps can spoil a graph.
  const bool is_return = bar.time - last.time <= options_.max_gap * options_.step;
  if (options_.jumps == JumpRule::kAsk &&
      (options_.step > 1h || (is_return && is_jump(last.price, price, 3)))) {
    throw UnclearBar(
        bar, census, false,
        what +
            "; give --jumps rescale if such jumps are splits or changes of unit, --jumps "
            "keep if they are true moves, or --price-column if these are not prices");
  }
  if (options_.jumps == JumpRule::kRescale) {
    const double size = std::abs(std::log(price / last.price));
    const double factor = std::ranges::min(
        kRoundFactors, {}, [&](double round) { return std::abs(std::log(round) - size); });
    last.scale *= price < last.price ? factor : 1 / factor;
    what += fmt::format(", and was rescaled by {}", factor);
  } else if (options_.jumps == JumpRule::kAsk) {
    what += ", and counts as a move; give --jumps rescale if such jumps are splits";
  }
  const bool is_named = ++jumps_ <= ReadReport::Symbols::kMaxNamed;
  census.report().note(is_named ? what : "and so do further bars");
}

/// A daily bar at a round hour late in the day may be the close of that date, or the start of the
/// next. That moves all bars alike, unless others are stamped at another hour.
void BarCheck::check_hour(const Quote& bar, const Census& census) {
  const UnixNanos day = floor<std::chrono::days>(bar.time);
  if (opening_.time < day) opening_ = bar;
  const Duration clock = bar.time - day;
  if (bar.time == opening_.time || bar.symbol == opening_.symbol || clock < 9h ||
      clock % 30min != 0s) {
    return;
  }
  // An hour earlier takes in the same stamps in summer time.
  const auto hour = floor<std::chrono::hours>(std::max(clock - 1h, opening_.time - day + 1h));
  throw UnclearBar(
      bar, census, false,
      fmt::format("the daily bars of {} and {} are stamped differently, at {} and {}; give "
                  "--next-day-from {} if those from that hour on belong to the next date, or "
                  "--next-day-from 24 if none does",
                  shown(census.name_of(opening_.symbol)), shown(census.name_of(bar.symbol)),
                  in_utc(opening_.time), in_utc(bar.time), hour.count()));
}

}  // namespace comove
