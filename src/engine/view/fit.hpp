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

  /// Takes a member's returns at those places. Gives what a constant and the market leave of them,
  /// scaled to a length of 1 or else all 0, which is valid until the next call.
  const std::vector<double>& add(std::span<const std::int32_t> returns);

  /// Takes the members of another over the same places.
  void join(const Fit& other);

  /// Over all pairs of the two or more members. One without variance counts as uncorrelated.
  double mean_correlation() const;

 private:
  /// Less its mean, and scaled to a length of 1. Empty if nothing is left.
  std::vector<double> market_;
  std::vector<double> last_;
  std::vector<double> sum_;
  double members_ = 0;
  double varying_ = 0;
};

}  // namespace comove
