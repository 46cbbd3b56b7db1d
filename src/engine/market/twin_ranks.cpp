#include "market/twin_ranks.hpp"

#include <algorithm>
#include <utility>

#include "market/number_ranges.hpp"
#include "market/prices.hpp"
#include "wire/settings.hpp"

namespace comove {

TwinRanks::TwinRanks(const wire::RankColumns& columns) : size_(columns.symbol_size()) {
  for (int row = 0; row < columns.symbol_size(); ++row) {
    ranks_of(SymbolId{columns.symbol(row)})
        .push_back({to_time(columns.time_ns(row)), columns.source(row), columns.number(row)});
  }
}

void TwinRanks::save(wire::RankColumns& columns) const {
  for (std::uint32_t symbol = 0; symbol < by_symbol_.size(); ++symbol) {
    for (const Rank& rank : by_symbol_[symbol]) {
      columns.add_symbol(symbol);
      columns.add_time_ns(count(rank.time));
      columns.add_source(rank.source);
      columns.add_number(rank.number);
    }
  }
}

std::vector<std::size_t> TwinRanks::take(std::span<const Quote> quotes,
                                         const wire::TwinNumbers& numbers,
                                         const wire::Settings& settings,
                                         const SpreadLimits& spreads, Version sealed) {
  const std::chrono::seconds step = wire::step_of(settings);
  const UnixNanos next{sealed + step};
  std::vector<std::size_t> outranked;
  UnixNanos from;
  UnixNanos until;
  std::size_t place = 0;
  for (const NumberRange& range : from_wire(numbers.stored(), numbers.first())) {
    for (auto number = range.first; number <= range.last && place < quotes.size();
         ++number, ++place) {
      const Quote& quote = quotes[place];
      if (quote.time < from || quote.time >= until) {
        until = first_version(quote.time, sealed, step);
        from = until <= next ? UnixNanos::min() : until - step;
      }
      if (!is_usable(quote, spreads.at(std::chrono::floor<std::chrono::seconds>(until)))) continue;
      Ranks& ranks = ranks_of(quote.symbol);
      size_ -= ranks.size();
      // Those of sealed windows now share the next one.
      keep_last(ranks, next);
      if (!enter(ranks, {quote.time, numbers.source(), number}, from, until)) {
        outranked.push_back(place);
      }
      size_ += ranks.size();
    }
  }
  return outranked;
}

void TwinRanks::keep_last(Ranks& ranks, UnixNanos until) {
  const auto later = std::ranges::lower_bound(ranks, until, {}, &Rank::time);
  if (later - ranks.begin() <= 1) return;
  ranks.erase(ranks.begin(), std::ranges::lower_bound(ranks, later[-1].time, {}, &Rank::time));
}

void TwinRanks::prune(Version sealed) {
  size_ = 0;
  for (Ranks& ranks : by_symbol_) {
    keep_last(ranks, sealed);
    size_ += ranks.size();
  }
}

bool TwinRanks::enter(Ranks& ranks, const Rank& rank, UnixNanos from, UnixNanos until) {
  const auto first = std::ranges::lower_bound(ranks, from, {}, &Rank::time);
  const auto end = std::ranges::lower_bound(first, ranks.end(), until, {}, &Rank::time);
  if (first == end || first->time < rank.time) {
    ranks.insert(ranks.erase(first, end), rank);
  } else if (first->time == rank.time) {
    const auto rival = std::ranges::find(first, end, rank.source, &Rank::source);
    if (rival == end) {
      ranks.insert(end, rank);
    } else if (rival->number > rank.number) {
      return false;
    } else {
      rival->number = rank.number;
    }
  }
  return true;
}

void TwinRanks::forget(SymbolId symbol) {
  if (index(symbol) < by_symbol_.size()) size_ -= std::exchange(ranks_of(symbol), {}).size();
}

TwinRanks::Ranks& TwinRanks::ranks_of(SymbolId symbol) {
  if (index(symbol) >= by_symbol_.size()) by_symbol_.resize(index(symbol) + 1);
  return by_symbol_[index(symbol)];
}

}  // namespace comove
