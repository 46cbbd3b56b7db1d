#pragma once

#include <filesystem>
#include <optional>

namespace comove {

/// The cores that this process may run on, or as many as its processor quota pays for, if that is
/// fewer. hardware_concurrency() counts the whole machine's.
unsigned count_cores();

/// The tightest processor quota of this process's control groups and their parents, rounded up to
/// whole cores. /proc and /sys are looked for under `root`.
std::optional<unsigned> quota_cores(const std::filesystem::path& root = "/");

}  // namespace comove
