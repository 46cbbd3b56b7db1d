#pragma once

#include <filesystem>
#include <memory>

#include "runtime/object_store.hpp"

namespace comove::objects {

/// A file for each object, which only its owner can read. Machines may share the folder.
std::shared_ptr<ObjectStore> open_folder_store(std::filesystem::path folder);

}  // namespace comove::objects
