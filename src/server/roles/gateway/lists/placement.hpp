// Chooses the judges of each list view.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace comove::placement {

struct Judge {
  std::string zone;
  /// The processor time that it has for a version, and its memory.
  double time_us = 0;
  double memory_bytes = 0;
  /// It keeps only the views that no other judge has room for.
  bool is_behind = false;
};

struct View {
  double time_us = 0;
  double memory_bytes = 0;
  std::vector<std::size_t> judges;  ///< As places in the list of judges.
};

/// Gives each view two judges if there are two, in different zones if there are two. Then it evens
/// out the judges' loads with up to `max_moves` moves. A view that had a judge keeps one.
void place(std::span<const Judge> judges, std::span<View> views, int max_moves);

}  // namespace comove::placement
