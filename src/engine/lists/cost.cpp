#include "lists/cost.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>
#include <utility>

#include "base/error.hpp"
#include "catalog/list_view.hpp"
#include "view/window.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove::lists {

namespace {

/// In nanoseconds and bytes.
struct Sum {
  double before = 0;
  double after = 0;
  double bytes = 0;
};

/// Adds the cost of one window's graph.
void add_window(Sum& sum, const wire::View& view, double names, double places, double threshold) {
  const double padded = 64 * std::ceil(names / 64);
  const double pairs = padded * (names + 64) / 2;
  const double products = places * (1.1 * names + 0.011 * pairs) + 0.3 * pairs;
  sum.before += products + 25 * places;
  sum.after += 0.7 * pairs + 25 * places;
  sum.bytes += places * (600 + (view.horizon() > 1 ? 8 : 4) * names + 6 * padded) + 2 * pairs;

  // Pairs within the rounding error of the threshold are settled from their returns. Beside a
  // market's usual spread of correlations, unrelated names crowd around 0.
  const double returns = places / view.horizon();
  const double crowding = 1.5 + std::sqrt(returns / (2 * std::numbers::pi)) *
                                    std::exp(-threshold * threshold * returns / 2);
  const double near = crowding * (1e-4 + 4e-5 * std::sqrt(places));
  sum.after += names * names / 2 * near * (150 + 0.2 * places);

  // A series whose cap changes is read and multiplied again after the close.
  if (!view.robust()) return;
  sum.before += 0.4 * names * places;
  sum.after += products * std::min(1.0, 0.1 + 12 / places);
}

}  // namespace

/// The factors are fitted to bench/lists/odd_views.sh, on a busy machine with AVX-512.
Cost estimate_cost(const wire::View& own, std::size_t symbols, const wire::Settings& settings) {
  const wire::View view = resolve(own, settings);
  const auto names = static_cast<double>(symbols);
  const double places = wire::window_of(view, settings);
  Sum sum;
  add_window(sum, view, names, places, view.threshold_e4() / 1e4);
  if (view.emerging()) {
    add_window(sum, view, names, settings.window(), wire::kEarlierThresholdE4 / 1e4);
  }
  // The search's rows grow longer with the list, and it uses up its budget among chance edges.
  const double threshold = view.threshold_e4() / 1e4;
  const double chance = std::exp(-threshold * threshold * places / view.horizon() / 4);
  sum.after += names * (2000 + 2.2 * std::min(names, 2048.0)) * (1 + chance);
  // The groups' figures and trends, which read up to 32 members of each and all of the first.
  const double groups = std::min<double>(settings.groups(), names / 8);
  const double members = std::min(names, 20 * groups);
  const double traced = places + Window::kMostBefore;
  sum.before += 30'000 + 1200 * names;
  sum.after += 20'000 + groups * (4000 + 25 * places) + (members + names / 8) * 0.5 * traced;
  sum.bytes += 60'000 + 400 * names + 4 * (Window::kMostBefore * names + 1.5 * members * traced);
  const auto micros = [](double ns) { return std::chrono::microseconds{std::llround(ns / 1000)}; };
  return {micros(sum.before), micros(sum.after), static_cast<std::size_t>(sum.bytes)};
}

bool is_within_reach(const wire::View& view, const wire::Settings& settings) {
  return wire::reach(view, settings) <= wire::reach(settings);
}

void check_view(const wire::ListView& list, const wire::Settings& settings) {
  const auto& symbols = list.symbols();
  if (symbols.empty() || std::cmp_greater(symbols.size(), kMaxSymbols)) {
    throw Error("a list has 1 to {} symbols, and this one has {}", kMaxSymbols, symbols.size());
  }
  if (symbols[0].empty() ||
      std::ranges::adjacent_find(symbols, std::greater_equal{}) != symbols.end()) {
    throw Error("a list's symbols must be sorted, and none may be empty or come twice");
  }
  const wire::View view = resolve(list, settings);
  wire::validate_shape(view);
  if (!is_within_reach(view, settings)) {
    throw Error(
        "the view looks back {} steps, and the cluster keeps {}; shorten its window or horizon, or "
        "have an operator raise list_reach",
        wire::reach(view, settings), wire::reach(settings));
  }
}

}  // namespace comove::lists
