#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "monitoring/survey.hpp"

namespace comove {

/// How far a cluster is on its way to a format.
struct UpgradeState {
  /// The goal is the newest format that any node speaks, and at least `least`.
  explicit UpgradeState(const std::vector<NodeReport>& reports, std::uint32_t least = 0);

  /// Which nodes are not known to speak the goal, or empty text.
  std::string obstacle() const;
  /// For `status`: the formats, and the next step. `file` is the cluster file.
  std::string text(std::string_view file) const;

  std::uint32_t goal;
  std::uint32_t active = 0;  ///< The main log's, or 0 if none of its gateways says.
  std::vector<std::string> older_nodes;
  std::vector<std::string> absent_nodes;
  std::vector<std::string> sites_behind;  ///< They have yet to follow the main log.
};

}  // namespace comove
