#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "base/error.hpp"
#include "cluster/cluster.hpp"
#include "runtime/dialer.hpp"
#include "system/system_env.hpp"

namespace comove {

/// Follows, on a thread of its own, the newest version that every view's results have reached. They
/// may have jumped over some: see require_no_jump().
class ResultWatch {
 public:
  /// `on_progress` is called on that thread, whenever the version has risen.
  explicit ResultWatch(const Cluster& cluster, std::function<void(Version)> on_progress = {});
  ~ResultWatch();

  /// Whether a client of this cluster holds a token that may read results.
  static bool is_allowed(const Cluster& cluster);

  /// Waits until the results have reached `last` or a stop is requested, and returns how far they
  /// are. If they stand still for `patience`, it throws an Error that names the versions from
  /// `first` on that lack theirs.
  Version wait_for(Version first, Version last, const std::stop_token& stop = {},
                   Duration patience = 30s);

  /// The views in force, but for those that were added after the version.
  std::vector<std::string> views_at(Version version);

  /// An error if a list view has jumped over one of these versions, which the results have
  /// reached. Lists are private, so the log tells only the newest jump of any.
  std::optional<Error> list_jump(Version first, Version last);

 private:
  void ask_about_lists();
  void ask_to_follow();
  void leave_a_stalled_gateway();
  void leave_a_stray(const wire::LogTag& log);
  void follow(const wire::Roster& roster);
  void receive(const wire::ArchiveMessage& message);

  std::function<void(Version)> on_progress_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  Version reached_;
  wire::Head head_;

  SystemEnv env_;
  std::map<std::string, Version> newest_;  ///< For each view in force.
  bool has_head_ = false;                  ///< Since it last asked to follow.
  static constexpr Duration kShortestSilence = 2s;
  Duration silence_{};
  Duration max_silence_ = kShortestSilence;
  std::vector<Address> listed_;  ///< The cluster file's gateways.
  std::uint64_t log_ = 0;        ///< The identity of the last log that was followed.
  Dialer gateway_;
  Handle asking_;
  Handle looking_;
  std::thread thread_;
};

}  // namespace comove
