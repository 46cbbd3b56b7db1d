#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "catalog/catalog.hpp"
#include "client/attachments.hpp"
#include "log/replicated_log.hpp"
#include "roles/gateway/attachments/files.hpp"

namespace comove {

/// An archive, and a gateway of format 7, know only the attachments that are in the log, and delete
/// nothing from the oldest on. For those, the leader logs each again before a limit reaches it.
class AttachmentRenewer {
 public:
  /// The references outlive this. `submit` sends a change to the leader, once.
  AttachmentRenewer(Env& env, const Cluster& cluster, std::string name, log::ReplicatedLog& log,
                    const Catalog& committed, const log::Retention& retention,
                    std::function<void(const wire::CatalogChange&)> submit);

  const log::Retention& retention() const { return retention_; }
  void set_retention(const log::Retention& retention) { retention_ = retention; }

  /// Call it with the size of each record that is applied.
  void count(std::size_t bytes) { period_bytes_ += bytes; }
  /// Call it often, while attachments have to be in the log.
  void poll(bool leads);

  /// Whether this gateway's own log has each. The leader logs the others again at once.
  bool are_all_in_own_log() const;

 private:
  bool is_period_over() const;
  std::int64_t first_own_revision() const;
  void start_batch();
  void take(const AttachmentPlace& place, std::optional<std::string> bytes);

  Env& env_;
  const Cluster& cluster_;
  std::string name_;
  log::ReplicatedLog& log_;
  const Catalog& committed_;
  log::Retention retention_;
  std::function<void(const wire::CatalogChange&)> submit_;
  /// A period is a quarter of the tightest limit.
  Instant period_start_;
  std::uint64_t period_bytes_ = 0;
  /// The catalog's revision as this period began, and as the last one did.
  std::uint64_t period_revision_ = 0;
  std::uint64_t renews_through_ = 0;
  /// What has been read of the batch, what has not, and when it may be begun again.
  wire::CatalogChange batch_;
  std::set<AttachmentPlace> unread_;
  Instant resend_at_{};
  /// No gateway had these in this period.
  std::set<AttachmentPlace> lost_;
  std::optional<Attachments> reader_;
};

}  // namespace comove
