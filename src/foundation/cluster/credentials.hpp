#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"

namespace comove {

/// Three random tokens, a new authority, and one certificate from it that names every host and
/// lasts `days`. The authority's key is discarded, so it can vouch for nothing else, which makes it
/// safe for a browser to trust.
Credentials create_credentials(const std::vector<std::string>& hosts, int days);

/// `bytes` unpredictable bytes, in hexadecimal.
std::string random_hex(std::size_t bytes);

}  // namespace comove
