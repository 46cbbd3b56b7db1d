#include "roles/gateway/log_config.hpp"

#include "roles/gateway/state/ledger.hpp"

namespace comove {

log::Config log_config(const Cluster& cluster, const NodeSpec& spec) {
  log::Config config;
  for (const NodeSpec* gateway : cluster.with_role(RoleKind::kGateway)) {
    config.replicas.push_back({gateway->name, gateway->address});
  }
  config.rank = cluster.rank(spec);
  config.cluster_id = cluster.log_id();
  config.hello = cluster.hello(spec.name, wire::Hello::REPLICA);
  config.election_timeout = cluster.tuning.election_timeout;
  config.has_zone = !spec.zone.empty();
  config.retention.unmarked.max_bytes = cluster.tuning.retention_quote_bytes;
  config.retention.unmarked.max_age = std::chrono::days{cluster.tuning.retention_quote_days};
  config.retention.all.max_bytes = cluster.tuning.retention_bytes;
  config.retention.all.max_age = std::chrono::days{cluster.tuning.retention_days};
  config.carried_stream = kCatalogStream;
  return config;
}

}  // namespace comove
