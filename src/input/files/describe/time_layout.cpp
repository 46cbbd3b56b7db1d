#include "files/describe/time_layout.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/describe/path_date.hpp"
#include "files/read/columns.hpp"

namespace comove {
namespace {

bool is_daily_taq(const Header& header) {
  return has_key(header, "offerprice") && has_key(header, "sequencenumber");
}

/// Judges whether a sample's symbols have one time a date. Closes may have a few more. This
/// chooses what is checked and asked, and moves no time.
class DailyTimes {
 public:
  DailyTimes(const Layout& layout, const Header& header)
      : are_closes_(layout.holds_closes || layout.is_wide),
        may_hide_symbols_(layout.holds_closes && !layout.symbol && !layout.is_wide &&
                          !std::ranges::all_of(header.keys, is_known)) {}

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
void refuse_added_date(const Layout& layout, const Header& header, std::span<const Stamp> stamps) {
  if (!layout.date || stamps.empty()) return;
  const auto day_of = [](Stamp stamp) { return std::chrono::floor<std::chrono::days>(stamp.time); };
  const auto [first, last] = std::ranges::minmax(stamps, {}, &Stamp::time);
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

/// How often the time steps back, and forward.
std::pair<std::size_t, std::size_t> count_steps(std::span<const Stamp> stamps) {
  std::pair<std::size_t, std::size_t> steps;
  for (std::size_t i = 1; i < stamps.size(); ++i) {
    steps.first += stamps[i].time < stamps[i - 1].time ? 1 : 0;
    steps.second += stamps[i].time > stamps[i - 1].time ? 1 : 0;
  }
  return steps;
}

/// Whether a symbol has two prices at one time, of which the later counts.
bool has_ties(const Layout& layout, const Header& header) {
  std::map<std::array<std::string_view, 2>, std::pair<std::string_view, std::string_view>> seen;
  const Layout::Series& series = layout.series[0];
  return std::ranges::any_of(header.sample, [&](const Row& row) {
    const std::pair<std::string_view, std::string_view> prices{row[series.bid], row[series.ask]};
    const std::string_view symbol = layout.symbol ? std::string_view{row[*layout.symbol]} : "";
    return has_digit(row[layout.time]) && is_number(prices.first) && is_number(prices.second) &&
           layout.wants(std::vector<std::string_view>{row.begin(), row.end()}) &&
           seen.try_emplace({symbol, row[layout.time]}, prices).first->second != prices;
  });
}

}  // namespace

bool is_taq(const Header& header) {
  return is_daily_taq(header) || (has_key(header, "timem") && has_key(header, "symroot"));
}

void prove_time_form(Schema& schema, const Header& header) {
  if (schema.zone.empty() && is_taq(header)) schema.zone = "America/New_York";
  if (schema.origin != Origin::kOther && schema.time_unit_ns == 0) schema.time_unit_ns = 1;
  if (schema.time_unit_ns != 0 || schema.clock_digits != 0 || !schema.time_format.empty()) return;
  const std::size_t column = find_column(header, "", schema.time_column, {}).value();
  const auto all_times = [&](const auto& test) {
    const auto fails = [&](std::string_view time) { return !is_missing(time) && !test(time); };
    return header.any_in(column, test) && !header.any_in(column, fails);
  };
  // A count from midnight starts with few digits and is never padded.
  const auto has_six_digits = [](std::string_view time) {
    return time.size() == 6 && leading_digits(time) == 6;
  };
  const auto is_day_number = [](std::string_view time) {
    return is_spreadsheet_day(time) && time >= "25934";  // 1971 began on this day.
  };
  if ((header.headings[column].empty() || header.keys[column] == "index") &&
      !header.sample.empty() && header.sample[0][column].size() < 4 &&
      has_digit(header.sample[0][column])) {
    throw Error(
        "the first column numbers the rows, and no time was found among the headings {}; give "
        "--time-column",
        listed(header));
  }
  const bool has_date = !schema.date_column.empty();
  if (is_daily_taq(header) || (has_date && all_times(has_six_digits))) {
    schema.clock_digits = 6;
  } else if (!has_date && header.keys[column].find("date") != std::string::npos &&
             all_times(is_day_number)) {
    schema.time_unit_ns = kSpreadsheetDayNs;
  }
}

TimeSample::TimeSample(const Layout& layout, const Header& header, const ReadOptions& options)
    : header_(header), options_(options) {
  // The sample is read with no zone, so that it shows the clock as it is written.
  TimeStyle style = layout.time_style;
  style.zone.reset();
  read(layout, style);
  date_order_ = seen_.dates.proven();
  if (date_order_ != DateOrder::kUnknown) {
    style.date_order = date_order_;
    read(layout, style);
  }
  for (const Stamp stamp : stamps_) times_.insert(stamp.local());
  midnights_ =
      std::ranges::count_if(times_, [](UnixNanos t) { return t.time_since_epoch() % 24h == 0s; });
  gap_ = least_gap(stamps_);
}

void TimeSample::read(const Layout& layout, const TimeStyle& style) {
  stamps_.clear();
  TimeParser parser{style};
  // A file whose every row is bad would otherwise pay for thousands of exceptions.
  int failures_left = 20;
  DailyTimes days{layout, header_};
  for (auto row = header_.sample.begin(); row != header_.sample.end() && failures_left > 0; ++row) {
    try {
      const auto time = parser.parse((*row)[layout.time],
                                     layout.date ? std::string_view{(*row)[*layout.date]} : "");
      if (time < kEarliestRealTime) continue;
      const UnixNanos local = stamps_.emplace_back(Stamp{*time, parser.written_offset()}).local();
      for (const Layout::Series& series : layout.series) {
        if (options_.step != 24h || !has_digit((*row)[series.bid])) continue;
        days.add(layout.symbol ? (*row)[*layout.symbol] : series.symbol, local);
      }
    } catch (const Error&) {
      --failures_left;  // The row is reported when it is parsed for its quote.
    }
  }
  seen_ = parser.seen();
  one_a_day_ = days.are_daily(header_.sample.size());
  is_intraday_ = days.are_intraday();
  dates_ = days.dates();
}

void TimeSample::prove(Schema& schema, const Layout& layout) const {
  if (date_order_ != DateOrder::kUnknown) schema.date_order = date_order_;
  if (schema.rows == RowContent::kDetect) {
    const bool is_told = options_.step == 24h || schema.bar_seconds;
    // A download made during the day ends with a bar that has the time of the download.
    const bool at_midnight = midnights_ * 2 > times_.size() && (midnights_ >= 2 || is_told);
    if (at_midnight && schema.bar_seconds.value_or(86'400) == 86'400 &&
        schema.origin != Origin::kLog) {
      schema.rows = RowContent::kDailyBars;
    } else {
      const bool are_bars =
          layout.holds_closes || (layout.series.size() > 1 && gap_ >= kWideBarGap);
      schema.rows = are_bars ? RowContent::kBars : RowContent::kQuotes;
    }
  }
  // No bar starts in the last second of a minute.
  const auto ends_minute = [](Stamp stamp) { return stamp.time.time_since_epoch() % 1min >= 59s; };
  const std::string& key = header_.keys[layout.time];
  if (schema.stamp == BarStamp::kDetect &&
      (key.find("close") != std::string::npos || key.starts_with("end") || key.ends_with("end") ||
       ((schema.rows == RowContent::kBars || is_snapshot(layout)) && !layout.calendar &&
        stamps_.size() > (layout.is_member || schema.bar_seconds >= 60 ? 0 : 1) &&
        std::ranges::all_of(stamps_, ends_minute)))) {
    schema.stamp = BarStamp::kEnd;
  }
  if (schema.row_order == RowOrder::kDetect) {
    // A file that is grouped by symbol steps the other way once for each symbol, and one step back
    // among a few rows may be a stray row.
    const auto [back, forward] = count_steps(stamps_);
    const bool runs_back = back > 3 * forward && (back > 1 || stamps_.size() > 100) &&
                           schema.origin != Origin::kLog && !options_.is_followed;
    schema.row_order = runs_back ? RowOrder::kNewestFirst : RowOrder::kOldestFirst;
  }
}

bool TimeSample::is_snapshot(const Layout& layout) const {
  return layout.is_member && layout.series.size() > 1 && gap_ == 0s && !layout.holds_closes &&
         options_.rows == RowContent::kDetect;
}

bool TimeSample::check_calendar(Layout& layout) const {
  if (!layout.calendar) {
    const bool is_moved =
        !stamps_.empty() &&
        (stamps_[0].offset ? stamps_[0].offset != 0s
                           : layout.time_style.zone.value_or(absl::TimeZone{}) != absl::TimeZone{});
    if (midnights_ == 1 && times_.size() == 1 && !options_.bar_seconds && !options_.is_followed &&
        (layout.holds_closes || !layout.is_member) && is_moved) {
      throw Error(
          "the rows are all of one midnight; give --step 86400 if they are daily bars, or "
          "--bar-seconds 0 to take the time as it is written");
    }
    return false;
  }
  DailyCalendar& calendar = *layout.calendar;
  calendar.is_intraday = is_intraday_;
  // The files of a folder may each be a snapshot of one day's prices.
  const bool are_closes =
      (layout.holds_closes || layout.is_wide) && (!layout.is_member || calendar.zone);
  const bool are_daily = layout.schema.rows == RowContent::kDailyBars ||
                         (one_a_day_ && (dates_ > 1 || are_closes || options_.bar_seconds));
  if (are_daily && !options_.next_day_from && !calendar.zone && !calendar.is_utc)
    refuse_week_of_eves(stamps_);
  layout.notes.emplace_back(are_daily
                                ? "daily bars: each counts on its own calendar date"
                                : "daily bars are made of the rows, each on its own calendar date");
  return are_daily;
}

void TimeSample::choose_checks(Layout& layout) const {
  if (options_.zone.empty() && is_taq(header_)) {
    layout.notes.emplace_back("a TAQ file, so its times are New York's");
  }
  if (layout.time_style.day && seen_.took_day && options_.date.empty() &&
      options_.date_pattern.empty() && !is_daily_taq(header_)) {
    check_path_date(layout, header_);
  }
  if (!options_.trusts_dates() && !seen_.took_day && !seen_.saw_absolute) {
    refuse_added_date(layout, header_, stamps_);
  }
  const bool are_daily = check_calendar(layout);
  if (options_.repeats == RepeatRule::kAsk) refuse_bare_dates(layout, header_, stamps_);

  layout.is_snapshot = is_snapshot(layout) && !layout.is_stamped_at_end && !options_.bar_seconds;
  if (!layout.has_parts() && (are_daily || layout.holds_closes || layout.is_wide)) {
    // By the calendar, the two passes of an hour that comes twice have the same times.
    const bool is_local =
        layout.calendar && is_intraday_ &&
        (layout.calendar->zone || stamps_.front().local() != stamps_.front().time);
    const bool may_repeat = is_local || (gap_ > 0s && gap_ < 1min);
    layout.kind = are_daily ? RowKind::kDailyBar : may_repeat ? RowKind::kTickOrBar : RowKind::kBar;
  }
  // One day's rows, or a stream's first, cannot show that they are daily.
  layout.may_be_bars =
      layout.kind == RowKind::kQuote && layout.origin != Origin::kLog && !layout.has_parts() &&
      ((layout.calendar && options_.step == 24h && one_a_day_) || options_.bar_seconds > 0 ||
       (options_.jumps == JumpRule::kRescale && gap_ >= 1min));
  layout.runs_forward = !layout.newest_first && count_steps(stamps_).second != 0;
  // In comove's own format, rows of one time are in their order.
  layout.needs_order = !layout.runs_forward && !layout.newest_first &&
                       layout.kind == RowKind::kQuote && options_.row_order == RowOrder::kDetect &&
                       options_.repeats == RepeatRule::kAsk && layout.origin == Origin::kOther &&
                       header_.headings != Row{"ts", "symbol", "bid", "ask"} &&
                       !layout.has_parts() && has_ties(layout, header_);
}

}  // namespace comove
