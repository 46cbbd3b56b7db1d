#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace comove::wire {

/// Tells a log from every other, also from one that is later founded under the same cluster file.
/// It lasts through changes of gateways and restores from a backup. 0 stands for none.
using LogIdentity = std::uint64_t;

/// Starts the reason of every refusal that is for holding another log.
inline constexpr std::string_view kAnotherLog = "two logs are never joined: ";

/// As messages show it.
inline std::string format_identity(LogIdentity identity) {
  return fmt::format("{:016x}", identity);
}

}  // namespace comove::wire
