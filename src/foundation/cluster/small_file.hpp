#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

namespace comove {

inline constexpr std::size_t kMaxSmallFileBytes = 16 << 20;

/// A whole file. Throws Error if it cannot be read or is longer than kMaxSmallFileBytes.
std::string read_small_file(const std::filesystem::path& path);

enum class Readers { kEveryone, kOwner };

/// Replaces the file durably: a crash leaves the old content or the new. Makes missing folders.
void write_small_file(const std::filesystem::path& path, std::string_view content, Readers readers);

/// Makes the folder, waits for whoever else has locked it, and locks it until the result is
/// dropped.
[[nodiscard]] std::shared_ptr<void> lock_folder(const std::filesystem::path& folder);

}  // namespace comove
