#include "files/checks/series_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "files/bytes/csv.hpp"
#include "files/read/best_quotes.hpp"
#include "files/read/columns.hpp"
#include "market/prices.hpp"

namespace comove {
namespace {

/// So many of a block's most restless symbols are looked into, in so many rows together.
constexpr std::size_t kSuspects = 8;
constexpr std::size_t kRows = 1'024;

/// The logarithm of the middle, or NaN if the quote has none.
double level_of(const Quote& quote) {
  return is_usable(quote, 20'000)
             ? std::log(std::midpoint<double>(quote.bid.nanos, quote.ask.nanos))
             : std::nan("");
}

/// A row of a block, with its level alone and once sides and venues are joined.
struct Reading {
  std::size_t place = 0;
  Quote quote;
  double written = 0;
  double joined = 0;
  Row cells;
};

/// Whether the market was shut between two ticks, whose move may then outweigh all the others.
bool is_night(const Layout& layout, const Quote& before, const Quote& after) {
  return layout.kind <= RowKind::kTickOrBar && after.time - before.time > BestQuotes::kCarriedFor;
}

/// Whether a cell under this heading says which side began a trade.
bool tells_aggressor(std::string_view key, std::string_view cell) {
  const auto has = [&](std::string_view part) { return key.find(part) != key.npos; };
  return is_among(cell, {headings::kAggressor}) ||
         is_among(heading_key(cell), {headings::kAggressor}) ||
         std::ranges::any_of(headings::kAggressorParts, has) ||
         (key.ends_with("side") && cell.size() == 1 && has_digit(cell));
}

/// Sets each row's move from the row before against its move from the last row of its own kind.
struct Split {
  struct Kind {
    const Reading* last = nullptr;
    std::size_t rows = 0;
    /// Whether it has fallen, and risen, between two neighbouring rows.
    std::bitset<2> ways;
  };

  Split(const Layout& layout, std::span<const Reading> rows, std::size_t column) {
    std::map<std::string_view, Kind> kinds;
    const auto level = column == layout.venue ? &Reading::written : &Reading::joined;
    const std::string key = column < layout.width() ? heading_key(layout.headings[column]) : "";
    const bool is_volume = is_among(key, {headings::kSideVolume});
    std::size_t most = 0;
    const Reading* previous = rows.data();
    for (const Reading& row : rows) {
      const Reading& before = *std::exchange(previous, &row);
      const std::string& kind = row.cells[column];
      Kind& seen = kinds.try_emplace(kind, Kind{&row}).first->second;
      const Reading& own = *std::exchange(seen.last, &row);
      if (++seen.rows > most) std::tie(most, usual) = std::pair{seen.rows, std::string_view{kind}};
      // In a large file that is grouped by the column, two kinds meet once, and out of order.
      const bool is_seam = !layout.symbol && !layout.newest_first && row.place < before.place;
      const double own_move = std::abs(row.*level - own.*level);
      if (seen.rows == 1 ? !is_seam : is_night(layout, own.quote, row.quote)) continue;
      if (&own == &before && row.joined != own.joined) {
        seen.ways.set(row.joined > own.joined ? 1 : 0);
      }
      const std::string& last = before.cells[column];
      const bool is_change = is_volume ? (kind == "0") != (last == "0") : kind != last;
      if (!std::isnan(own_move)) add(before, row, own_move, is_change);
    }
    const auto is_aggressor = [&](const auto& kind) { return tells_aggressor(key, kind.first); };
    are_trades = layout.series[0].bid == layout.series[0].ask &&
                 (is_volume || (kinds.size() <= 3 && std::ranges::all_of(kinds, is_aggressor)));
    // A change, a direction or another amount that follows from the price is no label.
    is_derived =
        (kinds.size() > 3 && usual.find_first_of(".,") != usual.npos && is_number(usual)) ||
        (most > 8 && changes < 0.7 * moves && !kinds[usual].ways.all()) ||
        std::ranges::any_of(kinds, [](const auto& kind) {
          return kind.first.starts_with('-') && is_number(kind.first);
        });
    kinds_seen = kinds.size();
    are_few = kinds.size() <= 12 && kinds.size() * 20 <= rows.size();
  }

  void add(const Reading& before, const Reading& row, double own_move, bool is_change) {
    const double move = std::pow(row.joined - before.joined, 2);
    ++moves;
    mixed += move;
    apart += own_move * own_move;
    if (move > largest) std::tie(largest, leap) = std::pair{move, row.place};
    if (own_move > 0) tick = std::min(tick, own_move);
    changes += is_change ? 1 : 0;
    overlaps +=
        is_change && row.quote.bid < before.quote.ask && before.quote.bid < row.quote.ask ? 1 : 0;
  }

  /// How many times steadier the kinds are apart, or 0 if chance or a market could make them so.
  double gain(const Layout& layout) const {
    // Among many kinds, chance may give a bad tick or a few bounces a kind to themselves.
    const bool is_spike = largest * 2 > mixed;
    const bool is_thin = is_spike || (moves < 20 && kinds_seen > 3 && mixed < 0.01 * moves);
    if (moves < 4 || apart == 0 || is_derived) return 0;
    if (is_thin && (!are_few || layout.has_parts())) return 0;
    // Trades bounce between the bid and the ask, but do not take turns as quotes of each side do.
    const bool take_turns = moves >= (layout.symbol ? 40 : 8) && changes > 0.7 * moves;
    if (!take_turns && are_trades && mixed < 1e-4 * moves) return 0;
    const double ratio = mixed / (apart + (take_turns ? 0 : moves * tick * tick));
    // Where no column names the symbols, kinds that take turns need not lie far apart to be them.
    const bool may_be_symbols = take_turns && !layout.symbol && mixed > 1e-6 * moves;
    return ratio > (may_be_symbols ? 1.4 + 20 / moves : 2 + 200 / moves) ? ratio : 0;
  }

  double moves = 0;
  /// Sums of squares, and the largest term of the first with the place of its row.
  double mixed = 0;
  double apart = 0;
  double largest = 0;
  std::size_t leap = 0;
  double tick = 1;
  double changes = 0;
  double overlaps = 0;
  std::size_t kinds_seen = 0;
  bool are_few = false;
  bool is_derived = false;
  bool are_trades = false;
  std::string_view usual;
};

double move_between(const Quote& a, const Quote& b) {
  const auto from = static_cast<double>(a.bid.nanos);
  const auto to = static_cast<double>(b.bid.nanos);
  return from > 0 && to > 0 ? std::abs(to - from) / (to + from) : 0;
}

/// The places of the quotes of each of the most restless symbols.
std::map<SymbolId, std::vector<std::size_t>> find_suspects(std::span<const Quote> quotes,
                                                           std::span<const SymbolId> symbol_of) {
  std::vector<double> unrest(symbol_of.size());
  std::vector<Quote> last(symbol_of.size());
  for (const Quote& quote : quotes) {
    const std::size_t symbol = index(symbol_of[index(quote.symbol)]);
    if (quote.bid.nanos <= 0) continue;
    const double move = move_between(std::exchange(last[symbol], quote), quote);
    unrest[symbol] += move * move;
  }
  std::array<double, kSuspects> most{};
  std::ranges::partial_sort_copy(unrest, most, std::greater{});
  std::map<SymbolId, std::vector<std::size_t>> suspects;
  for (std::size_t place = 0; place < quotes.size(); ++place) {
    const SymbolId symbol = symbol_of[index(quotes[place].symbol)];
    if (unrest[index(symbol)] >= std::max(most.back(), 1e-18)) suspects[symbol].push_back(place);
  }
  return suspects;
}

/// About `size` of the places, in time order, around the largest move.
std::span<const std::size_t> narrow(const Layout& layout, std::span<const Quote> quotes,
                                    std::span<std::size_t> places, std::size_t size) {
  const auto time_at = [&](std::size_t place) { return quotes[place].time; };
  if (!std::ranges::is_sorted(places, {}, time_at)) std::ranges::stable_sort(places, {}, time_at);
  std::pair<double, std::size_t> largest;
  std::size_t leaps = 0;
  for (std::size_t i = 1; i < places.size(); ++i) {
    const Quote& before = quotes[places[i - 1]];
    if (places[i - 1] < places[i] && is_night(layout, before, quotes[places[i]])) continue;
    const double move = move_between(before, quotes[places[i]]);
    largest = std::max(largest, {move, i});
    leaps += move > 0.1 ? 1 : 0;
  }
  // Thousands of instruments under one name recur only after many rows.
  size = std::min(places.size(), leaps * 2 > places.size() ? 32 * kRows : size);
  return places.subspan(
      std::min(largest.second - std::min(largest.second, size / 2), places.size() - size), size);
}

/// Whether one column is never under the other, and stays close above it while both move.
bool lies_just_under(const Header& header, char mark, std::size_t lower, std::size_t upper) {
  std::vector<double> gaps;
  double price = 0;
  double moves = 0;
  double shifts = 0;
  for (const Row& row : header.sample) {
    const double low = rough_price(row[lower], mark);
    const double high = rough_price(row[upper], mark);
    if (low <= 0 || high <= 0) continue;
    if (high < low || high > 2 * low) return false;
    moves += gaps.empty() ? 0 : std::abs(low - price);
    shifts += gaps.empty() ? 0 : std::abs(high - low - gaps.back());
    gaps.push_back(high - low);
    price = low;
  }
  if (gaps.size() < 5) return false;
  const double all_gaps = std::reduce(gaps.begin(), gaps.end());
  const double usual = all_gaps / static_cast<double>(gaps.size());
  double drift = 0;
  for (const double gap : gaps) drift += std::abs(gap - usual);
  // Two instruments drift apart. A spread may stay for many rows, but is tiny.
  return drift <= (usual < price / 500 ? 10 : 1.2) * shifts + all_gaps / 100 &&
         (all_gaps < 4 * moves || (usual < price / 100 && shifts < 2 * moves));
}

}  // namespace

std::string advise_on_column(const Layout& layout, std::size_t column, std::string_view value) {
  const std::string name = layout.name_of(column);
  return fmt::format(
      "{}--where {} to read only the rows of one kind",
      layout.symbol ? ""
                    : fmt::format("--symbol-column {} if it holds the symbols, or ", shown(name)),
      shown(fmt::format("{}={}", name, value)));
}

std::optional<Misreading> find_mixed_series(const Layout& layout, const Batch& batch,
                                            std::string_view text,
                                            std::span<const std::size_t> starts) {
  // The stretch between two restarts is judged as one more column, after the last.
  const std::size_t stretch = layout.width();
  std::vector<std::size_t> columns = layout.unread;
  if (!batch.restarts.empty()) columns.push_back(stretch);
  if (columns.empty()) return std::nullopt;
  const std::vector<SymbolId> symbol_of = batch.first_listings();
  auto suspects = find_suspects(batch.quotes, symbol_of);
  for (auto& [symbol, places] : suspects) {
    std::vector<Reading> rows;
    BestQuotes best;
    for (const std::size_t place : narrow(layout, batch.quotes, places, kRows / suspects.size())) {
      std::vector<Quote> joined{batch.quotes[place]};
      if (layout.has_parts()) best.apply(joined, symbol_of);
      if (joined.empty() || std::isnan(level_of(joined[0]))) continue;
      CsvRows row{text.substr(starts[place]), layout.separator};
      row.next();
      rows.push_back({place, batch.quotes[place], level_of(batch.quotes[place]),
                      level_of(joined[0]),
                      Row{row.cells().begin(), row.cells().begin() + stretch}});
      const auto next = std::ranges::upper_bound(batch.restarts, place);
      rows.back().cells.push_back(std::to_string(next - batch.restarts.begin()));
    }
    std::vector<Split> splits;
    splits.reserve(columns.size());
    for (const std::size_t column : columns) splits.emplace_back(layout, rows, column);
    const auto found =
        std::ranges::max_element(splits, {}, [&](const Split& one) { return one.gain(layout); });
    const Split& split = *found;
    if (split.gain(layout) == 0) continue;
    const std::size_t column = columns[found - splits.begin()];
    const std::size_t place = column == stretch ? batch.restarts[0] : split.leap;
    const auto line = 1 + std::ranges::count(text.substr(0, starts[place]), '\n');
    if (column == stretch) {
      return Misreading{line,
                        "the times start again, with other prices, so the rows are several series; "
                        "give each its own file, or --symbol to read them as one"};
    }
    const std::string heading = shown(layout.name_of(column));
    return Misreading{
        line,
        fmt::format("the prices of {} leap to and fro as the column {} changes, so they are "
                    "several series; give {}, or --ignore-column {} to read them as one",
                    shown(batch.listings[index(symbol)].symbol()), heading,
                    split.overlaps * 2 > split.changes && !layout.venue
                        ? fmt::format("--venue-column {} if it says whose quote a row is", heading)
                        : advise_on_column(layout, column, split.usual),
                    heading)};
  }
  return std::nullopt;
}

std::vector<std::size_t> find_one_series(const Layout& layout, const Header& header) {
  const std::size_t all = layout.series.size();
  std::vector<std::size_t> linked;
  std::map<std::size_t, int> partners;
  for (std::size_t a = 0; a < all; ++a) {
    for (std::size_t b = a - std::min<std::size_t>(a, 3); b < std::min(a + 4, all); ++b) {
      if (a == b || !lies_just_under(header, layout.price_style.decimal_mark, layout.series[a].bid,
                                     layout.series[b].bid))
        continue;
      for (const std::size_t column : {layout.series[a].bid, layout.series[b].bid}) {
        if (++partners[column] == 1) linked.push_back(column);
      }
    }
  }
  // A bar's close lies between two others. No instrument has a dozen prices and nothing else.
  const bool has_bar = std::ranges::any_of(partners, [](auto entry) { return entry.second > 1; });
  const bool is_one =
      all <= 8 ? has_bar || linked.size() * 2 >= all : has_bar && linked.size() < all;
  return is_one ? linked : std::vector<std::size_t>{};
}

}  // namespace comove
