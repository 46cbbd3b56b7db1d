#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "history/scene.hpp"

namespace comove::history {

inline constexpr std::size_t kDefaultShownMembers = 40;
inline constexpr std::size_t kMaxShownMembers = 200;
/// A longer window's paths have a point every few steps.
inline constexpr std::size_t kMaxPathSteps = 300;

/// A group's members and their mean path, and for a steady sample of up to `limit` of them, the
/// price paths and the correlation matrix. The sample has `include`, if that is a member, and then
/// those at the places `keep` among the members. Throws Error if the result has no such group.
std::string detail_json(const Scene& scene, std::uint64_t id, std::size_t limit,
                        std::string_view include = {}, std::span<const std::size_t> keep = {});

}  // namespace comove::history
