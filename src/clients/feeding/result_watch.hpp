#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "client/archive.hpp"
#include "cluster/cluster.hpp"
#include "system/system_env.hpp"

namespace comove::feeding {

/// Follows, on a thread of its own, the newest version for which every view has a result.
class ResultWatch {
 public:
  /// `on_progress` is called on that thread, whenever the version has risen.
  ResultWatch(const Cluster& cluster, const wire::Settings& settings,
              std::function<void(Version)> on_progress);
  ~ResultWatch();

  /// Whether a client of this cluster holds a token that may read results.
  static bool is_allowed(const Cluster& cluster);

  /// Returns once the results have reached `version`, or a stop is requested. Throws Error if they
  /// stand still for `patience`.
  void wait_for(Version version, const std::stop_token& stop, Duration patience = 30s);

 private:
  void ask(std::size_t view, Version least);
  void publish(Version reached);

  std::vector<std::string> views_;
  std::function<void(Version)> on_progress_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  Version reached_;

  SystemEnv env_;
  Archive archive_;
  Version answer_;
  Handle pending_;  ///< A query, or the pause before the next.
  std::thread thread_;
};

}  // namespace comove::feeding
