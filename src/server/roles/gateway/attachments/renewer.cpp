#include "roles/gateway/attachments/renewer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "roles/gateway/state/ledger.hpp"

namespace comove {
namespace {

constexpr int kPeriodsInALimit = 4;
constexpr Duration kFirstPeriod = 1min;
constexpr Duration kResendDelay = 2s;
/// A batch has one attachment, or as many as make this much with their keys and entries.
constexpr std::size_t kBatchBytes = 512 << 10;

}  // namespace

AttachmentRenewer::AttachmentRenewer(Env& env, const Cluster& cluster, std::string name,
                                     log::ReplicatedLog& log, const Catalog& committed,
                                     const log::Retention& retention,
                                     std::function<void(const wire::CatalogChange&)> submit)
    : env_(env),
      cluster_(cluster),
      name_(std::move(name)),
      log_(log),
      committed_(committed),
      retention_(retention),
      submit_(std::move(submit)),
      period_start_(env.now()) {}

bool AttachmentRenewer::is_period_over() const {
  if (retention_.keeps_all()) return false;
  // Restarts may come sooner than any period ends.
  if (renews_through_ == 0 && env_.now() - period_start_ > kFirstPeriod) return true;
  // Under a limit that the attachments nearly fill, renewals must not set off the next ones.
  const auto has_passed = [this](const log::Retention::Bound& bound) {
    return (bound.max_bytes > 0 &&
            period_bytes_ > bound.max_bytes / kPeriodsInALimit + 2 * committed_.attached_bytes()) ||
           (bound.max_age > 0s && env_.now() - period_start_ > bound.max_age / kPeriodsInALimit);
  };
  return has_passed(retention_.unmarked) || has_passed(retention_.all);
}

void AttachmentRenewer::poll(bool leads) {
  if (period_revision_ == 0) period_revision_ = committed_.revision();
  if (is_period_over()) {
    renews_through_ = std::exchange(period_revision_, committed_.revision());
    period_start_ = env_.now();
    period_bytes_ = 0;
    lost_.clear();
  }
  const auto is_unmade = [this](const wire::CatalogEntry& renewed) {
    const wire::CatalogEntry* entry = committed_.find(renewed.key());
    return entry != nullptr && entry->attached_in() == renewed.attached_in();
  };
  if (env_.now() < resend_at_ &&
      (!unread_.empty() || std::ranges::any_of(batch_.writes(), is_unmade))) {
    return;
  }
  batch_.Clear();
  unread_.clear();
  if (leads) start_batch();
  if (unread_.empty()) reader_.reset();
}

std::int64_t AttachmentRenewer::first_own_revision() const {
  return log_.first_own_key(kCatalogStream).value_or(INT64_MAX);
}

bool AttachmentRenewer::are_all_in_own_log() const {
  return committed_.attached().empty() ||
         std::cmp_greater_equal(committed_.attached().begin()->first, first_own_revision());
}

void AttachmentRenewer::start_batch() {
  if (committed_.attached().empty()) return;
  const std::int64_t first_kept = first_own_revision();
  std::size_t bytes = 0;
  for (const AttachmentPlace& place : committed_.attached()) {
    if (place.first > renews_through_ && std::cmp_greater_equal(place.first, first_kept)) break;
    if (lost_.contains(place)) continue;
    const wire::CatalogEntry& entry = *committed_.find(place.second);
    bytes += entry.attached_bytes() + entry.ByteSizeLong();
    if (bytes > kBatchBytes && !unread_.empty()) break;
    unread_.insert(place);
  }
  resend_at_ = env_.now() + Archive::kPatience + kResendDelay;
  for (const AttachmentPlace& place : unread_) {
    if (!reader_) reader_.emplace(env_, cluster_, name_);
    reader_->read(place.first, place.second,
                  std::bind_front(&AttachmentRenewer::take, this, place));
  }
}

void AttachmentRenewer::take(const AttachmentPlace& place, std::optional<std::string> bytes) {
  if (unread_.erase(place) == 0) return;
  if (bytes) {
    wire::CatalogEntry& renewed = *batch_.add_writes();
    renewed.set_key(place.second);
    renewed.set_attached_in(place.first);
    renewed.set_attachment(std::move(*bytes));
  } else {
    spdlog::warn("no gateway has a sound copy of {}, so it cannot be logged again", place.second);
    lost_.insert(place);
  }
  if (!unread_.empty() || batch_.writes().empty()) return;
  batch_.set_id(env_.entropy());
  batch_.set_seen(committed_.revision());
  batch_.set_renews(true);
  resend_at_ = env_.now() + kResendDelay;
  submit_(batch_);
}

}  // namespace comove
