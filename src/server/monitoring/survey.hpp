#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "runtime/env.hpp"

namespace comove {

struct NodeReport {
  const NodeSpec* spec = nullptr;
  bool answered = false;
  /// Without an answer, the state is "down", "silent", "refused" or "certificate expired", and the
  /// detail says why.
  wire::NodeStatus status;
  /// What a gateway gives for a named token, to be shown in its place to the other nodes.
  std::string pass;
};

/// Asks every node of a cluster for its status, many at a time.
class Survey {
 public:
  /// Well under the usual limit of 1,024 open files.
  static constexpr std::size_t kMaxOpen = 256;

  /// `done` gets a report for each node, in file order. Each node has `patience` to answer. The
  /// references outlive this. A `pass` is shown in place of the cluster's token.
  Survey(Env& env, const Cluster& cluster, Duration patience,
         std::function<void(std::vector<NodeReport>)> done, std::string pass = {});

 private:
  struct Call {
    std::unique_ptr<Link> link;
    Handle timeout;
    int checks = 0;
  };

  void call_next();
  void fail(std::size_t node, std::string_view state, std::string_view detail);
  void hang_up(std::size_t node);

  Env& env_;
  const Cluster& cluster_;
  Duration patience_;
  std::function<void(std::vector<NodeReport>)> done_;
  std::string pass_;
  std::vector<NodeReport> reports_;
  std::map<std::size_t, Call> calls_;
};

/// The sites whose logs have no leader that is ready. Empty text stands for the main log.
std::set<std::string> leaderless_logs(const std::vector<NodeReport>& reports);

/// Whether there is none.
bool can_take_quotes(const std::vector<NodeReport>& reports);

/// The views whose sealed versions get no result. A cluster with no judge expects none.
std::set<std::string> stalled_views(const std::vector<NodeReport>& reports);

/// What screens get from the best of the publishers that answer.
enum class Screens : std::uint8_t {
  kResults,
  /// Nothing, though producers are connected.
  kStale,
  /// Nothing, since no publisher reaches the log.
  kCutOff,
  /// Nothing, and nothing is due: no feed runs, or the cluster has no publisher.
  kIdle
};
Screens screens_in(const std::vector<NodeReport>& reports);

}  // namespace comove
