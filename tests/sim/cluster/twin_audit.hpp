#pragma once

#include <cstddef>
#include <string>

#include "sim/cluster/breaches.hpp"
#include "sim/cluster/history.hpp"
#include "sim/cluster/oracle.hpp"

namespace comove::sim {

/// Judges a line whose twins lose quotes. It knows a quote by its content, and uses none of the
/// numbers that the log keeps.
void audit_twins(const History& history, const std::string& line, const LogCopy& log,
                 const Oracle& oracle, Breaches& breaches);

/// The place in the source after the last quote that the slow or the fast twin had a receipt for.
std::size_t acknowledged_until(const History& history, const std::string& line, bool is_slow);

}  // namespace comove::sim
