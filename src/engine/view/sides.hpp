#pragma once

#include <span>
#include <vector>

#include "view/window.hpp"

namespace comove {

/// The members of a residual view's clique that are on its falling side, in the order given.
///
/// Above a threshold of 0.5, three series cannot have one or three negative correlations. So each
/// member moves with one side and against the other. The sum of the rising side's residuals is at
/// least that of the falling side's.
std::vector<Vertex> falling_side(const Window& window, std::span<const Vertex> members);

}  // namespace comove
