#include "base/histogram.hpp"

#include <cmath>
#include <limits>

namespace comove {

void Histogram::add(double millis, std::uint64_t times) {
  counts_[std::llround(millis * 10)] += times;
  samples_ += times;
}

void Histogram::merge(const Histogram& other) {
  for (const auto& [tenths, count] : other.counts_) {
    counts_[tenths] += count;
  }
  samples_ += other.samples_;
}

double Histogram::quantile(double share, std::uint64_t total) const {
  const double rank = std::ceil(share * static_cast<double>(total) - 1e-6);
  std::uint64_t seen = 0;
  for (const auto& [tenths, count] : counts_) {
    seen += count;
    if (static_cast<double>(seen) >= rank) {
      return static_cast<double>(tenths) / 10;
    }
  }
  return std::numeric_limits<double>::infinity();
}

}  // namespace comove
