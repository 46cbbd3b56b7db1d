#pragma once

#include <string>
#include <vector>

#include "monitoring/survey.hpp"

namespace comove {

/// One JSON object a line, a line a node. `lag` is the seconds by which the node's version is
/// behind the newest of any node. What a node has not told is null.
std::string status_json(const std::vector<NodeReport>& reports);

/// A table of nodes, one of feed lines, and a verdict. Unless `every_node`, the nodes of a large
/// role that are in the same state share a row, so that the few in trouble stand out.
std::string status_table(const std::vector<NodeReport>& reports, bool every_node);

}  // namespace comove
