#include "files/time_layout.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/error.hpp"
#include "files/columns.hpp"
#include "files/csv.hpp"
#include "files/path_date.hpp"

namespace comove {
namespace {

bool is_daily_taq(const Header& header) {
  return has_key(header, "offerprice") && has_key(header, "sequencenumber");
}

/// Recognises the numbers that are neither epoch times nor dates.
void choose_number_form(Layout& layout, const Header& header) {
  TimeStyle& style = layout.time_style;
  if (style.unit_ns != 0 || style.clock_digits != 0 || !style.format.empty()) return;
  const auto all_times = [&](const auto& test) {
    const auto fails = [&](std::string_view time) { return !is_missing(time) && !test(time); };
    return header.any_in(layout.time, test) && !header.any_in(layout.time, fails);
  };
  // A count from midnight starts with few digits and is never padded.
  const auto has_six_digits = [](std::string_view time) {
    return time.size() == 6 && leading_digits(time) == 6;
  };
  const auto is_day_number = [](std::string_view time) {
    return is_spreadsheet_day(time) && time >= "25934";  // 1971 began on this day.
  };
  if (layout.headings[layout.time].empty() && !header.sample.empty() &&
      header.sample[0][layout.time].size() < 4 && has_digit(header.sample[0][layout.time])) {
    throw Error(
        "the first column numbers the rows, and no time was found among the headings {}; give "
        "--time-column",
        listed(header));
  }
  if (is_daily_taq(header)) {
    style.clock_digits = 6;
  } else if (layout.date && all_times(has_six_digits)) {
    style.clock_digits = 6;
    layout.notes.emplace_back("times of day are HHMMSS");
  } else if (!layout.date && header.keys[layout.time].find("date") != std::string::npos &&
             all_times(is_day_number)) {
    style.unit_ns = kSpreadsheetDayNs;
    layout.notes.emplace_back("dates are a spreadsheet's day numbers");
  }
}

bool is_headed_utc(const std::string& key) {
  const bool has_offset = key.find_first_of("0123456789") != key.npos;  // As in "Time (GMT+2)".
  return !has_offset && (key.find("utc") != key.npos || key.find("gmt") != key.npos);
}

std::optional<absl::TimeZone> choose_zone(Layout& layout, const Header& header,
                                          const ReadOptions& options) {
  if (!options.zone.empty()) return parse_zone(options.zone);
  if (!is_taq(header)) return std::nullopt;
  layout.notes.emplace_back("a TAQ file, so its times are New York's");
  return parse_zone("America/New_York");
}

/// Judges whether a sample's symbols have one time a date. Closes may have a few more. This
/// chooses what is checked and asked, and moves no time.
class DailyTimes {
 public:
  explicit DailyTimes(const Layout& layout)
      : are_closes_(layout.holds_closes || layout.is_wide),
        may_hide_symbols_(layout.holds_closes && !layout.symbol && !layout.unread.empty()) {}

  void add(std::string_view symbol, UnixNanos local) {
    const auto date = std::chrono::floor<std::chrono::days>(local);
    dates_.insert(date);
    std::vector<UnixNanos>& times = times_[{symbol, date}];
    if (std::ranges::count(times, local) != 0) return;
    // Symbols in a column that was not read may each close at a time of their own.
    constexpr std::size_t kFewTimes = 4;
    if (times.empty() || (may_hide_symbols_ && times.size() < kFewTimes &&
                          std::chrono::abs(local - times.front()) < 1h)) {
      times.push_back(local);
    } else {
      ++strays_;
    }
  }

  bool are_daily(std::size_t rows) const {
    // Two dates may be just the first and the last minutes of a large file.
    return strays_ <= (are_closes_ && dates_.size() > 2 ? rows / 10 : 0);
  }

  std::size_t dates() const { return dates_.size(); }
  bool are_intraday() const { return strays_ * 2 > times_.size(); }

 private:
  bool are_closes_;
  bool may_hide_symbols_;
  std::set<std::chrono::sys_days> dates_;
  std::map<std::pair<std::string_view, std::chrono::sys_days>, std::vector<UnixNanos>> times_;
  std::size_t strays_ = 0;
};

struct SampleTimes {
  std::vector<Stamp> stamps;
  TimeEvidence seen;
  /// These are judged only at a step of a day.
  bool one_a_day = true;
  bool is_intraday = false;
  std::size_t dates = 0;
};

SampleTimes read_sample(const Layout& layout, const Header& header, Duration step) {
  SampleTimes sample;
  TimeParser parser{layout.time_style};
  // A file whose every row is bad would otherwise pay for thousands of exceptions.
  int failures_left = 20;
  DailyTimes days{layout};
  for (auto row = header.sample.begin(); row != header.sample.end() && failures_left > 0; ++row) {
    try {
      const auto time = parser.parse((*row)[layout.time],
                                     layout.date ? std::string_view{(*row)[*layout.date]} : "");
      if (time < kEarliestRealTime) continue;
      const UnixNanos local =
          sample.stamps.emplace_back(Stamp{*time, parser.written_offset()}).local();
      for (const Layout::Series& series : layout.series) {
        if (step != 24h || !has_digit((*row)[series.bid])) continue;
        days.add(layout.symbol ? (*row)[*layout.symbol] : series.symbol, local);
      }
    } catch (const Error&) {
      --failures_left;  // The row is reported when it is parsed for its quote.
    }
  }
  sample.seen = parser.seen();
  sample.one_a_day = days.are_daily(header.sample.size());
  sample.dates = days.dates();
  sample.is_intraday = days.are_intraday();
  return sample;
}

/// Whether the cell is a time on about the day that the row's own time cell gives.
bool is_time_on(TimeStyle style, std::string_view cell, std::string_view date) try {
  if (cell.find(':') == cell.npos && leading_digits(cell) < 10) return false;
  const UnixNanos midnight = TimeParser{style}.parse(date).value_or(UnixNanos{});
  style.day = std::chrono::floor<std::chrono::days>(midnight);
  const auto time = TimeParser{style}.parse(cell);
  return time && std::chrono::abs(*time - midnight) < 48h;
} catch (const Error&) {
  return false;
}

/// Ticks whose time was taken from a column of dates would all fall on midnight. BarCheck does not
/// see those of a single date.
void refuse_bare_dates(const Layout& layout, const Header& header, std::span<const Stamp> stamps) {
  const auto is_midnight = [](Stamp stamp) { return stamp.local().time_since_epoch() % 24h == 0s; };
  if (stamps.empty() || layout.date || !std::ranges::all_of(stamps, is_midnight)) return;
  // Each row that has the symbol and date of an earlier one, with that one.
  std::vector<std::pair<const Row*, const Row*>> repeats;
  std::map<std::pair<std::string_view, std::string_view>, const Row*> firsts;
  for (const Row& row : header.sample) {
    if (!layout.wants(std::vector<std::string_view>{row.begin(), row.end()})) continue;
    const std::string_view symbol = layout.symbol ? std::string_view{row[*layout.symbol]} : "";
    const auto [first, is_new] = firsts.try_emplace({symbol, row[layout.time]}, &row);
    if (!is_new) repeats.emplace_back(&row, first->second);
  }
  if (repeats.size() <= firsts.size()) return;
  for (std::size_t column = 0; column < layout.headings.size(); ++column) {
    const auto differs = [&](const auto& rows) {
      return (*rows.first)[column] != (*rows.second)[column];
    };
    const auto found = std::ranges::find_if(repeats, differs);
    if (found == repeats.end() ||
        !is_time_on(layout.time_style, (*found->first)[column], (*found->first)[layout.time]))
      continue;
    throw Error(
        "{0} holds only dates, and {1} holds times that tell a symbol's rows apart; give "
        "--repeats last to keep one a date, or else --time-column {1} --date-column {0}",
        shown(layout.name_of(layout.time)), shown(layout.name_of(column)));
  }
  // A followed file of ticks may start with a written midnight.
  const std::string& cell = (*repeats.front().first)[layout.time];
  const bool is_date = cell.find(':') == cell.npos && leading_digits(cell) <= 8 &&
                       std::ranges::count_if(cell, is_digit) <= 8;
  const auto moves = [price = layout.series[0].bid](const auto& rows) {
    return (*rows.first)[price] != (*rows.second)[price];
  };
  if (!layout.calendar && !layout.has_parts() && !layout.holds_closes && !layout.is_wide &&
      is_date && std::ranges::any_of(repeats, moves)) {
    throw Error(
        "{0} holds only a date, and a symbol has several prices on it; give --time-column for the "
        "time of day with --date-column {0}, --symbol-column or --where if the rows are several "
        "series, or --repeats last to read them all at midnight",
        shown(layout.name_of(layout.time)));
  }
}

/// A program that parses times of day gives them all a date of its own, such as today's. A true
/// time may precede its trading date by a long weekend, or fall in the night after it.
void refuse_added_date(const Layout& layout, const Header& header, const SampleTimes& sample) {
  if (!layout.date || sample.stamps.empty() || sample.seen.took_day || sample.seen.saw_absolute)
    return;
  const auto day_of = [](Stamp stamp) { return std::chrono::floor<std::chrono::days>(stamp.time); };
  const auto [first, last] = std::ranges::minmax(sample.stamps, {}, &Stamp::time);
  if (day_of(first) != day_of(last)) return;
  std::map<std::string_view, std::size_t> dates;
  for (const Row& row : header.sample) ++dates[row[*layout.date]];
  std::size_t others = 0;
  for (const auto& [date, rows] : dates) {
    try {
      const auto day = parse_date(date, layout.time_style.date_order);
      others += last.time - day > 32h || day - day_of(first) > std::chrono::weeks{1} ? rows : 0;
    } catch (const Error&) {
      return;  // The column is not used, and may hold anything.
    }
  }
  if (others * 4 < header.sample.size()) return;
  throw Error(
      "the times under {0} all have one date, and {1} has others; write them as times of day, or "
      "give --time-column {0} if their own date is right",
      shown(layout.name_of(layout.time)), shown(layout.name_of(*layout.date)));
}

/// 0 if there are not two times.
Duration least_gap(std::span<const Stamp> stamps) {
  Duration least = 0s;
  for (std::size_t i = 1; i < stamps.size(); ++i) {
    const Duration gap = std::chrono::abs(stamps[i].time - stamps[i - 1].time);
    if (gap != 0s && (least == 0s || gap < least)) least = gap;
  }
  return least;
}

/// Times with no zone count on the date that they show. But a week that runs from Sunday evening to
/// Thursday evening may be eastern midnights that have lost their mark of UTC.
void refuse_week_of_eves(std::span<const Stamp> stamps) {
  const auto has_eve = [&](std::chrono::weekday weekday) {
    return std::ranges::any_of(stamps, [&](Stamp stamp) {
      return !stamp.offset && is_eastern_midnight(stamp.time) &&
             std::chrono::weekday{std::chrono::floor<std::chrono::days>(stamp.time)} == weekday;
    });
  };
  if (!has_eve(std::chrono::Sunday) || has_eve(std::chrono::Saturday)) return;
  throw Error(
      "the bars of a Sunday evening may be Monday's; give --next-day-from HOUR if rows from that "
      "hour on belong to the next date, or --next-day-from 24 if none does");
}

/// At a step of a day, every row counts on its own date. At another, so do bars at midnight.
/// Returns whether the rows are to be checked as daily bars.
bool choose_calendar(Layout& layout, const Header& header, const SampleTimes& sample,
                     const ReadOptions& options) {
  const DailyCalendar calendar{.zone = choose_zone(layout, header, options),
                               .next_day_from = options.next_day_from,
                               .is_utc = is_headed_utc(header.keys[layout.time]),
                               .is_final = layout.origin != Origin::kOther,
                               .is_intraday = sample.is_intraday};
  std::set<UnixNanos> times;
  for (const Stamp stamp : sample.stamps) times.insert(stamp.local());
  const std::size_t midnights =
      std::ranges::count_if(times, [](UnixNanos t) { return t.time_since_epoch() % 24h == 0s; });
  const bool may_be_days = options.bar_seconds.value_or(86'400) == 86'400;
  const bool is_told = options.step == 24h || options.bar_seconds;
  // A download made during the day ends with a bar that has the time of the download.
  const bool at_midnight = midnights * 2 > times.size() && (midnights >= 2 || is_told);
  if (layout.origin == Origin::kLog) return false;
  if (may_be_days && (options.step == 24h || at_midnight)) {
    layout.calendar = calendar;
    // The files of a folder may each be a snapshot of one day's prices.
    const bool are_closes =
        (layout.holds_closes || layout.is_wide) && (!layout.is_member || calendar.zone);
    if (!at_midnight &&
        !(sample.one_a_day && (sample.dates > 1 || are_closes || options.bar_seconds))) {
      layout.notes.emplace_back("daily bars are made of the rows, each on its own calendar date");
      return false;
    }
    if (!options.next_day_from && !calendar.zone && !calendar.is_utc)
      refuse_week_of_eves(sample.stamps);
    layout.notes.emplace_back("daily bars: each counts on its own calendar date");
    return true;
  }
  layout.time_style.zone = calendar.is_utc ? absl::UTCTimeZone() : calendar.zone;
  const auto is_moved = [&](Stamp stamp) {
    return stamp.offset ? stamp.offset != 0s
                        : layout.time_style.zone.value_or(absl::TimeZone{}) != absl::TimeZone{};
  };
  if (midnights == 1 && times.size() == 1 && !options.bar_seconds && !options.is_followed &&
      (layout.holds_closes || !layout.is_member) && is_moved(sample.stamps.front())) {
    throw Error(
        "the rows are all of one midnight; give --step 86400 if they are daily bars, or "
        "--bar-seconds 0 to take the time as it is written");
  }
  return false;
}

/// A file that is grouped by symbol steps the other way once for each symbol.
bool runs_backwards(std::span<const Stamp> stamps) {
  std::size_t back = 0;
  std::size_t forward = 0;
  for (std::size_t i = 1; i < stamps.size(); ++i) {
    back += stamps[i].time < stamps[i - 1].time ? 1 : 0;
    forward += stamps[i].time > stamps[i - 1].time ? 1 : 0;
  }
  // One step back among a few rows may be a stray row.
  constexpr std::size_t kFewRows = 100;
  return back > 3 * forward && (back > 1 || stamps.size() > kFewRows);
}

}  // namespace

bool is_taq(const Header& header) {
  return is_daily_taq(header) || (has_key(header, "timem") && has_key(header, "symroot"));
}

void choose_times(Layout& layout, const Header& header, const ReadOptions& options) {
  TimeStyle& style = layout.time_style;
  style = {.day = choose_day(layout, options),
           .date_order = options.date_order,
           .format = options.time_format,
           .unit_ns = options.time_unit_ns,
           .clock_digits = options.clock_digits};
  if (layout.origin != Origin::kOther && style.unit_ns == 0) style.unit_ns = 1;
  choose_number_form(layout, header);

  // The sample is read with no zone, so that it shows the clock as it is written.
  SampleTimes sample = read_sample(layout, header, options.step);
  if (const DateOrder proven = sample.seen.dates.proven(); proven != DateOrder::kUnknown) {
    style.date_order = proven;
    sample = read_sample(layout, header, options.step);
  }
  if (style.day && sample.seen.took_day && options.date.empty() && options.date_pattern.empty() &&
      !is_daily_taq(header)) {
    check_path_date(layout, header);
  }
  if (options.time_column.empty()) refuse_added_date(layout, header, sample);
  const bool are_daily = choose_calendar(layout, header, sample, options);
  if (options.repeats == RepeatRule::kAsk) refuse_bare_dates(layout, header, sample.stamps);

  const Duration gap = least_gap(sample.stamps);
  layout.holds_closes |= layout.series.size() > 1 && gap >= kWideBarGap;
  layout.is_snapshot =
      layout.is_member && layout.series.size() > 1 && gap == 0s && !layout.holds_closes;
  if (!layout.has_parts() && (are_daily || layout.holds_closes || layout.is_wide)) {
    // By the calendar, the two passes of an hour that comes twice have the same times.
    const bool is_local =
        layout.calendar && sample.is_intraday &&
        (layout.calendar->zone || sample.stamps.front().local() != sample.stamps.front().time);
    const bool may_repeat = is_local || (gap > 0s && gap < 1min);
    layout.kind = are_daily ? RowKind::kDailyBar : may_repeat ? RowKind::kTickOrBar : RowKind::kBar;
  }
  // One day's rows, or a stream's first, cannot show that they are daily.
  layout.may_be_bars =
      layout.kind == RowKind::kQuote && layout.origin != Origin::kLog && !layout.has_parts() &&
      ((layout.calendar && options.step == 24h && sample.one_a_day) || options.bar_seconds > 0 ||
       (options.jumps == JumpRule::kRescale && gap >= 1min));
  // No bar starts in the last second of a minute.
  const auto ends_minute = [](Stamp stamp) { return stamp.time.time_since_epoch() % 1min >= 59s; };
  const std::string& key = header.keys[layout.time];
  layout.is_stamped_at_end =
      key.find("close") != std::string::npos || key.starts_with("end") || key.ends_with("end") ||
      (layout.may_hold_closes() && !layout.calendar &&
       sample.stamps.size() > (layout.is_member || options.bar_seconds >= 60 ? 0 : 1) &&
       std::ranges::all_of(sample.stamps, ends_minute));
  layout.is_snapshot &= !layout.is_stamped_at_end && !options.bar_seconds;
  layout.holds_closes = options.bar_seconds || (layout.holds_closes && !layout.is_stamped_at_end);
  layout.newest_first =
      options.row_order == RowOrder::kDetect
          ? layout.origin != Origin::kLog && !options.is_followed && runs_backwards(sample.stamps)
          : options.row_order == RowOrder::kNewestFirst;
  if (layout.newest_first) {
    layout.notes.emplace_back("the newest row comes first, also among equal times");
  }
}

}  // namespace comove
