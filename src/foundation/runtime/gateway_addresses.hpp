#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <mutex>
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

 private:
  mutable std::mutex mutex_;
  std::map<List, List> heard_;
};

/// Whether a caller goes by a roster that it was told at `dialed`. It does not if no gateway has
/// moved, and it reaches them by ways of its own, such as forwarded ports.
inline bool is_to_follow(const wire::Roster& roster, const Address& dialed) {
  return wire::was_changed(roster) || std::ranges::count(roster.seats(), dialed, address_of) > 0;
}

}  // namespace comove
