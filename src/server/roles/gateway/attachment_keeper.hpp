#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <utility>

#include "catalog/catalog.hpp"
#include "log/replicated_log.hpp"

namespace comove {

/// Keeps the attachments of the catalog's entries in the log. Retention stops at the oldest, so
/// those that it would soon reach are logged again.
class AttachmentKeeper {
 public:
  /// The references outlive this. `submit` sends a change towards the leader, once.
  AttachmentKeeper(Env& env, log::ReplicatedLog& log, const Catalog& committed,
                   const log::Retention& retention,
                   std::function<void(const wire::CatalogChange&)> submit);

  const log::Retention& retention() const { return retention_; }
  void set_retention(const log::Retention& retention) { retention_ = retention; }

  /// For a checkpoint.
  log::Mark keep_from() const;

  /// Call it with the size of each record that is applied.
  void count(std::size_t bytes) { period_bytes_ += bytes; }
  /// Call it often.
  void poll();

 private:
  /// As in Catalog::attached().
  using Place = std::pair<std::uint64_t, std::string>;

  bool is_period_over() const;
  void renew(const log::ReadResult& read);

  Env& env_;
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
  /// The last attachment that was sent, and when it may be sent again.
  Place sent_;
  Instant resend_at_;
  /// The last that could not be read in this period.
  Place unreadable_;
  Handle reading_;
};

}  // namespace comove
