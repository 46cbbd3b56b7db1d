#pragma once

#include "sim/cluster/breaches.hpp"
#include "sim/cluster/history.hpp"
#include "sim/cluster/oracle.hpp"

namespace comove::sim {

/// Results name as overdue the steady lines whose next quote had not come by the seal. They name
/// none that had reached the version, had ended, or is silent.
void audit_overdue_lines(const LogCopy& log, const Oracle& oracle, Breaches& breaches);

}  // namespace comove::sim
