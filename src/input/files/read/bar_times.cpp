#include "files/read/bar_times.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "files/read_report.hpp"

namespace comove {
namespace {

using std::chrono::days;

bool is_customary(Duration length) {
  constexpr std::array kLengths{5min, 15min, 30min, 60min, 240min};
  return length <= 1min || std::ranges::count(kLengths, length) > 0;
}

Duration clock_of(UnixNanos time) { return time - std::chrono::floor<days>(time); }

Duration offset_at(const absl::TimeZone& zone, UnixNanos time) {
  return std::chrono::seconds{zone.At(absl::FromUnixNanos(count(time))).offset};
}

}  // namespace

bool is_eastern_midnight(UnixNanos time) {
  return clock_of(time) >= 10h && clock_of(time) % 15min == 0s;
}

UnixNanos DailyCalendar::place(Stamp stamp) const {
  const bool is_in_utc = stamp.offset ? stamp.offset == 0s : is_utc;
  // A midnight in UTC is how a bare date is written.
  if (zone && is_in_utc && clock_of(stamp.time) != 0s) stamp.offset = offset_at(*zone, stamp.time);
  const UnixNanos local = std::max(stamp.local(), UnixNanos{});
  return clock_of(local) >= next_day_from.value_or(24) * 1h ? std::chrono::ceil<days>(local)
                                                            : local;
}

std::optional<std::string> DailyCalendar::question(Stamp stamp, UnixNanos before) const {
  if (stamp.offset ? stamp.offset != 0s : !is_utc) return std::nullopt;
  if (zone) {
    if (!is_intraday || clock_of(stamp.time) != 0s || offset_at(*zone, stamp.time) == 0s) {
      return std::nullopt;
    }
    return fmt::format(
        "{} UTC may be a bare date, or a moment of the market's day; give --bar-seconds 0 to count "
        "days in UTC, or write each time with the market's offset",
        in_utc(stamp.time));
  }
  const bool follows_a_tick = before <= stamp.time && stamp.time - before < 15min;
  if (next_day_from || is_final || follows_a_tick || !is_eastern_midnight(stamp.time)) {
    return std::nullopt;
  }
  return fmt::format(
      "{} UTC may be a time of that date, or the next date's midnight in the east; give --zone the "
      "market's zone, such as Asia/Tokyo, or --next-day-from {} if rows from that hour on belong "
      "to "
      "the next date, or --next-day-from 24 if none does",
      in_utc(stamp.time), clock_of(stamp.time) / 1h);
}

void BarLength::add(UnixNanos time, std::optional<UnixNanos> neighbour) {
  ++bars_;
  if (grid_ns_ == 0 || count(time) % grid_ns_ != 0) {
    grid_ns_ = std::gcd(grid_ns_, count(time));
  }
  add_gap(time - neighbour.value_or(time));
}

void BarLength::add_gap(Duration gap) {
  if (gap == 0s) return;
  gap = std::chrono::abs(gap);
  ++all_gaps_;
  if (gap % 1s == 0s && gap <= 12h) ++gaps_[gap];
}

void BarLength::add(const BarLength& other) {
  bars_ += other.bars_;
  grid_ns_ = std::gcd(grid_ns_, other.grid_ns_);
  all_gaps_ += other.all_gaps_;
  for (const auto& [gap, times] : other.gaps_) gaps_[gap] += times;
}

Duration BarLength::usual_gap() const {
  const auto usual =
      std::ranges::max_element(gaps_, {}, [](const auto& gap) { return gap.second; });
  return usual != gaps_.end() && usual->second > 1 && usual->second * 3 >= all_gaps_ ? usual->first
                                                                                     : 0s;
}

/// A thinly traded symbol skips bars at random, so a few equal gaps of an odd length show nothing.
bool BarLength::has_clear_gap() const {
  const auto usual = gaps_.find(usual_gap());
  if (usual == gaps_.end()) return false;
  std::uint64_t rival = 0;
  for (auto gap = gaps_.begin(); gap != usual; ++gap) rival = std::max(rival, gap->second);
  return usual->second >= rival + (is_customary(usual->first) ? 2 : 4);
}

/// The longest bars of which a thin symbol could have these rows. 0 unless they are on whole
/// minutes, and often several in a day.
Duration BarLength::common_gap() const {
  std::int64_t divisor = 0;
  std::uint64_t within_days = 0;
  for (const auto& [gap, times] : gaps_) {
    divisor = std::gcd(divisor, gap.count());
    within_days += times;
  }
  return Duration{is_on_grid(1min) && within_days * 3 >= all_gaps_ ? divisor : 0};
}

Duration BarLength::length() const {
  return common_gap() == 1min && !has_clear_gap() ? 1min : usual_gap();
}

Duration BarLength::delay(const ReadOptions& options) const {
  const Duration bar = options.bar_seconds ? std::chrono::seconds{*options.bar_seconds} : length();
  if (bar == 0s || lines_up(bar, options.step)) return 0s;
  // A bar that ends just as a window closes belongs to that window.
  return bar - 1ns;
}

bool BarLength::is_open(const ReadOptions& options, bool has_one_time) const {
  if (bars_ == 0 || options.bar_seconds || has_clear_gap() || common_gap() == 1min) return false;
  const auto is_moved = [&](Duration bar) { return bar != 0s && !lines_up(bar, options.step); };
  if (all_gaps_ == 0) {
    // A midnight is a date, and bars that start within a minute are ticks.
    return !is_on_grid(24h) && is_on_grid(1min) &&
           (has_one_time || is_on_grid(5min) || is_moved(std::max<Duration>(options.step, 1min)));
  }
  if (all_gaps_ > 2) return is_moved(usual_gap()) || is_moved(common_gap());
  return std::ranges::any_of(gaps_, [&](const auto& gap) { return is_moved(gap.first); });
}

}  // namespace comove
