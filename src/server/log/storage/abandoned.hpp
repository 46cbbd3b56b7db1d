#pragma once

#include "runtime/disk.hpp"

// A folder that holds a history which the log has abandoned is first marked, and then cleared by
// the next start. So no crash leaves a part of it in use. Both calls block.
namespace comove::log {

void mark_abandoned(Disk& disk);

/// Sets aside every file of the log, if the folder is marked. Returns `disk`.
Disk& clear_if_abandoned(Disk& disk);

}  // namespace comove::log
