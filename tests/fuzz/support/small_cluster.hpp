#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>

#include "cluster/cluster.hpp"
#include "roles/publisher/publisher.hpp"
#include "sim/world/world.hpp"

namespace comove::fuzz {

/// The secrets of add_users(): a trader's, an operator's, that of line "one", and a revoked one.
inline constexpr std::array kNamedTokens{"comove_bob", "comove_operator", "comove_line",
                                         "comove_revoked"};
/// Only the private view has this symbol, and none of those tokens may read that.
inline constexpr const char* kPrivateSymbol = "Q7PRIVATE";

/// One node of each role in the simulator, with tokens. The gateway is ready from the start.
class SmallCluster {
 public:
  SmallCluster();
  ~SmallCluster();

  Publisher& publisher() const;

  /// Starts a well-behaved producer of a few instruments that move together.
  void start_feed();

  /// Adds named tokens, and two list views of user:ann: `private`, and `shared` for everyone.
  void add_users();

  /// Kills and restarts every node, so that they have only the log to go by.
  void restart();

  /// Aborts if a node has ended with an error.
  void check_alive();

  /// Aborts unless the publisher soon has a current result that it did not have before.
  void check_progress();

  /// With every token.
  const Cluster cluster;
  sim::World world{1};

 private:
  struct Node;

  std::map<RoleKind, std::weak_ptr<Node>> nodes_;
};

}  // namespace comove::fuzz
