#include "fuzz/support/small_cluster.hpp"

#include "admission/list_admission.hpp"
#include "base/error.hpp"
#include "client/catalog_client.hpp"
#include "client/feed_client.hpp"
#include "node/reception.hpp"
#include "roles/factory/make_role.hpp"
#include "roles/gateway/gateway.hpp"
#include "users/entries.hpp"
#include "wire/roster.hpp"
#include "wire/settings.hpp"

namespace comove::fuzz {
namespace {

Cluster make_cluster() {
  Cluster cluster{
      .id = "fuzz",
      .settings = wire::default_settings(),
      .credentials = {
          .authority = "unused", .node_token = "node", .feed_token = "feed", .view_token = "view"}};
  cluster.settings.set_window(4);
  cluster.settings.set_min_moves(1);
  wire::View& neutral = *cluster.settings.add_views() = cluster.settings.views(0);
  neutral.set_name("neutral");
  neutral.set_market_neutral(true);
  neutral.set_horizon(2);
  // Fewer of the log's ticks make each run quicker.
  cluster.tuning.election_timeout = 1s;
  for (const RoleKind role : kRoles) {
    const std::string name = node_name(role, 0);
    cluster.nodes.push_back({.name = name, .role = role, .address = {name, 1}, .http_port = 2});
  }
  return cluster;
}

struct Feed {
  Feed(Env& env, const Cluster& cluster)
      : client(env, cluster, {.line = "honest"}, {}), ticker(env.every(500ms, [this, &env] {
          const Price price{Price::kOne + static_cast<std::int64_t>(env.entropy() % 1'000'000)};
          for (const char* name : {"A", "B", "C", "D"}) {
            const Quote quote{env.wall_clock(), client.symbol(name), price, price};
            client.send({&quote, 1});
          }
        })) {}

  FeedClient client;
  Handle ticker;
};

/// With fixed secrets, so that a run repeats.
wire::CatalogChange add_tokens() {
  using users::Right;
  const std::array<users::Caller, 4> holders{{
      {.name = "user:bob",
       .rights = {Right::kRead, Right::kCreate, Right::kExport},
       .token = "bob"},
      {.name = "token:operator", .rights = {Right::kOperate}, .token = "operator"},
      {.name = "token:line", .rights = {Right::kFeed}, .lines = {"one"}, .token = "line"},
      {.name = "user:ann", .rights = {Right::kRead, Right::kFeed}, .token = "revoked"},
  }};
  wire::CatalogChange change;
  for (users::Caller holder : holders) {
    holder.token_key = users::token_key(kNamedTokens.at(change.writes_size()));
    wire::CatalogEntry& entry = *change.add_writes();
    entry.set_key(holder.token_key);
    entry.set_value(users::grant_of(holder));
  }
  return change;
}

wire::ListView list_of_ann(bool is_shared) {
  wire::ListView list;
  list.mutable_view()->set_name(is_shared ? "shared@user:ann" : "private@user:ann");
  list.set_owner("user:ann");
  for (const char* symbol : {"A", "B", "C", is_shared ? "D" : kPrivateSymbol}) {
    list.add_symbols(symbol);
  }
  if (is_shared) {
    list.add_shares("everyone");
    list.add_shared_after(0);
  }
  return list;
}

}  // namespace

struct SmallCluster::Node {
  Node(Env& env, const Cluster& cluster, const NodeSpec& spec)
      : role(make_role(env, cluster, spec)), reception(env, cluster, spec, *role) {}

  std::unique_ptr<Role> role;
  Reception reception;
};

SmallCluster::SmallCluster() : cluster(make_cluster()) {
  for (const NodeSpec& spec : cluster.nodes) {
    sim::Machine& machine = world.machine(spec.name);
    machine.conditions.slice = spec.role == RoleKind::kSearcher ? 20ms : 100us;
    machine.boot([this, &spec](Env& env) {
      auto node = std::make_shared<Node>(env, cluster, spec);
      if (auto* gateway = dynamic_cast<Gateway*>(node->role.get())) {
        gateway->replica().found(wire::plan_founding(std::array{gateway->replica().report()}, 1));
      }
      nodes_[spec.role] = node;
      return node;
    });
  }
  const auto is_ready = [this] {
    return nodes_.at(RoleKind::kGateway).lock()->reception.status().ready();
  };
  invariant(world.run_until(is_ready, 10s), "the gateway starts");
}

SmallCluster::~SmallCluster() {
  world.machine("feed").kill();
  for (const NodeSpec& spec : cluster.nodes) world.machine(spec.name).kill();
}

Publisher& SmallCluster::publisher() const {
  return dynamic_cast<Publisher&>(*nodes_.at(RoleKind::kPublisher).lock()->role);
}

void SmallCluster::start_feed() {
  world.machine("feed").boot([this](Env& env) { return std::make_shared<Feed>(env, cluster); });
}

void SmallCluster::add_users() {
  CatalogClient* catalog = nullptr;
  world.machine("operator").boot([&](Env& env) {
    auto client = std::make_shared<CatalogClient>(
        env, cluster, "operator", lists::kAdmissionPrefixes, CatalogClient::OnChange{});
    catalog = client.get();
    return client;
  });
  const auto make = [&](const wire::CatalogChange& change) {
    bool is_made = false;
    const Handle trying = catalog->change(change, [&](const wire::CatalogOutcome& outcome) {
      is_made = outcome.verdict() == wire::CatalogOutcome::MADE;
    });
    invariant(world.run_until([&] { return is_made; }, 10s), "the catalog takes a change");
  };
  invariant(world.run_until([&] { return catalog->has_copy(); }, 10s), "the catalog can be read");
  make(add_tokens());
  wire::CatalogChange revocation;
  users::revoke_token(revocation, {.token_key = users::token_key(kNamedTokens.back())});
  make(revocation);
  for (const bool is_shared : {false, true}) {
    make(std::get<wire::CatalogChange>(lists::admit(list_of_ann(is_shared), catalog->copy(),
                                                    cluster.settings, world.true_time())));
  }
  world.machine("operator").kill();
}

void SmallCluster::restart() {
  for (const NodeSpec& spec : cluster.nodes) {
    world.machine(spec.name).kill();
    world.machine(spec.name).reboot();
  }
}

void SmallCluster::check_alive() {
  for (const NodeSpec& spec : cluster.nodes) {
    const sim::Machine& machine = world.machine(spec.name);
    invariant(machine.is_up(), machine.last_error());
  }
}

void SmallCluster::check_progress() {
  const UnixNanos start = world.true_time();
  const auto has_news = [&] {
    check_alive();
    return publisher().outlook().newest("default") > start &&
           publisher().outlook().is_current("default");
  };
  invariant(world.run_until(has_news, 15s), "results keep coming");
}

}  // namespace comove::fuzz
