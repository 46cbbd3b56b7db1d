#include "view/fit.hpp"

#include <cmath>
#include <numeric>

namespace comove {

double dot(std::span<const double> a, std::span<const double> b) {
  return std::transform_reduce(a.begin(), a.end(), b.begin(), 0.0);
}

Fit::Fit(std::span<const double> market)
    : market_(market.begin(), market.end()), last_(market.size()), sum_(market.size()) {
  const double mean =
      std::reduce(market.begin(), market.end()) / static_cast<double>(market.size());
  for (double& value : market_) value -= mean;
  const double length = std::sqrt(dot(market_, market_));
  for (double& value : market_) value = length > 0 ? value / length : 0;
}

const std::vector<double>& Fit::add(std::span<const std::int32_t> returns) {
  const std::size_t length = last_.size();
  const std::int64_t total = std::reduce(returns.begin(), returns.end(), std::int64_t{0});
  const double mean = static_cast<double>(total) / static_cast<double>(length);
  for (std::size_t t = 0; t < length; ++t) last_[t] = returns[t] - mean;
  const double share = dot(last_, market_);
  for (std::size_t t = 0; t < length; ++t) last_[t] -= share * market_[t];
  // Returns are whole numbers, so less than this is rounding.
  const double squares = dot(last_, last_);
  const double scale = squares > 1e-3 ? 1 / std::sqrt(squares) : 0;
  for (std::size_t t = 0; t < length; ++t) sum_[t] += last_[t] *= scale;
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
