#pragma once

#include "runtime/disk.hpp"
#include "wire/log_identity.hpp"

// Tells a copy of a replica's folder from the one that the replica last ran on. A file holds the
// time at which the file system made it, which no copy keeps. A snapshot of the whole disk does
// keep it, and some file systems have no such time. These block, and all but the last never throw.
namespace comove::log {

inline constexpr const char* kBirthmarkFile = "born";

/// Whether the file system says when it made the files that the folder has.
bool knows_births(Disk& disk);

/// Whether the folder is a copy of one that kept that log, and so may lack its end.
bool is_copy(Disk& disk, wire::LogIdentity log);

/// Makes this folder the original, with a new file, so that an older one shows if it is written
/// over that. Throws Error.
void make_birthmark(Disk& disk, wire::LogIdentity log);

}  // namespace comove::log
