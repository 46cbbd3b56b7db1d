#pragma once

#include <chrono>
#include <span>
#include <vector>

#include "events/outline.hpp"

namespace comove::events {

/// A change must last this many results in a row to be an event.
inline constexpr std::size_t kHoldResults = 15;

/// In an emerging view, a group of this size is an event at once. Chance seldom gives one.
inline constexpr std::uint32_t kCrowdSize = 10;

/// The events of a version depend on the results of this many steps before it and on no others,
/// so every publisher finds the same ones, whenever it started and whatever range is asked for.
inline constexpr int kEventLookbackSteps = 120;

/// The events from version `from` on. `outlines` are in order, and reach kEventLookbackSteps
/// further back. Those that hold their events already are not worked out again.
///
/// A group is *firm* when it is a third larger than the smallest that gets listed. It has formed
/// when it has been firm for kHoldResults and its last such spell was one of absence, and it has
/// broken up in the opposite case. Groups that trade places at the bottom of the list are never
/// firm, and so raise nothing. Nor does a doubtful one, or one whose trend (events/trend.hpp) shows
/// that only the list has changed.
std::vector<Event> find_events(std::span<const OutlinePtr> outlines, Version from,
                               std::chrono::seconds step);

}  // namespace comove::events
