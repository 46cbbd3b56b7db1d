#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "comove/result.pb.h"
#include "view/statistics.hpp"

/// The evidence for events. A list of groups cannot tell whether one came because its names drew
/// together or because a larger one went, and whoever finds events has no window. So a result
/// states how the correlation of each group that could raise one has moved.
namespace comove::events {

using Watched = std::vector<wire::WatchedGroup>;

/// The groups that the result after `previous` must report on, because they were lately firm.
/// `previous` need not have been named.
Watched still_watched(const wire::Result& previous);

/// Gives the firm groups of a drafted result their trends, and adds those of the `watched`.
/// `groups` are the result's, as slots of the statistics' window.
void add_trends(wire::Result& result, std::span<const Clique> groups, const Watched& watched,
                GroupStatistics& statistics, Crew& crew = Crew::alone());

/// Whether the two samples are of much the same instruments.
bool is_same_sample(const wire::Trend& a, const wire::Trend& b);

/// Whether the correlation is now above that of every stated window at least `age` places back, and
/// clearly above one of them. `window` is the view's length.
bool has_risen(const wire::Trend& trend, std::size_t age, std::uint32_t window);

/// Whether the names are no clique any more, and their correlation is below what it was when they
/// were listed, and clearly below its recent height.
bool has_fallen(const wire::WatchedGroup& group, std::uint32_t window);

}  // namespace comove::events
