#include "files/checks/split_check.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "files/bytes/csv.hpp"
#include "files/checks/split_table.hpp"
#include "files/checks/unclear_bar.hpp"
#include "files/read/best_quotes.hpp"
#include "market/prices.hpp"
#include "market/splits.hpp"

namespace comove {
namespace {

/// Up to this factor, a day's move or a dividend may pass for a split, or hide one.
constexpr double kOrdinary = 1.2;
/// Two sources may round one ratio so differently.
constexpr double kRounding = 1.02;

bool is_within(double change, double factor) { return change <= factor && change * factor >= 1; }

/// How much of a split a change of price shows: 1 if it is as traded, 0 if adjusted, and -1 if the
/// ratio is upside down. Nothing if the split is too small to tell.
std::optional<double> share_shown(double change, double ratio) {
  if (is_within(ratio, kOrdinary)) return std::nullopt;
  return -std::log(change) / std::log(ratio);
}

std::optional<PriceKind> kind_shown(double change, double ratio) {
  const double share = share_shown(change, ratio).value_or(0.5);
  if (share > 0.75) return PriceKind::kTraded;
  return std::abs(share) < 0.25 ? std::optional{PriceKind::kAdjusted} : std::nullopt;
}

std::string correct(const ShareSplit& logged) {
  return fmt::format("give `comove split` the right ratio, or 1:1 to withdraw it, with --at {}",
                     logged.time.time_since_epoch() / 1s);
}

auto within(auto& splits, UnixNanos after, UnixNanos until) {
  return std::ranges::subrange{splits.upper_bound(after), splits.upper_bound(until)} |
         std::views::values;
}

/// The entry that is the same split as one of this time, or the end.
auto find_same(auto& splits, UnixNanos time) {
  const auto found = splits.upper_bound(time - kSameSplit);
  return found != splits.end() && found->first < time + kSameSplit ? found : splits.end();
}

/// Without its case, leading zeros and any market's suffix.
std::string stem_of(std::string_view symbol) {
  symbol = symbol.substr(0, symbol.find_first_of(". :"));
  symbol.remove_prefix(std::min(symbol.find_first_not_of('0'), symbol.size()));
  return absl::AsciiStrToUpper(std::string{symbol});
}

}  // namespace

SplitCheck::SplitCheck(const ReadOptions& options) : options_(options) {
  if (options.jumps == JumpRule::kRescale) likely_kind_ = PriceKind::kTraded;
  if (options.splits.empty()) return;
  SplitTable table = read_split_table(options);
  for (ShareSplit& split : table.splits) add(std::move(split), true);
  lines_without_ratio_ = std::move(table.without_ratio);
}

bool SplitCheck::follows_jumps(const ReadOptions& options) {
  // At a shorter step a split lies in a night, which makes no return.
  return options.jumps == JumpRule::kRescale ||
         (options.jumps == JumpRule::kAsk && options.step > 1h);
}

/// The table overrules the column. Ticks may all state their day's split, and the first dates it.
void SplitCheck::add(ShareSplit split, bool is_listed) {
  Symbol& symbol = symbols_[split.symbol];
  if (const auto same = find_same(symbol.stated, split.time); same != symbol.stated.end()) {
    if (same->second.is_listed || same->second.is_settled || same->first <= split.time) return;
    symbol.stated.erase(same);
  }
  if (split.time <= symbol.last) unsettled_.insert(split.symbol);
  const UnixNanos time = split.time;
  symbol.stated[time] = {std::move(split), is_listed};
}

void SplitCheck::take_stated(Census& census) {
  for (ShareSplit& split : census.take_stated_splits()) {
    split.time += bar_delay_.value_or(0s);
    add(std::move(split), false);
  }
}

void SplitCheck::read_log() {
  if (knows_log_) return;
  std::optional<StoredPrices> log;
  if (options_.earlier_prices && options_.reads_splits()) log = options_.earlier_prices();
  knows_log_ = log.has_value();
  if (!log) return;
  log_start_ = log->start;
  for (auto& [name, stored] : log->symbols) symbols_[name].stored = std::move(stored);
}

/// It is 0 for a row that moves no price. One that leaves a side unchanged has that of the other.
double SplitCheck::price_of(const Quote& row, const Census& census) const {
  Quote whole = row;
  if (row.bid == kUnchanged) whole.bid = row.ask;
  if (row.ask == kUnchanged) whole.ask = row.bid;
  const bool counts = census.kind_of(row.symbol) == RowKind::kQuote
                          ? is_usable(whole, options_.max_spread_e4)
                          : whole.bid.nanos > 0 && whole.ask.nanos > 0;
  return counts ? middle_of(whole) : 0;
}

SplitCheck::Between SplitCheck::between(const Symbol& symbol, UnixNanos after, UnixNanos until) {
  Between splits;
  for (const Stated& stated : within(symbol.stated, after, until)) {
    splits.stated *= stated.split.ratio();
    splits.is_listed |= stated.is_listed;
    splits.is_move |= stated.split.ratio() == 1;
  }
  splits.all = splits.stated;
  for (const ShareSplit& split : within(symbol.stored.splits, after, until)) {
    splits.logged *= split.ratio();
    const auto same = find_same(symbol.stated, split.time);
    if (same == symbol.stated.end() || same->first <= after || same->first > until ||
        same->second.split.ratio() == 1) {
      splits.all *= split.ratio();
    }
  }
  // A person may date a split on Saturday, and a vendor on Monday.
  if (splits.logged != 1 && is_within(splits.stated / splits.logged, kRounding)) {
    splits.all = splits.logged;
  }
  return splits;
}

void SplitCheck::take(const Quote& row, Census& census) {
  const double price = price_of(row, census);
  if (price == 0) return;
  if (!bar_delay_) bar_delay_ = census.bar_delay();
  read_log();
  take_stated(census);
  series_.resize(census.symbol_of().size());
  Series& series = series_[index(row.symbol)];
  if (series.symbol == nullptr) {
    series = {.symbol = &symbols_[census.name_of(row.symbol)], .least = price};
    series.symbol->is_headed_adjusted = census.is_headed_adjusted(row.symbol);
    unsettled_.insert(census.name_of(row.symbol));
  }
  Symbol& symbol = *series.symbol;
  const EarlierPrice now{row.time + *bar_delay_, price};
  if (now.time < series.last.time) return;
  // The later of two rows with one time counts.
  if (now.time > series.last.time) series.before_last = series.last;
  if (!symbol.stated.empty() && series.last.price != 0) {
    const double ratio = between(symbol, series.last.time, now.time).stated;
    series.least /= ratio;
    series.most /= ratio;
  }
  series.last = now;
  series.least = std::min(series.least, price);
  series.most = std::max(series.most, price);
  symbol.first = std::min(symbol.first, now.time);
  symbol.last = std::max(symbol.last, now.time);

  Change change{row, &symbol, series.before_last, now, false, series.before_last.price};
  const EarlierPrice& stored = symbol.stored.last;
  if (stored.price != 0 && change.from.time <= stored.time && stored.time < now.time) {
    if (change.from.time != stored.time) change.own_from = 0;
    symbol.lacks_overlap = change.own_from == 0;
    change.from = stored;
    change.is_seam = true;
  }
  if (change.from.price == 0) return;
  if (change.is_seam || !within(symbol.stated, change.from.time, now.time).empty() ||
      !within(symbol.stored.splits, change.from.time, now.time).empty()) {
    changes_.push_back(change);
    unsettled_.insert(census.name_of(row.symbol));
  } else if (!is_within(price / change.from.price, 1.15)) {
    judge(change, census);
  }
}

void SplitCheck::settle(Census& census) {
  if (bar_delay_) take_stated(census);
  for (const Change& change : changes_) learn_kind(change, census);
  for (const Change& change : std::exchange(changes_, {})) judge(change, census);
  for (const std::string& name : std::exchange(unsettled_, {})) {
    Symbol& symbol = symbols_[name];
    apply_until(symbol, symbol.last, census);
  }
}

void SplitCheck::finish(Census& census) {
  take_stated(census);
  settle(census);
  note_unused_rows(census);
  if (options_.has_sequel && !symbols_.empty()) {
    read_log();
    for (auto& [name, symbol] : symbols_) apply_until(symbol, UnixNanos::max(), census);
  }
  for (std::size_t listing = 0; listing < series_.size() && !options_.takes_splits; ++listing) {
    check_range(series_[listing], census.name_of(static_cast<SymbolId>(listing)));
  }
}

void SplitCheck::note_unused_rows(Census& census) const {
  if (options_.splits.empty()) return;
  if (!lines_without_ratio_.empty()) {
    census.report().note(
        fmt::format("rows of {} that state no ratio count for nothing: {}, the first on line {}",
                    options_.splits, lines_without_ratio_.size(), lines_without_ratio_.front()));
  }
  const auto has_prices = [](const Symbol& symbol) { return symbol.first <= symbol.last; };
  std::map<std::string, std::string_view> unlisted;
  for (const auto& [name, symbol] : symbols_) {
    if (has_prices(symbol) && symbol.stated.empty()) unlisted.emplace(stem_of(name), name);
  }
  std::size_t told = 0;
  for (const auto& [name, symbol] : symbols_) {
    if (has_prices(symbol) || symbol.stated.empty()) continue;
    const auto alike = unlisted.find(stem_of(name));
    if (alike == unlisted.end() || ++told > ReadReport::Symbols::kMaxNamed) continue;
    census.report().note(fmt::format("the table's splits of {} do not count for {}", shown(name),
                                     shown(alike->second)));
  }
}

void SplitCheck::learn_kind(const Change& change, Census& census) {
  const Between splits = between(*change.symbol, change.from.time, change.to.time);
  if (splits.stated == 1 || change.symbol->is_headed_adjusted || census.report().prices) return;
  const bool has_own = change.own_from != 0;
  const double moved = change.to.price / (has_own ? change.own_from : change.from.price);
  const std::optional<PriceKind> kind = kind_shown(moved, splits.stated);
  // A table's wrong date looks like adjusted prices, and the log's may be adjusted or not.
  if (splits.is_listed || (!has_own && kind == PriceKind::kTraded)) {
    likely_kind_ = PriceKind::kTraded;
  } else if (kind) {
    census.report().prices = kind;
  }
}

std::optional<PriceKind> SplitCheck::kind_of(const Symbol& symbol, const Census& census) const {
  if (options_.prices) return options_.prices;
  if (symbol.is_headed_adjusted) return PriceKind::kAdjusted;
  if (census.report().prices) return census.report().prices;
  return census.is_usually_adjusted() ? PriceKind::kAdjusted : likely_kind_;
}

void SplitCheck::judge(const Change& change, Census& census) {
  Symbol& symbol = *change.symbol;
  const Between splits = between(symbol, change.from.time, change.to.time);
  const std::optional<PriceKind> kind = kind_of(symbol, census);
  const bool is_new = change.to.time > symbol.stored.last.time;
  double ratio = splits.all;
  if (kind == PriceKind::kAdjusted) {
    ratio = is_new ? join_adjusted(change, splits, census) : 1;
  } else if (splits.logged != 1 && splits.all == splits.logged) {
    // The log that has them may not be the line's, so they are announced all the same.
    for (Stated& stated : within(symbol.stated, change.from.time, change.to.time)) {
      stated.is_settled = true;
    }
    for (const ShareSplit& split : within(symbol.stored.splits, change.from.time, change.to.time)) {
      if (is_new && splits.stated != 1 && split.ratio() != 1) census.add_split(split);
    }
  } else if (!kind && splits.stated != 1) {
    if (options_.jumps != JumpRule::kKeep) check_ratio(change, splits, ratio, census);
    return;  // apply_until() asks for the kind.
  }
  if (options_.jumps != JumpRule::kKeep) {
    check_ratio(change, splits, ratio, census);
    check_cut_ratio(change, ratio, census);
  }
  if (splits.is_move || !can_jump(change, census)) return;
  const double gap = change.own_from / change.from.price;
  if (gap != 0 && !is_within(gap, kOrdinary) && !is_within(gap * ratio, kOrdinary) &&
      options_.jumps != JumpRule::kKeep) {
    throw UnclearBar(
        change.row, census, {},
        fmt::format("the price of {} at {} jumps from {} in the cluster to {} here, as "
                    "if only one were adjusted; {}",
                    shown(census.name_of(change.row.symbol)), in_utc(change.from.time),
                    change.from.price, change.own_from, advise(change, change.own_from, census)));
  }
  if (is_jump(change.from.price / ratio, change.to.price, kLeastJump)) {
    report_jump(change, ratio, census);
  }
}

/// Adjusted prices are for the shares of their last day. So the splits since the log's last price
/// all lie between that and the next, unless the log's prices are adjusted for them too.
double SplitCheck::join_adjusted(const Change& change, const Between& splits,
                                 Census& census) const {
  const Symbol& symbol = *change.symbol;
  const std::string& name = census.name_of(change.row.symbol);
  const auto refuse = [&] {
    return UnclearBar(
        change.row, census, {},
        fmt::format("the prices of {} are adjusted, and those in the cluster may lack a split; "
                    "start them at {}, which the cluster has too, and give --after stored",
                    shown(name), in_utc(symbol.stored.last.time)));
  };
  // A stream would store the seam before it came to the split.
  if (options_.is_followed && symbol.lacks_overlap && options_.jumps != JumpRule::kKeep &&
      census.has_ratios() && (change.is_seam || splits.stated != 1)) {
    throw refuse();
  }
  if (!change.is_seam || splits.is_move ||
      !within(symbol.stored.splits, change.from.time, change.to.time).empty()) {
    return splits.logged;
  }
  const double later = between(symbol, change.from.time, symbol.last).stated;
  const double gap = (symbol.lacks_overlap ? change.to.price : change.own_from) / change.from.price;
  const bool is_lacking = std::abs(std::log(gap * later)) < std::abs(std::log(gap));
  if (later != 1 && symbol.lacks_overlap &&
      (is_within(later, kLeastJump) || !is_within(is_lacking ? gap * later : gap, kOrdinary))) {
    throw refuse();
  }
  if (!is_lacking) return 1;
  ShareSplit whole{name, change.to.time};
  for (const Stated& stated : within(symbol.stated, change.from.time, symbol.last)) {
    if (__builtin_mul_overflow(whole.shares, stated.split.shares, &whole.shares) ||
        __builtin_mul_overflow(whole.per, stated.split.per, &whole.per)) {
      throw Error("{} has too many splits since its last price in the cluster", shown(name));
    }
    const std::int64_t common = std::gcd(whole.shares, whole.per);
    whole.shares /= common;
    whole.per /= common;
  }
  census.add_split(std::move(whole));
  return later;
}

/// `ratio` is what the change will be restated by.
void SplitCheck::check_ratio(const Change& change, const Between& splits, double ratio,
                             const Census& census) const {
  const Symbol& symbol = *change.symbol;
  const double moved = change.to.price / change.from.price;
  const auto refuse = [&](std::string_view whose, double said, std::string_view remedy) {
    return UnclearBar(change.row, census, {},
                      fmt::format("{} a split of {} into {:g} new shares for one, and its price "
                                  "goes from {} to {}; {}",
                                  whose, shown(census.name_of(change.row.symbol)), said,
                                  change.from.price, change.to.price, remedy));
  };
  const bool is_adjusted = kind_of(symbol, census) == PriceKind::kAdjusted;
  if (splits.logged != 1 && change.to.time > symbol.stored.last.time &&
      (is_adjusted || splits.stated == 1) && !is_within(moved * ratio, kOrdinary)) {
    const auto logged = within(symbol.stored.splits, change.from.time, change.to.time);
    throw refuse("the log has", splits.logged,
                 correct(logged.back()) + ". If it is right, give --jumps keep");
  }
  if (is_adjusted && (options_.prices || symbol.is_headed_adjusted || change.is_seam)) return;
  const std::optional<double> share = share_shown(moved, is_adjusted ? splits.stated : ratio);
  if (splits.stated == 1 || !share) return;
  if (std::abs(*share + 1) < 0.25) {
    throw refuse("here is", splits.stated,
                 "that is the other way, so write the ratio as new shares for old, here or in a "
                 "table for --splits");
  }
  if (is_adjusted ? *share > 0.75 : *share < 0.25) {
    throw refuse(
        "here is", splits.stated,
        fmt::format("the prices were taken to be {}. Correct its date or ratio in a table "
                    "for --splits, or give --prices {}, or --prices {} --jumps keep",
                    is_adjusted ? "adjusted" : "as traded", is_adjusted ? "traded" : "adjusted",
                    is_adjusted ? "adjusted" : "traded"));
  }
}

/// A last row may end in 1 where its writer meant 1.5, or in 0 for 0.5.
void SplitCheck::check_cut_ratio(const Change& change, double ratio, const Census& census) const {
  const double rest = change.to.price / change.from.price * ratio;
  const std::string& name = census.name_of(change.row.symbol);
  for (const OpenRow& row : census.report().open_rows) {
    if (!row.ratio || row.time != change.row.time || row.symbol != name) continue;
    const bool may_grow = std::ranges::all_of(*row.ratio, is_digit) || ratio != 1;
    if (may_grow && !is_within(rest, 1.15) && *row.ratio != (rest < 1 ? "0" : "1")) {
      throw UnclearBar(change.row, census, {},
                       "the last row may be cut short inside its split's ratio, so nothing was "
                       "sent; run this again once it has its line end");
    }
  }
}

bool SplitCheck::can_jump(const Change& change, const Census& census) const {
  if (options_.is_followed && !follows_jumps(options_)) return false;
  if (census.kind_of(change.row.symbol) != RowKind::kQuote) return true;
  // If they are ticks after all, an odd print within a day is no cause to stop.
  return census.may_be_bars(change.row.symbol) &&
         (options_.jumps == JumpRule::kRescale || options_.step < 24h ||
          change.from.time < std::chrono::floor<std::chrono::days>(change.to.time));
}

std::string SplitCheck::advise(const Change& change, double price, const Census& census) const {
  const PriceJump jump{census.name_of(change.row.symbol), change.from, {change.to.time, price}};
  return fmt::format(
      "if that is a split, add the row {} under the headings {} to a table for --splits, with its "
      "true ratio, or 1:1 for a true move. `comove splits propose` drafts such a table. Or give "
      "--jumps keep to take every price as it is written",
      propose_row(jump, options_), kSplitHeadings);
}

void SplitCheck::report_jump(const Change& change, double ratio, Census& census) {
  const std::string& name = census.name_of(change.row.symbol);
  if (options_.on_jump) return options_.on_jump({name, change.from, change.to});
  std::string what = fmt::format("{} jumps from {}{} to {} at {}", shown(name), change.from.price,
                                 change.is_seam ? ", its last price in the cluster," : "",
                                 change.to.price, in_utc(change.row.time));
  if (ratio != 1) what += fmt::format(", which its split by {:g} does not explain", ratio);
  // At a short step, returns are clamped and none spans a night, so few jumps can spoil a graph.
  const bool can_spoil = options_.step > 1h ||
                         (change.to.time - change.from.time <= options_.max_gap * options_.step &&
                          is_jump(change.from.price / ratio, change.to.price, 3));
  if (options_.jumps == JumpRule::kRescale || (options_.jumps == JumpRule::kAsk && can_spoil)) {
    throw UnclearBar(change.row, census, {},
                     fmt::format("{}; {}, or --price-column if these are not prices", what,
                                 advise(change, change.to.price, census)));
  }
  if (options_.jumps == JumpRule::kAsk) {
    what += ", and counts as a move; `comove splits propose` drafts a table for --splits";
  }
  census.report().note(++jumps_ <= ReadReport::Symbols::kMaxNamed ? what
                                                                  : "and so do further bars");
}

void SplitCheck::apply_until(Symbol& symbol, UnixNanos until, Census& census) {
  const bool has_log = options_.earlier_prices != nullptr;
  const UnixNanos start = has_log ? log_start_.value_or(census.report().first) : symbol.first;
  for (Stated& stated : within(symbol.stated, UnixNanos::min(), until)) {
    const ShareSplit& split = stated.split;
    // The next run has the table too, and by then its dates may be corrected.
    if (stated.is_settled || (stated.is_listed && split.time > symbol.last)) continue;
    stated.is_settled = true;
    const bool is_ahead = split.time > std::max(symbol.last, symbol.stored.last.time);
    if (split.ratio() == 1 || (split.time <= start && !is_ahead)) continue;
    const bool has_no_earlier = split.time <= symbol.first && !is_ahead &&
                                symbol.stored.last.price == 0 && knows_log_ == true;
    const std::optional<PriceKind> kind = kind_of(symbol, census);
    const std::string what =
        fmt::format("{} splits at {}", shown(split.symbol), in_utc(split.time));
    if (kind == PriceKind::kAdjusted) {
      if (has_log && knows_log_ == false && split.time <= symbol.first && !stated.is_listed) {
        throw Error(
            "{}, at its first price here or earlier, and the cluster's price before cannot "
            "be read; start the prices earlier, and give --after stored",
            what);
      }
      if (!options_.prices && !symbol.is_headed_adjusted) {
        census.report().note("the prices were taken to be adjusted for their splits");
      }
      continue;
    }
    const auto logged = find_same(symbol.stored.splits, split.time);
    const bool is_logged = logged != symbol.stored.splits.end();
    const bool is_late = split.time <= symbol.stored.last.time;
    if (is_logged && !is_late && logged->second.ratio() != 1 &&
        !is_within(logged->second.ratio() / split.ratio(), kRounding)) {
      throw Error(
          "the log has a split of {} into {:g} new shares for one, and this input into {:g}; {}",
          shown(split.symbol), logged->second.ratio(), split.ratio(), correct(logged->second));
    }
    // A late one fails the run, for which a likely kind is too little.
    if (!(is_late ? census.report().prices : kind) && !stated.is_listed && !is_logged) {
      if (has_no_earlier) continue;
      throw Error(
          "{}{}, and its prices do not show whether they are adjusted for that; give "
          "--prices traded or --prices adjusted",
          what, is_ahead ? ", after its last price" : "");
    }
    if (!options_.takes_splits && options_.starts_at_once()) {
      throw Error("{}, which changes its earlier prices; leave out --in-order", what);
    }
    stated.is_applied = true;
    if (options_.takes_splits) census.add_split(split);
    census.report().note("the splits that are stated were taken out");
  }
}

void SplitCheck::check_range(const Series& series, const std::string& symbol) const {
  // A rescaled price keeps five digits, and stays usable.
  constexpr double kLeast = 1e-5;
  constexpr double kMost = 1e9;
  const bool is_huge = series.most >= kMost;
  if (series.symbol == nullptr || (!is_huge && series.least >= kLeast) ||
      std::ranges::none_of(std::views::values(series.symbol->stated), &Stated::is_applied)) {
    return;
  }
  const double digits = is_huge ? std::floor(std::log10(series.most / kMost)) + 1
                                : std::floor(std::log10(series.least / kLeast));
  throw Error(
      "with its splits taken out, the prices of {} run from {:g} to {:g}, which is too {}; give "
      "--price-decimals {} as well, which changes no return",
      shown(symbol), series.least, series.most, is_huge ? "large" : "small",
      options_.price_decimals.value_or(0) + static_cast<int>(digits));
}

void SplitCheck::rescale(std::vector<Quote>& rows) const {
  for (Quote& row : rows) {
    const Symbol* symbol =
        index(row.symbol) < series_.size() ? series_[index(row.symbol)].symbol : nullptr;
    if (symbol == nullptr || symbol->stated.empty()) continue;
    long double scale = 1;
    for (const Stated& stated : within(symbol->stated, row.time + *bar_delay_, UnixNanos::max())) {
      if (stated.is_applied) scale = scale * stated.split.per / stated.split.shares;
    }
    for (Price* side : {&row.bid, &row.ask}) {
      if (side->nanos > 0) side->nanos = std::llround(std::min(side->nanos * scale, 2e18L));
    }
  }
}

}  // namespace comove
