#include "files/checks/shift_check.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "files/bytes/csv.hpp"

namespace comove {
namespace {

constexpr std::size_t kMostBars = 256;
/// Of the symbols that begin at one time, and of such times.
constexpr std::size_t kMostSymbols = 8;
constexpr std::size_t kMostOpenings = 8;

/// Caps the moves at a few usual ones, so that one great move proves nothing.
void cap(std::vector<double>& moves) {
  double usual = 0;
  for (const double move : moves) usual += std::abs(move) / static_cast<double>(moves.size());
  for (double& move : moves) move = std::clamp(move, -2 * usual, 2 * usual);
}

/// How two symbols move together over the bars that both have, with the second's `lag` later.
/// A move over a night spans bars that both have at either lag, so only those of one `length`
/// count.
struct Link {
  Link(const auto& first, const auto& second, Duration length, Duration lag) {
    std::vector<double> a;
    std::vector<double> b;
    const auto move_at = [length](const auto& prices, UnixNanos time) {
      const bool has_both = prices.contains(time) && prices.contains(time - length);
      return has_both ? std::log(prices.at(time) / prices.at(time - length)) : 0;
    };
    for (const auto& [time, price] : first) {
      const double own = move_at(first, time);
      const double other = move_at(second, time + lag);
      if (own == 0 || other == 0) continue;
      a.push_back(own);
      b.push_back(other);
    }
    if (a.size() < 20) return;
    cap(a);
    cap(b);
    const auto dot = [](const auto& x, const auto& y) {
      return std::inner_product(x.begin(), x.end(), y.begin(), 0.0);
    };
    correlation = dot(a, b) / std::sqrt(dot(a, a) * dot(b, b));
    // Chance gives this about three times in a million.
    is_sure = correlation > std::tanh(4.5 / std::sqrt(a.size() - 3));
  }

  double correlation = 0;
  bool is_sure = false;
};

bool has_day(const auto& prices, std::chrono::weekday day) {
  return std::ranges::any_of(prices, [&](const auto& bar) {
    return std::chrono::weekday{std::chrono::floor<std::chrono::days>(bar.first)} == day;
  });
}

}  // namespace

void ShiftCheck::take(const Quote& bar, double price) {
  if (index(bar.symbol) >= is_seen_.size()) is_seen_.resize(index(bar.symbol) + 1);
  if (!is_seen_[index(bar.symbol)]) {
    is_seen_[index(bar.symbol)] = true;
    const bool has_room = openings_.size() < kMostOpenings || openings_.contains(bar.time);
    if (has_room && ++openings_[bar.time] <= kMostSymbols) prices_[bar.symbol];
  }
  const auto kept = prices_.find(bar.symbol);
  if (kept != prices_.end() && kept->second.size() < kMostBars) kept->second[bar.time] = price;
}

void ShiftCheck::finish(const Census& census) const {
  for (const auto& [early, first] : prices_) {
    for (const auto& [late, second] : prices_) {
      const Duration lag = second.begin()->first - first.begin()->first;
      // The next daily bar may come after a weekend.
      if (lag <= 0s || first.size() < 2 ||
          (std::next(first.begin())->first != second.begin()->first && lag != 24h)) {
        continue;
      }
      const Link later{first, second, lag, lag};
      const bool has_same_hours = std::ranges::all_of(first, [&](const auto& bar) {
        return second.contains(bar.first + lag) || bar.first + lag > second.rbegin()->first;
      });
      const bool moves_later =
          later.is_sure && Link(first, second, lag, 0s).correlation <= later.correlation / 2;
      // No market trades from Tuesday to Saturday.
      const bool is_week_late =
          lag == 24h && second.size() >= 10 && has_day(second, std::chrono::Saturday) &&
          !has_day(second, std::chrono::Monday) && !has_day(second, std::chrono::Sunday) &&
          has_day(first, std::chrono::Monday);
      if (!has_same_hours || (!moves_later && !is_week_late)) continue;
      throw Error(
          "the bars of {0} are all {2} s after those of {1}, and so are its {3}, so they may be "
          "stamped with their end; if so, head their time close_time and give --bar-seconds {2}, "
          "and if not, give --bar-seconds {2} alone",
          shown(census.name_of(late)), shown(census.name_of(early)), lag / 1s,
          moves_later ? "moves" : "weekends");
    }
  }
}

}  // namespace comove
