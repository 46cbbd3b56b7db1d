#pragma once

#include <optional>
#include <span>

#include "correlation/window.hpp"

/// Figures for people to read. They are in floating point, and never decide an edge.
namespace comove {

/// The pair's correlation in the window's view. Empty if either has no variance.
std::optional<double> correlation(const Window& window, Vertex a, Vertex b);

/// The mean of that over all pairs of `members`, in time proportional to members times window.
/// A member without variance counts as uncorrelated. 0 if there is no pair.
double mean_correlation(const Window& window, std::span<const Vertex> members);

/// The members' mean sum of one-step returns over the window, in basis points.
double return_bp(const Window& window, std::span<const Vertex> members);

}  // namespace comove
