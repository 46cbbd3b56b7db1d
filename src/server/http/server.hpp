#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "cluster/cluster.hpp"
#include "roles/publisher/publisher.hpp"
#include "system/system_env.hpp"

namespace comove::http {

struct Limits {
  /// Further connections are closed at once. The limit on open files may lower this.
  std::size_t connections = 20'000;
  /// While answers that are still being written hold more than this, long ones are refused.
  std::size_t unread_bytes = 256 << 20;
  /// A connection is closed if a handshake, a request or an answer takes longer.
  Duration patience = 30s;
};

/// Serves a publisher's screens on its HTTP port, with TLS if the cluster has credentials. A few
/// threads own the connections, and another decides what each request means. What it is
/// given by reference outlives it.
class Server {
 public:
  /// Throws Error if the port cannot be had or the cluster's names are malformed. `disk`, if given,
  /// keeps the index of groups, and the lines of the audit trail that the log lacks at the end.
  Server(SystemEnv& env, const Cluster& cluster, const NodeSpec& spec, Publisher& publisher,
         Limits limits = {}, Disk* disk = nullptr);
  ~Server();

  /// As users::Registry::flush_audit(). `then` runs on the node's thread.
  void flush_audit(std::function<void()> then);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace comove::http
