#include "files/jump_check.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "files/csv.hpp"
#include "files/unclear_bar.hpp"

namespace comove {
namespace {

/// The ratios of splits, and of one unit of money to another.
constexpr auto kRoundFactors = std::to_array<double>(
    {2, 3, 4, 5, 6, 7, 8, 10, 15, 20, 25, 30, 40, 50, 100, 200, 1e3, 1e4, 1e5, 1e6});

/// A rescaled price keeps five digits, and stays usable.
constexpr double kLeastRescaled = 1e-5;
constexpr double kMostRescaled = 1e9;

double log_size(double ratio) { return std::abs(std::log(ratio)); }

}  // namespace

bool follows_split(double from, double to, double ratio) {
  return from > 0 && to > 0 && ratio > 1 &&
         std::abs(log_size(to / from) - std::log(ratio)) < std::log(ratio) / 2;
}

std::string describe_split(std::string_view symbol) {
  return fmt::format(
      "{} splits here, and its prices are not adjusted for that; export the adjusted close too, or "
      "give --jumps keep to count the split as a move, or --jumps rescale to take it out",
      shown(symbol));
}

long double JumpCheck::Series::scale_at(UnixNanos time) const {
  long double scale = 1;
  for (auto stretch = stretches.rbegin(); stretch != stretches.rend() && time < stretch->from;
       ++stretch) {
    scale *= stretch->factor;
  }
  return scale;
}

JumpCheck::Series& JumpCheck::series_of(const Quote& row, double price, const Census& census) {
  if (series_.empty() && options_.earlier_prices && options_.jumps != JumpRule::kKeep) {
    earlier_ = options_.earlier_prices();
  }
  series_.resize(census.symbol_of().size());
  Series& series = series_[index(row.symbol)];
  if (series.stretches.empty()) {
    series.stretches.push_back({.least = price});
    const auto found = earlier_.find(census.name_of(row.symbol));
    if (found != earlier_.end()) series.earlier = found->second;
  }
  return series;
}

void JumpCheck::take(const Quote& row, double price, Census& census) {
  Series& series = series_of(row, price, census);
  const bool is_sequel = series.earlier && row.time > series.earlier->time;
  if (is_sequel) series.last = *std::exchange(series.earlier, std::nullopt);
  if (row.time < series.last.split_at) take_jump(series, row, price, is_sequel, census);
  series.last = {row.time, price};
  Stretch& stretch = series.stretches.back();
  stretch.least = std::min(stretch.least, price);
  stretch.most = std::max(stretch.most, price);
}

void JumpCheck::take_next(const Quote& row, Census& census) {
  is_stream_ = true;
  if (row.bid.nanos <= 0 || row.ask.nanos <= 0) return;
  const Series& series = series_of(row, middle_of(row), census);
  if (row.time > series.earlier.value_or(series.last).time) take(row, middle_of(row), census);
}

/// At a short step, returns are clamped and none spans a night, so few jumps can spoil a graph.
bool JumpCheck::can_spoil(const EarlierPrice& from, const Quote& row, double price) const {
  const bool is_return = row.time - from.time <= options_.max_gap * options_.step;
  return options_.step > 1h || (is_return && is_jump(from.price, price, 3));
}

/// Returns what it does to the earlier prices. `ratio` is the one that the row states, or 0.
long double JumpCheck::take_split(const Quote& row, double change, double ratio,
                                  Census& census) const {
  constexpr std::int64_t kParts = 1'000'000;
  const auto distance = [&](double round) { return std::abs(std::log(round) - log_size(change)); };
  const long double factor = ratio != 0 ? ratio : std::ranges::min(kRoundFactors, {}, distance);
  const std::int64_t parts = std::llround(std::min<long double>(factor, kParts) * kParts);
  const std::int64_t common = std::gcd(parts, kParts);
  // A stream's first rows fix how far its bars move, which is never past the next row.
  const UnixNanos time = row.time + (is_stream_ ? 0s : census.bar_delay());
  ShareSplit split{census.name_of(row.symbol), time, parts / common, kParts / common};
  if (change > 1) std::swap(split.shares, split.per);
  if (options_.takes_splits) census.add_split(std::move(split));
  return change > 1 ? factor : 1 / factor;
}

void JumpCheck::take_jump(Series& series, const Quote& row, double price, bool is_sequel,
                          Census& census) {
  const double before = series.last.price;
  const double ratio = census.split_at(row);
  const bool is_stated = follows_split(before, price, ratio);
  const bool is_bar = census.kind_of(row.symbol) != RowKind::kQuote;
  if (!is_stated && !(is_bar && is_jump(before, price, kLeastJump))) return;
  const std::string& symbol = census.name_of(row.symbol);
  std::string what =
      fmt::format("{} jumps from {}{} to {} at {}", shown(symbol), before,
                  is_sequel ? ", its last price in the cluster," : "", price, in_utc(row.time));
  if (options_.jumps == JumpRule::kRescale) {
    const long double factor = take_split(row, price / before, is_stated ? ratio : 0, census);
    series.stretches.push_back({row.time, factor, price});
    what +=
        fmt::format(", and its earlier prices were rescaled by {:g}", std::max(factor, 1 / factor));
  } else if (is_stated && !is_sequel) {
    throw UnclearBar(row, census, {}, describe_split(symbol));
  } else if (options_.jumps == JumpRule::kAsk) {
    if (can_spoil(series.last, row, price)) {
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

void JumpCheck::finish(Census& census) const {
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
    if (index(row.symbol) >= series_.size() || row.bid.nanos <= 0 || row.ask.nanos <= 0) continue;
    const long double scale = series_[index(row.symbol)].scale_at(row.time);
    for (Price* side : {&row.bid, &row.ask}) {
      side->nanos = std::llround(std::min(side->nanos * scale, 2e18L));
    }
  }
}

}  // namespace comove
