#pragma once

#include <span>
#include <vector>

#include "measure/known_series.hpp"

namespace comove {

/// Those of the `outsiders`, taken in their order, that can join a clique of thousands, one after
/// another. The series has closed, and its crew shares the work. It is quickest if the loosest
/// `members` come first.
std::vector<Vertex> find_joiners(const KnownSeries& series, std::span<const Vertex> members,
                                 std::vector<Vertex> outsiders);

}  // namespace comove
