#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "monitoring/survey.hpp"

namespace comove {

/// A reason for which a node can be named, whether or not it applies now.
struct SlowCause {
  std::string_view name;
  bool applies = false;
};

/// Every symptom, and "clock". Empty if the node has given no vitals.
std::vector<SlowCause> slow_causes(const wire::NodeStatus& status);

/// A line for each node to which one applies, with its machine and its figures. A long list is cut
/// short.
std::string slow_nodes_text(const std::vector<NodeReport>& reports);

}  // namespace comove
