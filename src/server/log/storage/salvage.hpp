#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "log/entry.hpp"
#include "log/storage/blocks.hpp"
#include "log/storage/eras.hpp"
#include "runtime/disk.hpp"

// What can still be had from a damaged segment.
namespace comove::log {

/// The whole file, with zeros for any sector that the system will not read. Blocks.
std::string read_around_bad_sectors(File& file);

/// The sound entries anywhere in `bytes`, in order. There may be gaps. `after` is the entry that
/// came before them, if that is known.
Entries find_entries(std::string_view bytes, std::optional<Position> after = {});

/// The sound entries of each open segment that has been set aside. Blocks.
std::vector<Entries> read_set_aside(Disk& disk);

/// The last entry with a payload in each of `files`.
std::set<Position> find_ends(const std::vector<Entries>& files);

/// Whether a log that ends at `last` and has `eras` lacks any of `ends` that may have been
/// committed: it stops short of one, or was started anew without it. Only a leader of the same era
/// can have undone an entry by right. Those up to the term `settled` do not count.
bool is_any_left_out(const std::set<Position>& ends, Term settled, Position last, const Eras& eras);

}  // namespace comove::log
