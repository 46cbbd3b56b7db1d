#include "files/batch.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/error.hpp"
#include "base/text.hpp"
#include "files/best_quotes.hpp"
#include "files/csv.hpp"
#include "files/headings.hpp"
#include "market/prices.hpp"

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
  BatchParser(const Layout& layout, std::string_view text, const ReadOptions& options)
      : layout_(layout),
        options_(options),
        rows_(text, layout.separator),
        times_(layout.time_style) {
    constexpr std::size_t kShortRowBytes = 32;
    column_listings_.resize(layout.series.size());
    batch_.quotes.reserve(text.size() / kShortRowBytes);
  }

  Batch parse(BatchOrder order) && {
    while (rows_.next() && (options_.skip_bad_rows || bad_rows() < kMaxBadRows)) {
      try {
        parse_row(rows_.cells());
      } catch (const Error& error) {
        reject_row(rows_.cells(), error);
      }
      if (batch_.unclear_date_line == 0 && !times_.dates().unclear.empty()) {
        batch_.unclear_date_line = rows_.line();
      }
    }
    if (order == BatchOrder::kByTime) put_in_order();
    check_prices();
    batch_.lines = rows_.lines_read();
    batch_.dates = times_.dates();
    // A date is the same in every zone.
    batch_.assumed_utc = times_.assumed_utc() && !layout_.calendar;
    batch_.saw_absolute = times_.saw_absolute() && !layout_.calendar;
    return std::move(batch_);
  }

 private:
  using Cells = std::span<const std::string_view>;

  /// What the same listing's row before this one held.
  struct Neighbour {
    std::optional<UnixNanos> time;
    Price price;
    double split = 0;
  };

  void parse_row(Cells cells) {
    check_width(cells);
    if (layout_.wanted && cells[layout_.wanted->first] != layout_.wanted->second) {
      return skip(Skip::kUnwanted);
    }
    auto time = times_.parse(cells[layout_.time], layout_.date ? cells[*layout_.date] : "");
    if (!time) {
      return skip(Skip::kNoTime);
    }
    if (*time < kEarliestRealTime && layout_.time_style.unit_ns % kSpreadsheetDayNs == 0) {
      return skip(Skip::kDated1970);
    }
    if (layout_.is_stamped_at_end && options_.bar_seconds > 0) {
      // It goes back to its start, or into its own date, and is then like any other bar.
      time = std::chrono::ceil<std::chrono::seconds>(*time) -
             std::chrono::seconds{layout_.calendar ? 1 : *options_.bar_seconds};
    }
    if (layout_.calendar) {
      time = layout_.calendar->place({*time, times_.written_offset()});
    }
    if (layout_.series.size() == 1) {
      return parse_long_row(cells, *time);
    }
    // A row with one bad cell gives no quote at all, so all are read before any is taken.
    prices_.clear();
    for (const Layout::Series& series : layout_.series) {
      prices_.push_back(price_in(cells, series.bid));
    }
    for (std::size_t i = 0; i < prices_.size(); ++i) {
      if (prices_[i].status == PriceStatus::kMissing) {
        skip(Skip::kNoPrice);
        continue;
      }
      if (!column_listings_[i]) column_listings_[i] = listing_of(layout_.series[i].symbol, "");
      take(cells, *time, *column_listings_[i], prices_[i], prices_[i]);
    }
  }

  void parse_long_row(Cells cells, UnixNanos time) {
    const Layout::Series& series = layout_.series.front();
    PriceCell bid = price_in(cells, series.bid);
    PriceCell ask = series.ask == series.bid ? bid : price_in(cells, series.ask);
    if ((bid.price.nanos == 0 || ask.price.nanos == 0) && !fill_sides(bid, ask)) {
      return skip(Skip::kNoPrice);
    }
    const std::string_view symbol = layout_.symbol ? symbol_of(cells, time) : series.symbol;
    if (symbol.empty()) {
      return skip(Skip::kNoSymbol);
    }
    take(cells, time, listing_of(symbol, layout_.venue ? cells[*layout_.venue] : ""), bid, ask);
  }

  void take(Cells cells, UnixNanos time, SymbolId listing, PriceCell bid, PriceCell ask) {
    if (const PriceStatus status = std::max(bid.status, ask.status);
        status != PriceStatus::kPrice) {
      return count_fault(listing,
                         status == PriceStatus::kHuge ? PriceFault::kHuge : PriceFault::kTiny);
    }
    const Quote quote{time, listing, bid.price, ask.price};
    if (layout_.split) {
      check_split(quote, cells[*layout_.split]);
    }
    if (layout_.holds_closes && !layout_.calendar) {
      batch_.bars.add(time, std::exchange(neighbours_[index(listing)].time, time));
    }
    add(quote);
  }

  /// Marks what a side that is empty or 0 means. False if the row tells nothing.
  bool fill_sides(PriceCell& bid, PriceCell& ask) {
    const auto is_empty = [](PriceCell cell) { return cell.status == PriceStatus::kMissing; };
    const auto lacks = [](PriceCell cell) {
      return cell.status <= PriceStatus::kMissing && cell.price.nanos == 0;
    };
    if (layout_.missing_side == MissingSide::kUnchanged) {
      if (lacks(bid) && lacks(ask)) return false;
      if (lacks(bid)) bid = {.price = kUnchanged};
      if (lacks(ask)) ask = {.price = kUnchanged};
    } else if (layout_.venue) {
      if (is_empty(bid)) bid = {.price = kWithdrawn};
      if (is_empty(ask)) ask = {.price = kWithdrawn};
    } else if (layout_.missing_side == MissingSide::kDetect && lacks(bid) != lacks(ask)) {
      ++(lacks(bid) ? batch_.lone_asks : batch_.lone_bids);
    }
    return !is_empty(bid) && !is_empty(ask);
  }

  /// Notes a price that falls by about the ratio of a split on the same row.
  void check_split(const Quote& quote, std::string_view cell) {
    Neighbour& other = neighbours_[index(quote.symbol)];
    double own = 0;
    std::from_chars(cell.begin(), cell.end(), own);
    const double ratio = layout_.newest_first ? other.split : own;
    if (ratio > 0 && other.price.nanos > 0 && quote.bid.nanos > 0 && !batch_.unadjusted) {
      const double change = std::abs(
          std::log(static_cast<double>(quote.bid.nanos) / static_cast<double>(other.price.nanos)));
      const double expected = std::abs(std::log(ratio));
      const bool is_rescaled =
          options_.jumps == JumpRule::kRescale && change >= std::log(kLeastJump);
      if (expected > std::log(1.2) && !is_rescaled && std::abs(change - expected) < expected / 2) {
        batch_.unadjusted = {rows_.line(), quote.symbol};
      }
    }
    other.price = quote.bid;
    other.split = own;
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
    if (layout_.has_parts()) {
      // Each symbol goes by its first listing.
      std::map<std::string_view, SymbolId> firsts;
      std::vector<SymbolId> first_of;
      first_of.reserve(batch_.listings.size());
      for (const Batch::Listing& listing : batch_.listings) {
        first_of.push_back(
            firsts.try_emplace(listing.symbol(), static_cast<SymbolId>(first_of.size()))
                .first->second);
      }
      BestQuotes{}.apply(joined = batch_.quotes, first_of);
    }
    for (const Quote& quote : layout_.has_parts() ? joined : batch_.quotes) {
      if (is_usable(quote, options_.max_spread_e4)) {
        batch_.listings[index(quote.symbol)].has_price = true;
      } else if (quote.bid.nanos <= 0 || quote.ask < quote.bid) {
        // A quote that moves one side at a time is often crossed half way.
        if (layout_.missing_side != MissingSide::kUnchanged)
          count_fault(quote.symbol, PriceFault::kNotPositive);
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
    const std::size_t width = layout_.headings.size();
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
           std::ranges::equal(cells, layout_.headings, same_key);
  }

  void reject_row(Cells cells, const Error& error) {
    if (is_not_data(cells)) {
      return skip(Skip::kNotData);
    }
    skip(Skip::kBadRow);
    if (batch_.bad_row.empty()) {
      batch_.bad_row = error.what();
    }
  }

  std::string_view symbol_of(Cells cells, UnixNanos time) {
    const std::string_view symbol = cells[*layout_.symbol];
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
    neighbours_.emplace_back();
    return ids_[std::string{key}] = id;
  }

  void add(const Quote& quote) {
    if (batch_.quotes.empty()) {
      batch_.opening = quote.time;
      batch_.opening_line = rows_.line();
    } else if (quote.time < batch_.closing) {
      tally(batch_.steps_back);
    }
    batch_.closing = quote.time;
    batch_.quotes.push_back(quote);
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
  const ReadOptions& options_;
  CsvRows rows_;
  TimeParser times_;
  absl::flat_hash_map<std::string, SymbolId> ids_;
  /// By listing.
  std::vector<Neighbour> neighbours_;
  /// In a wide table, the listing of each series that has had a price.
  std::vector<std::optional<SymbolId>> column_listings_;
  /// Storage that each row uses again.
  std::string joined_;
  std::string key_;
  std::vector<PriceCell> prices_;
  Batch batch_;
};

}  // namespace

Batch parse_batch(const Layout& layout, std::string_view text, const ReadOptions& options,
                  BatchOrder order) {
  return BatchParser{layout, text, options}.parse(order);
}

}  // namespace comove
