#pragma once

#include <span>
#include <string>
#include <vector>

#include "comove/catalog.pb.h"
#include "log/restore/join.hpp"

namespace comove {

/// Gives the new folder `into`, whose log has been written, every sound attachment that the old
/// ones had carried. Returns the keys in `catalog` whose attachments are older than that log, and
/// were not among them. Blocks, and throws Error.
std::vector<std::string> restore_attachments(std::span<const log::NamedDisk> from,
                                             const log::Folder& into, const std::string& cluster_id,
                                             const wire::CatalogUpdate& catalog);

}  // namespace comove
