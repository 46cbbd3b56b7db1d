#pragma once

#include <map>
#include <vector>

#include "files/checks/census.hpp"

namespace comove {

/// Finds bars that are stamped with their end beside bars that are stamped with their start, under
/// like headings. Hours that are a bar apart prove nothing, since markets open at different times.
/// So the prices must show it too: one symbol's moves come a bar after the other's, and not with
/// them.
class ShiftCheck {
 public:
  /// Takes bars in time order, and keeps the first of each of the first symbols.
  void take(const Quote& bar, double price);

  /// Throws Error if two symbols are a bar apart.
  void finish(const Census& census) const;

 private:
  using Prices = std::map<UnixNanos, double>;

  std::map<SymbolId, Prices> prices_;
  /// How many of those began at each time.
  std::map<UnixNanos, std::size_t> openings_;
  std::vector<bool> is_seen_;
};

}  // namespace comove
