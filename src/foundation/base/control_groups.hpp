#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace comove {

/// The folders of the control groups that may limit this process's "cpu" or "memory": its own and
/// their parents. /proc and /sys are looked for under `root`.
std::vector<std::filesystem::path> control_groups(const std::string& controller,
                                                  const std::filesystem::path& root);

/// The tightest limit that they set on memory, in bytes.
std::optional<std::uint64_t> memory_limit(const std::filesystem::path& root = "/");

/// The machine's memory, or that limit if it is less.
std::uint64_t usable_memory();

}  // namespace comove
