#pragma once

#include <string>
#include <vector>

#include "sim/cluster/history.hpp"

namespace comove::sim {

/// One line for each breach of docs/guarantees.md. It starts with the name of the promise: durable,
/// replayable, true, ordered, timely, stale, one-answer or faithful.
std::vector<std::string> find_breaches(const History& history);

/// The longest that a screen waited for a version from `from` to `to`. A version that it was never
/// given counts as an hour.
Duration worst_latency(const Stream& screen, Version from, Version to);

}  // namespace comove::sim
