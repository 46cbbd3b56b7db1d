#pragma once

#include <fmt/format.h>

#include <string>

#include "cluster/cluster.hpp"

namespace comove::screen {

/// Host and port as a URL writes them.
inline std::string url_authority(const Address& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host, address.port) : to_string(address);
}

}  // namespace comove::screen
