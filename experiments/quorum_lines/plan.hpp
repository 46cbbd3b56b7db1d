#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "runtime/link.hpp"

namespace comove::quorum {

inline constexpr std::uint32_t kReplicas = 3;
inline constexpr std::uint32_t kMajority = 2;

/// What every process of a run is told. Each three hosts are a group, which keeps its own lines and
/// agrees on its own cuts.
struct Plan {
  std::vector<std::string> hosts;
  std::uint16_t port = 7500;
  /// In each group.
  std::uint32_t lines = 1;
  /// The first quotes are stamped with this second.
  Version start;

  std::uint32_t groups() const { return hosts.size() / kReplicas; }
  Version first_version() const { return start + 1s; }

  Address cutter(std::uint32_t group, std::uint32_t rank) const {
    const std::uint32_t replica = group * kReplicas + rank;
    return {hosts.at(replica), static_cast<std::uint16_t>(port + replica * (lines + 1))};
  }

  Address keeper(std::uint32_t group, std::uint32_t rank, std::uint32_t line) const {
    Address address = cutter(group, rank);
    address.port += line + 1;
    return address;
  }
};

/// One replica's place in the plan.
struct Seat {
  std::uint32_t group = 0;
  std::uint32_t rank = 0;
};

}  // namespace comove::quorum
