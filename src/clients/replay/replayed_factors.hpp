#pragma once

#include <optional>
#include <string>
#include <vector>

#include "factors/remover.hpp"
#include "usual/past.hpp"

namespace comove {

/// Gives replayed steps the residuals that a cluster would have, in place of any that they hold.
class ReplayedFactors {
 public:
  /// `own` is a packed and valid table. If it is empty, one is fitted for each day.
  explicit ReplayedFactors(const std::string& own);

  /// Takes every step, of which the first names all its holders. `past` is that of the step before.
  void apply(wire::Step& step, const usual::PastPtr& past);

 private:
  factors::TablePtr own_;
  std::int64_t day_ = 0;
  std::vector<std::string> holders_;
  std::optional<factors::Remover> remover_;
};

}  // namespace comove
