#include "files/read/batch.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/csv.hpp"
#include "base/error.hpp"
#include "base/random.hpp"
#include "base/text.hpp"
#include "files/bytes/csv.hpp"
#include "files/checks/series_check.hpp"
#include "files/checks/shared_quotes.hpp"
#include "files/checks/split_table.hpp"
#include "files/read/best_quotes.hpp"
#include "files/read/columns.hpp"
#include "files/read/later_header.hpp"
#include "market/prices.hpp"
#include "market/splits.hpp"

namespace comove {
namespace {

void check_symbol(std::string_view symbol) {
  if (!is_utf8(symbol)) {
    throw Error("the symbol {} is not UTF-8; save the file as UTF-8", shown(symbol));
  }
  if (symbol.size() > kMaxSymbolBytes || std::ranges::any_of(symbol, absl::ascii_iscntrl)) {
    throw Error("the symbol {} is over {} bytes long or holds a control character", shown(symbol),
                kMaxSymbolBytes);
  }
}

/// The symbol and the venue, as one key. A symbol holds no control character.
constexpr char kVenueMark = '\n';

/// Enough to tell a few bad rows from a file that is being read wrongly.
constexpr std::uint64_t kMaxBadRows = 1'000;

class BatchParser {
 public:
  BatchParser(const Layout& layout, std::string_view text, const ReadOptions& options,
              UnixNanos after)
      : layout_(layout),
        text_(text),
        options_(options),
        rows_(text, layout.separator, layout.origin != Origin::kOther),
        times_(layout.time_style, after),
        last_placed_(after) {
    constexpr std::size_t kShortRowBytes = 32;
    column_listings_.resize(layout.series.size());
    unproven_.resize(layout.unproven.size());
    batch_.quotes.reserve(text.size() / kShortRowBytes);
  }

  Batch parse(BatchOrder order) && {
    for (; rows_.next() && (options_.skip_bad_rows || bad_rows() < kMaxBadRows);
         row_start_ = rows_.bytes_read()) {
      try {
        parse_row(rows_.cells());
      } catch (const Error& error) {
        reject_row(rows_.cells(), error);
      }
      if (batch_.unclear_date_line == 0 && !times_.seen().dates.unclear.empty()) {
        batch_.unclear_date_line = rows_.line();
      }
    }
    for (std::size_t i = 0; i < unproven_.size() && !batch_.misread; ++i) {
      const auto [line, has_rival] = unproven_[i];
      if (line != 0 && !has_rival) batch_.misread.emplace(line, layout_.unproven[i].question);
    }
    if (order == BatchOrder::kByTime) {
      if (!batch_.misread) batch_.misread = find_mixed_series(layout_, batch_, text_, starts_);
      put_in_order();
      if (layout_.is_member) batch_.hashes = hash_quotes(batch_);
    }
    check_prices();
    batch_.lines = rows_.lines_read();
    batch_.times = times_.seen();
    return std::move(batch_);
  }

 private:
  using Cells = std::span<const std::string_view>;

  void parse_row(Cells own) {
    check_width(own);
    const Cells cells = cells_ = layout_.complete(own, completed_);
    if (!layout_.wants(cells)) {
      if (!is_in_data() && std::ranges::count_if(cells, has_digit) > 1) mark_data();
      return pass_over(own, Skip::kUnwanted);
    }
    auto time = times_.parse(cells[layout_.time], layout_.date ? cells[*layout_.date] : "");
    if (!time) {
      return pass_over(own, Skip::kNoTime);
    }
    mark_data();
    const bool has_unit = layout_.time_style.unit_ns % kSpreadsheetDayNs != 0;
    if (has_unit ? times_.was_before_1970() : *time < kEarliestRealTime) {
      return pass_over(own, Skip::kDated1970);
    }
    if (layout_.is_stamped_at_end && options_.bar_seconds > 0) {
      // It goes back to its start, or into its own date, and is then like any other bar.
      time = std::chrono::ceil<std::chrono::seconds>(*time) -
             std::chrono::seconds{layout_.calendar ? 1 : *options_.bar_seconds};
    }
    if (layout_.calendar) {
      time = place({*time, times_.written_offset()});
    }
    for (const auto& [column, date] : layout_.path_date_cells) {
      if (cells[column] != date && has_digit(cells[column]))
        refuse(ask_for_date_column(layout_, column));
    }
    watch_unproven(cells);
    if (layout_.series.size() == 1) {
      return parse_long_row(cells, *time);
    }
    // A row with one bad cell gives no quote at all, so all are read before any is taken.
    prices_.clear();
    for (const Layout::Series& series : layout_.series) {
      const PriceCell bid = price_in(cells, series.bid);
      prices_.emplace_back(bid, series.ask == series.bid ? bid : price_in(cells, series.ask));
      take_split(cells, *time, series);
    }
    for (std::size_t i = 0; i < prices_.size(); ++i) {
      const auto [bid, ask] = prices_[i];
      if (bid.status == PriceStatus::kMissing || ask.status == PriceStatus::kMissing) {
        skip(Skip::kNoPrice);
        continue;
      }
      if (!column_listings_[i]) column_listings_[i] = listing_of(layout_.series[i].symbol, "");
      take(*time, *column_listings_[i], bid, ask);
    }
  }

  void watch_unproven(Cells cells) {
    for (std::size_t i = 0; i < unproven_.size(); ++i) {
      const Layout::Unproven& watched = layout_.unproven[i];
      auto& [line, has_rival] = unproven_[i];
      has_rival = has_rival || (watched.rival && has_digit(cells[*watched.rival]));
      if (line == 0 && !has_rival && rough_price(cells[watched.column]) > 0) line = rows_.line();
    }
  }

  UnixNanos place(Stamp stamp) {
    const DailyCalendar& calendar = *layout_.calendar;
    std::optional<Misreading>& doubt = calendar.zone ? batch_.misread : batch_.eve;
    if (const auto question = doubt ? std::nullopt : calendar.question(stamp, last_placed_)) {
      doubt.emplace(rows_.line(), *question);
    }
    const UnixNanos time = calendar.place(stamp);
    if (options_.is_followed) last_placed_ = time;
    return time;
  }

  void parse_long_row(Cells cells, UnixNanos time) {
    if (layout_.has_split_rows && !cells[layout_.width() - 1].empty()) {
      if (!options_.reads_splits()) return;
      std::string_view ratio = cells[layout_.width() - 1];
      const bool is_definite = !ratio.ends_with('?');
      ratio.remove_suffix(is_definite ? 0 : 1);
      batch_.split_rows.push_back(parse_split(symbol_of(cells, time), time, ratio));
      batch_.split_rows.back().is_definite = is_definite;
      return;
    }
    const Layout::Series& series = layout_.series.front();
    take_split(cells, time, series);
    PriceCell bid = price_in(cells, series.bid);
    PriceCell ask = series.ask == series.bid ? bid : price_in(cells, series.ask);
    if ((bid.price.nanos == 0 || ask.price.nanos == 0) && !fill_sides(cells, bid, ask)) {
      return skip(Skip::kNoPrice);
    }
    const std::string_view symbol = layout_.symbol ? symbol_of(cells, time) : series.symbol;
    if (symbol.empty()) {
      return skip(Skip::kNoSymbol);
    }
    take(time, listing_of(symbol, layout_.venue ? cells[*layout_.venue] : ""), bid, ask);
  }

  /// A row whose ratio is skipped would hide a split, so that is not for --skip-bad-rows.
  void take_split(Cells cells, UnixNanos time, const Layout::Series& series) {
    if (!series.split || cells[*series.split] == "1") return;
    std::optional<ShareSplit> split;
    try {
      split = parse_ratio(cells[*series.split], layout_.price_style.decimal_mark);
    } catch (const Error& error) {
      if (series.is_adjusted) return;  // The row's own price does not depend on it.
      return refuse(
          fmt::format("under {}: {}, or give --ignore-column {} if the column holds no splits",
                      shown(layout_.headings[*series.split]), error.what(),
                      layout_.is_wide ? std::to_string(*series.split + 1)
                                      : shown(layout_.name_of(*series.split))));
    }
    if (!split || split->shares == split->per) return;
    split->symbol = layout_.symbol ? symbol_of(cells, time) : series.symbol;
    split->time = time;
    if (!split->symbol.empty()) batch_.splits.push_back(std::move(*split));
  }

  void take(UnixNanos time, SymbolId listing, PriceCell bid, PriceCell ask) {
    if (const PriceStatus status = std::max(bid.status, ask.status);
        status != PriceStatus::kPrice) {
      return count_fault(listing,
                         status == PriceStatus::kHuge ? PriceFault::kHuge : PriceFault::kTiny);
    }
    const Quote quote{time, listing, bid.price, ask.price};
    if (layout_.may_hold_closes() || layout_.calendar || !times_.seen().saw_absolute) {
      Batch::Listing& own = batch_.listings[index(listing)];
      const auto before = std::exchange(own.closing, time);
      if (!before) own.opening = time;
      if (layout_.may_hold_closes() && !layout_.calendar) batch_.bars.add(time, before);
      if (layout_.calendar && before != time) {
        batch_.intraday_lead += before && std::chrono::abs(time - *before) < 12h ? 1 : -1;
      }
      if (before && !times_.seen().saw_absolute) check_step(*before, time);
    }
    add(quote);
  }

  /// A symbol's clock that turns back leaves two stretches under one time, or in the wrong order.
  void check_step(UnixNanos before, UnixNanos time) {
    if (!is_unsorted_ && ends_summer(layout_, options_, before, time)) refuse(kSummerEnds);
    const Duration back = layout_.newest_first ? time - before : before - time;
    if (back <= 1h || options_.is_unsorted) return;
    is_unsorted_ = !options_.is_followed && !layout_.newest_first;
    if (const auto question = ask_if_clock_wraps(layout_, times_.seen(), back)) refuse(*question);
  }

  /// The row has two readings. That is not for --skip-bad-rows to pass over.
  void refuse(std::string_view question) {
    if (!batch_.misread) batch_.misread.emplace(rows_.line(), question);
  }

  /// Marks what a side that is empty or 0 means. False if the row tells nothing.
  bool fill_sides(Cells cells, PriceCell& bid, PriceCell& ask) {
    const auto is_empty = [](PriceCell cell) { return cell.status == PriceStatus::kMissing; };
    const auto lacks = [](PriceCell cell) {
      return cell.status <= PriceStatus::kMissing && cell.price.nanos == 0;
    };
    if (layout_.missing_side == MissingSide::kUnchanged) {
      if (lacks(bid) && lacks(ask)) return false;
      if (lacks(bid)) bid = {.price = kUnchanged};
      if (lacks(ask)) ask = {.price = kUnchanged};
    } else if (layout_.venue) {
      if (lacks(bid) && lacks(ask) && layout_.trade && rough_price(cells[*layout_.trade]) > 0)
        return false;
      if (is_empty(bid)) bid = {.price = kWithdrawn};
      if (is_empty(ask)) ask = {.price = kWithdrawn};
    } else if (layout_.missing_side == MissingSide::kDetect && lacks(bid) != lacks(ask)) {
      const Layout::Series& series = layout_.series.front();
      if (!layout_.withdraws(cells[series.bid], cells[series.ask]))
        ++(lacks(bid) ? batch_.lone_asks : batch_.lone_bids);
    }
    return !is_empty(bid) && !is_empty(ask);
  }

  void put_in_order() {
    if (layout_.newest_first) {
      std::ranges::reverse(batch_.quotes);
    }
    if (batch_.steps_back.count != 0) {
      std::ranges::stable_sort(batch_.quotes, {}, &Quote::time);
    }
    if (batch_.quotes.size() < batch_.quotes.capacity() / 2) {
      batch_.quotes.shrink_to_fit();
    }
  }

  /// Counts the quotes that will move no price. Parts are judged as the quotes that they make up.
  void check_prices() {
    std::vector<Quote> joined;
    if (layout_.has_parts()) BestQuotes{}.apply(joined = batch_.quotes, batch_.first_listings());
    for (const Quote& quote : layout_.has_parts() ? joined : batch_.quotes) {
      if (is_usable(quote, options_.max_spread_e4)) {
        batch_.listings[index(quote.symbol)].has_price = true;
        ++batch_.open;
      } else if (quote.bid.nanos <= 0 || quote.ask < quote.bid) {
        // A quote that moves one side at a time is often crossed half way.
        if (layout_.missing_side == MissingSide::kUnchanged) continue;
        count_fault(quote.symbol, PriceFault::kNotPositive);
        batch_.crossed += quote.bid.nanos > 0 && quote.ask.nanos > 0 ? 1 : 0;
      } else {
        const bool is_huge =
            !is_usable({.bid = quote.ask, .ask = quote.ask}, options_.max_spread_e4);
        count_fault(quote.symbol, is_huge ? PriceFault::kHuge : PriceFault::kWide);
      }
    }
  }

  void count_fault(SymbolId listing, PriceFault fault) {
    ++batch_.listings[index(listing)].faults[static_cast<std::size_t>(fault)];
  }

  PriceCell price_in(Cells cells, std::size_t column) const try {
    return parse_price(cells[column], layout_.price_style);
  } catch (const Error& error) {
    throw Error("under {}: {}{}", shown(layout_.headings[column]), error.what(),
                layout_.is_wide ? ", or give --ignore-column if the column holds no prices" : "");
  }

  void check_width(Cells cells) const {
    const std::size_t width = layout_.width();
    if (cells.size() < width) {
      throw Error("the row has {} of its {} cells; is it cut short?", cells.size(), width);
    }
    if (!std::ranges::all_of(cells.subspan(width), &std::string_view::empty)) {
      if (!options_.header.empty()) {
        throw Error("{} cells under {} headings; give --header a name for every column",
                    cells.size(), width);
      }
      throw Error("{} cells under {} headings; a cell that holds {} needs double quotes",
                  cells.size(), width, shown({&layout_.separator, 1}));
    }
  }

  /// A comment, TAQ's trailer, or the headings again where two files were joined.
  bool is_not_data(Cells cells) const {
    if (cells[0].starts_with('#') || cells[0] == "END") {
      return true;
    }
    const std::string key = layout_.time < cells.size() ? heading_key(cells[layout_.time]) : "";
    const bool alone = std::ranges::all_of(cells.subspan(1), &std::string_view::empty);
    const auto same_key = [](std::string_view a, std::string_view b) {
      return heading_key(a) == heading_key(b);
    };
    return (alone && std::ranges::count(headings::kTime, key) != 0) ||
           std::ranges::equal(cells, std::span{layout_.headings}.first(layout_.width()),
                              same_key) ||
           (layout_.schema.header.empty() && repeats_top_row(layout_, cells));
  }

  bool is_time(std::string_view cell) const try {
    TimeParser times{layout_.time_style};
    return has_digit(cell) &&
           (layout_.date ? times.parse("0:00", cell) : times.parse(cell, "")) >= kEarliestRealTime;
  } catch (const Error&) {
    return false;
  }

  void reject_row(Cells cells, const Error& error) {
    if (is_not_data(cells)) {
      return pass_over(cells, Skip::kNotData);
    }
    // Under other headings, a row of data may have its time and price anywhere.
    if (!is_in_data() && std::ranges::count_if(cells, has_digit) > 1 &&
        std::ranges::any_of(cells, [&](std::string_view cell) { return is_time(cell); })) {
      mark_data();
    }
    pass_over(cells, Skip::kBadRow);
    if (batch_.bad_row.empty() && bad_rows() != 0) {
      batch_.bad_row = error.what();
    }
  }

  void pass_over(Cells cells, Skip why) {
    auto mark = mark_headings(layout_, cells, rows_.line());
    if (mark && options_.is_one_table) return skip(Skip::kNotData);
    if (mark) batch_.marks.push_back(std::move(*mark));
    skip(why);
  }

  bool is_in_data() const {
    return !batch_.marks.empty() && batch_.marks.back().kind == RowMark::kData;
  }

  void mark_data() {
    if (!is_in_data()) batch_.marks.push_back({RowMark::kData, rows_.line()});
  }

  std::string_view symbol_of(Cells cells, UnixNanos time) {
    const std::string_view symbol = cells[*layout_.symbol];
    if (layout_.origin != Origin::kOther) return without_apostrophe(symbol);
    if (layout_.symbology) {
      return layout_.symbology->symbol(symbol, time);
    }
    if (!layout_.suffix || cells[*layout_.suffix].empty()) {
      return symbol;
    }
    return joined_ = fmt::format("{}.{}", symbol, cells[*layout_.suffix]);
  }

  SymbolId listing_of(std::string_view symbol, std::string_view venue) {
    std::string_view key = symbol;
    if (!venue.empty()) {
      key = (key_.assign(symbol) += kVenueMark).append(venue);
    }
    if (const auto found = ids_.find(absl::string_view{key.data(), key.size()});
        found != ids_.end()) {
      return found->second;
    }
    check_symbol(symbol);
    const auto id = static_cast<SymbolId>(batch_.listings.size());
    batch_.listings.push_back({.key = std::string{key}, .symbol_size = symbol.size()});
    return ids_[std::string{key}] = id;
  }

  void add(const Quote& quote) {
    if (batch_.quotes.empty()) {
      batch_.opening = quote.time;
      batch_.opening_line = rows_.line();
      batch_.first_row = describe_row(quote);
    } else if (quote.time < batch_.closing) {
      tally(batch_.steps_back);
      if (layout_.is_named_for_symbol && layout_.kind == RowKind::kQuote && !layout_.newest_first &&
          quote.time - batch_.opening < batch_.closing - quote.time) {
        batch_.restarts.push_back(batch_.quotes.size());
      }
    }
    batch_.closing = quote.time;
    batch_.quotes.push_back(quote);
    if (!layout_.unread.empty() || layout_.is_named_for_symbol) starts_.push_back(row_start_);
  }

  FirstRow describe_row(const Quote& quote) const {
    const TimeEvidence& seen = times_.seen();
    const auto day = seen.took_day ? layout_.time_style.day : std::nullopt;
    FirstRow row{.time = quote.time};
    const auto hash_with = [&](std::int64_t day_number) {
      std::uint64_t hash = 0;
      for (const unsigned char byte : fmt::format(
               "{}\n{} {}\n{}\n{} {}", cells_[layout_.time],
               layout_.date ? cells_[*layout_.date] : "", day_number,
               batch_.listings[index(quote.symbol)].key, quote.bid.nanos, quote.ask.nanos)) {
        hash = mix(hash + byte);
      }
      return hash;
    };
    row.hash = hash_with(day ? day->time_since_epoch().count() : 0);
    row.own_hash = hash_with(0);
    const std::optional<absl::TimeZone>& zone = layout_.time_style.zone;
    if (zone) row.offset = zone->At(absl::FromUnixNanos(count(quote.time))).offset * 1s;
    if (layout_.calendar || times_.written_offset()) return row;
    row.clock = zone ? FirstRow::kGivenZone : FirstRow::kAssumedUtc;
    return row;
  }

  std::uint64_t bad_rows() const {
    return batch_.skipped[static_cast<std::size_t>(Skip::kBadRow)].count;
  }

  void skip(Skip why) { tally(batch_.skipped[static_cast<std::size_t>(why)]); }

  void tally(Batch::Tally& counter) const {
    if (counter.count++ == 0) {
      counter.first_line = rows_.line();
    }
  }

  const Layout& layout_;
  std::string_view text_;
  const ReadOptions& options_;
  CsvRows rows_;
  Cells cells_;  ///< Of the row that is being parsed.
  /// Where this row starts in the text, and where each quote's does if they may be mixed.
  std::size_t row_start_ = 0;
  std::vector<std::size_t> starts_;
  TimeParser times_;
  /// Where the calendar put a stream's last row. A file has later rows to show that it is intraday.
  UnixNanos last_placed_;
  /// Whether a symbol's time has stepped back further than a change of clocks takes it.
  bool is_unsorted_ = false;
  absl::flat_hash_map<std::string, SymbolId> ids_;
  /// In a wide table, the listing of each series that has had a price.
  std::vector<std::optional<SymbolId>> column_listings_;
  /// For each of Layout::unproven: the line of its first price, and whether its rival has one.
  std::vector<std::pair<std::uint64_t, bool>> unproven_;
  /// Storage that each row uses again.
  std::vector<std::string_view> completed_;
  std::string joined_;
  std::string key_;
  std::vector<std::pair<PriceCell, PriceCell>> prices_;
  Batch batch_;
};

}  // namespace

std::vector<SymbolId> Batch::first_listings() const {
  absl::flat_hash_map<std::string_view, SymbolId> firsts;
  std::vector<SymbolId> first_of(listings.size());
  for (std::size_t i = 0; i < listings.size(); ++i) {
    first_of[i] = firsts.try_emplace(listings[i].symbol(), static_cast<SymbolId>(i)).first->second;
  }
  return first_of;
}

bool ends_summer(const Layout& layout, const ReadOptions& options, UnixNanos before,
                 UnixNanos time) {
  if (layout.newest_first) std::swap(before, time);
  if (before - time <= 1min || options.is_unsorted || layout.calendar) return false;
  const std::optional<absl::TimeZone>& zone = layout.time_style.zone;
  return (!zone || zone->name().starts_with("Fixed/")) &&
         come_twice(time, before, zone.value_or(absl::TimeZone{}));
}

std::optional<std::string> ask_if_clock_wraps(const Layout& layout, const TimeEvidence& seen,
                                              Duration back) {
  const std::string_view how =
      seen.took_day && back > 18h && back < 24h
          ? "as at midnight, and the date stays; give each row its own calendar date"
      : !seen.saw_24_hours && back >= 11h && back < 12h
          ? "from 12 to 1, with no AM or PM; export the times with 24 hours"
          : "";
  if (how.empty()) return std::nullopt;
  return fmt::format(
      "the clock turns back {}, or --row-order {}-first if the rows are only out of order", how,
      layout.newest_first ? "newest" : "oldest");
}

Batch parse_batch(const Layout& layout, std::string_view text, const ReadOptions& options,
                  BatchOrder order, UnixNanos after) {
  return BatchParser{layout, text, options, after}.parse(order);
}

}  // namespace comove
