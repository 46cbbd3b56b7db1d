#pragma once

#include <optional>
#include <span>

#include "view/exact.hpp"
#include "view/window.hpp"

/// Figures for people to read. They are in floating point, and never decide an edge.
namespace comove {

/// The pair's correlation in the window's view. Empty if either has no variance.
std::optional<double> correlation(const Window& window, Vertex a, Vertex b);

/// The members' group_move_bp() over the window, in time proportional to their number.
double return_bp(const Window& window, std::span<const Vertex> members);

}  // namespace comove
