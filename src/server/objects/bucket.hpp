#pragma once

#include <memory>
#include <string>

#include "runtime/object_store.hpp"

namespace comove::objects {

/// S3-compatible storage. It signs with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and any
/// AWS_SESSION_TOKEN, and calls no address but `url`.
std::shared_ptr<ObjectStore> open_bucket(const std::string& url, const std::string& region);

}  // namespace comove::objects
