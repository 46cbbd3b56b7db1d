#include "files/jump_check.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "files/best_quotes.hpp"
#include "files/csv.hpp"
#include "files/split_ratios.hpp"
#include "files/unclear_bar.hpp"
#include "market/prices.hpp"

namespace comove {
namespace {

/// The ratios of splits, and of one unit of money to another.
constexpr auto kRoundFactors = std::to_array<double>(
    {2, 3, 4, 5, 6, 7, 8, 10, 15, 20, 25, 30, 40, 50, 100, 200, 1e3, 1e4, 1e5, 1e6});

/// A rescaled price keeps five digits, and stays usable.
constexpr double kLeastRescaled = 1e-5;
constexpr double kMostRescaled = 1e9;
/// The logarithm of 1.2, up to which no ratio counts as a split. A larger remainder of a stated
/// ratio may be a further one.
constexpr double kMostDividend = 0.182;

/// Of the ratios that are stated after one time and up to another, the one that fits the change
/// best, or all together if they do. It is 0 if none is stated.
double stated_ratio(const std::map<UnixNanos, double>& stated, UnixNanos after, UnixNanos until,
                    double change) {
  std::vector<double> ratios;
  double all = 1;
  for (auto next = stated.upper_bound(after); next != stated.end() && next->first <= until;
       ++next) {
    all *= ratios.emplace_back(next->second);
  }
  if (ratios.empty()) return 0;
  ratios.push_back(all);
  return std::ranges::min(ratios, {}, [&](double ratio) {
    return std::min(rest_of(change, ratio), rest_of(change, 1 / ratio));
  });
}

/// The ratio by which the input has adjusted the log's last price, if it states that for a time
/// after `after`, and else 0. A move alone does not show it, since the log may be adjusted too.
double reissued_ratio(const std::string& symbol, EarlierPrice stored, EarlierPrice own,
                      UnixNanos after, Census& census) {
  if (own.price == 0 || own.time != stored.time) return 0;
  const double factor = stored.price / own.price;
  for (const auto* all : {&std::as_const(census.stated_splits()), &census.adjustments()}) {
    const auto found = all->find(symbol);
    if (found == all->end()) continue;
    const double ratio = stated_ratio(found->second, after, UnixNanos::max(), 1 / factor);
    if (ratio == 0 || !differ(ratio, 1)) continue;
    // Some vendors write old shares for new, and many adjust for dividends too.
    for (const double each : {ratio, 1 / ratio}) {
      if (log_size(factor / each) < std::min(log_size(each) / 2, kMostDividend)) return each;
    }
  }
  return 0;
}

bool corrects(double stated, double logged, double change) {
  return stated != 0 && differ(stated, logged) && rest_of(change, stated) < rest_of(change, logged);
}

double round_ratio(double change) {
  const auto distance = [&](double round) { return std::abs(std::log(round) - log_size(change)); };
  const double factor = std::ranges::min(kRoundFactors, {}, distance);
  return change < 1 ? factor : 1 / factor;
}

/// Another ratio that the change may as well be of, or 0 if the round one leaves an ordinary move.
double rival_of(double change, double round) {
  const double size = std::exp(log_size(change));
  const double factor = size < 3 ? std::round(2 * size) / 2 : std::round(size);
  const bool fits_better = log_size(size / factor) < rest_of(change, round) - 1e-9;
  return fits_better && rest_of(change, round) > std::log(1.05) ? factor : 0;
}

std::string describe_split(std::string_view symbol) {
  return fmt::format(
      "{} splits here, and its prices are not adjusted for that; export the adjusted close too, or "
      "give --jumps keep to count the split as a move, or --jumps rescale to take it out",
      shown(symbol));
}

}  // namespace

long double JumpCheck::Series::scale_at(UnixNanos time) const {
  long double scale = 1;
  for (auto stretch = stretches.rbegin(); stretch != stretches.rend() && time < stretch->from;
       ++stretch) {
    scale *= stretch->factor;
  }
  return scale;
}

bool JumpCheck::follows_jumps(const ReadOptions& options) {
  // At a shorter step a split lies in a night, which makes no return.
  return options.jumps == JumpRule::kRescale ||
         (options.jumps == JumpRule::kAsk && options.step > 1h);
}

/// It is 0 for a row that moves no price. One that leaves a side unchanged has that of the other.
double JumpCheck::price_of(const Quote& row, const Census& census) const {
  Quote whole = row;
  if (row.bid == kUnchanged) whole.bid = row.ask;
  if (row.ask == kUnchanged) whole.ask = row.bid;
  const bool counts = census.kind_of(row.symbol) == RowKind::kQuote
                          ? is_usable(whole, options_.max_spread_e4)
                          : whole.bid.nanos > 0 && whole.ask.nanos > 0;
  return counts ? middle_of(whole) : 0;
}

void JumpCheck::load_earlier() {
  if (earlier_) return;
  earlier_.emplace();
  if (options_.earlier_prices && options_.jumps != JumpRule::kKeep) {
    earlier_ = options_.earlier_prices();
  }
}

JumpCheck::Series& JumpCheck::series_of(const Quote& row, double price, Census& census) {
  load_earlier();
  series_.resize(census.symbol_of().size());
  Series& series = series_[index(row.symbol)];
  if (series.stretches.empty()) {
    series.stretches.push_back({.least = price});
    const auto found = earlier_->find(census.name_of(row.symbol));
    series.symbol = &symbols_[census.name_of(row.symbol)];
    series.symbol->first = std::min(series.symbol->first, row.time);
    series.symbol->listings.push_back(row.symbol);
    if (found != earlier_->end()) {
      series.stored = &found->second;
      series.earlier = series.stored->last;
    }
  }
  return series;
}

void JumpCheck::take(const Quote& row, UnixNanos since, Census& census) {
  const double price = price_of(row, census);
  if (price == 0) return;
  Series& series = series_of(row, price, census);
  const bool is_sequel = series.earlier && row.time > series.earlier->time;
  if (is_sequel) series.last = *std::exchange(series.earlier, std::nullopt);
  if (series.earlier) series.passed = {row.time, price};
  if (series.last.price != 0 && row.time == series.last.time) {
    return take_repeat(series, row, price, census);
  }
  const bool is_first = series.last.price == 0;
  if (!is_first) take_change(series, {row, since, series.last, price, is_sequel}, census);
  series.before_last = std::exchange(series.last, {row.time, price});
  Stretch& stretch = series.stretches.back();
  stretch.least = std::min(stretch.least, price);
  stretch.most = std::max(stretch.most, price);
  series.symbol->last = std::max(series.symbol->last, row.time);
  if (is_first || is_sequel) settle_until(census.name_of(row.symbol), row.time, census);
}

/// The later of two rows with one time counts. The first cannot be taken back, and a log keeps one
/// split for a symbol and time.
void JumpCheck::take_repeat(Series& series, const Quote& row, double price, Census& census) {
  if (series.stretches.back().from != row.time) {
    if (series.before_last.price != 0) {
      take_change(series, {row, row.time, series.before_last, price, false}, census);
    }
  } else if (is_jump(series.last.price, price, std::sqrt(kLeastJump))) {
    throw UnclearBar(
        row, census, {},
        fmt::format("{} has the prices {} and {} at {}, and the first was taken for a split; leave "
                    "out the wrong row, and if the split has been sent, withdraw it with `comove "
                    "split`",
                    shown(census.name_of(row.symbol)), series.last.price, price, in_utc(row.time)));
  }
  series.last.price = price;
}

void JumpCheck::take_next(const Batch& row, Census& census) {
  is_stream_ = true;
  for (const Quote& quote : row.quotes) {
    const double price = price_of(quote, census);
    if (price == 0) continue;
    Series& series = series_of(quote, price, census);
    if (series.earlier ? quote.time > series.earlier->time : quote.time >= series.last.time) {
      take(quote, quote.time, census);
    } else if (series.earlier && quote.time > series.passed.time) {
      pass_stored(series, quote, price, census);
    }
  }
  for (const StatedSplit& split : row.splits) {
    settle_until(split.symbol, symbols_[split.symbol].last, census);
  }
}

/// A stream's old rows settle each ratio that they do not follow, as a file's do.
void JumpCheck::pass_stored(Series& series, const Quote& row, double price, Census& census) const {
  const EarlierPrice from = std::exchange(series.passed, {row.time, price});
  if (from.price == 0) return;
  const double moved = price / from.price;
  check_adjusted(series, row, from.time, moved, census);
  const auto found = census.stated_splits().find(census.name_of(row.symbol));
  if (found == census.stated_splits().end()) return;
  const double ratio = stated_ratio(found->second, from.time, row.time, moved);
  if (ratio != 0 && !follows_split(moved, ratio)) {
    check_reissue(series, {found->first, row.time, ratio}, from.time, moved);
    series.symbol->add_settled({from.time, row.time, ratio});
  }
}

void JumpCheck::check_adjusted(const Series& series, const Quote& row, UnixNanos after,
                               double moved, const Census& census) const {
  const auto found = census.adjustments().find(census.name_of(row.symbol));
  if (found == census.adjustments().end()) return;
  const double ratio = stated_ratio(found->second, after, row.time, moved);
  if (ratio == 0) return;
  check_reissue(series, {found->first, row.time, ratio}, after, moved);
  series.symbol->add_settled({after, row.time, ratio});
}

bool JumpCheck::is_unstated_jump(const Change& change, const Census& census) const {
  using std::chrono::days;
  if (!is_jump(change.from.price, change.price, kLeastJump)) return false;
  if (is_stream_ && !follows_jumps(options_)) return false;
  if (census.kind_of(change.row.symbol) != RowKind::kQuote) return true;
  // If they are ticks after all, an odd print within a day is no cause to stop.
  return census.may_be_bars(change.row.symbol) &&
         (options_.jumps == JumpRule::kRescale || options_.step < 24h ||
          change.from.time < std::chrono::floor<days>(change.row.time));
}

/// At a short step, returns are clamped and none spans a night, so few jumps can spoil a graph.
bool JumpCheck::can_spoil(const Change& change) const {
  const bool is_return = change.row.time - change.from.time <= options_.max_gap * options_.step;
  return options_.step > 1h || (is_return && is_jump(change.from.price, change.price, 3));
}

/// A stream's first rows fix how far its bars move, which is never past the next row.
UnixNanos JumpCheck::as_logged(UnixNanos time, const Census& census) {
  if (!bar_delay_) bar_delay_ = is_stream_ ? 0s : census.bar_delay();
  return time + *bar_delay_;
}

double JumpCheck::logged_ratio(const Series& series, const Change& change, double stated,
                               const Census& census) {
  if (series.stored == nullptr || series.stored->splits.empty()) return 0;
  const auto& splits = series.stored->splits;
  const UnixNanos from = change.is_sequel ? change.from.time : as_logged(change.from.time, census);
  const UnixNanos until = as_logged(change.row.time, census);
  const double moved = change.price / change.from.price;
  const auto found = found_at_.find(census.name_of(change.row.symbol));
  const bool has_own = found != found_at_.end() && found->second > from - kSameSplit;
  const auto fits = [&](double ratio) {
    // Unless the row confirms it, what it leaves must be too small to be a split itself.
    const bool is_confirmed = stated != 0 && !differ(stated, ratio);
    return follows_split(moved, ratio) && !corrects(stated, ratio, moved) &&
           (is_confirmed || rest_of(moved, ratio) <= std::log(1.2));
  };
  std::pair previous{UnixNanos::min(), 1.0};
  for (const auto& [time, ratio] : splits) {
    if (time > until) break;
    if (ratio == 1) continue;
    // One that may repeat a recent split is held against the prices by the log itself.
    const bool repeats =
        (previous.first > time - kSameSplit && (previous.second > 1) == (ratio > 1)) ||
        (has_own && (series.stretches.back().factor < 1) == (ratio > 1));
    const bool is_alone =
        previous.first <= from && splits.upper_bound(time) == splits.upper_bound(until);
    previous = {time, ratio};
    if (time <= from || series.earlier || repeats || !is_alone ||
        log_size(ratio) <= std::log(1.2) || fits(ratio)) {
      continue;
    }
    throw UnclearBar(
        change.row, census, {},
        fmt::format(
            "the log has a split of {} into {:g} new shares for one, but its price goes from {} "
            "to {}; give `comove split` the right ratio, or 1:1 to withdraw it, with --at {}. "
            "If it is right, give --jumps keep",
            shown(census.name_of(change.row.symbol)), ratio, change.from.price, change.price,
            time.time_since_epoch() / 1s));
  }
  return previous.first > from ? previous.second : 0;
}

void JumpCheck::add_split(const std::string& symbol, UnixNanos time, double ratio,
                          Census& census) const {
  if (!options_.takes_splits) return;
  constexpr std::int64_t kParts = 1'000'000;
  const double size = std::min<double>(std::max(ratio, 1 / ratio), kParts);
  const std::int64_t parts = std::llround(size * kParts);
  const std::int64_t common = std::gcd(parts, kParts);
  ShareSplit split{symbol, time, parts / common, kParts / common};
  if (ratio < 1) std::swap(split.shares, split.per);
  census.add_split(std::move(split));
}

double JumpCheck::take_stated(const Series& series, const Change& change, Census& census) {
  const std::string& symbol = census.name_of(change.row.symbol);
  const auto found = census.stated_splits().find(symbol);
  if (found == census.stated_splits().end()) return 0;
  std::map<UnixNanos, double>& stated = found->second;
  const UnixNanos after = change.from.time;
  const UnixNanos until = change.row.time;
  for (auto next = stated.upper_bound(after); next != stated.end() && next->first <= until;
       ++next) {
    if (series.earlier) {
      check_reissue(series, {symbol, until, next->second}, after, change.price / change.from.price);
    }
    series.symbol->add_settled({after, until, next->second});
  }
  if (is_stream_) {  // It has no end.
    settle_until(symbol, after, census);
    stated.erase(stated.begin(), stated.upper_bound(after));
  }
  return stated_ratio(stated, after, until, change.price / change.from.price);
}

double JumpCheck::sequel_ratio(const Series& series, const Change& change, double stated,
                               Census& census) {
  const auto reissued_after = [&](UnixNanos time) {
    return reissued_ratio(census.name_of(change.row.symbol), change.from, series.passed, time,
                          census);
  };
  const double all = reissued_after(change.from.time);
  if (all == 0) return stated;
  // The input may be adjusted for the later splits alone, and show this bar's as it traded.
  const bool is_traded = stated != 0 && reissued_after(change.row.time) == all &&
                         follows_split(change.price / series.passed.price, stated);
  return is_traded ? all * stated : all;
}

std::optional<JumpCheck::Seam> JumpCheck::seam_of(const Series& series,
                                                  const Change& change) const {
  const UnixNanos time = change.row.time;
  if (series.passed.time == change.from.time) {
    return Seam{time, series.passed.price / change.from.price, true};
  }
  if (time - change.from.time > options_.max_gap * options_.step) return std::nullopt;
  return Seam{time, change.price / change.from.price};
}

void JumpCheck::Series::take_from_seam(double stated) {
  if (seam && !seam->is_exact && stated != 0) {
    seam->change *= stated;
  } else {
    seam.reset();
  }
}

void JumpCheck::check_seam(Series& series, const Change& change, double stated,
                           const Census& census) const {
  if (!series.seam) return;
  Seam& seam = *series.seam;
  const std::string& symbol = census.name_of(change.row.symbol);
  const double moved = change.price / change.from.price;
  const auto found = census.adjustments().find(symbol);
  if (stated == 0 && found != census.adjustments().end()) {
    stated = stated_ratio(found->second, change.from.time, change.row.time, moved);
  }
  if (stated == 0 || (!change.is_sequel && follows_split(moved, stated))) return;
  seam.adjusted *= stated;
  // Some vendors write old shares for new.
  const auto fits = [&](double ratio) {
    return seam.is_exact ? log_size(seam.change) > log_size(ratio) / 2
                         : rest_of(seam.change, ratio) < log_size(ratio) / 4;
  };
  if (!fits(stated) && !fits(1 / stated) && !fits(seam.adjusted)) return;
  throw UnclearBar(
      change.row, census, {},
      fmt::format("the prices of {} are adjusted for a split here, and those in the cluster seem "
                  "not to be: these start at {:.3g} times the last of those; announce the split "
                  "with `comove split` and --at {} unless that time is sealed, or give --jumps "
                  "keep if that is a true move",
                  shown(symbol), seam.change, seam.time.time_since_epoch() / 1s));
}

void JumpCheck::take_change(Series& series, const Change& change, Census& census) {
  const Quote& row = change.row;
  const std::string& symbol = census.name_of(row.symbol);
  const double moved = change.price / change.from.price;
  double ratio = take_stated(series, change, census);
  if (series.earlier) check_adjusted(series, row, change.from.time, moved, census);
  if (change.is_sequel) ratio = sequel_ratio(series, change, ratio, census);
  // A new row's split is announced all the same, since the log that has it may not be the line's.
  const bool announces =
      options_.jumps == JumpRule::kRescale && !change.is_sequel && !series.earlier;
  const double logged = logged_ratio(series, change, ratio, census);
  const bool is_known = logged != 0 && !(series.earlier && corrects(ratio, logged, moved));
  if (is_known) series.symbol->add_settled({change.from.time, row.time, logged});
  if (is_known && !announces) return;
  if (change.is_sequel && !is_known) series.seam = seam_of(series, change);
  // Some vendors write old shares for new. Only a jump proves that.
  const bool is_inverse = ratio != 0 && rest_of(moved, 1 / ratio) < log_size(ratio) / 2;
  if (is_inverse && is_jump(change.from.price, change.price, kLeastJump)) {
    ratio = 1 / ratio;
  } else if (is_inverse && rest_of(moved, 1 / ratio) < log_size(ratio) / 4) {
    throw UnclearBar(
        row, census, {},
        fmt::format("{} has a split of {:g} new shares for one here, and its price goes the other "
                    "way, from {} to {}; write the ratio as new shares for old, or give --jumps "
                    "keep if the prices are adjusted",
                    shown(symbol), ratio, change.from.price, change.price));
  }
  const bool is_stated = ratio != 0 && follows_split(moved, ratio);
  if (!is_stated && !is_unstated_jump(change, census))
    return check_seam(series, change, ratio, census);
  if (change.is_sequel) series.take_from_seam(is_stated ? ratio : 0);
  std::string what = fmt::format("{} jumps from {}{} to {} at {}", shown(symbol), change.from.price,
                                 change.is_sequel ? ", its last price in the cluster," : "",
                                 change.price, in_utc(row.time));
  if (options_.jumps == JumpRule::kRescale) {
    if (!is_stated) ratio = round_ratio(moved);
    if (is_known && follows_split(moved, logged)) ratio = logged;
    const double rival = is_stated || is_known || series.earlier ? 0 : rival_of(moved, ratio);
    if (rival != 0 && can_spoil(change)) {
      throw UnclearBar(
          row, census, {},
          fmt::format(
              "{}, which may be a split by {:g} or by {:g}; state it in a column `split` or "
              "with `comove split`, or give --jumps keep if it is a true move",
              what, std::max(ratio, 1 / ratio), rival));
    }
    series.symbol->add_settled({change.from.time, row.time, ratio});
    // Each of a symbol's venues shows its split.
    const auto [found, is_new] = found_at_.try_emplace(symbol, change.since);
    const bool is_moot = series.earlier && options_.stored_moves &&
                         !holds_as_move(options_.stored_moves(symbol, change.since),
                                        logged == 0 ? ratio : ratio / logged);
    if (!is_moot && (is_new || found->second <= change.from.time)) {
      found->second = change.since;
      add_split(symbol, as_logged(change.since, census), ratio, census);
    }
    const long double size = std::max(ratio, 1 / ratio);
    series.stretches.push_back({change.since, ratio < 1 ? size : 1 / size, change.price});
    what += is_known ? ", and the log has that split"
                     : fmt::format(", and its earlier prices were rescaled by {:g}", size);
  } else if (is_stated && !change.is_sequel) {
    throw UnclearBar(row, census, {}, describe_split(symbol));
  } else if (options_.jumps == JumpRule::kAsk) {
    if (is_stated || can_spoil(change)) {
      throw UnclearBar(row, census, {},
                       what +
                           "; give --jumps rescale if such jumps are splits or changes of unit, "
                           "--jumps keep if they are true moves, or --price-column if these are "
                           "not prices");
    }
    what += ", and counts as a move; give --jumps rescale if such jumps are splits";
  }
  const bool is_named = ++jumps_ <= ReadReport::Symbols::kMaxNamed;
  census.report().note(is_named ? what : "and so do further bars");
}

void JumpCheck::finish(Census& census) {
  for (const auto& [symbol, stated] : census.stated_splits()) {
    settle_until(symbol, UnixNanos::max(), census);
  }
  if (options_.jumps != JumpRule::kRescale || options_.takes_splits) return;
  for (std::size_t listing = 0; listing < series_.size(); ++listing) {
    check_range(series_[listing], census.name_of(static_cast<SymbolId>(listing)));
  }
}

void JumpCheck::check_range(const Series& series, const std::string& symbol) const {
  for (const Stretch& stretch : series.stretches) {
    const auto scale = static_cast<double>(series.scale_at(stretch.from));
    const bool is_huge = scale > 1 && stretch.most * scale >= kMostRescaled;
    if (!is_huge && (scale >= 1 || stretch.least * scale >= kLeastRescaled)) continue;
    // The remedy must also fit the stretches that are further out.
    double least = kMostRescaled;
    double most = 0;
    for (const Stretch& other : series.stretches) {
      const auto own = static_cast<double>(series.scale_at(other.from));
      least = std::min(least, other.least * own);
      most = std::max(most, other.most * own);
    }
    const double digits = is_huge ? std::floor(std::log10(most / kMostRescaled)) + 1
                                  : std::floor(std::log10(least / kLeastRescaled));
    throw Error(
        "with its splits taken out, the prices of {} run from {:g} to {:g}, which is too {}; give "
        "--price-decimals {} as well, which changes no return",
        shown(symbol), least, most, is_huge ? "large" : "small",
        options_.price_decimals.value_or(0) + static_cast<int>(digits));
  }
}

void JumpCheck::rescale(std::vector<Quote>& rows) const {
  for (Quote& row : rows) {
    if (index(row.symbol) >= series_.size()) continue;
    const long double scale = series_[index(row.symbol)].scale_at(row.time);
    for (Price* side : {&row.bid, &row.ask}) {
      if (side->nanos > 0) side->nanos = std::llround(std::min(side->nanos * scale, 2e18L));
    }
  }
}

}  // namespace comove
