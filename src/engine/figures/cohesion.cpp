#include "figures/cohesion.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "view/exact.hpp"
#include "view/fit.hpp"
#include "view/vectorised.hpp"

namespace comove {
namespace {

/// The members of one task. It is fixed, so that sums do not depend on the crew.
constexpr std::size_t kTaskMembers = 4096;
/// Over fewer places every correlation is 1 or -1.
constexpr std::size_t kLeastLeft = 3;
constexpr std::size_t kLeastEchoWindow = 20;

/// Sums over some members that have variance, each divided by its spread.
struct Standardised {
  std::vector<double> returns;
  double mean = 0;
  double market = 0;
  double varying = 0;

  void join(const Standardised& other) {
    for (std::size_t t = 0; t < returns.size(); ++t) returns[t] += other.returns[t];
    mean += other.mean;
    market += other.market;
    varying += other.varying;
  }
};

Standardised standardise(std::span<const Vertex> members, const MemberSeries& series,
                         const Frame& frame, std::span<const Place> left_out) {
  const Window& window = series.window();
  std::vector<Moments> moments(members.size());
  for (std::size_t i = 0; i < members.size(); ++i) moments[i] = window.moments(members[i]);
  for (const Place& place : left_out) {
    for (std::size_t i = 0; i < members.size(); ++i) {
      const std::int64_t x = window.at(place, members[i]);
      if (!window.view().residual()) moments[i].sum -= x;
      moments[i].squares -= x * x;
      moments[i].with_market -= static_cast<__int128_t>(x) * place.market;
    }
  }
  Standardised sums;
  std::vector<double> weights(members.size());
  for (std::size_t i = 0; i < members.size(); ++i) {
    const Loading loading = frame.loading(moments[i]);
    if (loading.spread == 0) continue;
    weights[i] = 1 / loading.spread;
    sums.mean += loading.mean * weights[i];
    sums.market += loading.market * weights[i];
    ++sums.varying;
  }
  sums.returns = series.weighted_sum(members, weights);
  return sums;
}

struct Measured : Cohesion {
  /// The mean that has been taken out of `together`.
  double level = 0;
  /// The first and the last place of the stretch that it was last measured without.
  std::optional<std::pair<std::size_t, std::size_t>> last_tried;
};

/// All but `rests_on`, over the window without `width` places from `first` on.
Measured measure(std::span<const Vertex> members, const MemberSeries& series, std::size_t first,
                 std::size_t width, Crew& crew) {
  const Window& window = series.window();
  const auto left_out = window.places().subspan(first, width);
  const Frame frame(window, left_out);
  std::vector<Standardised> parts(count_pieces(members.size(), kTaskMembers));
  crew.for_each(parts.size(), [&](std::size_t task) {
    parts[task] = standardise(piece(members, task, kTaskMembers), series, frame, left_out);
  });
  Standardised& all = parts.front();
  for (const Standardised& part : std::span(parts).subspan(1)) all.join(part);

  // The mean and the market go before anything is squared. Where they are nearly all of a series,
  // a difference of squares would have no digits left.
  const double level = all.mean / std::sqrt(window.length() - width);
  const std::span<double> common = all.returns;
  vectorised([=] {
    for (double& value : common) value -= level;
  });
  if (all.market != 0) {
    std::vector<double> centred(common.size());
    vectorised([out = std::span(centred), market = series.market().data(),
                length = static_cast<double>(frame.length()),
                sum = static_cast<double>(frame.market().sum)] {
      for (std::size_t t = 0; t < out.size(); ++t) out[t] = length * market[t] - sum;
    });
    std::ranges::fill(std::span(centred).subspan(first, width), 0);
    vectorised([=, in = centred.data(), share = all.market / std::sqrt(dot(centred, centred))] {
      for (std::size_t t = 0; t < common.size(); ++t) common[t] -= share * in[t];
    });
  }
  std::ranges::fill(common.subspan(first, width), 0);
  const double squares = dot(common, common);
  // The variance of the sum is the sum of all the correlations, each member's own 1 included.
  const auto pairs = static_cast<double>(members.size() * (members.size() - 1));
  return {{.mean_correlation = std::clamp((squares - all.varying) / pairs, -1.0, 1.0),
           .together = std::move(all.returns)},
          level};
}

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

/// Whether any `width` places in a row may have that share of the squares. Most groups have none.
bool may_hold(std::span<const double> common, std::size_t width, double share) {
  constexpr std::size_t kWidest = 8;
  if (width > kWidest) return true;
  thread_local std::vector<double> sums;
  sums.assign(common.size() + 1 - width, 0);
  const double least = 0.999 * share * dot(common, common);
  return vectorised([=, all = std::span(sums)] {
    for (std::size_t first = 0; first < width; ++first) {
      for (std::size_t t = 0; t < all.size(); ++t) all[t] += common[first + t] * common[first + t];
    }
    std::size_t count = 0;
    for (const double sum : all) count += sum >= least ? 1 : 0;
    return count > 0;
  });
}

/// Tries the stretch in which the members moved most together.
std::optional<Version> rests_on(const Stretch& stretch, std::span<const Vertex> members,
                                const MemberSeries& series, Measured& whole, Crew& crew) {
  const Window& window = series.window();
  // A step that fills half of the window is no further from the mean than the other places are.
  std::vector<double> uncentred;
  if (2 * (std::size_t{window.view().horizon()} + 1) >= window.length()) {
    for (const double x : whole.together) uncentred.push_back(x + whole.level);
  }
  const std::span<const double> common = uncentred.empty() ? whole.together : uncentred;
  const std::size_t width = stretch.width;
  if (!may_hold(common, width, stretch.least_share)) return std::nullopt;
  const std::size_t end = end_of_loudest(common, width - stretch.trailing) + stretch.trailing;
  const std::size_t first = end - std::min(end, width - 1);
  const std::size_t loudest = std::min(end, common.size() - 1);
  const auto within = common.subspan(first, loudest + 1 - first);
  if (dot(within, within) < stretch.least_share * dot(common, common)) return std::nullopt;

  const std::pair tried{first, loudest};
  if (std::exchange(whole.last_tried, tried) == tried && stretch.trailing > 0) return std::nullopt;
  const double left = measure(members, series, first, loudest + 1 - first, crew).mean_correlation;
  const bool rests =
      left < window.threshold_e4() / 1e4 && left < stretch.kept_share * whole.mean_correlation;
  if (!rests) return std::nullopt;
  const std::uint32_t horizon = window.view().horizon();
  const bool is_echo = width > horizon + 1;
  return window.places()[first + (is_echo ? first_loud(within) : loudest_step(within, horizon))]
      .version;
}

}  // namespace

Cohesion cohesion_of(std::span<const Vertex> members, const MemberSeries& series, Crew& crew) {
  if (members.size() < 2) return {};
  Measured whole = measure(members, series, 0, 0, crew);
  const Window& window = series.window();
  // A misprint is in two one-step returns, there and back, and each is in `horizon` of the view's.
  const Stretch step{window.view().horizon() + 1, 0.1, 2.0 / 3};
  // The loudest two steps need not be the loudest one and the next.
  const Stretch step_and_next{step.width, step.least_share, step.kept_share, 1};
  // An opening bell rings on for a few steps. Any group loses much without its five loudest in a
  // short window, so it must lose nearly all.
  const Stretch echo{step.width + 3, 0.5, 1.0 / 3};
  const auto leaves_enough = [&](const Stretch& out) {
    return out.width + kLeastLeft <= window.length();
  };
  if (leaves_enough(step)) {
    whole.rests_on = rests_on(step, members, series, whole, crew);
    if (!whole.rests_on) whole.rests_on = rests_on(step_and_next, members, series, whole, crew);
  }
  if (!whole.rests_on && window.length() >= kLeastEchoWindow && leaves_enough(echo)) {
    whole.rests_on = rests_on(echo, members, series, whole, crew);
  }
  return std::move(static_cast<Cohesion&>(whole));
}

}  // namespace comove
