#pragma once

#include <cstddef>
#include <map>
#include <mutex>
#include <vector>

#include "runtime/link.hpp"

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

}  // namespace comove
