#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster.hpp"
#include "runtime/env.hpp"
#include "runtime/gateway_dialers.hpp"

namespace comove {

/// How long a producer waits for the cluster before it tells the user why. An election is shorter.
inline constexpr Duration kQuietWait = 2s;

/// A producer's ways to the leading gateway: its own connection, and one that a follower forwards.
/// It listens to every gateway, so it hears of a new leader at once. All its ways lead to one
/// leader, in one term.
class LeaderLink {
 public:
  /// A way is named by the gateway that it goes to first.
  using Way = std::size_t;

  /// Handlers must not destroy the link.
  struct Handlers {
    /// There is a new way. Whatever was sent by it before may be lost.
    std::function<void(Way, const wire::Leadership&)> on_way;
    /// That way no longer leads to the leader. May be empty.
    std::function<void(Way)> on_way_closed;
    /// The leader's receipts and notices, and the others' notices that are not fatal. May be empty.
    std::function<void(Way, const wire::FeedMessage&)> on_message;
    /// There is no way to a leader now. `denied` means that most gateways refuse this producer,
    /// for instance for its token, unless a restore only holds that.
    std::function<void(const std::string& reason, bool denied)> on_lost;
  };

  /// `name` is for the gateways' logs.
  LeaderLink(Env& env, const Cluster& cluster, std::string_view name, Handlers handlers);

  Dialer& link(Way way) { return gateways_[way]; }

  /// From now on, asks a follower for a second way whenever there is only one.
  void keep_spare();

 private:
  Dialer::Handlers add_gateway(std::size_t rank);
  void receive(std::size_t gateway, const wire::FeedMessage& message);
  void lose(std::size_t gateway, const std::string& reason);
  void close(Way way);
  void check_route();

  Handlers handlers_;
  std::vector<bool> denied_;  ///< By gateway: its last link was refused.
  GatewayDialers gateways_;
  std::set<Way> ways_;
  bool wants_spare_ = false;
  std::size_t last_asked_ = 0;
  std::uint64_t term_ = 0;
  std::size_t leaderless_checks_ = 0;  ///< In a row.
  Handle route_check_;
};

}  // namespace comove
