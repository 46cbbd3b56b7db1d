/// The part of JumpCheck that accounts for every split which the input states. One that lies
/// between two successive prices is settled by their change, and settle() decides each of the
/// others.
#include <algorithm>

#include "files/csv.hpp"
#include "files/jump_check.hpp"
#include "files/split_ratios.hpp"

namespace comove {
namespace {

std::string describe(const StatedSplit& split) {
  return fmt::format("the split of {} at {}", shown(split.symbol), in_utc(split.time));
}

Error late_split(const StatedSplit& split) {
  return Error(
      "{} comes after the price that follows it; announce it with `comove split` unless that price "
      "is sealed, then leave out its row or give --jumps keep, and have splits written ahead of "
      "their prices",
      describe(split));
}

/// The log's splits after that time which may be the same.
std::map<UnixNanos, double> logged_near(const StoredSymbol& stored, const StatedSplit& split,
                                        UnixNanos after = {}) {
  return {stored.splits.upper_bound(std::max(after, split.time - kSameSplit - 1ns)),
          stored.splits.upper_bound(split.time + kSameSplit)};
}

bool has_ratio(const std::map<UnixNanos, double>& splits, double ratio) {
  return std::ranges::any_of(splits, [&](const auto& one) { return !differ(one.second, ratio); });
}

}  // namespace

void JumpCheck::Symbol::add_settled(Settled more) {
  for (Settled& known : settled) {
    if (known.ratio == more.ratio && more.after <= known.until && known.after <= more.until) {
      known = {std::min(known.after, more.after), std::max(known.until, more.until), more.ratio};
      return;
    }
  }
  settled.push_back(more);
}

bool JumpCheck::Symbol::has_settled(UnixNanos time, double ratio) const {
  return std::ranges::any_of(settled, [&](const Settled& known) {
    return known.after < time && time <= known.until && !differ(known.ratio, ratio);
  });
}

void JumpCheck::settle_until(const std::string& name, UnixNanos until, Census& census) {
  const auto stated = census.stated_splits().find(name);
  if (stated == census.stated_splits().end() || !(options_.has_sequel || is_stream_)) return;
  load_earlier();
  Symbol& symbol = symbols_[name];
  for (const auto& [time, ratio] : stated->second) {
    if (time > until) break;
    if (symbol.has_settled(time, ratio)) continue;
    settle({name, time, ratio}, symbol, census);
    // Ticks may all state their day's split.
    const UnixNanos day_end = std::min(time + 24h - 1ns, (*earlier_)[name].last.time);
    symbol.add_settled({time - 1ns, std::max(time, day_end), ratio});
  }
}

void JumpCheck::settle(const StatedSplit& split, const Symbol& symbol, Census& census) {
  const StoredSymbol& stored = (*earlier_)[split.symbol];
  if (split.time > std::max(symbol.last, stored.last.time)) {
    if (options_.has_sequel) settle_ahead(split, symbol, stored, census);
  } else if (split.time > stored.last.time &&
             (split.time > symbol.first || stored.last.price != 0)) {
    settle_passed(split, symbol);
  } else {
    settle_stored(split, symbol, stored, census);
  }
}

/// No price follows it yet, so the log must have it for the next input.
void JumpCheck::settle_ahead(const StatedSplit& split, const Symbol& symbol,
                             const StoredSymbol& stored, Census& census) {
  auto logged = logged_near(stored, split, std::max(symbol.last, stored.last.time));
  std::erase_if(logged, [](const auto& one) { return one.second == 1; });
  if (!logged.empty() && !has_ratio(logged, split.ratio)) {
    throw Error(
        "{} splits into {:g} new shares for one here, but into {:g} in the log; give `comove "
        "split` the right ratio with --at {}. If the log's is right, give --jumps keep",
        shown(split.symbol), split.ratio, logged.begin()->second,
        logged.begin()->first.time_since_epoch() / 1s);
  }
  if (!logged.empty() || stored.splits.contains(split.time)) return;
  const std::string what =
      fmt::format("{} splits at {}, after its last price", shown(split.symbol), in_utc(split.time));
  if (options_.jumps != JumpRule::kRescale) {
    throw Error(
        "{}; give --jumps rescale if its next prices will be as they trade, or --jumps keep", what);
  }
  // A whole second, so that `comove split` can name it.
  add_split(split.symbol, std::max(split.time, as_logged(symbol.last, census) + 1ns), split.ratio,
            census);
  census.report().note(what);
}

/// A stream has passed the price that follows it. Only its last change is still known, and can show
/// that the prices are adjusted.
void JumpCheck::settle_passed(const StatedSplit& split, const Symbol& symbol) const {
  // Each venue's first tick may state the split that the symbol's first did.
  if (split.time < symbol.first + 24h && symbol.has_settled(symbol.first, split.ratio)) return;
  const auto is_adjusted = [&](SymbolId listing) {
    const Series& series = series_[index(listing)];
    const double change = series.last.price / series.before_last.price;
    return series.before_last.price != 0 && series.before_last.time < split.time &&
           split.time <= series.last.time && !follows_split(change, split.ratio);
  };
  if (std::ranges::none_of(symbol.listings, is_adjusted)) throw late_split(split);
}

/// Only the log can have a price before it, and so tell whether it stands there as a move.
void JumpCheck::settle_stored(const StatedSplit& split, const Symbol& symbol,
                              const StoredSymbol& stored, Census& census) const {
  const auto logged = logged_near(stored, split);
  const auto same = logged.find(split.time);
  if (!options_.stored_moves ||
      (same != logged.end() && (same->second == 1 || !differ(same->second, split.ratio)))) {
    return;
  }
  const StoredMoves moves = options_.stored_moves(split.symbol, split.time);
  if (!moves.changes && has_ratio(logged, split.ratio)) return;
  if (!moves.failure.empty()) {
    throw Error(
        "{} splits at its first price here or earlier, at {}, and the price before cannot be read "
        "({}); announce it with `comove split` unless the prices are adjusted, and give --jumps "
        "keep",
        shown(split.symbol), in_utc(split.time), moves.failure);
  }
  const auto leaves_a_part = [&](const auto& one) {
    return differ(one.second, split.ratio) && holds_as_move(moves, split.ratio / one.second);
  };
  const bool is_late = moves.changes ? holds_as_move(moves, split.ratio) ||
                                           (!has_ratio(logged, split.ratio) &&
                                            std::ranges::any_of(logged, leaves_a_part))
                                     : stored.last.time < symbol.first;
  if (is_late) throw late_split(split);
  if (logged.empty()) census.report().note(describe(split) + " makes no move in the log");
}

void JumpCheck::check_reissue(const Series& series, const StatedSplit& split, UnixNanos after,
                              double moved) const {
  const auto is_the_split = [&](double change) {
    return std::abs(log_size(change) - log_size(split.ratio)) < log_size(split.ratio) / 4;
  };
  // A ratio that row after row repeats is no split, and would cost a query for each.
  if (!options_.stored_moves || series.symbol->has_settled(after, split.ratio) ||
      follows_split(moved, split.ratio) || is_the_split(moved) ||
      !logged_near(*series.stored, split, after).empty()) {
    return;
  }
  const auto changes = options_.stored_moves(split.symbol, split.time).changes;
  for (const double change : changes.value_or(std::vector<double>{})) {
    if (!differ(change, moved)) return;
    if (is_the_split(change / moved)) throw late_split(split);
  }
}

bool JumpCheck::holds_as_move(const StoredMoves& moves, double ratio) {
  return !moves.changes || std::ranges::any_of(*moves.changes, [&](double change) {
    // Some vendors write old shares for new.
    return follows_split(change, ratio) || rest_of(change, 1 / ratio) < log_size(ratio) / 4;
  });
}

}  // namespace comove
