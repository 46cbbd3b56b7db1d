// Which judges choose the whole market's groups. The others compute only list views.
#pragma once

#include <cstddef>
#include <vector>

#include "cluster/cluster.hpp"

namespace comove {

inline constexpr std::size_t kMaxMarketJudges = 3;

/// Up to three of the cluster file's, in as many zones and on as many machines as can be, and
/// otherwise the first. Then their substitutes. All are in the cluster's order.
std::vector<const NodeSpec*> market_judges(const Cluster& cluster);

bool judges_market(const Cluster& cluster, const NodeSpec& node);

}  // namespace comove
