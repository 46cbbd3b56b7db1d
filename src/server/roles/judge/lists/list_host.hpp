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

  /// How many views it computes.
  std::size_t size() const;

 private:
  void take(const std::vector<std::string>& keys);

  Env& env_;
  const Cluster& cluster_;
  const NodeSpec& self_;
  std::unique_ptr<CatalogClient> catalog_;
  std::unique_ptr<PlacedViews> views_;
  Handle leaving_;
};

}  // namespace comove
