#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "history/answer.hpp"
#include "history/scene.hpp"

/// What moves with a symbol or a group, and against it. See docs/api.md.
namespace comove::history {

inline constexpr std::size_t kDefaultRelated = 20;
inline constexpr std::size_t kMaxRelated = 200;

/// Not found if the symbol did not move in the window.
Answer related_to_symbol(const Scene& scene, std::string_view symbol, std::size_t limit);

/// Throws Error if the result has no such group.
Answer related_to_group(const Scene& scene, std::uint64_t id, std::size_t limit);

}  // namespace comove::history
