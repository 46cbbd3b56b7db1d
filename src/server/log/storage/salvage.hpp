#pragma once

#include <string>
#include <string_view>

#include "log/entry.hpp"
#include "runtime/disk.hpp"

// What can still be had from a damaged open segment.
namespace comove::log {

/// The whole file, with zeros for any sector that the system will not read. Blocks.
std::string read_around_bad_sectors(File& file);

/// The sound entries anywhere in `bytes` that come after `after`, in order. There may be gaps.
Entries find_entries(std::string_view bytes, Position after);

/// Drops those of one file's `entries` that do not lead up to `last`, which may be all.
void keep_up_to(Entries& entries, Position last);

/// The sound entries after `after` that lead up to `last`, from what has been set aside of an open
/// segment. Blocks.
Entries find_set_aside(Disk& disk, Position after, Position last);

/// Adds a barrier for each lost entry from `after` on, up to `last`. The checkpoint at index
/// `checkpoint` is needed in their place.
void add_losses(Entries& entries, Position after, Position last, Index checkpoint);

}  // namespace comove::log
