#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "view/window.hpp"

namespace comove {

/// The version of the one step that a group rests on, if there is one: a misprint, or a jump that
/// its members happened to share. That is the step in which they moved most together, if without it
/// their mean correlation is under the threshold and has lost over a third of its value. Or it is
/// the first of five steps in a row without which they lose two thirds.
///
/// `members` holds each member's returns, and `together` the sum of their directions.
std::optional<Version> find_single_step(const Window& window,
                                        std::span<const std::span<const std::int32_t>> members,
                                        std::span<const double> together, double mean_correlation,
                                        Crew& crew);

}  // namespace comove
