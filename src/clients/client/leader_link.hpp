#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster.hpp"
#include "runtime/dialer.hpp"
#include "runtime/env.hpp"

namespace comove {

/// How long a producer waits for the cluster before it tells the user why. An election is shorter.
inline constexpr Duration kQuietWait = 2s;

/// A producer's way to the leading gateway. It listens to every gateway, so it hears of a new
/// leader at once, and it goes through a follower when it is cut from the leader alone.
class LeaderLink {
 public:
  /// Handlers must not destroy the link.
  struct Handlers {
    /// There is a new leader, or a new way to it. Whatever was sent before may be lost.
    std::function<void(const wire::Leadership&)> on_leader;
    /// That leader's receipts and notices, and the others' notices that are not fatal. May be
    /// empty.
    std::function<void(const wire::FeedMessage&)> on_message;
    /// There is no way to a leader now. `denied` means that most gateways refuse this producer,
    /// for instance for its token.
    std::function<void(const std::string& reason, bool denied)> on_lost;
  };

  /// `name` is for the gateways' logs.
  LeaderLink(Env& env, const Cluster& cluster, std::string_view name, Handlers handlers);

  /// Only between on_leader and on_lost.
  Dialer& leader() { return *gateways_[*leader_]; }

 private:
  void receive(std::size_t gateway, const wire::FeedMessage& message);
  void lose(std::size_t gateway, const std::string& reason);
  void check_route();

  Handlers handlers_;
  std::vector<std::unique_ptr<Dialer>> gateways_;
  std::vector<bool> denied_;  ///< By gateway: its last link was refused.
  std::optional<std::size_t> leader_;
  std::uint64_t term_ = 0;
  std::size_t leaderless_checks_ = 0;  ///< In a row.
  Handle route_check_;
};

}  // namespace comove
