#pragma once

#include <filesystem>
#include <memory>

#include "runtime/disk.hpp"

namespace comove {

/// Creates the folder durably if it is missing, and locks it. Throws Error if another process has
/// it. Whatever an earlier process left unsynced there is synced first.
std::unique_ptr<Disk> open_folder(const std::filesystem::path& folder);

}  // namespace comove
