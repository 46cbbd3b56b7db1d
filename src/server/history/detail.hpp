#pragma once

#include <cstddef>
#include <string>

#include "comove/result.pb.h"
#include "view/window.hpp"

namespace comove::history {

inline constexpr std::size_t kDefaultShownMembers = 40;
inline constexpr std::size_t kMaxShownMembers = 200;
/// A longer window's paths have a point every few steps.
inline constexpr std::size_t kMaxPathSteps = 300;

/// A group's members and their mean path, and for a steady sample of up to `limit` of them, the
/// price paths and the correlation matrix. Throws Error if the window lacks a member.
std::string detail_json(const Window& window, const wire::Group& group, std::size_t limit);

}  // namespace comove::history
