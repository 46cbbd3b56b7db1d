#include "figures/usual_correlation.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/symbol_key.hpp"
#include "usual/past.hpp"
#include "view/robust.hpp"
#include "view/vectorised.hpp"

namespace comove {
namespace {

constexpr std::size_t kLeastReturns = 30;
/// Groups that come and go are known again for a while.
constexpr std::size_t kMostKnown = 64;
/// Series are padded with zeros to a multiple of this, and summed in as many parts.
constexpr std::size_t kLanes = 16;
/// What is left of a series is rounding, if it has less than this share of its squares.
constexpr double kRounding = 1e-4;

constexpr std::size_t padded(std::size_t size) { return (size + kLanes - 1) / kLanes * kLanes; }

/// What all series of one past and horizon share.
struct Basis {
  std::weak_ptr<const usual::Past> past;
  std::size_t horizon = 0;
  /// The samples that end `horizon` steps in a row.
  std::vector<std::uint32_t> ends;
  /// The market's returns there, centred and scaled to a length of 1, or all 0.
  std::vector<float> market;
};

Basis make_basis(const usual::PastPtr& past, std::size_t horizon, std::int64_t step_s) {
  Basis basis{past, horizon};
  const auto samples = past->samples();
  std::vector<double> market;
  for (std::size_t end = horizon - 1; end < samples.size(); ++end) {
    const auto steps = samples.subspan(end + 1 - horizon, horizon);
    if (steps.back().version - steps.front().version != (std::ssize(steps) - 1) * step_s) continue;
    basis.ends.push_back(end);
    double& sum = market.emplace_back();
    for (const usual::Sample& step : steps) sum += static_cast<double>(step.market);
  }
  if (market.empty()) return basis;
  const double mean = std::accumulate(market.begin(), market.end(), 0.0) / std::ssize(market);
  for (double& x : market) x -= mean;
  const double length =
      std::sqrt(std::inner_product(market.begin(), market.end(), market.begin(), 0.0));
  for (const double x : market)
    basis.market.push_back(length > 0 ? static_cast<float>(x / length) : 0);
  basis.market.resize(padded(market.size()));
  return basis;
}

/// Turns one-step returns into the view's, in place.
void apply_view(std::span<float> series, const Basis& basis, bool robust) {
  const std::size_t size = basis.ends.size();
  constexpr auto kLimit = static_cast<float>(kReturnLimit);
  if (basis.horizon > 1) {
    for (std::size_t i = 0; i < size; ++i) {
      const auto steps = series.subspan(basis.ends[i] + 1 - basis.horizon, basis.horizon);
      series[i] = std::clamp(std::accumulate(steps.begin(), steps.end(), 0.0F), -kLimit, kLimit);
    }
  }
  std::ranges::fill(series.subspan(size), 0);
  if (!robust) return;
  thread_local std::vector<std::int32_t> whole;
  whole.assign(series.begin(), series.begin() + static_cast<std::ptrdiff_t>(size));
  const auto cap = static_cast<float>(robust_cap(median_size(whole), kReturnLimit));
  vectorised([=] {
    for (float& x : series) x = std::min(std::max(x, -cap), cap);
  });
}

/// The sum of squares of what the mean, and perhaps the market, leave of a series.
double squares_left(const float* series, const Basis& basis, bool market_neutral) {
  const auto [sum, squares, with_market] = vectorised([series, market = std::span(basis.market)] {
    using Lanes = float __attribute__((vector_size(kLanes * sizeof(float)), aligned(4), may_alias));
    Lanes parts[3] = {};
    for (std::size_t i = 0; i < market.size(); i += kLanes) {
      const Lanes x = *reinterpret_cast<const Lanes*>(series + i);
      parts[0] += x;
      parts[1] += x * x;
      parts[2] += x * *reinterpret_cast<const Lanes*>(&market[i]);
    }
    std::array<double, 3> totals{};
    for (std::size_t i = 0; i < 3 * kLanes; ++i) totals[i % 3] += parts[i % 3][i / 3];
    return totals;
  });
  const double left = squares - sum * sum / static_cast<double>(basis.ends.size()) -
                      (market_neutral ? with_market * with_market : 0);
  return left > kRounding * squares ? left : 0;
}

}  // namespace

std::optional<double> usual_correlation(const usual::PastPtr& past,
                                        std::span<const std::uint64_t> keys, const wire::View& view,
                                        std::int64_t step_s) {
  thread_local Basis basis;
  thread_local std::vector<float> series;
  thread_local std::vector<float> together;
  const std::size_t horizon = std::max(view.horizon(), 1U);
  if (basis.horizon != horizon || basis.past.lock() != past) {
    basis = make_basis(past, horizon, step_s);
  }
  if (basis.ends.size() < kLeastReturns) return std::nullopt;
  series.resize(padded(past->samples().size()));
  together.assign(basis.market.size(), 0);
  double varying = 0;
  for (const std::uint64_t key : keys) {
    if (!past->read(key, series)) continue;
    apply_view(series, basis, view.robust());
    const double squares = squares_left(series.data(), basis, view.market_neutral());
    if (squares == 0) continue;
    ++varying;
    vectorised([out = std::span(together), in = series.data(),
                weight = static_cast<float>(1 / std::sqrt(squares))] {
      for (std::size_t i = 0; i < out.size(); ++i) out[i] += weight * in[i];
    });
  }
  if (varying < 2 || 2 * varying <= static_cast<double>(keys.size())) return std::nullopt;
  // The variance of the sum is the sum of all the correlations, each member's own 1 included.
  const double all = squares_left(together.data(), basis, view.market_neutral());
  return std::clamp((all - varying) / (varying * (varying - 1)), -1.0, 1.0);
}

void UsualCorrelations::state(const Window& window, std::span<const Clique> groups,
                              wire::Result& result) {
  const usual::PastPtr& past = window.past();
  const wire::View& view = window.view();
  if (!past || view.residual()) return;
  if (past_.lock() != past) {
    past_ = past;
    known_.clear();
  }
  result.set_usual_days(past->days());
  thread_local std::vector<std::uint64_t> keys;
  for (int g = 0; const Clique& members : groups) {
    keys.clear();
    for (const Vertex v : members) keys.push_back(window.symbols().keys[v]);
    if (keys.size() > kMostUsualMembers) {
      std::ranges::nth_element(keys, keys.begin() + kMostUsualMembers);
      keys.resize(kMostUsualMembers);
    }
    std::ranges::sort(keys);
    const std::uint64_t kind =
        4 * view.horizon() + (view.robust() ? 2 : 0) + (view.market_neutral() ? 1 : 0);
    const std::uint64_t hash = std::accumulate(keys.begin(), keys.end(), mix(kind), fold_hash);
    if (const auto found = std::ranges::find(known_, hash, &Known::hash); found != known_.end()) {
      std::rotate(found, found + 1, known_.end());
    } else {
      if (known_.size() == kMostKnown) known_.erase(known_.begin());
      known_.push_back({hash});
      if (const auto value = usual_correlation(past, keys, view, window.settings().step_s())) {
        known_.back().thousandths = std::lround(1000 * *value);
      }
    }
    wire::Group& group = *result.mutable_groups(g++);
    if (const auto value = known_.back().thousandths) group.set_usual_correlation_e3(*value);
  }
}

}  // namespace comove
