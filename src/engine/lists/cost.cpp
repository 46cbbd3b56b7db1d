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

/// Adds the cost of one window's graph. Each return takes `width` bytes.
void add_window(Sum& sum, const wire::View& view, double names, double places, double threshold,
                double width) {
  const double pairs = names * (names + 16) / 2;
  // A storm has all sums counted afresh, which takes ten times what is allowed for here.
  sum.before += pairs * (0.3 + 0.002 * places);
  sum.after += 0.35 * pairs + 60 * names + 15 * places;
  sum.bytes += 4.15 * pairs + places * (460 + (view.horizon() > 1 ? width + 4 : width) * names);

  // Pairs within the rounding error of the threshold are settled from their returns. Beside a
  // market's usual spread of correlations, unrelated names crowd around 0.
  const double returns = places / view.horizon();
  const double crowding = 1.5 + std::sqrt(returns / (2 * std::numbers::pi)) *
                                    std::exp(-threshold * threshold * returns / 2);
  sum.after += pairs * crowding * 0x1p-28 * places * 8 * places;

  // The pairs of a series whose cap changes are mended after the close.
  if (!view.robust()) return;
  sum.before += 0.1 * names * places;
  sum.after += names * names * (0.35 + 30 / places);
}

}  // namespace

/// The factors are fitted to bench/lists/odd_views.sh, on a busy machine with AVX-512.
Cost estimate_cost(const wire::View& own, std::size_t symbols, const wire::Settings& settings) {
  const wire::View view = resolve(own, settings);
  const auto names = static_cast<double>(symbols);
  const double places = wire::window_of(view, settings);
  const double threshold = view.threshold_e4() / 1e4;
  // A second's returns mostly fit 16 bits.
  const double width = settings.step_s() == 1 ? 2 : 4;
  Sum sum;
  add_window(sum, view, names, places, threshold, width);
  if (view.emerging()) {
    add_window(sum, view, names, settings.window(), wire::kEarlierThresholdE4 / 1e4, width);
  }
  // The search's rows grow longer with the list, and it uses up its budget among chance edges.
  const double chance = std::exp(-threshold * threshold * places / view.horizon() / 4);
  sum.after += names * (600 + 0.55 * std::min(names, 2048.0)) * (1 + chance);
  // The groups' figures and trends, which read all their members.
  const double groups = std::min<double>(settings.groups(), names / 8);
  const double members = names * (0.4 + 0.6 * chance);
  const double traced = places + Window::kMostBefore;
  sum.before += 15'000 + 350 * names;
  sum.after += 20'000 + groups * (3000 + 10 * places) + 0.7 * members * traced;
  const double side = 512 * std::ceil(names / 512);
  sum.bytes +=
      90'000 + (400 + width * Window::kMostBefore) * names + side * side / 8 + 6 * members * traced;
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
