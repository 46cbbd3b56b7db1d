#pragma once

#include <cstddef>
#include <vector>

#include "arena/pair_scan.hpp"

namespace comove {

/// In rising order: slots among which are all cliques of over `least` members. In a sparse graph
/// they are few, since hardly any of its chance edges is in enough triangles. A dense one keeps
/// all.
std::vector<Vertex> peel(const Bundles& bundles, Vertex slots, std::size_t least);

}  // namespace comove
