#pragma once

#include <algorithm>
#include <chrono>
#include <ranges>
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
/// In trading time it is this many results of an open market, so that nights do not use it up.
inline constexpr int kEventLookbackSteps = 120;

/// The oldest version that the events of the last of `outlines` depend on. 0 if that may lie
/// anywhere before the first.
Version recalled_from(const auto& outlines, std::chrono::seconds step) {
  Version from = outlines.back()->version - kEventLookbackSteps * step;
  for (int age = 0; const OutlinePtr& outline : std::views::reverse(outlines)) {
    if (!outline->trading_time) return from;
    from = std::min(from, outline->version);
    if (!outline->mere_repeat && age++ == kEventLookbackSteps) return from;
  }
  return {};
}

/// The events from version `from` on. `outlines` are in order, and reach back as far as
/// recalled_from(), though mere repeats may be left out. Those that hold their events already are
/// not worked out again.
///
/// A group has formed when it has been firm and rising for kHoldResults, for the first time since
/// a spell of absence. It has broken up when a spell of absence follows a firm one. Its result says
/// whether it is firm, and its trend whether the prices bear the change out (events/trend.hpp).
std::vector<Event> find_events(std::span<const OutlinePtr> outlines, Version from,
                               std::chrono::seconds step);

}  // namespace comove::events
