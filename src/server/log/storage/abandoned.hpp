#pragma once

#include <string_view>

#include "runtime/disk.hpp"

// A folder that holds a history which the log has abandoned is first marked, and then cleared by
// the next start. So no crash leaves a part of it in use. Calls that take a Disk block.
namespace comove::log {

/// Whether a replica uses the file of that name.
bool is_of_the_log(std::string_view name);

void mark_abandoned(Disk& disk);

/// Sets aside every file of the log, if the folder is marked. Returns `disk`.
Disk& clear_if_abandoned(Disk& disk);

}  // namespace comove::log
