#include "files/time_layout.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "files/columns.hpp"
#include "files/csv.hpp"
#include "files/file_name.hpp"

namespace comove {
namespace {

bool is_daily_taq(const Header& header) {
  return has_key(header, "offerprice") && has_key(header, "sequencenumber");
}

/// Dates with only an hour, or with a short year, have the size of epoch times. Few of those could
/// be such a date, so several in a row do not come by chance.
void refuse_packed_dates(const Layout& layout, const Header& header) {
  for (const auto& [format, size, telling] :
       {std::tuple{"%E4Y%m%d%H", 10U, 8U}, std::tuple{"%y%m%d%H%M%S", 12U, 12U}}) {
    std::set<std::string_view> seen;
    const auto fits = [&](const Row& row) {
      const std::string_view cell = row[layout.time];
      if (is_missing(cell)) return true;
      const bool has_century = cell.starts_with("19") || cell.starts_with("20");
      absl::Time time;
      seen.insert(cell.substr(0, telling));
      return cell.size() == size && has_century == (size == 10) &&
             absl::ParseTime(format, std::string{cell}, &time, nullptr);
    };
    if (!std::ranges::all_of(header.sample, fits) || seen.size() < 3) continue;
    throw Error(
        "the times under {} all look like dates; give --time-format {} if they are, or "
        "--time-unit if they are epoch times",
        shown(layout.name_of(layout.time)), format);
  }
}

/// Recognises the numbers that are neither epoch times nor dates.
void choose_number_form(Layout& layout, const Header& header) {
  TimeStyle& style = layout.time_style;
  if (style.unit_ns != 0 || style.clock_digits != 0 || !style.format.empty()) return;
  refuse_packed_dates(layout, header);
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

std::optional<absl::TimeZone> choose_zone(Layout& layout, const Header& header,
                                          const ReadOptions& options) {
  const auto given = options.zone.empty() ? std::nullopt : std::optional{parse_zone(options.zone)};
  const std::string& key = header.keys[layout.time];
  const bool has_offset = key.find_first_of("0123456789") != key.npos;  // As in "Time (GMT+2)".
  if (!has_offset && (key.find("utc") != key.npos || key.find("gmt") != key.npos)) {
    return absl::UTCTimeZone();
  }
  if (!given && is_taq(header)) {
    layout.notes.emplace_back("a TAQ file, so its times are New York's");
    return parse_zone("America/New_York");
  }
  return given;
}

/// Judges whether a sample's symbols have one time a date. Closes may have a few more.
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

  bool may_be_daily(std::size_t rows) const { return strays_ <= (are_closes_ ? rows / 10 : 0); }

  /// Two dates may be just the first and the last minutes of a large file.
  bool are_daily(std::size_t rows) const {
    return dates_.size() > 2 ? may_be_daily(rows) : strays_ == 0;
  }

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
  bool one_a_day = true;
};

SampleTimes read_sample(const Layout& layout, const Header& header) {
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
        if (!days.may_be_daily(header.sample.size()) || !has_digit((*row)[series.bid])) continue;
        days.add(layout.symbol ? (*row)[*layout.symbol] : series.symbol, local);
      }
    } catch (const Error&) {
      --failures_left;  // The row is reported when it is parsed for its quote.
    }
  }
  sample.seen = parser.seen();
  sample.one_a_day = days.are_daily(header.sample.size());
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

/// Whether a column holds only dates, and the clock of the first row's symbol starts again each
/// time that they change. It runs on when an expiry or a value date does.
bool counts_days(const Layout& layout, const Header& header, std::size_t column) try {
  TimeParser parser{layout.time_style};
  const auto day_in = [&](const Row& row) {
    return parse_date(row[column], layout.time_style.date_order);
  };
  const Row* last = nullptr;
  bool has_changed = false;
  for (const Row& row : header.sample) {
    if (layout.symbol && row[*layout.symbol] != header.sample.front()[*layout.symbol]) continue;
    if (!layout.wants(std::vector<std::string_view>{row.begin(), row.end()})) continue;
    const Row* before = std::exchange(last, &row);
    if (before == nullptr || (*before)[column] == row[column]) continue;
    if (is_spreadsheet_day(row[column])) return false;
    const auto from = parser.parse((*before)[layout.time]);
    const auto to = parser.parse(row[layout.time]);
    if (day_in(*before) < day_in(row) ? from <= to : to <= from) return false;
    has_changed = true;
  }
  return has_changed;
} catch (const Error&) {
  return false;
}

/// The path's date is only for times of day whose rows have none.
void refuse_unread_dates(const Layout& layout, const Header& header) {
  const auto is_other_date = [&](std::string_view cell) {
    try {
      return !is_spreadsheet_day(cell) &&
             parse_date(cell, layout.time_style.date_order) != layout.time_style.day;
    } catch (const Error&) {
      return false;
    }
  };
  for (std::size_t column = 0; column < header.keys.size(); ++column) {
    if (column == layout.time) continue;
    const bool has_others =
        is_among(header.keys[column], {headings::kTime})
            ? is_other_date(header.sample.front()[column]) ||
                  is_other_date(header.sample.back()[column])
            : std::ranges::count(layout.unread, column) != 0 && counts_days(layout, header, column);
    if (!has_others) continue;
    throw Error("the path has one date, and {0} has others; give --date-column {0}, or --date",
                shown(layout.name_of(column)));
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

/// Prices that all have one time may be a day's bars or a snapshot. It matters if the date that
/// they show is not their date in UTC.
void refuse_unclear_date(const SampleTimes& sample, const ReadOptions& options,
                         std::optional<absl::TimeZone> zone) {
  if (sample.stamps.size() < 2 || least_gap(sample.stamps) != 0s) return;
  // Nothing gives it another date than in UTC.
  if (!zone && !options.next_day_from && sample.stamps.front().offset == 0s) return;
  const bool is_absolute = sample.seen.saw_absolute;
  const auto daily = DailyCalendar::of_one_date(sample.stamps, true, is_absolute, options, zone);
  if (!daily) return;
  const Stamp stamp = sample.stamps.front();
  UnixNanos time = stamp.time;
  if (zone && !is_absolute) time -= zone->At(absl::FromUnixNanos(count(time))).offset * 1s;
  using std::chrono::days;
  if (std::chrono::floor<days>(time) == std::chrono::floor<days>(daily->place(stamp))) return;
  throw Error(
      "the prices all have one time, whose date is another in UTC; give --bar-seconds 86400 if "
      "they are daily, and count on their own date, or --bar-seconds 0 to take the time as "
      "written");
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
  const bool may_take_path = options.date.empty() && !layout.date;
  style = {.day = may_take_path ? date_in_name(layout.file) : std::nullopt,
           .date_order = options.date_order,
           .format = options.time_format,
           .unit_ns = options.time_unit_ns,
           .clock_digits = options.clock_digits};
  if (!options.date.empty()) style.day = parse_date(options.date, options.date_order);
  if (layout.origin != Origin::kOther && style.unit_ns == 0) style.unit_ns = 1;
  choose_number_form(layout, header);

  // The sample is read with no zone, so that it shows the clock as it is written.
  SampleTimes sample = read_sample(layout, header);
  if (const DateOrder proven = sample.seen.dates.proven(); proven != DateOrder::kUnknown) {
    style.date_order = proven;
    sample = read_sample(layout, header);
  }
  if (may_take_path && style.day && sample.seen.took_day) {
    refuse_unread_dates(layout, header);
    if (auto dates = dates_in_name(layout.file); dates.size() > 1) {
      layout.path_dates = std::move(dates);
      layout.notes.emplace_back(
          "the path has several dates, and the times of day are on its last "
          "that starts with the year; --date gives another");
    }
  }
  if (options.time_column.empty()) refuse_added_date(layout, header, sample);
  const auto zone = choose_zone(layout, header, options);
  if (layout.origin != Origin::kLog) {
    layout.calendar = DailyCalendar::of(sample.stamps, sample.one_a_day, options,
                                        sample.seen.saw_absolute ? zone : std::nullopt);
  }
  if (layout.origin == Origin::kOther && !layout.calendar && sample.one_a_day) {
    const bool are_closes = layout.holds_closes || layout.is_wide || options.bar_seconds >= 86'400;
    layout.calendar = DailyCalendar::of_one_date(sample.stamps, are_closes,
                                                 sample.seen.saw_absolute, options, zone);
    if (!layout.calendar && !options.bar_seconds) refuse_unclear_date(sample, options, zone);
  }
  if (options.repeats == RepeatRule::kAsk) refuse_bare_dates(layout, header, sample.stamps);
  if (layout.calendar) {
    if (layout.origin != Origin::kOther) layout.calendar->take_dates_as_written();
    layout.notes.emplace_back("daily bars: each counts on its own calendar date");
  } else {
    style.zone = zone;
  }

  const Duration gap = least_gap(sample.stamps);
  layout.holds_closes |= layout.series.size() > 1 && gap >= kWideBarGap;
  layout.is_snapshot =
      layout.is_member && layout.series.size() > 1 && gap == 0s && !layout.holds_closes;
  if (!layout.has_parts() && (layout.calendar || layout.holds_closes || layout.is_wide)) {
    layout.kind = layout.calendar          ? RowKind::kDailyBar
                  : gap > 0s && gap < 1min ? RowKind::kTickOrBar
                                           : RowKind::kBar;
  }
  // No bar starts in the last second of a minute.
  const auto ends_minute = [](Stamp stamp) { return stamp.time.time_since_epoch() % 1min >= 59s; };
  const std::string& key = header.keys[layout.time];
  layout.is_stamped_at_end = key.find("close") != std::string::npos || key.starts_with("end") ||
                             key.ends_with("end") ||
                             (layout.may_hold_closes() && !layout.calendar &&
                              sample.stamps.size() > (layout.is_member ? 0 : 1) &&
                              std::ranges::all_of(sample.stamps, ends_minute));
  layout.is_snapshot &= !layout.is_stamped_at_end && !options.bar_seconds;
  layout.holds_closes = options.bar_seconds || (layout.holds_closes && !layout.is_stamped_at_end);
  layout.newest_first = options.row_order == RowOrder::kDetect
                            ? layout.origin != Origin::kLog && runs_backwards(sample.stamps)
                            : options.row_order == RowOrder::kNewestFirst;
  if (layout.newest_first) {
    layout.notes.emplace_back("the newest row comes first, also among equal times");
  }
}

}  // namespace comove
