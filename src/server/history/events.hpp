#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "comove/settings.pb.h"
#include "history/outline.hpp"

namespace comove::history {

/// A change must last this many results in a row to be an event.
inline constexpr std::size_t kHoldResults = 15;

/// The events of a version depend on the results of this many steps before it and on no others,
/// so every publisher finds the same ones, whenever it started and whatever range is asked for.
inline constexpr int kEventLookbackSteps = 120;

struct Event {
  enum class Kind { kFormed, kGrew, kBrokeUp };

  Kind kind = Kind::kFormed;
  /// When the change had lasted long enough.
  Version version;
  /// A version whose result lists `group`.
  Version listed_at;
  GroupOutline group;
  std::uint32_t size_before = 0;
  std::uint32_t size = 0;
};

/// The events from version `from` on. `outlines` are in order, and reach kEventLookbackSteps
/// further back.
///
/// A group is *firm* when it is a third larger than the smallest that gets listed. It has formed
/// when it has been firm for kHoldResults and its last such spell was one of absence, and it has
/// broken up in the opposite case. Groups that trade places at the bottom of the list are never
/// firm, and so raise nothing.
std::vector<Event> find_events(std::span<const OutlinePtr> outlines, Version from,
                               const wire::Settings& settings);

std::string events_json(std::span<const Event> events);

}  // namespace comove::history
