#include "view/single_step.hpp"

#include <algorithm>
#include <cmath>

#include "view/fit.hpp"

namespace comove {
namespace {

/// The members of one task. It is fixed, so that sums do not depend on the crew.
constexpr std::size_t kTaskMembers = 512;

/// A stretch of places that a group may rest on.
struct Stretch {
  std::size_t width = 0;
  /// With less than this share of the group's common variance it cannot be what holds it up.
  double least_share = 0;
  /// The group rests on it if it keeps less than this of its correlation without it.
  double kept_share = 0;
  /// It is found by the loudness of all its places but this many at its end.
  std::size_t trailing = 0;
};

/// An echo fills only part of its stretch, and is named by its first place that is not quiet.
std::size_t first_loud(std::span<const double> common) {
  const double quiet = dot(common, common) / (4.0 * static_cast<double>(common.size()));
  return std::ranges::find_if(common, [&](double x) { return x * x >= quiet; }) - common.begin();
}

/// One step shows again, about as loud, as a misprint goes back and throughout a longer horizon.
/// Then it is where it first shows.
std::size_t loudest_step(std::span<const double> common, std::uint32_t horizon) {
  const double peak = std::ranges::max(common, {}, [](double x) { return std::abs(x); });
  const auto is_it = [&](double x) {
    return x == peak || (std::abs(x) >= 0.7 * std::abs(peak) && (horizon > 1 || x * peak < 0));
  };
  return std::ranges::find_if(common, is_it) - common.begin();
}

/// The last of the `width` places in a row in which the members moved most together.
std::size_t end_of_loudest(std::span<const double> common, std::size_t width) {
  std::size_t loudest = 0;
  double most = 0;
  double running = 0;
  for (std::size_t t = 0; t < common.size(); ++t) {
    running += common[t] * common[t] - (t >= width ? common[t - width] * common[t - width] : 0);
    if (running > most) {
      most = running;
      loudest = t;
    }
  }
  return loudest;
}

/// Tries the stretch in which the members moved most together. `common` is the sum of their series.
std::optional<Version> rests_on(const Stretch& stretch, const Window& window,
                                std::span<const std::span<const std::int32_t>> members,
                                std::span<const double> common, double mean_correlation,
                                Crew& crew) {
  const std::size_t width = stretch.width;
  const std::size_t end = end_of_loudest(common, width - stretch.trailing) + stretch.trailing;
  const std::size_t first = end - std::min(end, width - 1);
  const std::size_t loudest = std::min(end, common.size() - 1);
  const auto within = common.subspan(first, loudest + 1 - first);
  if (dot(within, within) < stretch.least_share * dot(common, common)) return std::nullopt;

  const auto without_stretch = [&](auto& kept, const auto& whole) {
    kept.assign(whole.begin(), whole.begin() + static_cast<std::ptrdiff_t>(first));
    kept.insert(kept.end(), whole.begin() + static_cast<std::ptrdiff_t>(loudest + 1),
                whole.begin() + window.length());
  };
  std::vector<double> whole_market;
  for (const Place& place : window.places())
    whole_market.push_back(static_cast<double>(place.market));
  std::vector<double> market;
  without_stretch(market, whole_market);
  Fit all(market);
  std::vector<Fit> parts((members.size() + kTaskMembers - 1) / kTaskMembers, all);
  crew.for_each(parts.size(), [&](std::size_t task) {
    const auto rest = members.subspan(task * kTaskMembers);
    std::vector<std::int32_t> returns;
    for (const auto member : rest.first(std::min(kTaskMembers, rest.size()))) {
      without_stretch(returns, member);
      parts[task].add(returns);
    }
  });
  for (const Fit& part : parts) all.join(part);
  const double left = all.mean_correlation();
  const bool rests =
      left < window.threshold_e4() / 1e4 && left < stretch.kept_share * mean_correlation;
  if (!rests) return std::nullopt;
  const std::uint32_t horizon = window.view().horizon();
  const bool is_echo = width > horizon + 1;
  return window.places()[first + (is_echo ? first_loud(within) : loudest_step(within, horizon))]
      .version;
}

}  // namespace

std::optional<Version> find_single_step(const Window& window,
                                        std::span<const std::span<const std::int32_t>> members,
                                        std::span<const double> together, double mean_correlation,
                                        Crew& crew) {
  // A misprint is in two one-step returns, there and back, and each is in `horizon` of the view's.
  const Stretch step{window.view().horizon() + 1, 0.1, 2.0 / 3};
  // The loudest two steps need not be the loudest one and the next.
  const Stretch step_and_next{step.width, step.least_share, step.kept_share, 1};
  // An opening bell rings on for a few steps. Any group loses much without its five loudest in a
  // short window, so it must lose nearly all.
  const Stretch echo{step.width + 3, 0.5, 1.0 / 3};
  if (2 * step.width >= window.length() || members.size() < 2) return std::nullopt;
  const auto common = together.first(window.length());
  for (const Stretch& stretch : {step, step_and_next}) {
    if (const auto found = rests_on(stretch, window, members, common, mean_correlation, crew)) {
      return found;
    }
  }
  if (4 * echo.width > window.length()) return std::nullopt;
  return rests_on(echo, window, members, common, mean_correlation, crew);
}

}  // namespace comove
