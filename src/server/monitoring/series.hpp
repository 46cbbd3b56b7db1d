#pragma once

#include <span>
#include <string_view>

#include "cluster/cluster.hpp"

namespace comove {

/// A counter or gauge that nodes report, by the name that they give to Metrics.
struct Series {
  std::string_view name;
  std::string_view help;
  /// For a counter, one bit for each RoleKind that counts it.
  unsigned roles = 0;

  bool belongs_to(RoleKind role) const { return (roles >> static_cast<unsigned>(role) & 1) != 0; }
};

std::span<const Series> counter_series();

/// The help text of a counter or gauge, or nothing if it is not listed.
std::string_view help_for(std::string_view name);

}  // namespace comove
