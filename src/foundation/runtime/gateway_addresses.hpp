#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

#include "runtime/link.hpp"
#include "wire/roster.hpp"

namespace comove {

/// Where a process has last heard that the gateways of a cluster file are. Those in the file may
/// all be gone by the time that it makes another link. Any thread may use this.
class GatewayAddresses {
 public:
  using List = std::vector<Address>;

  /// As many as `listed`, by rank.
  List find(const List& listed) const {
    const std::scoped_lock lock(mutex_);
    const auto found = heard_.find(listed);
    return found == heard_.end() ? listed : found->second;
  }

  void note(const List& listed, std::size_t rank, const Address& address) {
    const std::scoped_lock lock(mutex_);
    heard_.try_emplace(listed, listed).first->second[rank] = address;
  }

  /// A drill has the cluster's id and descends from its log, and may run where one of its gateways
  /// once did, also under another name. It is meant only by a file that lists three of its
  /// gateways, or none but its own, and stays so when those are replaced.
  bool is_unmeant_drill(const List& listed, const wire::Roster& roster) {
    if (!roster.lineage().restore().is_drill()) return false;
    const auto is_seat = [&](const Address& address) {
      return std::ranges::count(roster.seats(), address, address_of) > 0;
    };
    const std::pair drill{listed, roster.lineage().identity()};
    const std::scoped_lock lock(mutex_);
    // A file lists five gateways before the last two have their seats.
    const auto enough = std::min<std::ptrdiff_t>(std::ssize(listed), 3);
    if (std::ranges::count_if(listed, is_seat) >= enough) meant_drills_.insert(drill);
    return !meant_drills_.contains(drill);
  }

 private:
  mutable std::mutex mutex_;
  std::map<List, List> heard_;
  std::set<std::pair<List, std::uint64_t>> meant_drills_;
};

/// Whether a caller goes by a roster that it was told at `dialed`. It does not if no gateway has
/// moved, and it reaches them by ways of its own, such as forwarded ports.
inline bool is_to_follow(const wire::Roster& roster, const Address& dialed) {
  return wire::was_changed(roster) || std::ranges::count(roster.seats(), dialed, address_of) > 0;
}

}  // namespace comove
