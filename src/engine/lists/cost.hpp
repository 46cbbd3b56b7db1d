#pragma once

#include <chrono>
#include <cstddef>

#include "comove/list_view.pb.h"
#include "comove/settings.pb.h"

namespace comove::lists {

/// What one copy of a list view takes of one judge.
struct Cost {
  /// Processor time for a version, before its close and after it.
  std::chrono::microseconds before{};
  std::chrono::microseconds after{};
  std::size_t bytes = 0;

  std::chrono::microseconds time() const { return before + after; }
};

/// From the definition alone, for a market with clusters in every list.
Cost estimate_cost(const wire::View& own, std::size_t symbols, const wire::Settings& settings);

inline Cost estimate_cost(const wire::ListView& list, const wire::Settings& settings) {
  return estimate_cost(list.view(), list.symbols_size(), settings);
}

/// Whether the cluster keeps as many steps as the resolved view looks back.
bool is_within_reach(const wire::View& view, const wire::Settings& settings);

/// Throws Error, with the cause and the remedy, unless the view can be computed under the settings.
void check_view(const wire::ListView& list, const wire::Settings& settings);

}  // namespace comove::lists
