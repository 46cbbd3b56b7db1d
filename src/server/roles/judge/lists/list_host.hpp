#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "runtime/env.hpp"

namespace comove {

class CatalogClient;
class PlacedViews;

/// A judge's part in list views. Until the catalog has one, it only watches the catalog.
class ListHost {
 public:
  ListHost(Env& env, const Cluster& cluster, const NodeSpec& self);
  ~ListHost();

  /// Calls `done` once its views have been placed on other judges.
  void leave(std::function<void()> done);

  /// Whether it is fit to take views. It reads no step until there are some.
  bool is_ready() const;
  /// The newest version that it has been sent.
  Version newest() const;

  /// Adds to the status how many views it computes, and whether the leader finds it slow.
  void describe(wire::NodeStatus& status) const;

 private:
  void take(const std::vector<std::string>& keys);

  Env& env_;
  const Cluster& cluster_;
  const NodeSpec& self_;
  std::unique_ptr<CatalogClient> catalog_;
  std::unique_ptr<PlacedViews> views_;
  bool is_slow_ = false;
  Handle leaving_;
};

}  // namespace comove
