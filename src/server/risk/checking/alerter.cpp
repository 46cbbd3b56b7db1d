// The part of Alerter that decides what to check, and when.
#include "risk/checking/alerter.hpp"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

namespace comove::risk {
namespace {

constexpr Duration kTickPeriod = 100ms;
constexpr Duration kReviewPeriod = 1s;
constexpr Duration kSweepPeriod = 10s;
/// Requests and our own beats share the thread, and wait no longer than this. Screens have another.
constexpr Duration kSlice = 2ms;
/// Results come in bursts, and each look goes over every view.
constexpr Duration kGatherTime = 1ms;
/// By then a shard's list views have sent their recent results.
constexpr Duration kWarmTime = 1s;
/// Of a shard's owners. Its lease names them.
constexpr int kMostCostly = 16;
/// Rules share the first for their states, and parts the second. Each may have the third at least.
constexpr std::size_t kRulesBytes = 64 << 20;
constexpr std::size_t kPartsBytes = 16 << 20;
constexpr std::size_t kLeastStateBytes = 128;
constexpr std::size_t kMostStateBytes = 64 << 10;

std::size_t bytes_for_each(std::size_t bytes, std::size_t states) {
  return std::clamp(bytes / std::max<std::size_t>(states, 1), kLeastStateBytes, kMostStateBytes);
}

}  // namespace

Alerter::Alerter(Env& env, const Cluster& cluster, const NodeSpec& self, CatalogClient& catalog,
                 const Evaluation::Sources& sources, AlertLog& log, Transport transport)
    : env_(env),
      name_(self.name),
      catalog_(catalog),
      sources_(sources),
      log_(log),
      clock_(env, cluster.addresses(RoleKind::kGateway),
             cluster.hello(self.name, wire::Hello::CLOCK)),
      progress_(env, sources),
      recorder_(env, cluster, self.name, sources, progress_, log),
      sender_(env, cluster.id, log, std::move(transport), [this] { wake(); }),
      rules_(env, sources.catalog, sources.rules, sources.books),
      checkers_(
          env, catalog, name_,
          [this] {
            return sources_.market.is_ready() && !sources_.market.is_filling() &&
                   clock_.earliest() && (is_needed() || !sources_.books.batches().empty());
          },
          [this] { wake(); }),
      alive_at_(env.now()),
      swept_at_(env.now()),
      timer_(env.every(kTickPeriod, [this] { tick(); })),
      review_timer_(env.every(kReviewPeriod, [this] { review(); })) {}

void Alerter::wake() {
  if (!waking_) waking_ = env_.after(kGatherTime, [this] { work(); });
}

void Alerter::start_again() {
  for (Shard& shard : shards_) {
    shard.lanes.clear();
    shard.is_committing = false;
    shard.revision = 0;
    shard.lease.Clear();
  }
  committing_.reset();
}

bool Alerter::is_needed() const {
  if (!sources_.rules.by_view().empty() || recorder_.has_duties() || sender_.has_duties())
    return true;
  const auto head = value_in<wire::Alerting>(sources_.catalog.find(kAlertingKey));
  return std::ranges::any_of(
      sources_.catalog.starting_with(kDestinationPrefix),
      [&](const auto& it) { return delivery_in(head, it.second).through() < head.last_id(); });
}

void Alerter::tick() {
  std::uint64_t revision = 0;
  for (const auto& [key, entry] : sources_.catalog.starting_with(kCheckerPrefix)) {
    revision = std::max(revision, entry.revision());
  }
  if (std::exchange(alive_revision_, revision) != revision || sources_.rules.by_view().empty()) {
    alive_at_ = env_.now();
  }
  progress_.review();
  if (!is_paused_) work();
  if (const auto now = clock_.earliest()) rules_.review(*now, catalog_.sealed());
  // One at a time, since a shard's first result takes far longer than the next.
  bool has_warm = false;
  for (std::size_t at = 0; at < kShards; ++at) {
    Shard& shard = shards_.at(at);
    for (Lane& lane : shard.lanes) lane.evaluation.notice_silence();
    shard.is_warm = !has_warm && !shard.is_held() && rules_.listed()[at] && has_inputs(at) &&
                    env_.now() >= shard.listed_at + kWarmTime && checkers_.is_steady();
    has_warm |= shard.is_warm;
  }
}

bool Alerter::has_inputs(std::size_t shard) {
  const HistoryPtr newest = sources_.market.newest();
  const bool awaits_past = newest && sources_.market.awaits_past(newest->version());
  bool has_all = true;
  for (const auto& [view, rules] : rules_.of(shard)) {
    for (const auto& [id, rule] : rules) {
      const HeadPtr head = sources_.books.head_of(rule.terms.book());
      has_all &= !head || sources_.books.fetch(head);
      has_all &= !awaits_past || !rule.terms.in_deviations();
    }
  }
  return has_all;
}

void Alerter::review() {
  trim_results();
  if (std::ranges::none_of(shards_, &Shard::is_held)) return;
  set_limits();
  for (Shard& shard : shards_) {
    if (!shard.is_held() || shard.lease.costly_size() >= kMostCostly) continue;
    shard.newly_costly = shard.lanes.front().evaluation.costly_owner();
  }
  if (env_.now() >= swept_at_ + kSweepPeriod) find_orphans();
}

void Alerter::set_limits() {
  const auto head = value_in<wire::Alerting>(sources_.catalog.find(kAlertingKey));
  if (std::optional<Backlogs> backlogs = backlogs_in(log_, head)) limits_.backlogs = *backlogs;
  limits_.rule_bytes = bytes_for_each(kRulesBytes, sources_.rules.weight());
  limits_.part_bytes = bytes_for_each(kPartsBytes, rules_.all_parts());
}

void Alerter::start_lanes(std::size_t at) {
  Shard& shard = shards_.at(at);
  shard.lanes.clear();
  const std::set<std::string> costly(shard.lease.costly().begin(), shard.lease.costly().end());
  for (std::size_t lane = 0; lane < (costly.empty() ? 1 : kLanes); ++lane) {
    Evaluation::OwnerFilter is_own;
    if (!costly.empty()) {
      is_own = [=](const std::string& owner) { return costly.contains(owner) == (lane > 0); };
    }
    shard.lanes.push_back(
        {{env_, sources_, rules_.of(at), limits_, through_in(shard.lease, lane), is_own}});
  }
}

void Alerter::find_orphans() {
  swept_at_ = env_.now();
  orphans_.clear();
  for (const auto& [key, entry] : sources_.catalog.starting_with(kRuleStatePrefix)) {
    if (!is_part(key)) continue;
    std::string id = key.substr(kRuleStatePrefix.size());
    if (shards_.at(shard_of_part(id)).is_held() && !rules_.has(id)) {
      orphans_.push_back(std::move(id));
    }
  }
}

/// Those of the whole market are few, and any shard that comes to us may need them.
void Alerter::trim_results() {
  std::map<std::string, Version> needless;
  for (std::size_t at = 0; at < kShards; ++at) {
    const Shard& shard = shards_.at(at);
    for (const auto& [view, rules] : rules_.of(at)) {
      Version until = to_version(shard.lease.through());
      for (const Lane& lane : shard.lanes) until = std::min(until, lane.evaluation.last_of(view));
      Version& own = needless.try_emplace(view, until).first->second;
      own = std::min(own, until);
    }
  }
  const std::set<std::string> covered = rules_.covered_views();
  const auto through = [](const Shard& shard) { return to_version(shard.lease.through()); };
  const Version least = std::ranges::min(shards_ | std::views::transform(through));
  sources_.market.trim_lists([&](const std::string& view) {
    // A rule that we have yet to list may need what its shard has not had.
    const auto found = needless.find(view);
    const Version own =
        found != needless.end() ? found->second : through(shards_.at(shard_of(view)));
    return covered.contains(view) ? std::min(own, least) : own;
  });
}

void Alerter::read_leases() {
  for (std::size_t at = 0; at < kShards; ++at) {
    Shard& shard = shards_.at(at);
    const wire::CatalogEntry* entry = sources_.catalog.find(kShardPrefix + std::to_string(at));
    const std::uint64_t revision = entry != nullptr ? entry->revision() : 0;
    if (shard.is_committing || std::exchange(shard.revision, revision) == revision) continue;
    shard.lease = value_in<wire::RuleShard>(entry);
    shard.lanes.clear();
  }
}

void Alerter::list_shards(UnixNanos now) {
  ShardSet wanted = checkers_.share();
  for (std::size_t at = 0; at < kShards; ++at) {
    Shard& shard = shards_.at(at);
    if (shard.is_committing || shard.lease.holder() == name_) wanted[at] = true;
    if (!rules_.listed()[at]) shard.listed_at = env_.now();
  }
  rules_.list(wanted, now);
  if (rules_.take_news()) sources_.market.follow(rules_.list_views());
}

void Alerter::work() {
  waking_.reset();
  is_paused_ = false;
  const std::optional<UnixNanos> now = clock_.earliest();
  if (!now) return;
  read_leases();
  list_shards(*now);
  if (shards_[0].lease.holder() != name_) {
    sender_.pause();
  } else if (checkers_.is_current()) {
    const auto head = value_in<wire::Alerting>(sources_.catalog.find(kAlertingKey));
    sender_.send(sources_.catalog, head, *now);
  }
  is_paused_ = !check(*now);
  if (is_paused_) waking_ = env_.after(0s, [this] { work(); });
  if (!committing_) record(*now);
}

bool Alerter::check(UnixNanos now) {
  const Instant pause_at = env_.now() + kSlice;
  for (std::size_t left = kShards * kLanes; left > 0; --left) {
    const std::size_t turn = std::exchange(turn_, (turn_ + 1) % (kShards * kLanes));
    std::deque<Lane>& lanes = shards_.at(turn / kLanes).lanes;
    if (turn % kLanes >= lanes.size()) continue;
    Evaluation& evaluation = lanes[turn % kLanes].evaluation;
    if (!evaluation.advance(catalog_.sealed(), now, pause_at - env_.now())) return false;
  }
  return true;
}

bool Alerter::may_claim(std::size_t shard) const {
  const Shard& own = shards_.at(shard);
  if (checkers_.beats() == 0 || !rules_.listed()[shard]) return false;
  if (own.lease.holder() == name_) return true;
  // Publishers begin to beat together, and our first beat may have been the first of all.
  return checkers_.beats() > 1 && checkers_.share()[shard] &&
         (own.is_warm || !checkers_.is_there(own.lease.holder()));
}

std::size_t Alerter::checked_rules() const {
  std::size_t size = 0;
  for (std::size_t at = 0; at < kShards; ++at) {
    if (!shards_.at(at).is_held()) continue;
    for (const auto& [view, rules] : rules_.of(at)) {
      size += std::ranges::count_if(rules, [](const auto& each) { return !is_part(each.first); });
    }
  }
  return size;
}

std::map<std::string_view, std::size_t> Alerter::stopped_rules() const {
  std::map<std::string_view, std::size_t> by_reason;
  LaneSet lagging = progress_.lagging();
  for (std::size_t at = 0; at < kShards; ++at) {
    const Shard& shard = shards_.at(at);
    for (const Lane& lane : shard.lanes) lane.evaluation.count_stopped(by_reason);
    if (shard.lease.holder() != name_ && checkers_.is_there(shard.lease.holder())) {
      for (std::size_t lane = 0; lane < kLanes; ++lane) lagging[kLanes * at + lane] = false;
    }
  }
  if (lagging.none()) return by_reason;
  for (const auto& [id, rule] : sources_.rules.by_view() | std::views::values | std::views::join) {
    if (progress_.first_lacking(id, lagging)) ++by_reason[reasons::kBehind.text];
  }
  return by_reason;
}

}  // namespace comove::risk
