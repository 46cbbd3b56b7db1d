#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "exposure/positions.hpp"

namespace comove::usual {
class Past;
}

namespace comove::risk {

/// A deviation needs so many.
inline constexpr std::size_t kLeastSteps = 20;

/// The standard deviation, with their number for the divisor. Empty if they are too few.
std::optional<double> deviation_of(std::span<const double> series);

/// What a book would have gained at the remembered steps of the earlier days. A trade costs only
/// its own instrument's returns.
class UsualGains {
 public:
  /// The deviation of those gains, each over its step's scale. Empty if that is 0.
  std::optional<double> deviation(const std::shared_ptr<const usual::Past>& past,
                                  const PositionsPtr& positions);

  /// Whether the last call's days tell of its book: the names that did not move in them, and that
  /// `is_traded` now, have at most a tenth of what the others have.
  bool knows_book(absl::FunctionRef<bool(std::uint64_t key)> is_traded) const;

 private:
  std::shared_ptr<const usual::Past> past_;
  PositionsPtr positions_;
  std::vector<double> gains_;
  std::optional<double> deviation_;
  /// The keys of the book's names that did not move in those days, and perhaps of former ones.
  absl::flat_hash_set<std::uint64_t> unknown_;
  /// Those positions, and the gross of the others.
  Positions of_unknown_;
  double known_gross_ = 0;
};

}  // namespace comove::risk
