#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster.hpp"

namespace comove::publisher {

/// Each list view has two publishers as its homes: its screens go there first, and they index its
/// results. So a publisher hears its share of the views, and not all. Publishers are known by their
/// places in the cluster file.
class Homes {
 public:
  static constexpr std::size_t kHomes = 2;

  /// `name` is this publisher's.
  Homes(const Cluster& cluster, std::string_view name);

  std::size_t own() const { return own_; }
  /// As screens call it.
  const std::string& address(std::size_t place) const { return addresses_[place]; }

  /// All publishers as the view prefers them, with its homes first.
  std::vector<std::size_t> order(std::string_view view) const;
  bool is_home(std::string_view view) const;

 private:
  std::vector<std::string> addresses_;
  std::vector<std::string> zones_;
  std::size_t own_ = 0;
};

}  // namespace comove::publisher
