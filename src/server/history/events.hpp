#pragma once

#include <span>
#include <string>
#include <vector>

#include "events/outline.hpp"
#include "history/extent.hpp"
#include "history/range.hpp"

namespace comove::history {

/// The events of a range whose groups can still be opened. `outlines` reach events::recalled_from()
/// further back than the range. To its `gaps` are added the versions that have results but cannot
/// raise events, and those whose events retention has made useless.
std::string events_json(const Range& range, std::span<const events::OutlinePtr> outlines,
                        std::vector<events::Gap> gaps, const Extent& extent);

}  // namespace comove::history
