#include "risk/alerter.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

namespace comove::risk {
namespace {

constexpr Duration kTickPeriod = 100ms;
constexpr Duration kBacklogPeriod = 1s;
/// Requests and our own beats share the thread, and wait no longer than a few of these.
constexpr Duration kSlice = 10ms;
/// Results come in bursts, and each look goes over every view.
constexpr Duration kGatherTime = 1ms;
constexpr std::size_t kMostBytesAtOnce = 256 << 10;

}  // namespace

Alerter::Alerter(Env& env, const Cluster& cluster, const NodeSpec& self, CatalogClient& catalog,
                 const Evaluation::Sources& sources, AlertLog& log, Transport transport)
    : env_(env),
      name_(self.name),
      patience_(kPatience + static_cast<int>(cluster.rank(self) % kTurns) * kStagger),
      catalog_(catalog),
      sources_(sources),
      log_(log),
      clock_(env, cluster.addresses(RoleKind::kGateway),
             cluster.hello(self.name, wire::Hello::CLOCK)),
      recorder_(env, cluster, self.name, sources.catalog, sources.market, log),
      sender_(env, cluster.id, log, std::move(transport), [this] { wake(); }),
      changed_at_(env.now()),
      alive_at_(env.now()),
      timer_(env.every(kTickPeriod, [this] { tick(); })),
      backlog_timer_(env.every(kBacklogPeriod, [this] { review_backlog(); })) {}

void Alerter::wake() {
  if (!waking_) waking_ = env_.after(kGatherTime, [this] { work(); });
}

void Alerter::start_again() {
  evaluation_.reset();
  committing_.reset();
  changed_at_ = env_.now();
}

void Alerter::tick() {
  work();
  if (evaluation_ && !waking_) evaluation_->notice_silence();
  const wire::CatalogEntry* entry = sources_.catalog.find(kAlertingKey);
  const std::uint64_t revision = entry != nullptr ? entry->revision() : 0;
  if (std::exchange(alive_revision_, revision) != revision || sources_.rules.by_view().empty()) {
    alive_at_ = env_.now();
  }
  const Version through = to_version(value_in<wire::Alerting>(entry).through());
  sources_.market.trim([&](const std::string& view) {
    if (sources_.rules.by_view().contains(view)) {
      return evaluation_ ? std::min(through, evaluation_->last_of(view)) : through;
    }
    // We may hear of a new rule just after its first result.
    const auto& results = sources_.market.results(view);
    return to_version(results.empty() ? 0 : results.back().result.follows());
  });
}

void Alerter::review_backlog() {
  if (!evaluation_) return;
  const auto recorded = value_in<wire::Alerting>(sources_.catalog.find(kAlertingKey));
  if (auto rules = rules_to_hold(log_, recorded, sources_.rules))
    evaluation_->hold(std::move(*rules));
}

void Alerter::work() {
  waking_.reset();
  const std::optional<UnixNanos> now = clock_.earliest();
  if (!now) return;
  const wire::CatalogEntry* entry = sources_.catalog.find(kAlertingKey);
  auto recorded = value_in<wire::Alerting>(entry);
  const std::uint64_t revision = entry != nullptr ? entry->revision() : 0;
  if (!committing_ && std::exchange(revision_, revision) != revision) start_again();
  recorded.holder() == name_ ? sender_.send(sources_.catalog, recorded, *now) : sender_.pause();

  const Duration silence = env_.now() - changed_at_;
  if (!evaluation_) {
    const Duration wait = recorded.holder() == name_ ? kTickPeriod
                          : entry == nullptr         ? patience_ - kPatience + kTickPeriod
                                                     : patience_;
    if (!committing_ && silence >= wait && sources_.market.is_ready() && is_needed(recorded)) {
      claim(std::move(recorded));
    }
    return;
  }
  if (!evaluation_->advance(sealed_, *now, kSlice)) {
    waking_ = env_.after(0s, [this] { work(); });
  }
  if (!committing_ &&
      (!evaluation_->outcomes().empty() || evaluation_->has_results_after(sealed_) ||
       (silence >= kBeatPeriod && is_needed(recorded)))) {
    record(std::move(recorded), *now);
  }
}

bool Alerter::is_needed(const wire::Alerting& recorded) {
  const auto is_behind = [&](const auto& destination) {
    return delivery_in(recorded, destination.second).through() < recorded.last_id();
  };
  return !sources_.rules.by_view().empty() || recorder_.has_duties() ||
         std::ranges::any_of(sources_.catalog.starting_with(kDestinationPrefix), is_behind);
}

void Alerter::claim(wire::Alerting next) {
  wire::CatalogChange change;
  // A rule may have been deleted just as its state was written.
  for (const auto& [key, entry] : sources_.catalog.starting_with(kRuleStatePrefix)) {
    if (sources_.catalog.find(kRulePrefix + key.substr(kRuleStatePrefix.size())) == nullptr) {
      add_write(change, key, nullptr);
    }
  }
  next.set_holder(name_);
  commit(std::move(change), next);
}

void Alerter::record(wire::Alerting next, UnixNanos now) {
  std::deque<Evaluation::Outcome>& outcomes = evaluation_->outcomes();
  std::map<std::string, wire::RuleState> states;
  std::vector<wire::Alert> alerts;
  for (std::size_t bytes = 0; !outcomes.empty() && bytes < kMostBytesAtOnce; outcomes.pop_front()) {
    Evaluation::Outcome& outcome = outcomes.front();
    for (wire::Alert& alert : outcome.alerts) {
      alert.set_rule(outcome.rule);
      bytes += alerts.emplace_back(std::move(alert)).ByteSizeLong();
    }
    bytes += outcome.rule.size() + outcome.state.ByteSizeLong();
    states[outcome.rule] = std::move(outcome.state);
  }
  if (const auto through = outcomes.empty() ? evaluation_->through() : std::nullopt) {
    next.set_through(count(*through));
  }

  wire::CatalogChange change;
  for (const auto& [rule, state] : states) {
    const bool exists = sources_.catalog.find(kRulePrefix + rule) != nullptr;
    if (exists) add_write(change, kRuleStatePrefix + rule, &state);
  }
  sender_.report(sources_.catalog, next);
  recorder_.record(std::move(alerts), now, true, next, change);
  commit(std::move(change), next);
}

void Alerter::commit(wire::CatalogChange change, const wire::Alerting& next) {
  wire::CatalogChange::Condition& unchanged = *change.add_conditions();
  unchanged.set_key(kAlertingKey);
  unchanged.set_revision(revision_);
  add_write(change, kAlertingKey, &next);
  committing_ = catalog_.change(std::move(change), [this](const wire::CatalogOutcome& outcome) {
    if (outcome.verdict() != wire::CatalogOutcome::MADE) return start_again();
    committing_.reset();
    revision_ = outcome.revision();
    sealed_ = to_version(outcome.sealed());
    changed_at_ = env_.now();
    if (!evaluation_) {
      spdlog::info("checking the alert rules");
      const auto recorded = value_in<wire::Alerting>(sources_.catalog.find(kAlertingKey));
      evaluation_.emplace(env_, sources_, sources_.market.step(), to_version(recorded.through()));
    }
    wake();
  });
}

}  // namespace comove::risk
