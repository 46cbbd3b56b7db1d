#pragma once

#include <memory>
#include <string>

#include "base/time.hpp"
#include "runtime/object_store.hpp"

namespace comove::objects {

/// S3-compatible storage, as for S3Client. In a versioned bucket, what is replaced or removed goes
/// for good, unless a lock or the keys' rights forbid that.
std::shared_ptr<ObjectStore> open_bucket(const std::string& url, const std::string& region,
                                         Duration patience);

}  // namespace comove::objects
