#pragma once

#include <memory>

#include "log/archive/inspection.hpp"
#include "log/archive/restore_point.hpp"

namespace comove::archive {

/// Adds to `to` what the archive has beyond it, and then the point `newest`, of a log in that
/// format. A backup has a tree of its own, which only grows. So it keeps what the archive has since
/// dropped, and an archive that does not continue it is refused. What is damaged in both places is
/// left out, since the rest is worth having all the same. Runs may overlap. Blocks, and throws
/// Error.
Tally back_up(const Stores& from, const Restorable& newest, std::uint32_t log_format,
              const std::shared_ptr<ObjectStore>& to);

}  // namespace comove::archive
