#pragma once

#include <span>
#include <vector>

#include "comove/result.pb.h"
#include "graph/graph.hpp"

namespace comove::events {

/// Gives a list view's named result its events, and in `spells` the few counters that the next
/// one's need. So they follow from `previous` alone, where find_events() reads 120 results.
/// `groups` are the result's, in numbers that mean the same in every result since `spells` were
/// empty. `shared` is as in Overlaps. Any `spells` are safe to read.
///
/// The rules are those of find_events(), with two differences. Growth is measured against whole
/// spells. And a group has broken up when it has not been firm for a spell and has fallen, even if
/// a remnant is still listed, as it usually is among a short list's few groups.
void state_events(wire::Result& result, const wire::Result& previous,
                  std::span<const Clique> groups, std::span<const std::vector<int>> shared);

}  // namespace comove::events
