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
constexpr std::size_t kMostOrphansAtOnce = 1024;

}  // namespace

struct Alerter::Draft {
  wire::CatalogChange change;
  std::map<std::string, const wire::RuleState*> states;
  Findings findings;
  std::size_t state_bytes = 0;
  /// It takes no more outcomes once it has so many bytes.
  std::size_t most_bytes = 0;
};

void Alerter::add_outcomes(Shard& shard, Draft& draft) {
  for (const Evaluation::Outcome& outcome : shard.evaluation->outcomes()) {
    if (draft.state_bytes + draft.findings.bytes() >= draft.most_bytes) return;
    shard.committing = shard.committing.value_or(0) + 1;
    for (wire::Alert alert : outcome.alerts) {
      alert.set_rule(std::string{rule_in(outcome.rule)});
      draft.findings.add(std::move(alert));
    }
    if (!outcome.state) continue;
    draft.state_bytes += 2 * outcome.rule.size() + outcome.state->ByteSizeLong();
    draft.states[outcome.rule] = &*outcome.state;
  }
}

void Alerter::add_alerts(Draft& draft, bool is_due, UnixNanos now) {
  const Catalog& catalog = sources_.catalog;
  Findings all;
  const bool is_whole = is_sender() && all.collect(catalog, kMostCollectedBytes, draft.change);
  // Ours must not pass those that were found before.
  if (!is_whole) draft.findings.leave(fmt::format("{:016x}", env_.entropy()), draft.change);
  for (wire::Alert& alert : draft.findings.take()) all.add(std::move(alert));
  const bool has_alerts = !all.empty();
  if (!is_sender() || (!is_due && !has_alerts)) return;
  const wire::CatalogEntry* entry = catalog.find(kAlertingKey);
  auto head = value_in<wire::Alerting>(entry);
  sender_.report(catalog, head);
  if (recorder_.record(all.take(), now, is_whole, head, draft.change) || has_alerts ||
      head.SerializeAsString() != (entry != nullptr ? entry->value() : "")) {
    catalog.require_unchanged(draft.change, kAlertingKey);
    add_write(draft.change, kAlertingKey, &head);
  }
}

void Alerter::record(UnixNanos now) {
  const Catalog& catalog = sources_.catalog;
  const bool is_due = env_.now() >= progress_at_ + (is_paused_ ? 2 : 1) * kProgressPeriod;
  if (is_due) progress_at_ = env_.now();
  Draft draft{.most_bytes = found_bytes(catalog) < kMostFoundBytes ? kMostBytesAtOnce : 0};
  wire::CatalogChange& change = draft.change;
  for (std::size_t left = kMostOrphansAtOnce; !orphans_.empty() && left > 0; --left) {
    const std::string id = std::move(orphans_.back());
    orphans_.pop_back();
    Shard& shard = shards_.at(shard_of_part(id));
    if (!shard.evaluation || rules_.has(id)) continue;
    draft.states[id] = nullptr;
    shard.committing = 0;
  }
  // In a flood of alerts, no shard's must always come last.
  const std::size_t first = catalog.revision() % kShards;
  for (std::size_t turn = 0; turn < kShards; ++turn) {
    const std::size_t at = (first + turn) % kShards;
    Shard& shard = shards_.at(at);
    std::int64_t through = shard.lease.through();
    if (shard.evaluation) {
      add_outcomes(shard, draft);
      if (is_due && shard.committing.value_or(0) == shard.evaluation->outcomes().size()) {
        through = count(shard.evaluation->through().value_or(to_version(through)));
      }
      if (!shard.committing && through == shard.lease.through()) continue;
    } else if (!may_claim(at) || !is_needed()) {
      continue;
    }
    shard.committing = shard.committing.value_or(0);
    wire::RuleShard lease;
    lease.set_holder(name_);
    lease.set_through(through);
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
  if (!is_made && outcome.verdict() != wire::CatalogOutcome::CONFLICT) return start_again();
  committing_.reset();
  std::size_t claimed = 0;
  for (std::size_t at = 0; at < kShards; ++at) {
    Shard& shard = shards_.at(at);
    const std::optional<std::size_t> recorded = std::exchange(shard.committing, std::nullopt);
    const wire::CatalogEntry* entry = sources_.catalog.find(kShardPrefix + std::to_string(at));
    // Another publisher may have taken it since.
    if (!recorded || !is_made || entry == nullptr || entry->revision() != outcome.revision()) {
      continue;
    }
    shard.revision = outcome.revision();
    shard.lease = value_in<wire::RuleShard>(entry);
    shard.is_warm = false;
    if (shard.evaluation) {
      std::deque<Evaluation::Outcome>& outcomes = shard.evaluation->outcomes();
      outcomes.erase(outcomes.begin(), outcomes.begin() + static_cast<std::ptrdiff_t>(*recorded));
    } else {
      shard.evaluation.emplace(env_, sources_, rules_.of(at), sources_.market.step(),
                               to_version(shard.lease.through()));
      ++claimed;
    }
  }
  if (claimed > 1) spdlog::info("checking {} more of {} shards of the rules", claimed, kShards);
  if (!is_paused_) work();
}

}  // namespace comove::risk
