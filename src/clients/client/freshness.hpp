#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "cluster/cluster.hpp"
#include "comove/result.pb.h"
#include "runtime/cluster_clock.hpp"

namespace comove {

/// Tells a follower's fresh results from old ones, by the gateways' clocks and never by its own.
class Freshness {
 public:
  using OnStale = std::function<void(const std::string& view)>;

  /// `on_stale` may be empty.
  Freshness(Env& env, const Cluster& cluster, std::string_view name, OnStale on_stale);

  /// For a result that is about to be delivered: sets `late`, and begins to wait for the next.
  wire::Result mark(wire::Result result, std::chrono::seconds step);

  /// Ends that wait.
  void forget(const std::string& view) { waits_.erase(view); }

 private:
  Env& env_;
  OnStale on_stale_;
  ClusterClock clock_;
  /// By view: the wait for its next result. Null once that has been reported.
  std::map<std::string, Handle> waits_;
};

}  // namespace comove
