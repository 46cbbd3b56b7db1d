#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

namespace comove::wire {

/// Tells a log from every other, also from one that is later founded under the same cluster file.
/// It lasts through changes of gateways. A restore makes a new one. 0 stands for none.
using LogIdentity = std::uint64_t;

/// The identity that a log had before any restore. `log` is a Lineage or a LogTag, as below.
LogIdentity origin_of(const auto& log) {
  return log.ancestors().empty() ? log.identity() : log.ancestors(0);
}

/// Whether `log` was restored from `ancestor`, in any number of steps.
bool descends_from(const auto& log, LogIdentity ancestor) {
  return std::ranges::count(log.ancestors(), ancestor) > 0;
}

/// Whether `log` may have taken the place of `known` by a restore.
bool may_succeed(const auto& log, const auto& known) {
  return origin_of(log) == origin_of(known) && !descends_from(known, log.identity());
}

/// Starts the reason of every refusal that is for holding another log.
inline constexpr std::string_view kAnotherLog = "two logs are never joined: ";

/// As messages show it.
inline std::string format_identity(LogIdentity identity) {
  return fmt::format("{:016x}", identity);
}

}  // namespace comove::wire
