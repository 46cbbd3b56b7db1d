// The part of Alerter that decides what to check, and when.
#include "risk/checking/alerter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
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
      recorder_(env, cluster, self.name, sources.catalog, sources.market, log),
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
    shard.evaluation.reset();
    shard.committing.reset();
    shard.revision = 0;
    shard.lease.Clear();
  }
  committing_.reset();
}

bool Alerter::is_needed() const {
  if (!sources_.rules.by_view().empty() || recorder_.has_duties()) return true;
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
  if (!is_paused_) work();
  if (const auto now = clock_.earliest()) rules_.review(*now, catalog_.sealed());
  // One at a time, since a shard's first result takes far longer than the next.
  bool has_warm = false;
  for (std::size_t at = 0; at < kShards; ++at) {
    Shard& shard = shards_.at(at);
    if (shard.evaluation && !is_paused_) shard.evaluation->notice_silence();
    shard.is_warm = !has_warm && !shard.evaluation && rules_.listed()[at] && has_inputs(at) &&
                    env_.now() >= shard.listed_at + kWarmTime && checkers_.is_steady();
    has_warm |= shard.is_warm;
  }
}

bool Alerter::has_inputs(std::size_t shard) {
  bool has_all = true;
  for (const auto& [view, rules] : rules_.of(shard)) {
    for (const auto& [id, rule] : rules) {
      const HeadPtr head = sources_.books.head_of(rule.terms.book());
      has_all &= !head || sources_.books.fetch(head);
    }
  }
  return has_all;
}

void Alerter::review() {
  trim_results();
  if (std::ranges::none_of(shards_, [](const Shard& it) { return it.evaluation.has_value(); })) {
    held_rules_ = 0;
    return;
  }
  const auto head = value_in<wire::Alerting>(sources_.catalog.find(kAlertingKey));
  if (const std::optional<Revisions> held = rules_to_hold(log_, head, sources_.rules)) {
    held_rules_ = std::ranges::count_if(*held, [this](const auto& each) {
      return shards_.at(shard_of(each.first, sources_.rules.find(each.first)->terms))
          .evaluation.has_value();
    });
    for (Shard& shard : shards_) {
      if (shard.evaluation) shard.evaluation->hold(*held);
    }
  }
  if (env_.now() >= swept_at_ + kSweepPeriod) find_orphans();
}

void Alerter::find_orphans() {
  swept_at_ = env_.now();
  orphans_.clear();
  for (const auto& [key, entry] : sources_.catalog.starting_with(kRuleStatePrefix)) {
    if (!is_part(key)) continue;
    std::string id = key.substr(kRuleStatePrefix.size());
    if (shards_.at(shard_of_part(id)).evaluation && !rules_.has(id)) {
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
      if (shard.evaluation) until = std::min(until, shard.evaluation->last_of(view));
      Version& least = needless.try_emplace(view, until).first->second;
      least = std::min(least, until);
    }
  }
  sources_.market.trim_lists([&](const std::string& view) {
    // A rule that we have yet to list may need what its shard has not had.
    const Version own = to_version(shards_.at(shard_of(view)).lease.through());
    const auto found = needless.find(view);
    return found != needless.end() ? found->second : own;
  });
}

void Alerter::read_leases() {
  for (std::size_t at = 0; at < kShards; ++at) {
    Shard& shard = shards_.at(at);
    const wire::CatalogEntry* entry = sources_.catalog.find(kShardPrefix + std::to_string(at));
    const std::uint64_t revision = entry != nullptr ? entry->revision() : 0;
    if (shard.committing || std::exchange(shard.revision, revision) == revision) continue;
    shard.lease = value_in<wire::RuleShard>(entry);
    shard.evaluation.reset();
  }
}

void Alerter::list_shards(UnixNanos now) {
  ShardSet wanted = checkers_.share();
  for (std::size_t at = 0; at < kShards; ++at) {
    Shard& shard = shards_.at(at);
    if (shard.committing || shard.lease.holder() == name_) wanted[at] = true;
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
  if (shards_[0].lease.holder() == name_) {
    const auto head = value_in<wire::Alerting>(sources_.catalog.find(kAlertingKey));
    sender_.send(sources_.catalog, head, *now);
  } else {
    sender_.pause();
  }
  is_paused_ = !check(*now);
  if (is_paused_) waking_ = env_.after(0s, [this] { work(); });
  if (!committing_) record(*now);
}

bool Alerter::check(UnixNanos now) {
  const Instant pause_at = env_.now() + kSlice;
  for (std::size_t left = kShards; left > 0; --left, turn_ = (turn_ + 1) % kShards) {
    std::optional<Evaluation>& evaluation = shards_.at(turn_).evaluation;
    if (evaluation && !evaluation->advance(catalog_.sealed(), now, pause_at - env_.now())) {
      return false;
    }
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
    if (!shards_.at(at).evaluation) continue;
    for (const auto& [view, rules] : rules_.of(at)) {
      size += std::ranges::count_if(rules, [](const auto& each) { return !is_part(each.first); });
    }
  }
  return size;
}

std::string Alerter::describe_stopped() const {
  std::map<std::string_view, int> by_reason;
  for (const Shard& shard : shards_) {
    if (shard.evaluation) shard.evaluation->count_stopped(by_reason);
  }
  std::string text;
  for (const auto& [reason, rules] : by_reason) {
    text += fmt::format("{}{} ({})", text.empty() ? "" : ", ", rules, reason);
  }
  return text;
}

}  // namespace comove::risk
