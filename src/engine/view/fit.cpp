#include "view/fit.hpp"

#include <cmath>
#include <cstring>
#include <numeric>

#include "view/vectorised.hpp"

namespace comove {
namespace {

/// It adds up in the same order with any vectors.
double dot_in_lanes(std::span<const double> a, std::span<const double> b) {
  constexpr std::size_t kLanes = 8;
  using Lanes [[gnu::vector_size(kLanes * sizeof(double))]] = double;
  Lanes lanes{};
  std::size_t at = 0;
  for (; at + kLanes <= a.size(); at += kLanes) {
    Lanes x;
    Lanes y;
    std::memcpy(&x, &a[at], sizeof x);
    std::memcpy(&y, &b[at], sizeof y);
    lanes += x * y;
  }
  double sum = ((lanes[0] + lanes[4]) + (lanes[2] + lanes[6])) +
               ((lanes[1] + lanes[5]) + (lanes[3] + lanes[7]));
  for (; at < a.size(); ++at) sum += a[at] * b[at];
  return sum;
}

}  // namespace

double dot(std::span<const double> a, std::span<const double> b) {
  return vectorised([=] { return dot_in_lanes(a, b); });
}

void Fit::restart(std::span<const double> market) {
  last_.resize(market.size());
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

const std::vector<double>& Fit::add(std::span<const std::int32_t> returns) {
  const double scale = vectorised([returns, market = std::span<const double>(market_),
                                   last = std::span(last_), sum = sum_.data()] {
    const auto length = std::ssize(last);
    std::int64_t total = 0;
    std::int64_t squares = 0;
    for (const std::int32_t x : returns) {
      total += x;
      squares += std::int64_t{x} * x;
    }
    const double mean = static_cast<double>(total) / static_cast<double>(length);
    for (std::ptrdiff_t t = 0; t < length; ++t) last[t] = returns[t] - mean;
    double left =
        static_cast<double>(length * squares - total * total) / static_cast<double>(length);
    if (!market.empty()) {
      const double share = dot_in_lanes(market, last);
      for (std::ptrdiff_t t = 0; t < length; ++t) last[t] -= share * market[t];
      left = dot_in_lanes(last, last);
    }
    // Returns are whole numbers, so less than this is rounding.
    const double factor = left > 1e-3 ? 1 / std::sqrt(left) : 0;
    for (std::ptrdiff_t t = 0; t < length; ++t) sum[t] += last[t] *= factor;
    return factor;
  });
  ++members_;
  varying_ += scale > 0 ? 1 : 0;
  return last_;
}

void Fit::join(const Fit& other) {
  for (std::size_t t = 0; t < sum_.size(); ++t) sum_[t] += other.sum_[t];
  members_ += other.members_;
  varying_ += other.varying_;
}

double Fit::mean_correlation() const {
  // The variance of the sum is the sum of all the correlations, each member's own 1 included.
  return (dot(sum_, sum_) - varying_) / (members_ * (members_ - 1));
}

}  // namespace comove
