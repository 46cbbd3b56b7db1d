#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "exposure/positions.hpp"

namespace comove::usual {
class Past;
}

namespace comove::risk {

/// The standard deviation, with their number for the divisor. Empty if they are too few.
std::optional<double> deviation_of(std::span<const double> series);

/// What a book would have gained at the remembered steps of the earlier days. A trade costs only
/// its own instrument's returns.
class UsualGains {
 public:
  /// The deviation of those gains, each over its step's scale.
  std::optional<double> deviation(const std::shared_ptr<const usual::Past>& past,
                                  const PositionsPtr& positions);

 private:
  std::shared_ptr<const usual::Past> past_;
  PositionsPtr positions_;
  std::vector<double> gains_;
  std::optional<double> deviation_;
};

}  // namespace comove::risk
