#pragma once

#include <cstdint>
#include <map>

namespace comove {

/// Times counted in tenths of a millisecond, so that memory does not grow with the samples.
class Histogram {
 public:
  void add(double millis, std::uint64_t times = 1);
  void merge(const Histogram& other);
  std::uint64_t samples() const { return samples_; }

  /// The nearest-rank quantile of `total` samples, of which those never added are infinite.
  double quantile(double share, std::uint64_t total) const;

 private:
  std::map<std::int64_t, std::uint64_t> counts_;
  std::uint64_t samples_ = 0;
};

}  // namespace comove
