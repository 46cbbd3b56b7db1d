#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "measure/rounded_series.hpp"

namespace comove {

/// A graph's edges, by the tile of their lesser slots.
using Bundles = std::vector<std::vector<Bundle>>;

/// Works out a window's whole graph from its returns, with nothing prepared. It is exact, in every
/// kind of view. An emerging view has `earlier` returns too.
Bundles scan_pairs(const SlotSeries& recent, const SlotSeries* earlier, Crew& crew);

}  // namespace comove
