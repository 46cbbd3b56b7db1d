#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "comove/result.pb.h"
#include "comove/settings.pb.h"
#include "figures/hindsight.hpp"

/// The evidence for events. A list of groups cannot tell whether one came because its names drew
/// together or because a larger one went, and whoever finds events has no window. So a result
/// states how the correlation of each group that could raise one has moved.
namespace comove::events {

/// Whether the view raises `broke_up`. An emerging one does not, nor one whose window has too few
/// independent returns to tell a group's fall from chance.
bool tells_break_ups(const wire::View& view, const wire::Settings& settings);

/// Gives a result that has none yet the groups that it must report on, because they were lately
/// firm, with their samples and their labels.
void keep_watching(wire::Result& result, const wire::Result& previous);

/// Whether the group was pushed off the list whole, so long ago that its label must stand for it.
/// Such a group is watched until the first result in which it has fallen.
bool is_long_unlisted(const wire::WatchedGroup& group);

/// Adds what a result's events need of the results before it, and states its break-ups. `previous`
/// is the one that it follows in the log.
void link_to_past(wire::Result& result, const wire::Result& previous);

/// The same, if it has its watched groups from that very `previous`.
void state_break_ups(wire::Result& result, const wire::Result& previous);

/// One of a result's groups, in the hindsight's window.
struct Listing {
  Clique members;
  /// As in Cohesion.
  std::vector<double> together;
};

/// Gives the firm groups of a drafted result their trends, and the watched ones theirs. A group
/// is *firm* if it is well above `min_size`, not doubtful, and no mere slice of a larger one. A
/// trend has figures only if the newest steps bear out a rise, or for a watched group a fall.
///
/// An emerging view has no trends. Its crowds are marked if they rest on an opening bell.
void add_trends(wire::Result& result, std::span<const Listing> listings, Hindsight& hindsight);

/// Reads ahead what add_trends() needs at the next window, for the groups that `next` watches and
/// for groups much like these. They may be any numbers.
void prepare_trends(std::vector<Clique> likely, const wire::Result& next, Hindsight& hindsight);

/// Whether the correlation is now above that of every stated window at least `age` places back, and
/// clearly above one of them. `window` is the view's length.
bool has_risen(const wire::Trend& trend, std::size_t age, std::uint32_t window);

/// Whether the names are no clique any more, and their correlation is below what it was when they
/// were listed, and clearly below its recent height.
bool has_fallen(const wire::WatchedGroup& group, std::uint32_t window);

}  // namespace comove::events
