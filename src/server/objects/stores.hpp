#pragma once

#include <memory>
#include <string>

#include "runtime/object_store.hpp"

namespace comove::objects {

/// The place as every machine can name it: a folder's absolute path, or the URL of a bucket and
/// any prefix in it. Throws Error if it is neither.
std::string normal_place(const std::string& place);

/// As the environment names it, or else S3's first.
std::string default_region();

/// An OpenObjectStore for such a place. A node has readers waiting and tries again by itself, so a
/// passing error holds it up for only a few seconds.
std::shared_ptr<ObjectStore> open_store(const std::string& place, const std::string& region);

/// The same for a command, which outwaits a passing error for a minute.
std::shared_ptr<ObjectStore> open_store_for_command(const std::string& place,
                                                    const std::string& region);

}  // namespace comove::objects
