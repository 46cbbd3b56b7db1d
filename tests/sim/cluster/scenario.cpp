#include "sim/cluster/scenario.hpp"

#include <algorithm>
#include <set>

#include "client/archive.hpp"
#include "sim/cluster/lossy_twin.hpp"
#include "sim/cluster/producer.hpp"
#include "sim/cluster/promises.hpp"
#include "sim/cluster/resuming_producer.hpp"
#include "sim/cluster/screens.hpp"

namespace comove::sim {
namespace {

constexpr int kMaxLines = 3;

std::string producer_host(int line) { return fmt::format("producer-{}", line); }
std::string twin_host(int line) { return producer_host(line) + "-twin"; }
bool is_twinned(const RoughLine& line) { return line.has_twins || line.lossy_twins; }

/// A lone gateway whose checkpoint is newer than what is left of its log goes on from the
/// checkpoint, and leaves the positions between blank. Their quotes still count, so the oracle gets
/// them from the copy that was made before the loss.
void fill_blanks(LogCopy& copy, const LogCopy& earlier) {
  const auto [at, from] =
      std::ranges::mismatch(copy.records, earlier.records, {}, &wire::Record::SerializeAsString,
                            &wire::Record::SerializeAsString);
  // One blank marks the start of the restarted gateway's lead.
  const std::int64_t lost = copy.blanks - earlier.blanks - 1;
  invariant(0 <= lost && lost <= earlier.records.end() - from, "the earlier copy has what is lost");
  copy.records.insert(at, from, from + lost);
}

}  // namespace

Scenario::Scenario(std::uint64_t seed, Plan chosen)
    : plan(std::move(chosen)),
      world(seed),
      deployment(world, history, plan.gateways.value_or(world.random().chance(0.5) ? 3 : 5),
                 plan.settings, plan.grows, plan.weight, plan.has_zones, plan.starts_older),
      faults(world, deployment, start_clients()) {}

Scenario::~Scenario() {
  stop_producers();
  for (const auto& [host, stream] : history.shown) world.machine(host).kill();
  world.machine("operator").kill();
}

/// Returns the producers' hosts.
std::vector<std::string> Scenario::start_clients() {
  const Cluster& cluster = deployment.cluster();
  for (const NodeSpec* gateway : cluster.with_role(RoleKind::kGateway)) {
    world.machine(gateway->name).conditions.lane_delay = world.between(200us, 4ms);
  }
  add_screen("screen-one-link", "default", 1);
  add_screen("screen-default", "default");
  add_screen("screen-neutral", "neutral");
  add_screen("screen-groups-first", "default", 2, true);
  add_screen("screen-groups-first-one-link", "neutral", 1, true);

  std::vector<std::string> hosts;
  const auto lines = static_cast<int>(plan.lines.empty() ? 1 + world.random().below(kMaxLines)
                                                         : plan.lines.size());
  invariant(lines <= kMaxLines, "every producer is stopped at the end");
  for (int line = 0; line < lines; ++line) {
    Machine& machine = world.machine(hosts.emplace_back(producer_host(line)));
    if (plan.lines.empty()) {
      machine.boot([&, line, lines](Env& env) {
        const Cluster& file = plan.grows && line == 0 ? deployment.lone_cluster() : cluster;
        return std::make_shared<Producer>(world, env, file, history, line, lines);
      });
      continue;
    }
    const RoughLine& rough = plan.lines[line];
    const std::string name = fmt::format("line-{}", line);
    history.sources[name] =
        make_source(world.random(), rough, line, lines, World::kStart + kLongestRun - rough.lag);
    const auto produce_on = [&](Machine& host) {
      host.boot([&, name, is_second = &host != &machine](Env&) -> std::shared_ptr<void> {
        if (rough.lossy_twins) {
          return std::make_shared<LossyTwin>(world, host, cluster, history, name,
                                             *rough.lossy_twins, is_second);
        }
        return std::make_shared<ResumingProducer>(world, host, cluster, history, name, rough);
      });
    };
    produce_on(machine);
    if (is_twinned(rough)) produce_on(world.machine(hosts.emplace_back(twin_host(line))));
  }
  return hosts;
}

void Scenario::stop_producers() {
  for (int line = 0; line < kMaxLines; ++line) world.machine(producer_host(line)).kill();
  for (int line = 0; line < std::ssize(plan.lines); ++line) {
    if (is_twinned(plan.lines[line])) world.machine(twin_host(line)).kill();
  }
  if (has_retired_) world.machine("retirer").kill();
}

void Scenario::add_screen(const std::string& host, const std::string& view, int links,
                          bool groups_first) {
  Stream& record = history.shown[host] = {view, {}, groups_first};
  world.machine(host).conditions.clock_error = world.between(0s, 2min) - 1min;
  world.machine(host).boot([&, links](Env& env) {
    return std::make_shared<Screen>(world, env, deployment.cluster(), record, links);
  });
}

void Scenario::change_threshold(std::uint32_t threshold_e4) {
  wire::Settings settings = plan.settings;
  settings.mutable_views(0)->set_threshold_e4(threshold_e4);
  propose(settings);
}

void Scenario::propose(const wire::Settings& settings) {
  world.machine("operator").boot([this, settings](Env& env) {
    const Cluster& cluster = deployment.cluster();
    wire::Message hello;
    *hello.mutable_hello() = cluster.hello("operator", wire::Hello::PROPOSE);
    wire::Message proposal;
    *proposal.mutable_archive()->mutable_settings() = settings;
    std::shared_ptr<Link> link = env.connect(cluster.node(deployment.leader()).address);
    link->send(hello);
    link->send(proposal);
    return link;
  });
}

void Scenario::retire(const std::string& line) {
  has_retired_ = true;
  world.machine("retirer").boot([this, line](Env& env) {
    const FeedOptions options{.line = line, .history = true, .existing = true};
    auto client =
        std::make_shared<FeedClient>(env, deployment.cluster(), options, FeedClient::Handlers{});
    client->end();
    return client;
  });
}

bool Scenario::settle(Duration limit, Duration lag) {
  const auto behind = std::chrono::ceil<std::chrono::seconds>(lag);
  const Version began = now();
  for (const Duration end = world.elapsed() + limit; world.elapsed() < end;) {
    world.run_for(1s);
    // Versions that were due before the call say nothing of the last fault.
    if (now() - 3s <= began) continue;
    const bool ready = std::ranges::all_of(deployment.cluster().nodes, [&](const NodeSpec& spec) {
      return deployment.status(spec.name).ready();
    });
    if (ready && std::ranges::all_of(history.shown, [&](const auto& screen) {
          return worst_latency(screen.second, now() - behind - 3s, now() - behind - 1s) <
                 lag + 200ms;
        })) {
      return true;
    }
  }
  return false;
}

bool Scenario::lose_tail(const std::function<void(Machine&)>& damage, Duration downtime) {
  // Nothing new may reach the log while it is copied, or the copy would lack what clients then saw.
  const auto gateways = deployment.cluster().with_role(RoleKind::kGateway);
  for (const NodeSpec* gateway : gateways) {
    for (const NodeSpec* judge : deployment.cluster().with_role(RoleKind::kJudge)) {
      world.network().cut(judge->name, gateway->name);
    }
  }
  world.run_for(100ms);
  if (!copy_log(history)) return false;
  for (auto& [line, source] : history.sources) source.acked = 0;
  for (const NodeSpec* gateway : gateways) {
    faults.inject(Fault::kKill, gateway->name, world.between(downtime / 2, downtime));
    damage(world.machine(gateway->name));
  }
  world.network().heal();
  if (gateways.size() > 1) return true;
  world.run_for(downtime + 100ms);
  if (deployment.status(gateways[0]->name).state() != "no log") return true;
  deployment.restore();
  // If the cursors have been cleared, the operator reads in the log how far each line had come.
  History now = history;
  if (!copy_log(now)) return false;
  for (const wire::Record& record : now.logs.back().records) {
    if (record.has_void_cursors()) break;
    if (const std::string& cursor = record.quotes().cursor(); !cursor.empty()) {
      history.sources.at(record.quotes().line()).resumes_at = std::stoul(cursor);
    }
  }
  return true;
}

bool Scenario::read_back() {
  history.ended_at = world.true_time();
  for (const auto& [host, stream] : history.shown) world.machine(host).kill();
  // From here on clients are not recorded, so the log that is read covers all that was.
  History complete = history;
  world.run_for(1s);
  const bool ok = copy_log(complete);

  for (const NodeSpec& spec : deployment.cluster().nodes) world.machine(spec.name).kill();
  stop_producers();
  for (auto& [id, run] : history.runs) complete.runs[id].quotes = std::move(run.quotes);
  for (std::size_t i = 0; TwinRun & run : history.twin_runs) {
    if (i == complete.twin_runs.size()) complete.twin_runs.push_back({run.line, run.is_slow});
    complete.twin_runs[i++].places = std::move(run.places);
  }
  history = std::move(complete);
  return ok;
}

bool Scenario::copy_log(History& to) {
  LogCopy copy;
  for (const auto& [line, source] : to.sources) copy.acked[line] = source.acked;
  Machine& machine = world.machine("operator");
  machine.boot([](Env&) { return Handle(); });
  Archive archive(machine, deployment.cluster(), "operator", Archive::kPatience,
                  Archive::Results::kGroupsFirst);
  std::optional<bool> succeeded;
  const auto done = [&](const std::optional<Error>& error) { succeeded = !error; };
  const auto wait = [&](const Handle& /*query*/) {
    world.run_until([&] { return succeeded.has_value(); }, 30s);
    return std::exchange(succeeded, std::nullopt).value_or(false);
  };
  wire::Summary summary;
  bool ok = wait(archive.summary([&](wire::Summary& answer) { summary = answer; }, done)) &&
            wait(archive.records(
                summary, [&](auto& record) { copy.records.push_back(record); }, done));
  copy.blanks = summary.last_position() - std::ssize(copy.records);
  if (ok && plan.gateways == 1 && !to.logs.empty()) fill_blanks(copy, to.logs.back());
  std::set<std::string> views;
  std::int64_t newest = 0;
  for (const wire::Record& record : copy.records) {
    for (const wire::View& view : record.seal().settings().views()) views.insert(view.name());
    newest = std::max(newest, record.seal().version());
  }
  for (const std::string& view : views) {
    ok = ok && wait(archive.results(
                   view, World::kStart - 7 * 24h, to_version(newest),
                   [&](auto& result) { copy.results.push_back(result); }, done));
  }
  copy.read_at = world.true_time();
  to.logs.push_back(std::move(copy));
  return ok;
}

std::string Scenario::describe() {
  std::string text = faults.diary();
  for (const NodeSpec& spec : deployment.cluster().nodes) {
    const wire::NodeStatus status = deployment.status(spec.name);
    text += fmt::format("{}: {} at {}; {} {}\n", spec.name, status.state(), status.version(),
                        status.detail(), world.machine(spec.name).last_error());
  }
  for (const auto& [host, screen] : history.shown) {
    if (screen.messages.empty()) continue;
    text += fmt::format("{}: {:.120}\n", host, screen.messages.back().text);
  }
  return text;
}

}  // namespace comove::sim
