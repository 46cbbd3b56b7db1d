#pragma once

#include <vector>

#include "monitoring/survey.hpp"

namespace comove::cli {

/// Asks every node for its status, also those that the log knows and the file lacks. Those are
/// added to `cluster`, into which the reports point.
std::vector<NodeReport> survey_cluster(Cluster& cluster);

}  // namespace comove::cli
