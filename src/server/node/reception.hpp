#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/cluster.hpp"
#include "cluster/renewals.hpp"
#include "node/client_limit.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"
#include "runtime/vitals.hpp"
#include "users/registry.hpp"

namespace comove {

/// A node's port. It checks each caller's Hello, answers status and clock callers itself, and
/// hands the others to the role on links that send keepalives, answer clock probes, and let through
/// only what the caller may send. Only gateways know named tokens. Before its status, a gateway
/// sends the holder of one a Hello whose token gets the status of any node for a while.
class Reception {
 public:
  /// Callers that have yet to say Hello. One more pushes out the oldest. It is more than all the
  /// readers that get a place, so that they push out nobody when they call at once.
  static constexpr std::size_t kMaxStrangers = 8192;
  /// Status and clock callers. One more is refused.
  static constexpr std::size_t kMaxVisitors = 3 * 4096;
  /// The ClientLimit of those that may feed, and of those that may not. So neither can take the
  /// places that the other or the nodes need.
  static constexpr std::size_t kSharedClients = 4096;
  static constexpr std::size_t kReservedClients = 1024;
  static constexpr std::size_t kMaxClients = kSharedClients + kReservedClients;
  static constexpr Duration kHelloTimeout = 5s;

  /// `identity` holds the pid and data folder to report. The references outlive this.
  Reception(Env& env, const Cluster& cluster, const NodeSpec& spec, Role& role,
            wire::NodeStatus identity = {});

  wire::NodeStatus status() const;
  /// Of the certificate, if there is one.
  std::optional<UnixNanos> expiry() const { return renewals_.current()->expiry; }
  users::Registry& registry() { return registry_; }

 private:
  struct Stranger {
    std::unique_ptr<Link> link;
    Handle timeout;
  };

  void warn_of_expiry() const;
  void greet(std::unique_ptr<Link> link);
  /// Admits the caller, at once unless its token may be newer than our copy of the catalog.
  void hear(std::uint64_t ticket, const wire::Message& first);
  void admit(std::uint64_t ticket, const wire::Message& first);
  /// Nothing if the caller's token cannot be checked yet.
  std::optional<users::Caller> check(const wire::Message& first, const std::string& peer);
  bool is_for_another(const std::string& dialed) const;
  void tell_status(Link& link, const users::Caller& caller) const;
  Handle take_seat(const users::Caller& caller);
  void keep_visitor(std::uint64_t ticket, std::unique_ptr<Link>&& link);

  Env& env_;
  const Cluster& cluster_;
  Role& role_;
  std::string address_;
  bool is_gateway_;
  users::Registry registry_;
  wire::NodeStatus identity_;
  Renewals renewals_;
  Handle expiry_reminder_;
  /// Searchers have none: they come in hundreds, and no screen waits for one.
  std::optional<Stillness> stillness_;
  std::uint64_t next_ticket_ = 0;
  std::map<std::uint64_t, Stranger> strangers_;
  std::map<std::uint64_t, std::unique_ptr<Link>> visitors_;
  ClientLimit feed_seats_{kSharedClients, kReservedClients};
  ClientLimit view_seats_{kSharedClients, kReservedClients};
  Handle listener_;
};

}  // namespace comove
