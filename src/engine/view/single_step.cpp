#include "view/single_step.hpp"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <numeric>

namespace comove {
namespace {

using Series = std::vector<double>;

/// The members of one task. It is fixed, so that sums do not depend on the crew.
constexpr std::size_t kTaskMembers = 512;

double dot(const Series& a, const Series& b) {
  return std::transform_reduce(a.begin(), a.end(), b.begin(), 0.0);
}

void add_scaled(Series& to, const Series& from, double scale) {
  for (std::size_t t = 0; t < to.size(); ++t) to[t] += scale * from[t];
}

/// Takes from series of a window what a constant and the market explain, leaving some places out.
class Fit {
 public:
  Fit(const Window& window, std::size_t first_left_out, std::size_t left_out)
      : length_(window.length()), first_left_out_(first_left_out), left_out_(left_out) {
    Series market;
    for (const Place& place : window.places()) market.push_back(static_cast<double>(place.market));
    market_ = centred(market);
    market_squares_ = dot(market_, market_);
  }

  Series residual(const auto& values) const {
    Series series = centred(values);
    if (market_squares_ > 0) add_scaled(series, market_, -dot(series, market_) / market_squares_);
    return series;
  }

 private:
  Series centred(const auto& values) const {
    Series series(values.begin(), values.begin() + length_);
    series.erase(series.begin() + first_left_out_, series.begin() + first_left_out_ + left_out_);
    const double mean = std::reduce(series.begin(), series.end()) / std::ssize(series);
    for (double& value : series) value -= mean;
    return series;
  }

  std::size_t length_;
  std::size_t first_left_out_;
  std::size_t left_out_;
  Series market_;
  double market_squares_ = 0;
};

/// A stretch of places that a group may rest on.
struct Stretch {
  std::size_t width = 0;
  /// With less than this share of the group's common variance it cannot be what holds it up.
  double least_share = 0;
  /// The group rests on it if it keeps less than this of its correlation without it.
  double kept_share = 0;
};

/// Tries the stretch in which the members moved most together. `common` is the sum of their series.
std::optional<Version> rests_on(const Stretch& stretch, const Window& window,
                                std::span<const std::span<const std::int32_t>> members,
                                const Series& common, double mean_correlation, Crew& crew) {
  const std::size_t width = stretch.width;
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
  if (most < stretch.least_share * dot(common, common)) return std::nullopt;

  const std::size_t first = loudest - std::min(loudest, width - 1);
  const Fit without(window, first, loudest + 1 - first);
  Series sum(window.length() - (loudest + 1 - first));
  std::vector<Series> sums((members.size() + kTaskMembers - 1) / kTaskMembers, sum);
  std::atomic<int> varying = 0;
  crew.for_each(sums.size(), [&](std::size_t task) {
    const auto rest = members.subspan(task * kTaskMembers);
    for (const auto member : rest.first(std::min(kTaskMembers, rest.size()))) {
      const Series series = without.residual(member);
      // Returns are whole numbers, so less than this is rounding.
      if (const double squares = dot(series, series); squares > 1e-3) {
        add_scaled(sums[task], series, 1 / std::sqrt(squares));
        ++varying;
      }
    }
  });
  for (const Series& part : sums) add_scaled(sum, part, 1);
  const double left = (dot(sum, sum) - varying) / (std::ssize(members) * (std::ssize(members) - 1));
  const bool rests =
      left < window.threshold_e4() / 1e4 && left < stretch.kept_share * mean_correlation;
  if (!rests) return std::nullopt;
  // A jump fills only part of the width, and is named by its first place that is not quiet.
  std::size_t start = first;
  while (start < loudest && 4.0 * width * common[start] * common[start] < most) ++start;
  return window.places()[start].version;
}

}  // namespace

std::optional<Version> find_single_step(const Window& window,
                                        std::span<const std::span<const std::int32_t>> members,
                                        std::span<const double> together, double mean_correlation,
                                        Crew& crew) {
  // A misprint is in two one-step returns, there and back, and each is in `horizon` of the view's.
  const Stretch step{window.view().horizon() + 1, 0.1, 2.0 / 3};
  // An opening bell rings on for a few steps. Any group loses much without its five loudest in a
  // short window, so it must lose nearly all.
  const Stretch echo{step.width + 3, 0.5, 1.0 / 3};
  if (2 * step.width >= window.length() || members.size() < 2) return std::nullopt;
  const Series common(together.begin(), together.begin() + window.length());
  const std::optional<Version> found =
      rests_on(step, window, members, common, mean_correlation, crew);
  if (found || 4 * echo.width > window.length()) return found;
  return rests_on(echo, window, members, common, mean_correlation, crew);
}

}  // namespace comove
