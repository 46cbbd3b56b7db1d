#include "machines/dispatcher.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

namespace comove::machines {
namespace {

/// A round costs each node that it asks a handshake, so they are rare unless somebody waits.
constexpr Duration kQuickRound = 500ms;
constexpr Duration kSlowRound = 10s;
constexpr int kRoundsPerPatience = 10;
/// How long the size of the market is taken to hold.
constexpr Duration kMeasureLife = 1min;

/// The gateways of `host`. If one of them leads, also every node whose work can move or must stay,
/// and one on each other machine that could take some.
std::vector<NodeSpec> choose_nodes(const Cluster& cluster, const Catalog& catalog,
                                   const std::string& host, bool leads) {
  std::vector<NodeSpec> nodes;
  std::set<std::string> hosts;
  for (const NodeSpec& node : cluster.nodes) {
    using enum RoleKind;
    const std::string& at = node.address.host;
    const bool is_ours = node.role == kGateway && node.site.empty() && at == host;
    const bool counts = node.role == kCorrelator || node.role == kJudge || node.role == kPublisher;
    const bool is_first = hosts.insert(at).second && catalog.find(kCapacityPrefix + at) != nullptr;
    if (is_ours || (leads && (counts || is_first))) nodes.push_back(node);
  }
  return nodes;
}

void log_new_nodes(const Assignment& before, const Assignment& after, std::string_view verb) {
  for (const Assignment::Node& node : after.nodes()) {
    if (std::ranges::count(before.nodes(), node.name(), &Assignment::Node::name) > 0) continue;
    spdlog::info("{} is to {} on {}", node.name(), verb, node.host());
  }
}

}  // namespace

Dispatcher::Dispatcher(Env& env, const Cluster& file, std::string host, CatalogClient& catalog)
    : env_(env),
      file_(file),
      host_(std::move(host)),
      catalog_(catalog),
      asked_(file),
      timer_(env.every(kQuickRound, [this] { start_round(); })) {}

void Dispatcher::start_round() {
  if (is_asking_ || !catalog_.has_copy()) return;
  const Assignment assignment = find_assignment(catalog_.copy());
  const bool is_awaited =
      std::exchange(followed_, assignment.SerializeAsString()) != assignment.SerializeAsString() ||
      std::ranges::count(assignment.machines(), Assignment::Machine::DRAINING,
                         &Assignment::Machine::state) > 0;
  const Duration period = std::min(patience_of(assignment) / kRoundsPerPatience, kSlowRound);
  if (!is_awaited && started_at_ && env_.now() - *started_at_ < period) return;
  started_at_ = env_.now();
  survey_.reset();
  asked_.nodes =
      choose_nodes(with_assigned_nodes(file_, assignment), catalog_.copy(), host_, leads_);
  is_asking_ = true;
  survey_ = std::make_unique<Survey>(env_, asked_, kLinkPatience,
                                     std::bind_front(&Dispatcher::take, this));
}

void Dispatcher::take(const std::vector<NodeReport>& reports) {
  is_asking_ = false;
  const bool leads = std::ranges::any_of(reports, [this](const NodeReport& report) {
    return report.status.leader() && report.spec->site.empty() &&
           report.spec->address.host == host_;
  });
  if (!std::exchange(leads_, leads) || !leads) {
    if (leads) started_at_.reset();
    return streaks_.clear();
  }
  const Assignment present = find_assignment(catalog_.copy());
  const bool is_measured = measured_at_ && env_.now() - *measured_at_ < kMeasureLife;
  Findings findings = weigh(reports, present);
  if (is_measured) findings.instruments = instruments_;
  const Assignment next = reassign(file_, present, findings);
  if (next.SerializeAsString() == present.SerializeAsString()) return;
  if (next.serial() != present.serial() && !is_measured) return measure_market();
  change_ = catalog_.change(replace_assignment(catalog_.copy(), next),
                            [present, next](const wire::CatalogOutcome& outcome) {
                              if (outcome.verdict() != wire::CatalogOutcome::MADE) return;
                              log_new_nodes(present, next, "start");
                              log_new_nodes(next, present, "stop");
                            });
}

Findings Dispatcher::weigh(const std::vector<NodeReport>& reports, const Assignment& assignment) {
  Findings findings;
  std::map<std::string, Streak> former = std::exchange(streaks_, {});
  std::map<std::string, bool> is_supervised;
  for (const NodeReport& report : reports) {
    const std::string& name = report.spec->name;
    Streak& streak = streaks_[name] = former[name];
    if (!streak.since || streak.answered != report.answered ||
        streak.ready != report.status.ready()) {
      streak = {.answered = report.answered, .ready = report.status.ready(), .since = env_.now()};
    }
    const bool has_lasted = env_.now() - *streak.since >= patience_of(assignment);
    if (report.answered && !report.status.is_cut_off()) findings.working.insert(name);
    if (streak.ready) findings.ready.insert(name);
    if (streak.ready && has_lasted) findings.steady.insert(name);
    if (!streak.answered && has_lasted) findings.away.insert(name);
    is_supervised[report.spec->address.host] |= report.status.under_up();
  }
  for (const auto& [key, entry] : catalog_.copy().starting_with(kCapacityPrefix)) {
    // A machine that has just been added has no node to ask.
    const std::string host = key.substr(kCapacityPrefix.size());
    if (is_supervised.contains(host) && !is_supervised[host]) continue;
    if (!has_node_on(file_, host) && find_machine(assignment, host) == nullptr) continue;
    findings.willing[host].ParseFromString(entry.value());
  }
  return findings;
}

/// No round starts meanwhile. If it fails, the next one tries again.
void Dispatcher::measure_market() {
  if (!archive_) archive_.emplace(env_, file_, "agent");
  is_asking_ = true;
  const auto end = [this](const std::optional<Error>& error) {
    is_asking_ = false;
    if (error) return spdlog::warn("cannot tell the size of the market: {}", error->what());
    measured_at_ = env_.now();
    started_at_.reset();
  };
  const auto newest = std::make_shared<Version>();
  summary_ = archive_->summary(
      [this, newest](const wire::Summary& summary) {
        file_.settings = summary.head().settings();
        *newest = to_version(summary.head().version());
      },
      [this, newest, end](const std::optional<Error>& error) {
        if (error || *newest == Version{}) return end(error);
        step_ = archive_->first_step(
            *newest, [this](const wire::Step& step) { instruments_ = step.returns_size(); }, end);
      });
}

}  // namespace comove::machines
