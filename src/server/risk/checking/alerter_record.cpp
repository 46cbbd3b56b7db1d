// The part of Alerter that writes to the log.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

#include "risk/checking/alerter.hpp"
#include "risk/checking/findings.hpp"

namespace comove::risk {
namespace {

constexpr std::size_t kMostBytesAtOnce = 256 << 10;
constexpr std::size_t kMostCollectedBytes = 512 << 10;
/// While so many wait for their ids, further outcomes wait in their publishers.
constexpr std::size_t kMostFoundBytes = 4 << 20;
constexpr std::size_t kMostOrphansAtOnce = 256;
/// After so many changes in a row have been refused, each waits this long.
constexpr int kQuickTries = 3;
constexpr Duration kRefusedPause = 100ms;
/// Once the catalog is full, changes go without outcomes for so long. They can still make room, and
/// tell the owners that their shards lag.
constexpr Duration kFullTime = 200ms;
constexpr Duration kComplaintPeriod = 10s;
/// The alerts that one change records. With the least, any change fits.
constexpr std::size_t kMostAlertsAtOnce = 8192;
constexpr std::size_t kLeastAlertsAtOnce = 2;
/// The catalog's client and the log add to a change.
constexpr std::size_t kMostChangeBytes = Catalog::kMaxChangeBytes - (64 << 10);

}  // namespace

struct Alerter::Draft {
  wire::CatalogChange change;
  std::map<std::string, const wire::RuleState*> states;
  Findings findings;
  std::size_t state_bytes = 0;
  /// It takes no more outcomes once it has so many bytes.
  std::size_t most_bytes = 0;
};

bool Alerter::add_outcomes(Lane& lane, Draft& draft) {
  for (const Evaluation::Outcome& outcome : lane.evaluation.outcomes()) {
    if (draft.state_bytes + draft.findings.bytes() >= draft.most_bytes) return false;
    ++lane.committing;
    for (wire::Alert alert : outcome.alerts) {
      alert.set_rule(std::string{rule_in(outcome.rule)});
      draft.findings.add(std::move(alert));
    }
    if (!outcome.state) continue;
    draft.state_bytes += 2 * outcome.rule.size() + outcome.state->ByteSizeLong();
    draft.states[outcome.rule] = &*outcome.state;
  }
  return true;
}

wire::RuleShard Alerter::add_shard(Shard& shard, bool is_due, Draft& draft) {
  const Version newest = std::min(sources_.market.newest_result(), catalog_.sealed());
  std::vector<Version> throughs;
  for (Lane& lane : shard.lanes) {
    Version& through = throughs.emplace_back(through_in(shard.lease, throughs.size()));
    if (add_outcomes(lane, draft) && is_due) {
      // One with nothing to do keeps up too, so that any that does not is known to lag.
      through =
          lane.evaluation.through().value_or(is_needed() ? std::max(through, newest) : through);
    }
    shard.is_committing |= lane.committing > 0;
  }
  wire::RuleShard lease = shard.lease;
  lease.set_through(count(std::ranges::min(throughs)));
  if (const auto owner = std::exchange(shard.newly_costly, {})) lease.add_costly(*owner);
  lease.set_others_through(count(throughs.front()));
  return lease;
}

wire::CatalogChange Alerter::with_alerts(const Draft& draft, std::size_t most, bool makes_room,
                                         bool is_due, UnixNanos now) {
  const Catalog& catalog = sources_.catalog;
  wire::CatalogChange change = draft.change;
  Findings own = draft.findings;
  Findings all;
  // Ours must not pass those that were found before.
  const bool is_whole =
      all.collect(catalog, kMostCollectedBytes, most, change) && all.size() + own.size() <= most;
  if (!is_whole) own.leave(fmt::format("{:016x}", env_.entropy()), change);
  for (wire::Alert& alert : own.take()) all.add(std::move(alert));
  const bool has_alerts = !all.empty();
  if (!is_due && !has_alerts) return change;
  const wire::CatalogEntry* entry = catalog.find(kAlertingKey);
  auto head = value_in<wire::Alerting>(entry);
  const std::uint64_t recorded_id = head.last_id();
  const int writes = change.writes_size();
  sender_.report(catalog, head);
  recorder_.record(all.take(), now, is_whole, most, head, change);
  if (makes_room) recorder_.make_room(recorded_id, now, head, change);
  if (change.writes_size() > writes || has_alerts ||
      head.SerializeAsString() != (entry != nullptr ? entry->value() : "")) {
    catalog.require_unchanged(change, kAlertingKey);
    add_write(change, kAlertingKey, &head);
  }
  return change;
}

void Alerter::add_alerts(Draft& draft, bool is_due, UnixNanos now) {
  if (!is_sender())
    return draft.findings.leave(fmt::format("{:016x}", env_.entropy()), draft.change);
  // What alerts take as pages and as outages shows only once they have been made into those.
  for (std::size_t most = kMostAlertsAtOnce; most >= kLeastAlertsAtOnce; most /= 4) {
    wire::CatalogChange change = with_alerts(draft, most, true, is_due, now);
    if (change.ByteSizeLong() > kMostChangeBytes) continue;
    draft.change = std::move(change);
    // The rest follow at once.
    if (most < kMostAlertsAtOnce) progress_at_ = env_.now() - 2 * kProgressPeriod;
    return;
  }
  // Release 0.8.0 wrote pages that leave room for little else as they are moved.
  draft.change = with_alerts(draft, kLeastAlertsAtOnce, false, is_due, now);
}

void Alerter::record(UnixNanos now) {
  const Catalog& catalog = sources_.catalog;
  if (refusals_ >= kQuickTries && env_.now() < refused_at_ + kRefusedPause) return;
  const bool is_due = env_.now() >= progress_at_ + (is_paused_ ? 2 : 1) * kProgressPeriod;
  if (is_due) progress_at_ = env_.now();
  const bool has_room = env_.now() >= full_until_ && found_bytes(catalog) < kMostFoundBytes;
  Draft draft{.most_bytes = has_room ? kMostBytesAtOnce : 0};
  wire::CatalogChange& change = draft.change;
  for (std::size_t left = kMostOrphansAtOnce; !orphans_.empty() && left > 0; --left) {
    const std::string id = std::move(orphans_.back());
    orphans_.pop_back();
    Shard& shard = shards_.at(shard_of_part(id));
    if (!shard.is_held() || rules_.has(id)) continue;
    draft.states[id] = nullptr;
    shard.is_committing = true;
  }
  // In a flood of alerts, no shard's must always come last.
  const std::size_t first = catalog.revision() % kShards;
  for (std::size_t turn = 0; turn < kShards; ++turn) {
    const std::size_t at = (first + turn) % kShards;
    Shard& shard = shards_.at(at);
    if (!shard.is_held() && (!may_claim(at) || !is_needed())) continue;
    wire::RuleShard lease = shard.is_held() ? add_shard(shard, is_due, draft) : shard.lease;
    if (lease.others_through() == 0)
      lease.set_others_through(std::max<std::int64_t>(lease.through(), 1));
    shard.is_committing |=
        !shard.is_held() || lease.SerializeAsString() != shard.lease.SerializeAsString();
    if (!shard.is_committing) continue;
    lease.set_holder(name_);
    const std::string key = kShardPrefix + std::to_string(at);
    catalog.require_unchanged(change, key);
    add_write(change, key, &lease);
  }

  for (const auto& [id, state] : draft.states) {
    // A rule that has been put anew may be another shard's, and so is its state.
    const std::string key = kRulePrefix + std::string{rule_in(id)};
    const wire::CatalogEntry* rule = catalog.find(key);
    if (state != nullptr && (rule == nullptr || rule->revision() != state->rule())) continue;
    catalog.require_unchanged(change, key);
    add_write(change, kRuleStatePrefix + id, state);
  }
  add_alerts(draft, is_due, now);
  if (change.writes().empty()) return;
  committing_ = catalog_.change(std::move(change), std::bind_front(&Alerter::conclude, this));
}

void Alerter::conclude(const wire::CatalogOutcome& outcome) {
  const bool is_made = outcome.verdict() == wire::CatalogOutcome::MADE;
  if (outcome.verdict() == wire::CatalogOutcome::UNKNOWN) return start_again();
  refusals_ = is_made ? 0 : refusals_ + 1;
  refused_at_ = env_.now();
  if (!is_made && outcome.verdict() != wire::CatalogOutcome::CONFLICT) {
    if (env_.now() > full_until_ + kComplaintPeriod) {
      spdlog::error("the catalog has no room for what the rules have found");
    }
    full_until_ = env_.now() + kFullTime;
    progress_at_ = env_.now() - 2 * kProgressPeriod;
  }
  committing_.reset();
  std::size_t claimed = 0;
  for (std::size_t at = 0; at < kShards; ++at) {
    Shard& shard = shards_.at(at);
    const wire::CatalogEntry* entry = sources_.catalog.find(kShardPrefix + std::to_string(at));
    // Another publisher may have taken it since.
    const bool is_recorded = std::exchange(shard.is_committing, false) && is_made &&
                             entry != nullptr && entry->revision() == outcome.revision();
    for (Lane& lane : shard.lanes) {
      const std::size_t outcomes = std::exchange(lane.committing, 0);
      if (is_recorded) lane.evaluation.drop_outcomes(outcomes);
    }
    if (!is_recorded) continue;
    shard.revision = outcome.revision();
    const wire::RuleShard former = std::exchange(shard.lease, value_in<wire::RuleShard>(entry));
    shard.is_warm = false;
    claimed += shard.is_held() ? 0 : 1;
    if (shard.is_held() && former.costly_size() == shard.lease.costly_size()) continue;
    shard.newly_costly.reset();
    start_lanes(at);
  }
  if (claimed > 0) set_limits();
  if (claimed > 1) spdlog::info("checking {} more of {} shards of the rules", claimed, kShards);
  if (!is_paused_) work();
}

}  // namespace comove::risk
