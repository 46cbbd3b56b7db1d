#include "sim/cluster/scenario.hpp"

#include <algorithm>

#include "client/archive.hpp"
#include "sim/cluster/producer.hpp"
#include "sim/cluster/promises.hpp"
#include "sim/cluster/screens.hpp"

namespace comove::sim {
namespace {

constexpr int kMaxLines = 3;

std::string producer_host(int line) { return fmt::format("producer-{}", line); }

}  // namespace

Scenario::Scenario(std::uint64_t seed)
    : world(seed),
      deployment(world, history, world.random().chance(0.5) ? 3 : 5),
      faults(world, deployment, start_clients()) {}

Scenario::~Scenario() {
  for (int line = 0; line < kMaxLines; ++line) world.machine(producer_host(line)).kill();
  for (const auto& [host, stream] : history.shown) world.machine(host).kill();
  world.machine("operator").kill();
}

/// Returns the producers' hosts.
std::vector<std::string> Scenario::start_clients() {
  const Cluster& cluster = deployment.cluster();
  for (const NodeSpec* gateway : cluster.with_role(RoleKind::kGateway)) {
    world.machine(gateway->name).conditions.lane_delay = world.between(200us, 4ms);
  }
  for (const auto& [host, view, links] : {std::tuple{"screen-one-link", "default", 1},
                                          {"screen-default", "default", 2},
                                          {"screen-neutral", "neutral", 2}}) {
    Stream& record = history.shown[host] = {view, {}};
    world.machine(host).conditions.clock_error = world.between(0s, 2min) - 1min;
    world.machine(host).boot([&, links](Env& env) {
      return std::make_shared<Screen>(world, env, cluster, record, links);
    });
  }
  std::vector<std::string> hosts;
  const int lines = 1 + static_cast<int>(world.random().below(kMaxLines));
  for (int line = 0; line < lines; ++line) {
    world.machine(hosts.emplace_back(producer_host(line))).boot([&, line, lines](Env& env) {
      return std::make_shared<Producer>(world, env, cluster, history, line, lines);
    });
  }
  return hosts;
}

void Scenario::change_threshold(std::uint32_t threshold_e4) {
  world.machine("operator").boot([this, threshold_e4](Env& env) {
    const Cluster& cluster = deployment.cluster();
    wire::Message hello;
    *hello.mutable_hello() = cluster.hello("operator", wire::Hello::PROPOSE);
    wire::Message proposal;
    wire::Settings& settings = *proposal.mutable_archive()->mutable_settings() = cluster.settings;
    settings.mutable_views(0)->set_threshold_e4(threshold_e4);
    std::shared_ptr<Link> link = env.connect(cluster.node(deployment.leader()).address);
    link->send(hello);
    link->send(proposal);
    return link;
  });
}

bool Scenario::settle(Duration limit) {
  for (const Duration end = world.elapsed() + limit; world.elapsed() < end;) {
    world.run_for(1s);
    const bool ready = std::ranges::all_of(deployment.cluster().nodes, [&](const NodeSpec& spec) {
      return deployment.status(spec.name).ready();
    });
    if (ready && std::ranges::all_of(history.shown, [&](const auto& screen) {
          return worst_latency(screen.second, now() - 3s, now() - 1s) < 200ms;
        })) {
      return true;
    }
  }
  return false;
}

bool Scenario::read_back() {
  history.ended_at = world.true_time();
  for (const auto& [host, stream] : history.shown) world.machine(host).kill();
  // From here on clients are not recorded, so the log that is read covers all that was.
  History complete = history;
  world.run_for(1s);

  const Cluster& cluster = deployment.cluster();
  Machine& machine = world.machine("operator");
  machine.boot([](Env&) { return Handle(); });
  Archive archive(machine, cluster, "operator");
  std::optional<bool> succeeded;
  const auto done = [&](const std::optional<Error>& error) { succeeded = !error; };
  const auto wait = [&](const Handle& /*query*/) {
    world.run_until([&] { return succeeded.has_value(); }, 30s);
    return std::exchange(succeeded, std::nullopt).value_or(false);
  };
  wire::Summary summary;
  bool ok = wait(archive.summary([&](wire::Summary& answer) { summary = answer; }, done)) &&
            wait(archive.records(
                summary, [&](auto& record) { complete.log.push_back(record); }, done));
  for (const wire::View& view : cluster.settings.views()) {
    ok = ok && wait(archive.results(
                   view.name(), World::kStart - 1h, now(),
                   [&](auto& result) { complete.looked_up.push_back(result); }, done));
  }

  for (const NodeSpec& spec : cluster.nodes) world.machine(spec.name).kill();
  for (int line = 0; line < kMaxLines; ++line) world.machine(producer_host(line)).kill();
  for (auto& [id, run] : history.runs) complete.runs[id].quotes = std::move(run.quotes);
  history = std::move(complete);
  return ok;
}

}  // namespace comove::sim
