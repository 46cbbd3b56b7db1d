#include "sim/cluster/deployment.hpp"

#include <optional>

#include "roles/factory/make_role.hpp"
#include "roles/gateway/gateway.hpp"
#include "roles/judge/judge.hpp"
#include "sim/cluster/screens.hpp"
#include "sim/world/restoring.hpp"
#include "wire/settings.hpp"

namespace comove::sim {
namespace {

Cluster make_cluster(int gateways, const wire::Settings& settings, bool has_zones = false) {
  Cluster cluster{.id = "simulated", .settings = settings};
  cluster.tuning.stripes = 2;
  cluster.tuning.fan_out = 4;

  using enum RoleKind;
  for (const auto& [role, count] : {std::pair{kGateway, gateways},
                                    {kCorrelator, 4},
                                    {kRelay, 3},
                                    {kSearcher, 4},
                                    {kJudge, 2},
                                    {kPublisher, 3}}) {
    for (int i = 1; i <= count; ++i) {
      const std::string name = fmt::format("{}-{}", to_string(role), i);
      cluster.nodes.push_back({.name = name, .role = role, .address = {name, 1}, .http_port = 2});
      if (has_zones) cluster.nodes.back().zone = kZones.at((i - 1) % kZones.size());
    }
  }
  return cluster;
}

}  // namespace

wire::Settings usual_settings() {
  wire::Settings settings = wire::default_settings();
  settings.set_window(12);
  settings.set_min_moves(4);
  settings.set_max_gap(4);
  settings.set_groups(3);
  wire::View& neutral = *settings.add_views();
  neutral.set_name("neutral");
  neutral.set_threshold_e4(4000);
  neutral.set_market_neutral(true);
  neutral.set_horizon(2);
  return settings;
}

wire::NodeStatus supervised() {
  wire::NodeStatus identity;
  identity.set_under_up(true);
  return identity;
}

struct Deployment::Node {
  Node(Env& env, const Cluster& cluster, const NodeSpec& spec, std::span<const ArenaLimits> limits,
       std::size_t weight)
      : role(make(env, cluster, spec, limits, weight)),
        reception(env, cluster, spec, *role, supervised()) {}

  static std::unique_ptr<Role> make(Env& env, const Cluster& cluster, const NodeSpec& spec,
                                    std::span<const ArenaLimits> limits, std::size_t weight) {
    if (spec.role == RoleKind::kGateway)
      return std::make_unique<Gateway>(env, cluster, spec, weight);
    if (spec.role != RoleKind::kJudge) return make_role(env, cluster, spec);
    return std::make_unique<Judge>(env, cluster, spec, limits[env.entropy() % limits.size()]);
  }

  std::unique_ptr<Role> role;
  Reception reception;
  std::optional<ScreenPort> screens;
  Handle companion;
};

Deployment::Deployment(World& world, History& history, int gateways, const wire::Settings& settings,
                       bool grows, std::size_t weight, bool has_zones, bool starts_older)
    : has_lone_file([grows] { return grows; }),
      world_(world),
      cluster_(make_cluster(gateways, settings, has_zones)),
      lone_cluster_(make_cluster(1, settings)) {
  for (const NodeSpec& spec : cluster_.nodes) {
    Machine& machine = world.machine(spec.name);
    if (starts_older) install(spec.name, {cluster_.formats.oldest, cluster_.formats.oldest});
    machine.conditions.slice = spec.role == RoleKind::kSearcher ? 5ms : 100us;
    machine.boot([this, &history, &spec, weight](Env& env) {
      const Cluster& file = read_file(spec.name);
      auto node = std::make_shared<Node>(env, file, file.node(spec.name), judge_limits, weight);
      if (auto* publisher = dynamic_cast<Publisher*>(node->role.get())) {
        node->screens.emplace(world_, history, spec, *publisher);
      }
      if (companion_) node->companion = companion_(env, spec, *node->role);
      nodes_[spec.name] = node;
      return node;
    });
  }
  found();
}

void Deployment::accompany(Companion companion) {
  companion_ = std::move(companion);
  for (const NodeSpec& spec : cluster_.nodes) {
    const auto node = nodes_.at(spec.name).lock();
    if (node) node->companion = companion_(world_.machine(spec.name), spec, *node->role);
  }
}

void Deployment::found() {
  const auto gateways = (has_lone_file() ? lone_cluster_ : cluster_).with_role(RoleKind::kGateway);
  found_log(world_, gateways.size(), [&](std::size_t rank) -> log::ReplicatedLog& {
    return dynamic_cast<Gateway&>(*nodes_.at(gateways[rank]->name).lock()->role).replica();
  });
}

void Deployment::restore() {
  restore_gateways(world_, has_lone_file() ? lone_cluster_ : cluster_);
  found();
}

Deployment::~Deployment() {
  for (const NodeSpec& spec : cluster_.nodes) world_.machine(spec.name).kill();
}

const Cluster& Deployment::read_file(const std::string& name) {
  const Cluster& file = name == "gateway-1" && has_lone_file() ? lone_cluster_ : cluster_;
  if (!installed_.contains(name)) return file;
  Cluster& own = own_files_[name] = file;
  own.formats = installed_.at(name);
  return own;
}

wire::NodeStatus Deployment::status(const std::string& name) const {
  const auto node = nodes_.at(name).lock();
  return node ? node->reception.status() : wire::NodeStatus();
}

std::string Deployment::leader() const {
  for (const NodeSpec& spec : cluster_.nodes) {
    if (status(spec.name).leader()) return spec.name;
  }
  return cluster_.nodes.front().name;
}

void Deployment::stop_gracefully(const std::string& name) {
  Machine& machine = world_.machine(name);
  const auto stop = [&machine, node = nodes_.at(name)] {
    if (!node.expired()) machine.kill();
  };
  world_.after(1s, stop);
  machine.schedule(0s, [this, name, stop] {
    nodes_.at(name).lock()->role->leave([this, stop] { world_.after(0s, stop); });
  });
}

}  // namespace comove::sim
