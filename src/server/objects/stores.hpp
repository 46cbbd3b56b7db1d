#pragma once

#include <memory>
#include <string>

#include "runtime/object_store.hpp"

namespace comove::objects {

/// The place as every machine can name it: a folder's absolute path, or the URL of a bucket and
/// any prefix in it. Throws Error if it is neither.
std::string normal_place(const std::string& place);

/// An OpenObjectStore for such a place. A bucket's keys come from the environment.
std::shared_ptr<ObjectStore> open_store(const std::string& place, const std::string& region);

}  // namespace comove::objects
