#include "roles/gateway/attachment_keeper.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "roles/gateway/state/ledger.hpp"

namespace comove {
namespace {

constexpr int kPeriodsInALimit = 4;
constexpr Duration kFirstPeriod = 1min;
constexpr Duration kResendDelay = 300ms;

}  // namespace

AttachmentKeeper::AttachmentKeeper(Env& env, log::ReplicatedLog& log, const Catalog& committed,
                                   const log::Retention& retention,
                                   std::function<void(const wire::CatalogChange&)> submit)
    : env_(env),
      log_(log),
      committed_(committed),
      retention_(retention),
      submit_(std::move(submit)),
      period_start_(env.now()) {}

log::Mark AttachmentKeeper::keep_from() const {
  const auto& attached = committed_.attached();
  return {kCatalogStream,
          attached.empty() ? INT64_MAX : static_cast<std::int64_t>(attached.begin()->first)};
}

bool AttachmentKeeper::is_period_over() const {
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

void AttachmentKeeper::poll() {
  if (retention_.keeps_all()) return;
  if (period_revision_ == 0) period_revision_ = committed_.revision();
  if (is_period_over()) {
    renews_through_ = std::exchange(period_revision_, committed_.revision());
    period_start_ = env_.now();
    period_bytes_ = 0;
    unreadable_ = {};
  }
  const auto next = committed_.attached().upper_bound(unreadable_);
  if (next == committed_.attached().end() || next->first > renews_through_) return;
  if (std::exchange(sent_, *next) == *next && env_.now() < resend_at_) return;
  resend_at_ = Instant::max();
  const auto key = static_cast<std::int64_t>(next->first);
  reading_ = log_.read_marked(kCatalogStream, key, key, 1,
                              [this](const log::ReadResult& read) { renew(read); });
}

void AttachmentKeeper::renew(const log::ReadResult& read) {
  resend_at_ = env_.now() + kResendDelay;
  wire::Record record;
  wire::CatalogChange stored;
  if (!read.records.empty() && record.ParseFromString(read.records[0].payload)) {
    stored.ParseFromString(record.catalog());
  }
  const auto found = std::ranges::find(stored.writes(), sent_.second, &wire::CatalogEntry::key);
  if (found == stored.writes().end()) {
    spdlog::warn(
        "cannot read {}, so retention waits until another gateway has logged it again, or it is "
        "replaced",
        sent_.second);
    unreadable_ = sent_;
    return;
  }
  wire::CatalogChange change;
  change.set_id(env_.entropy());
  change.set_seen(committed_.revision());
  change.set_renews(true);
  wire::CatalogEntry& renewed = *change.add_writes();
  renewed.set_key(sent_.second);
  renewed.set_attached_in(sent_.first);
  renewed.set_attachment(found->attachment());
  submit_(change);
}

}  // namespace comove
