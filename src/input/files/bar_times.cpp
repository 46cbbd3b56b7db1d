#include "files/bar_times.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/error.hpp"

namespace comove {
namespace {

using std::chrono::days;

Duration clock_of(UnixNanos time) { return time - std::chrono::floor<days>(time); }

/// Whether the time can be midnight in a zone east of Greenwich, written in UTC.
bool may_be_eve(Stamp stamp) {
  const Duration clock = clock_of(stamp.time);
  return stamp.offset == 0s && clock > 12h && clock % 30min == 0s;
}

}  // namespace

std::optional<DailyCalendar> DailyCalendar::of(std::span<const Stamp> sample, bool one_a_day,
                                               const ReadOptions& options,
                                               std::optional<absl::TimeZone> zone) {
  std::set<UnixNanos> times;
  std::set<std::chrono::sys_days> dates;
  std::map<Duration, std::set<unsigned>> eves;
  for (const Stamp stamp : sample) {
    const auto date = std::chrono::floor<days>(stamp.local());
    times.insert(stamp.local());
    dates.insert(date);
    if (may_be_eve(stamp))
      eves[clock_of(stamp.time)].insert(std::chrono::weekday{date}.iso_encoding());
  }
  const std::size_t midnights = std::ranges::count(times, 0s, clock_of);
  // A download made during the day ends with a bar that has the time of the download.
  const bool at_midnight = midnights >= 2 && midnights * 2 > times.size();
  if (!at_midnight && !(one_a_day && (dates.size() >= 2 || (midnights == 1 && times.size() == 1)) &&
                        options.step == days{1})) {
    return std::nullopt;
  }
  DailyCalendar calendar;
  calendar.zone_ = zone;
  calendar.next_day_from_ = std::chrono::hours{options.next_day_from.value_or(24)};
  // A week whose bars start on Sunday evening is one whose first date is Monday.
  calendar.on_the_eve_ = !eves.empty() && std::ranges::all_of(eves, [](const auto& hour) {
    return hour.second.contains(7) && !hour.second.contains(6);
  });
  return calendar;
}

std::optional<DailyCalendar> DailyCalendar::of_one_date(std::span<const Stamp> sample,
                                                        bool are_closes, bool is_absolute,
                                                        const ReadOptions& options,
                                                        std::optional<absl::TimeZone> zone) {
  const bool are_shorter = options.bar_seconds > 0 && options.bar_seconds < 86'400;
  if (sample.empty() || options.step != days{1} || are_shorter) return std::nullopt;
  DailyCalendar calendar;
  calendar.zone_ = is_absolute ? zone : std::nullopt;
  calendar.next_day_from_ = std::chrono::hours{options.next_day_from.value_or(24)};
  calendar.is_of_one_date_ = true;
  const auto is_midnight = [&](Stamp stamp) { return clock_of(calendar.place(stamp)) == 0s; };
  if (!are_closes && !std::ranges::all_of(sample, is_midnight)) return std::nullopt;
  if (calendar.zone_ || options.next_day_from || sample.front().offset != 0s) return calendar;
  // Only a whole week can show whether it starts on Sunday evening.
  const std::chrono::weekday weekday{std::chrono::floor<days>(sample.front().time)};
  if (weekday == std::chrono::Sunday && std::ranges::all_of(sample, may_be_eve)) {
    throw Error(
        "bars of a Sunday evening may be Monday's; give --zone if they are an eastern midnight "
        "written in UTC, or --next-day-from HOUR, with 24 if no bar belongs to the next date");
  }
  return zone ? std::optional{calendar} : std::nullopt;
}

UnixNanos DailyCalendar::place(Stamp stamp) const {
  if (zone_ && stamp.offset == 0s && clock_of(stamp.time) != 0s) {
    stamp.offset = std::chrono::seconds{zone_->At(absl::FromUnixNanos(count(stamp.time))).offset};
  }
  const UnixNanos local = std::max(stamp.local(), UnixNanos{});
  const bool is_eve =
      clock_of(local) >= next_day_from_ || (!zone_ && on_the_eve_ && may_be_eve(stamp));
  return is_eve ? std::chrono::ceil<days>(local) : local;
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

Duration BarLength::delay(const ReadOptions& options) const {
  const Duration length =
      options.bar_seconds ? std::chrono::seconds{*options.bar_seconds} : usual_gap();
  if (length == 0s || (options.step % length == 0s && grid_ns_ % length.count() == 0)) {
    return 0s;
  }
  // A bar that ends just as a window closes belongs to that window.
  return length - 1ns;
}

}  // namespace comove
