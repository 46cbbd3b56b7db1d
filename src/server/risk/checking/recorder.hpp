#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "risk/checking/outages.hpp"
#include "risk/delivery/alert_log.hpp"

namespace comove::risk {

/// Draws up what a change of the catalog does to the alerts.
///
/// `head` is the entry "alerting" as the catalog has it. If a call returns true, the change must
/// write it, on the condition that it is still as it was. So ids rise and an outage is told once,
/// even if two think that they record. If the change is not made, nothing needs to be undone here.
class Recorder {
 public:
  /// The references outlive this.
  Recorder(Env& env, const Cluster& cluster, std::string_view name, const Catalog& catalog,
           const LiveMarket& market, AlertLog& log)
      : catalog_(catalog), log_(log), outages_(env, cluster, name, catalog, market) {}

  /// Gives the alerts their ids, adds them to the change, tells of outages, and drops old alerts.
  /// Call it at least once a second while has_duties() or there are rules. `is_whole` says that no
  /// further alert has been found.
  bool record(std::vector<wire::Alert> alerts, UnixNanos now, bool is_whole, wire::Alerting& head,
              wire::CatalogChange& change);

  bool has_duties() const;

 private:
  void make_room(wire::Alerting& head, wire::CatalogChange& change);

  const Catalog& catalog_;
  AlertLog& log_;
  Outages outages_;
  /// As the log gave it at that time, when it had the alerts up to that id.
  std::optional<AlertLog::Filter> is_owners_newest_;
  UnixNanos counted_at_;
  std::uint64_t counted_id_ = 0;
};

}  // namespace comove::risk
