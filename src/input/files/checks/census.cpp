#include "files/checks/census.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "files/bytes/csv.hpp"
#include "files/checks/lookalikes.hpp"

namespace comove {

void Census::start_file(const Layout& layout, std::uint64_t header_lines) {
  check_file();
  file_ = {layout.file, shown(layout.headings[layout.series[0].bid]),
           shown(layout.headings[layout.series[0].ask])};
  lines_before_ = header_lines;
  has_parts_ |= layout.has_parts();
  has_members_ = layout.is_member;
  are_exports_ &= layout.origin == Origin::kLog;
  if (layout.kind != RowKind::kQuote)
    (layout.is_stamped_at_end ? ended_file_ : started_file_) = layout.file;
  has_ratios_ |= layout.states_splits();
  may_split_ |= has_ratios_ || layout.may_be_bars || !options_.splits.empty();
  is_usually_adjusted_ |= std::ranges::any_of(layout.series, &Layout::Series::is_usually_adjusted);
  if (report_.files == 0) report_.prices = options_.prices.value_or(PriceKind::kAdjusted);
  // Prices may prove a kind before a later file is opened.
  if (!options_.prices && !layout.is_adjusted() && !std::exchange(has_plain_prices_, true)) {
    report_.prices.reset();
  }
  if (report_.files++ == 0) report_.schema = layout.schema;
  if (report_.schema.date_order == DateOrder::kUnknown)
    report_.schema.date_order = layout.schema.date_order;
  runs_forward_ |= layout.runs_forward;
  if (layout.needs_order) unordered_file_ = layout.file;
  named_files_.add_words(layout);
  for (const std::string& note : layout.notes) {
    report_.note(note);
  }
}

/// Nothing is misread under a footer, or if the file's own headings come again before more data.
std::uint64_t Census::find_join(const Batch& batch, std::optional<RowMark>& headings) const {
  for (const RowMark& mark : batch.marks) {
    if (mark.kind == RowMark::kData && headings) return mark.line;
    if (mark.kind == RowMark::kSameHeadings) headings.reset();
    if (mark.kind == RowMark::kOtherHeadings && !headings) {
      headings = {mark.kind, lines_before_ + mark.line, mark.headings};
    }
  }
  return 0;
}

std::uint64_t Census::first_joined_line(const Batch& batch) const {
  std::optional<RowMark> headings = file_.other_headings;
  return find_join(batch, headings);
}

void Census::take(const Layout& layout, Batch& batch) {
  if (find_join(batch, file_.other_headings) != 0) {
    throw Error(
        "{}:{}: the row {} has other headings than the file's first, if files were joined there; "
        "give such files one by one, or their folder, or else --one-table if the columns stay the "
        "same",
        layout.file, file_.other_headings->line,
        shown(fmt::to_string(
            fmt::join(file_.other_headings->headings, std::string_view{&layout.separator, 1}))));
  }
  if (batch.unclear_date_line != 0) {
    throw UnclearDate("{}: {}", place(layout, batch.unclear_date_line),
                      ask_for_date_order(batch.times.dates.unclear));
  }
  count_skips(layout, batch);
  check_zones(layout, batch);
  if (batch.misread)
    throw Error("{}: {}", place(layout, batch.misread->first), batch.misread->second);
  file_.open += batch.open;
  if (layout.origin != Origin::kLog) file_.crossed += batch.crossed;
  file_.passes |= batch.times.passes;
  file_.leaves_first_pass |= batch.times.leaves_first_pass;
  if (batch.times.last_local)
    file_.ends_in_first_pass = batch.times.ends_in_first_pass && !layout.newest_first;
  if (batch.times.last_local || !batch.quotes.empty()) {
    last_local_ = layout.calendar ? std::nullopt : batch.times.last_local;
  }
  if (!batch.quotes.empty()) {
    count_packed(layout, batch);
    count_times(layout, batch);
    check_daily_ids(layout, batch);
  }
  if (!batch.split_rows.empty() && !options_.takes_splits) {
    throw Error(
        "{} has splits, which plain quotes cannot hold; `comove feed` and `replay` take them, and "
        "--jumps keep leaves them out",
        layout.file);
  }
  shared_quotes_.add(layout, batch);
  for (ShareSplit& split : batch.split_rows) add_split(std::move(split));
  if (batch.eve && file_.eve.empty()) {
    file_.eve = fmt::format("{}: {}", place(layout, batch.eve->first), batch.eve->second);
  }
  file_.intraday_lead += batch.intraday_lead;
  if (options_.is_followed || (options_.in_order && !options_.is_checked)) {
    check_doubts();
    file_.eve.clear();
    file_.intraday_lead = std::max<std::int64_t>(file_.intraday_lead, 0);
  }
  lone_bids_ += batch.lone_bids;
  lone_asks_ += batch.lone_asks;
  report_.lone_sides = lone_bids_ + lone_asks_;
  if (options_.in_order) check_sides();
  renumber(layout, batch);
  lines_before_ += batch.lines;
}

void Census::check_file() const {
  check_eve();
  if (file_.passes.count() == 1 || file_.leaves_first_pass || file_.ends_in_first_pass)
    throw Error("{}: has times in an hour that comes twice, {}", file_.name, kUnclearHour);
  check_crossed(0.25);
}

void Census::check_crossed(double share) const {
  if (file_.crossed < 5 || file_.crossed < share * (file_.crossed + file_.open) ||
      options_.skip_bad_rows) {
    return;
  }
  throw Error(
      "{}: the bid, {}, is above the ask, {}, in {} quotes and not in {}; give {}, or "
      "--skip-bad-rows to take no price from those",
      file_.name, file_.bid, file_.ask, file_.crossed, file_.open,
      file_.open * 4 < file_.crossed
          ? fmt::format("--bid-column {} --ask-column {} if they are swapped", file_.ask, file_.bid)
          : "--bid-column and --ask-column if one is another price");
}

void Census::count_skips(const Layout& layout, const Batch& batch) {
  for (std::size_t kind = 0; kind < kSkipKinds; ++kind) {
    const auto [count, line] = batch.skipped[kind];
    const auto why = static_cast<Skip>(kind);
    if (count == 0) {
      continue;
    }
    std::string where = place(layout, line);
    if (why == Skip::kBadRow) {
      where += ": " + batch.bad_row;
      if (!options_.skip_bad_rows) {
        // Where many rows are bad, the file is being read wrongly and skipping them is no remedy.
        const bool are_few = count * 100 <= batch.lines || (count == 1 && batch.lines > 1);
        throw Error("{}{}", where, are_few ? " (or --skip-bad-rows)" : "");
      }
    }
    report_.skip(why, count, where);
  }
}

void Census::check_zones(const Layout& layout, const Batch& batch) {
  if (layout.calendar) return;  // A date is the same in every zone.
  assumed_utc_ |= batch.times.assumed_utc;
  saw_absolute_ |= batch.times.saw_absolute;
  if (assumed_utc_ && saw_absolute_) {
    throw Error("{}: some times have a zone and some have none; give --zone for those without",
                layout.file);
  }
  if (assumed_utc_) {
    report_.note("the times have no zone and were read as UTC; give --zone for true versions");
  }
}

void Census::count_times(const Layout& layout, const Batch& batch) {
  const bool opens_back = batch.opening < previous_time_;
  previous_time_ = batch.closing;
  report_.steps_back += batch.steps_back.count + (opens_back ? 1 : 0);
  if (options_.in_order && report_.steps_back != 0) {
    throw Error("{}: the time steps back; leave out --in-order to have the file sorted",
                place(layout, opens_back ? batch.opening_line : batch.steps_back.first_line));
  }
  const UnixNanos first = batch.quotes.front().time;
  const UnixNanos last = batch.quotes.back().time;
  if (!report_.first_row) report_.first_row = batch.first_row;
  report_.quotes += batch.quotes.size();
  report_.first = std::min(report_.first, first);
  report_.last = std::max(report_.last, last);
  // Ticks under one heading in two files would show as no repeat.
  if (layout.is_named_for_symbol || (layout.is_wide && layout.kind == RowKind::kTickOrBar)) {
    named_files_.add(layout, !options_.symbol_pattern.empty(), first, last);
  }
}

void Census::check_daily_ids(const Layout& layout, const Batch& batch) {
  if (!layout.schema.has_daily_ids || layout.symbology) return;
  for (const Quote& quote : {batch.quotes.front(), batch.quotes.back()}) {
    const auto day = std::chrono::floor<std::chrono::days>(quote.time);
    if (std::exchange(ids_day_, day).value_or(day) != day) {
      throw Error(
          "{}: the input covers more than one day, and an instrument_id may be another "
          "instrument's on each; give the folder that also holds {}, export with a symbol column, "
          "or give --symbol-column instrument_id if these ids last",
          layout.file, Symbology::kFileName);
    }
  }
}

void Census::check_sides() const {
  constexpr std::uint64_t kFewRows = 20;
  const std::uint64_t fewer = std::min(lone_bids_, lone_asks_);
  if (fewer > kFewRows && fewer * 20 > report_.quotes) {
    throw Error("{}: {} rows have a bid or an ask alone; {}", input_,
                fmt::group_digits(report_.lone_sides), kMissingSideAdvice);
  }
}

void Census::renumber(const Layout& layout, Batch& batch) {
  std::vector<SymbolId> ids;
  ids.reserve(batch.listings.size());
  const bool is_adjusted = layout.is_adjusted();
  for (const Batch::Listing& listing : batch.listings) {
    const SymbolId symbol = symbol_of_[index(ids.emplace_back(enter(listing)))];
    Kind& kind = kinds_[index(ids.back())];
    kind = {layout.kind, layout.may_be_bars, kind.is_adjusted && is_adjusted};
    Health& health = health_[index(symbol)];
    health.has_price |= listing.has_price;
    for (std::size_t fault = 0; fault < kPriceFaults; ++fault) {
      if (listing.faults[fault] == 0) continue;
      ReadReport::Unusable& unusable = report_.unusable[static_cast<PriceFault>(fault)];
      unusable.quotes += listing.faults[fault];
      if (!health.faults[fault]) unusable.symbols.add(listing.symbol());
      health.faults.set(fault);
    }
  }
  std::vector<SymbolId> symbols;
  symbols.reserve(ids.size());
  for (const SymbolId id : ids) symbols.push_back(symbol_of_[index(id)]);
  mixed_folders_.add(layout, batch, symbols);
  for (Quote& quote : batch.quotes) quote.symbol = ids[index(quote.symbol)];
  report_.symbols = symbols_.size();
  count_bars(layout, batch, ids);
  check_clocks(layout, batch, ids);
}

/// A clock may turn back just where a block ends, or between a stream's rows.
void Census::check_clocks(const Layout& layout, const Batch& batch, std::span<const SymbolId> ids) {
  if (batch.times.saw_absolute) return;
  auto seen = batch.times;
  seen.saw_24_hours = file_.saw_24_hours |= seen.saw_24_hours;
  for (std::size_t i = 0; i < ids.size(); ++i) {
    const Batch::Listing& listing = batch.listings[i];
    if (!listing.opening || !listing.closing) continue;
    UnixNanos& clock = file_.clocks.try_emplace(ids[i], *listing.opening).first->second;
    const UnixNanos before = std::exchange(clock, *listing.closing);
    if (options_.is_followed && !options_.is_unsorted) {
      if (const auto question = ask_if_clock_wraps(layout, seen, before - *listing.opening)) {
        throw Error("{}: {}", place(layout, batch.opening_line), *question);
      }
    }
    if (ends_summer(layout, options_, before, *listing.opening)) {
      throw Error("{}: {}", place(layout, batch.opening_line), kSummerEnds);
    }
  }
}

void Census::count_packed(const Layout& layout, const Batch& batch) {
  if (batch.times.proves_epoch) {
    first_epoch_ = std::min(first_epoch_, batch.opening);
    last_epoch_ = std::max(last_epoch_, batch.closing);
  } else if (!batch.times.packed_format.empty() &&
             // A live line's first row must not be refused by the luck of its digits.
             std::chrono::abs(batch.opening - std::chrono::system_clock::now()) > 24h) {
    packed_[batch.opening] = fmt::format(
        "{}: the times under {} all look like dates; give --time-format {} if they are, or "
        "--time-unit {} if they are epoch times",
        place(layout, batch.opening_line), shown(layout.name_of(layout.time)),
        batch.times.packed_format, batch.times.packed_format.ends_with('S') ? "ms" : "s");
  }
  constexpr std::chrono::days kNear{100};
  std::erase_if(packed_, [&](const auto& one) {
    return one.first + kNear >= first_epoch_ && one.first - kNear <= last_epoch_;
  });
}

/// What later rows might have settled.
void Census::check_doubts() const {
  if (!packed_.empty()) throw Error("{}", packed_.begin()->second);
  check_eve();
}

void Census::check_eve() const {
  if (!file_.eve.empty() && file_.intraday_lead < 0) throw Error("{}", file_.eve);
}

/// Keeps what only rows in other batches can give a meaning to.
void Census::count_bars(const Layout& layout, const Batch& batch, std::span<const SymbolId> ids) {
  stated_.insert(stated_.end(), batch.splits.begin(), batch.splits.end());
  if (batch.bars.bars() == 0) return;
  BarLength& bars = layout.is_snapshot ? snapshots_ : bars_;
  bars.add(batch.bars);
  last_bars_.resize(symbol_of_.size());
  for (std::size_t i = 0; i < ids.size(); ++i) {
    const Batch::Listing& listing = batch.listings[i];
    if (!listing.opening) continue;
    const auto before = std::exchange(last_bars_[index(ids[i])], listing.closing);
    if (before) bars.add_gap(*listing.opening - *before);
  }
}

SymbolId Census::enter(const Batch::Listing& listing) {
  const auto [entry, is_new] =
      listing_ids_.try_emplace(listing.key, static_cast<SymbolId>(symbol_of_.size()));
  if (is_new) {
    const auto [symbol, is_new_symbol] = symbol_ids_.try_emplace(
        std::string{listing.symbol()}, static_cast<SymbolId>(symbols_.size()));
    if (is_new_symbol) {
      symbols_.push_back(symbol->first);
      health_.emplace_back();
    }
    symbol_of_.push_back(symbol->second);
    kinds_.emplace_back();
  }
  return entry->second;
}

Duration Census::bar_delay() const {
  BarLength bars = bars_;
  bars.add(snapshots_);
  if (bars.usual_gap() < kWideBarGap) bars = bars_;
  if (!ended_file_.empty() && !started_file_.empty() && !options_.bar_seconds) {
    throw Error(
        "{} has bars that are stamped with their end, and {} may not; give --bar-seconds {} if "
        "those are that long and stamped with their start, or --bar-seconds 0 if with their end",
        ended_file_, started_file_,
        (bars.usual_gap() != 0s ? bars.usual_gap() : options_.step) / 1s);
  }
  if (bars.is_open(options_, report_.first == report_.last) && bars.bars() == report_.quotes) {
    throw Error(
        "{}: the bars count when they end, and their rows leave open how long they are; give "
        "--bar-seconds with their length, or --bar-seconds 0 to take the times as they are written",
        input_);
  }
  const Duration delay = bars.delay(options_);
  if (delay == 0s || bars.bars() == 0) return 0s;
  if (bars.bars() != report_.quotes) {
    throw Error(
        "{}: holds bars, which count when they end, among other prices; read them apart, or "
        "give --bar-seconds 0 to take every time as it is written",
        input_);
  }
  return delay;
}

void Census::finish() {
  check_doubts();
  check_file();
  shared_quotes_.check_copies();
  check_sides();
  named_files_.check();
  mixed_folders_.check(symbols_);
  if (options_.repeats == RepeatRule::kAsk) shared_quotes_.check_overlaps();
  if (!unordered_file_.empty() && !runs_forward_ && !options_.in_order) {
    throw Error(
        "{}: a symbol has two prices at one time, and the rows do not show which is the later; "
        "give "
        "--row-order oldest-first or newest-first",
        unordered_file_);
  }
  note_lookalikes(symbols_, report_);
  if (!options_.bar_seconds && bars_.bars() == report_.quotes && bars_.length() != 0s) {
    report_.schema.bar_seconds = bars_.length() / 1s;
  }
  if (const Duration delay = bar_delay(); delay != 0s) {
    report_.schema.bar_seconds = std::chrono::ceil<std::chrono::seconds>(delay).count();
    report_.note(
        fmt::format("bars of {} s count when they end; if they are stamped with their end, give "
                    "--bar-seconds 0",
                    *report_.schema.bar_seconds));
  }
  report_.unpriced = {};
  for (std::size_t symbol = 0; symbol < symbols_.size(); ++symbol) {
    if (!health_[symbol].has_price) report_.unpriced.add(symbols_[symbol]);
  }
  std::uint64_t unusable = 0;
  for (const auto& [fault, found] : report_.unusable) unusable += found.quotes;
  // A report may write a symbol or a time only where it changes, which leaves out half the rows.
  for (const auto& [why, found] : report_.skipped) {
    if (why == Skip::kNoSymbol || why == Skip::kNoTime) unusable += found.count;
  }
  const bool has_none = report_.unpriced.count == symbols_.size();
  const bool are_few = unusable < 10 || unusable * 2 <= report_.quotes;
  if (!has_none && (are_few || are_exports_ || options_.skip_bad_rows)) return;
  if (const auto files = report_.skipped.find(Skip::kFile);
      report_.files == 0 && files != report_.skipped.end()) {
    throw Error("{}", files->second.first);
  }
  if (has_none && options_.has_sequel && !stated_.empty()) {
    throw Error(
        "{}: holds splits and no quotes, so nothing was sent; announce each with `comove split`, "
        "first that of {} at {}",
        input_, shown(stated_.front().symbol), in_utc(stated_.front().time));
  }
  std::string summary = to_string(report_);
  summary.pop_back();
  throw Error("{}: {}: {}", input_,
              has_none ? "holds no quotes that can be used"
                       : "most quotes cannot be used; check the columns, and that each row has its "
                         "own time and symbol, or give --skip-bad-rows to go on with the rest",
              summary);
}

std::string Census::place(const Layout& layout, std::uint64_t line) const {
  return layout.place(lines_before_ + line);
}

}  // namespace comove
