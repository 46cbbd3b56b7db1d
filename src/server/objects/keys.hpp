#pragma once

#include <string>

namespace comove::objects {

struct Keys {
  std::string id;
  std::string secret;
  /// Only temporary keys have one.
  std::string session;
};

/// The value of an environment variable, or empty.
std::string variable(const char* name);

/// The keys for a bucket, from the first of these that has any: a section of the shared credentials
/// file that is named for the start of `url`, the environment, and that file's profile. The file is
/// read at each call, so keys that are renewed there count at once. Throws Error.
Keys find_keys(const std::string& url);

}  // namespace comove::objects
