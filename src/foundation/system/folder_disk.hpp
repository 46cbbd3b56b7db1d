#pragma once

#include <filesystem>
#include <memory>

#include "runtime/disk.hpp"

namespace comove {

/// Creates the folder durably if it is missing, and locks it. Throws Error if another process has
/// it. Whatever an earlier process left unsynced there is synced first.
std::unique_ptr<Disk> open_folder(const std::filesystem::path& folder);

/// The same for a folder that must exist, and may be read-only. Its files cannot be written.
std::unique_ptr<Disk> open_folder_to_read(const std::filesystem::path& folder);

/// Atomically and durably gives a folder another name beside it, in place of any empty one.
void rename_folder(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace comove
