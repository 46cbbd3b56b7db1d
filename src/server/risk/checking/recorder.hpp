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
/// `head` is the entry "alerting" as the catalog has it. If a call adds a write, the change must
/// write that too, on the condition that it is still as it was. So ids rise and an outage is told
/// once, even if two think that they record. If the change is not made, nothing needs to be undone
/// here.
class Recorder {
 public:
  /// The references outlive this.
  Recorder(Env& env, const Cluster& cluster, std::string_view name,
           const Evaluation::Sources& sources, const Progress& progress, AlertLog& log)
      : catalog_(sources.catalog), log_(log), outages_(env, cluster, name, sources, progress) {}

  /// Gives the alerts their ids, adds them to the change, and tells up to `most` more owners of
  /// outages. Call it at least once a second while has_duties() or there are rules. `is_whole` says
  /// that no further alert has been found.
  void record(std::vector<wire::Alert> alerts, UnixNanos now, bool is_whole, std::size_t most,
              wire::Alerting& head, wire::CatalogChange& change);
  /// Has the same change drop old alerts. The catalog has those up to `recorded_id`.
  void make_room(std::uint64_t recorded_id, UnixNanos now, wire::Alerting& head,
                 wire::CatalogChange& change);

  bool has_duties() const;

 private:
  const Catalog& catalog_;
  AlertLog& log_;
  Outages outages_;
  /// As the log gave it at that time, when it had the alerts up to that id.
  std::optional<AlertLog::Filter> is_owners_newest_;
  UnixNanos counted_at_;
  std::uint64_t counted_id_ = 0;
};

}  // namespace comove::risk
