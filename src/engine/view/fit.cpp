#include "view/fit.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "view/vectorised.hpp"

namespace comove {
namespace {

/// Sums are made in this many lanes, so that they add up in the same order with any vectors.
constexpr std::size_t kLanes = 8;
using Lanes = std::array<double, kLanes>;

double total_of(const Lanes& lanes) {
  return ((lanes[0] + lanes[4]) + (lanes[2] + lanes[6])) +
         ((lanes[1] + lanes[5]) + (lanes[3] + lanes[7]));
}

/// The sum of term(t) for each t below `count`.
double sum_in_lanes(std::size_t count, auto term) {
  Lanes lanes{};
  std::size_t at = 0;
  for (; at + kLanes <= count; at += kLanes) {
#pragma GCC unroll 1
    for (std::size_t i = 0; i < kLanes; ++i) lanes[i] += term(at + i);
  }
  double sum = total_of(lanes);
  for (; at < count; ++at) sum += term(at);
  return sum;
}

double dot_in_lanes(auto a, auto b) {
  return sum_in_lanes(a.size(), [=](std::size_t t) { return static_cast<double>(a[t]) * b[t]; });
}

}  // namespace

double dot(std::span<const double> a, std::span<const double> b) {
  return vectorised([=] { return dot_in_lanes(a, b); });
}

void Fit::restart(std::span<const double> market) {
  taken_ = {};
  sum_.assign(market.size(), 0);
  members_ = varying_ = 0;
  market_.clear();
  if (dot(market, market) == 0) return;
  market_.assign(market.begin(), market.end());
  const double mean =
      std::reduce(market.begin(), market.end()) / static_cast<double>(market.size());
  const double length = vectorised([mean, values = std::span(market_)] {
    for (double& value : values) value -= mean;
    const double size = std::sqrt(dot_in_lanes(values, values));
    for (double& value : values) value /= size;
    return size;
  });
  if (length == 0) market_.clear();
}

inline Fit::Parts Fit::split(std::span<const std::int32_t> returns) const {
  // No return passes 2^20, so these two are exact.
  const double total =
      sum_in_lanes(returns.size(), [=](std::size_t t) -> double { return returns[t]; });
  const double squares = dot_in_lanes(returns, returns);
  const auto length = static_cast<double>(returns.size());
  const double market = market_.empty() ? 0 : dot_in_lanes(returns, std::span(market_));
  const double mean = total / length;
  const double left = squares - total * mean - market * market;
  // Returns are whole numbers, so less than this is rounding.
  return {mean, market, left > std::max(1e-3, 1e-13 * squares) ? 1 / std::sqrt(left) : 0};
}

std::vector<double> Fit::direction_of(std::span<const std::int32_t> returns) const {
  const Parts parts = split(returns);
  std::vector<double> direction(returns.size());
  for (std::size_t t = 0; t < direction.size(); ++t) {
    const double shared = market_.empty() ? 0 : parts.market * market_[t];
    direction[t] = (returns[t] - parts.mean - shared) * parts.factor;
  }
  return direction;
}

void Fit::add(std::span<const std::int32_t> returns) {
  const Parts parts = vectorised([this, returns, sum = sum_.data()] {
    const Parts own = split(returns);
    for (std::size_t t = 0; t < returns.size(); ++t) sum[t] += returns[t] * own.factor;
    return own;
  });
  taken_.mean += parts.mean * parts.factor;
  taken_.market += parts.market * parts.factor;
  ++members_;
  varying_ += parts.factor > 0 ? 1 : 0;
}

double Fit::mean_correlation() {
  vectorised(
      [taken = std::exchange(taken_, {}), market = std::span(market_), sum = std::span(sum_)] {
        for (double& value : sum) value -= taken.mean;
        for (std::size_t t = 0; t < market.size(); ++t) sum[t] -= taken.market * market[t];
      });
  // The variance of the sum is the sum of all the correlations, each member's own 1 included.
  return (dot(sum_, sum_) - varying_) / (members_ * (members_ - 1));
}

}  // namespace comove
