#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace comove {

/// The sum of the products of two series of one length.
double dot(std::span<const double> a, std::span<const double> b);

/// Correlates series over any choice of places, for which a window has no sums.
class Fit {
 public:
  /// The market's returns at those places, which are all 0 unless the view is market-neutral.
  explicit Fit(std::span<const double> market = {}) { restart(market); }

  /// The same, in the memory that it has.
  void restart(std::span<const double> market);

  /// What a constant and the market leave of returns at those places, scaled to a length of 1 or
  /// else all 0.
  std::vector<double> direction_of(std::span<const std::int32_t> returns) const;

  /// Takes a member's returns at those places.
  void add(std::span<const std::int32_t> returns);

  /// Over all pairs of the two or more members. One without variance counts as uncorrelated.
  double mean_correlation();

 private:
  /// The direction is (returns - mean - market * the market's own direction) * factor.
  struct Parts {
    double mean = 0;
    double market = 0;
    double factor = 0;
  };

  Parts split(std::span<const std::int32_t> returns) const;

  /// Less its mean, and scaled to a length of 1. Empty if nothing is left.
  std::vector<double> market_;
  /// The sum of the members' returns, and of their other parts, each times its factor.
  std::vector<double> sum_;
  Parts taken_;
  double members_ = 0;
  double varying_ = 0;
};

}  // namespace comove
