#include "files/guesses.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "files/columns.hpp"
#include "files/csv.hpp"
#include "files/headings.hpp"

namespace comove {
namespace {

/// What depends on how common a kind of row is has been settled after this many.
constexpr std::uint64_t kTellingRows = 50'000;
/// A book with one side, as before the open, seldom loses it and gains the other.
constexpr std::uint64_t kTellingSideChanges = 8;

}  // namespace

Guesses::Guesses(const Layout& layout, const Header& header, const ReadOptions& options)
    : layout_(layout),
      options_(options),
      is_mark_open_(!options.decimal_mark),
      times_(layout.time_style) {
  if (!options.bar_seconds && !layout.calendar) {
    const Layout as_file = choose_layout(layout.file, false, header, options);
    may_be_ticks_ = !as_file.holds_closes;
    may_be_bars_ = as_file.holds_closes || (layout.series.size() > 1 && !as_file.is_stamped_at_end);
  }
  const Layout::Series& series = layout.series.front();
  if (!layout.is_wide && series.bid == series.ask && options.price_column.empty()) {
    adjusted_ = find_heading(header.keys, headings::kAdjusted);
    if (adjusted_ == series.bid) adjusted_.reset();
  }
}

std::optional<Guesses::Doubt> Guesses::check(std::string_view rows) {
  CsvRows csv{rows, layout_.separator};
  while ((is_mark_open_ || adjusted_ || rows_ < kTellingRows) && csv.next()) {
    const Cells cells = csv.cells();
    if (cells.size() < layout_.headings.size()) continue;
    if (!layout_.wants(cells)) continue;
    try {
      check_decimal_mark(cells);
      check_adjusted(cells);
      if (rows_++ >= kTellingRows) continue;
      check_sides(cells);
      check_bars(cells);
    } catch (const Error& error) {
      return Doubt{csv.line(), error.what()};
    }
  }
  return std::nullopt;
}

/// A price that proves the other mark is a bad row.
void Guesses::check_decimal_mark(Cells cells) {
  if (!is_mark_open_) return;
  std::vector<std::string_view> prices;
  for (const Layout::Series& series : layout_.series) {
    for (const std::size_t column : {series.bid, series.ask}) {
      if (is_number(cells[column])) prices.push_back(cells[column]);
    }
  }
  choose_decimal_mark(prices, layout_.separator);
  is_mark_open_ = std::ranges::none_of(prices, [this](std::string_view price) {
    return proven_decimal_mark(price) == layout_.price_style.decimal_mark;
  });
}

void Guesses::check_adjusted(Cells cells) const {
  if (!adjusted_ || !is_number(cells[*adjusted_])) return;
  throw Error(
      "this row has a price under {0}, and the first had none; give --price-column {0} or {1}",
      shown(layout_.headings[*adjusted_]), shown(layout_.headings[layout_.series[0].bid]));
}

void Guesses::check_sides(Cells cells) {
  const Layout::Series& series = layout_.series.front();
  if (series.bid == series.ask || layout_.missing_side != MissingSide::kDetect) return;
  const SideCounts before = sides_;
  sides_.add(layout_, cells[series.bid], cells[series.ask]);
  const bool is_bid = sides_.bids > before.bids;
  if (!is_bid && sides_.asks == before.asks) return;
  const std::string listing = fmt::format("{}\n{}", layout_.symbol ? cells[*layout_.symbol] : "",
                                          layout_.venue ? cells[*layout_.venue] : "");
  bool& was_bid = lone_sides_.try_emplace(listing, is_bid).first->second;
  side_changes_ += std::exchange(was_bid, is_bid) != is_bid ? 1 : 0;
  if (side_changes_ < kTellingSideChanges || !sides_.are_carried(layout_)) return;
  throw Error(
      "most rows so far have a bid or an ask alone; give --missing-side unchanged to carry the "
      "other side forward, or --missing-side withdrawn to take no price from them");
}

void Guesses::check_bars(Cells cells) {
  if (!may_be_bars_) return;
  std::optional<UnixNanos> time;
  try {
    time = times_.parse(cells[layout_.time], layout_.date ? cells[*layout_.date] : "");
  } catch (const Error&) {
    return;  // The row is reported when it is parsed for its quote.
  }
  if (!time) return;
  const std::string symbol{layout_.symbol ? cells[*layout_.symbol] : ""};
  const UnixNanos before =
      std::exchange(last_bars_.try_emplace(symbol, *time).first->second, *time);
  // No bar starts in the last second of a minute.
  if (may_be_ticks_ && ((before != *time && std::chrono::abs(*time - before) < kWideBarGap) ||
                        time->time_since_epoch() % 1min >= 59s)) {
    may_be_bars_ = false;
    return;
  }
  bars_.add(*time, before);
  if (bars_.delay(options_) == 0s) return;
  throw Error(
      "the rows are bars, which count when they end; give --bar-seconds {} if they are stamped "
      "with their start, or --bar-seconds 0 to take the times as they are written",
      bars_.length() / 1s);
}

}  // namespace comove
