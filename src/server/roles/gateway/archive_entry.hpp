#pragma once

#include <optional>
#include <string>
#include <vector>

#include "roles/gateway/attachments/renewer.hpp"
#include "roles/gateway/leader.hpp"
#include "roles/gateway/serving/catalog_service.hpp"
#include "roles/gateway/state/ledger.hpp"

namespace comove {

/// Carries the archive's state between the replica, which acts on it, and the catalog.
class ArchiveEntry {
 public:
  /// The references outlive this.
  ArchiveEntry(Env& env, log::ReplicatedLog& log, const Ledger& committed, CatalogService& service,
               AttachmentRenewer& attachments)
      : env_(env), log_(log), committed_(committed), service_(service), attachments_(attachments) {}

  /// Call it whenever the catalog has changed.
  void take_change();
  /// As log::Listener::on_archived().
  void propose(const std::string& state);
  /// Logs that the archive is only read, once, if the log's restore has not taken it over.
  void leave_to_old_cluster(Leader& leader);
  void report(const log::Status& log);

 private:
  /// Whether `catalog` has yet to say so.
  bool must_leave(const Catalog& catalog) const;
  /// Every screen asks where its view starts. This keeps that cached, in case the store fails.
  void read_oldest();

  Env& env_;
  log::ReplicatedLog& log_;
  const Ledger& committed_;
  CatalogService& service_;
  AttachmentRenewer& attachments_;
  log::Retention own_limits_ = attachments_.retention();
  std::string state_;
  std::optional<UnixNanos> level_at_;
  std::vector<Handle> readings_;
};

}  // namespace comove
