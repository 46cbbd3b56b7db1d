#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "measure/rounded_series.hpp"

namespace comove {

/// The edges between one slot and the lesser slots of one tile, as a bit for each of those.
struct Bundle {
  Vertex slot;
  std::uint64_t rows;
};

/// A graph's edges, by tile.
using Bundles = std::vector<std::vector<Bundle>>;

/// The exact edges between up to kTile `rows` and the `columns`, in their order. A bundle's bits
/// are places among the rows. A slot that is in both lists may be given as linked with itself.
std::vector<Bundle> link_rows(const RoundedSeries& rounded, std::span<const Vertex> rows,
                              std::span<const Vertex> columns);

/// Works out a window's whole graph from its returns, with nothing prepared. It is exact, in every
/// kind of view. An emerging view has `earlier` returns too.
Bundles scan_pairs(const SlotSeries& recent, const SlotSeries* earlier, Crew& crew);

}  // namespace comove
