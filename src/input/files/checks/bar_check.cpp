#include "files/checks/bar_check.hpp"

#include <algorithm>
#include <utility>

#include "files/bytes/csv.hpp"

namespace comove {

using std::chrono::floor;

void BarCheck::apply(std::vector<Quote>& rows, Census& census) {
  last_.resize(census.symbol_of().size());
  std::size_t kept = 0;
  for (const Quote& row : rows) {
    if (row.time > held_until_) release(census);
    if (census.kind_of(row.symbol) == RowKind::kQuote) {
      splits_.take(row, census);
    } else if (row.bid.nanos > 0 && row.ask.nanos > 0) {
      if (!take(row, census)) continue;
      hold(row, census);
    }
    rows[kept++] = row;
  }
  rows.resize(kept);
  // Such rows are handed out at once.
  if (!options_.starts_at_once()) return;
  release(census);
  splits_.settle(census);
}

bool BarCheck::is_daily(const Quote& bar, const Census& census) const {
  return census.kind_of(bar.symbol) == RowKind::kDailyBar && options_.step >= 24h;
}

void BarCheck::hold(const Quote& bar, const Census& census) {
  const UnixNanos until =
      is_daily(bar, census) ? floor<std::chrono::days>(bar.time) + 24h - 1ns : bar.time;
  held_until_ = held_.empty() ? until : std::max(held_until_, until);
  std::size_t& place = last_[index(bar.symbol)].held;
  if (place < held_.size() && held_[place].symbol == bar.symbol &&
      (is_daily(bar, census) || held_[place].time == bar.time)) {
    held_[place] = bar;
  } else {
    place = held_.size();
    held_.push_back(bar);
  }
}

void BarCheck::release(Census& census) {
  for (const Quote& bar : held_) splits_.take(bar, census);
  held_.clear();
}

bool BarCheck::take(const Quote& bar, Census& census) {
  const RowKind kind = census.kind_of(bar.symbol);
  Last& last = last_[index(bar.symbol)];
  const double price = middle_of(bar);
  const bool is_repeat = is_daily(bar, census) ? last.time >= floor<std::chrono::days>(bar.time)
                                               : last.time == bar.time;
  const bool is_tick = kind == RowKind::kTickOrBar && options_.repeats == RepeatRule::kAsk &&
                       !is_jump(last.price, price, 1.1);
  // Downloads overlap, and a table may lie beside its copy in another form.
  if (kind != RowKind::kTickOrBar && last.time == bar.time && price == last.price &&
      census.has_members()) {
    ++copies_;
    return false;
  }
  if (is_repeat && !is_tick && price != last.price && options_.repeats != RepeatRule::kLast) {
    if (options_.repeats == RepeatRule::kFirst) return false;
    throw UnclearBar(
        bar, census, last.time,
        fmt::format("{} has two different bars at {}, {} and {}; give --repeats first or last "
                    "if one of them is to count",
                    shown(census.name_of(bar.symbol)), in_utc(bar.time), last.price, price));
  }
  if (kind == RowKind::kDailyBar) take_date(last, bar, census);
  if (kind != RowKind::kTickOrBar && !options_.trusts_stamps()) shifts_.take(bar, price);
  if (kind == RowKind::kDailyBar && !options_.next_day_from) check_hour(last, bar, census);
  last = {bar.time, price, last.held};
  return true;
}

void BarCheck::finish(Census& census) {
  release(census);
  splits_.finish(census);
  shifts_.finish(census);
  if (copies_ != 0) {
    census.report().note(
        fmt::format("bars that repeat another count once: {}", fmt::group_digits(copies_)));
  }
  if (!pause_note_.empty()) census.report().note(pause_note_);
}

/// A holiday is no gap only if all instruments keep it. The rows cannot tell any other from a halt.
void BarCheck::take_date(const Last& last, const Quote& bar, const Census& census) {
  using std::chrono::days;
  if (opening_.time < floor<days>(bar.time)) {
    date_before_ = floor<days>(std::exchange(opening_, bar).time);
  }
  if (last.price == 0 || options_.step != 24h) return;
  const std::int64_t pause = (date_before_ - floor<days>(last.time)) / 24h + 2;
  if (pause <= std::max<std::int64_t>(options_.max_gap, longest_pause_)) return;
  longest_pause_ = pause;
  pause_note_ = fmt::format(
      "{} has no bar from {} to {}, while others have, so that gap makes no return; if its market "
      "was shut, give --max-gap {}",
      shown(census.name_of(bar.symbol)), in_utc(last.time), in_utc(bar.time), pause);
}

/// A daily bar stamped late in the day may be the close of that date, or the start of the
/// next. That moves all bars alike, unless others are stamped at another hour.
void BarCheck::check_hour(const Last& last, const Quote& bar, const Census& census) {
  const UnixNanos day = floor<std::chrono::days>(bar.time);
  const Duration clock = bar.time - day;
  // A download made during the day ends with one bar that has the time of the download.
  const bool is_usual =
      clock % 30min == 0s || (last.price != 0 && (bar.time - last.time + 15min) % 24h < 30min);
  if (bar.time - opening_.time < 1h || bar.symbol == opening_.symbol || clock < 9h ||
      clock >= 23h + 59min || !is_usual) {
    return;
  }
  // An hour earlier takes in the same stamps in summer time.
  const auto hour = floor<std::chrono::hours>(std::max(clock - 1h, opening_.time - day + 1h));
  throw UnclearBar(
      bar, census, {},
      fmt::format("the daily bars of {} and {} are stamped differently, at {} and {}; give "
                  "--next-day-from {} if those from that hour on belong to the next date, or "
                  "--next-day-from 24 if none does",
                  shown(census.name_of(opening_.symbol)), shown(census.name_of(bar.symbol)),
                  in_utc(opening_.time), in_utc(bar.time), hour.count()));
}

}  // namespace comove
