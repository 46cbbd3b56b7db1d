#include "sim/sites/site_world.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "client/archive.hpp"
#include "node/reception.hpp"
#include "roles/gateway/gateway.hpp"
#include "sim/world/restoring.hpp"
#include "wire/settings.hpp"

namespace comove::sim {
namespace {

constexpr Duration kQuotePeriod = 10ms;
/// The last digits of a time tell its run.
constexpr Duration kTimeGrain = 1000ns;

Cluster file_for(const LinePlan& plan, Cluster cluster) {
  if (!plan.log) return cluster;
  for (Site& site : cluster.sites) site.lines = {site.name == *plan.log ? "*" : "none"};
  return cluster;
}

}  // namespace

SiteProducer::SiteProducer(World& world, Env& env, const Cluster& cluster, LinePlan plan,
                           SentRun& run, int serial)
    : world_(world),
      plan_(std::move(plan)),
      cluster_(file_for(plan_, cluster)),
      run_(run),
      serial_(serial),
      client_(env, cluster_, plan_.options,
              {.on_acked =
                   [this](std::uint64_t through) {
                     run_.acked = through;
                     run_.acked_at.resize(through, world_.true_time());
                   },
               .on_end = [this](const auto& error) { has_ended_ = !error; }}),
      ticker_(env.every(kQuotePeriod, [this] {
        if (quoting) quote_at(world_.true_time() - plan_.lag);
      })) {
  quoting = !plan_.stays_past;
  if (plan_.stays_past) return;
  const UnixNanos present = world.true_time() - plan_.lag;
  for (UnixNanos time = present - plan_.history; time < present; time += 10 * kQuotePeriod) {
    quote_at(time);
  }
  client_.go_live();
}

void SiteProducer::quote_at(UnixNanos time) {
  Random& random = world_.random();
  send(time - 2 * kTimeGrain, fmt::format("{}.{}", run_.line, random.below(8)));
  send(time - kTimeGrain, fmt::format("shared.{}", random.below(30)));
  if (plan_.churns)
    send(time, fmt::format("{}.{}.{}", run_.line, count(time) >> 31, random.below(4)));
}

/// Some prices have an odd number of billionths between them, and a few are unusable.
void SiteProducer::send(UnixNanos time, const std::string& symbol) {
  Random& random = world_.random();
  const Price bid{100 * Price::kOne + static_cast<std::int64_t>(random.below(1'000'000'000))};
  const std::int64_t spread = random.chance(0.05) ? -1 : std::int64_t{1} << random.below(35);
  const Quote quote{time - time.time_since_epoch() % kTimeGrain - serial_ * 1ns,
                    client_.symbol(symbol),
                    bid,
                    {bid.nanos + spread}};
  run_.quotes.push_back({quote.time, symbol, quote.bid, quote.ask});
  client_.send({&quote, 1});
}

void SiteProducer::end() {
  quoting = false;
  client_.end();
}

struct SiteWorld::Node {
  Node(Env& env, Cluster file, const std::string& name)
      : cluster(std::move(file)),
        gateway(env, cluster, cluster.node(name)),
        reception(env, cluster, cluster.node(name), gateway) {}
  Cluster cluster;
  Gateway gateway;
  Reception reception;
};

SiteWorld::SiteWorld(std::uint64_t seed, const std::function<void(wire::Settings&)>& adjust,
                     bool gives_lines, wire::Formats formats)
    : cluster{.id = "test", .settings = wire::default_settings()}, world(seed) {
  cluster.settings.set_window(8);
  cluster.settings.set_min_moves(2);
  cluster.settings.set_max_gap(4);
  if (adjust) adjust(cluster.settings);
  for (const std::string& site : kLogs) {
    if (!site.empty()) {
      cluster.sites.push_back(gives_lines ? make_site(site) : Site{site, {"none-" + site}});
    }
    for (int rank = 0; rank < 3; ++rank) {
      const std::string name = node_name(RoleKind::kGateway, rank, site);
      cluster.nodes.push_back({.name = name, .address = {name, 1}, .site = site});
    }
  }
  for (const std::string& site : kLogs) views_[site] = cluster.at_site(site);
  // The main log's gateways are never told of the sites, as when those were added later.
  views_[""].sites.clear();
  for (const NodeSpec& spec : cluster.nodes) {
    installed_[spec.name] = formats;
    world.machine(spec.name).boot([&](Env& env) {
      Cluster file = views_.at(spec.site);
      file.formats = installed_.at(spec.name);
      auto node = std::make_shared<Node>(env, std::move(file), spec.name);
      nodes_[spec.name] = node;
      return node;
    });
  }
  for (const std::string& site : kLogs) found(site);
  world.run_for(2s);
}

void SiteWorld::found(const std::string& site) {
  found_log(world, 3, [&, names = hosts(site)](std::size_t rank) -> log::ReplicatedLog& {
    return nodes_.at(names[rank]).lock()->gateway.replica();
  });
}

SiteWorld::~SiteWorld() {
  for (const auto& [line, producer] : producers_) world.machine(line).kill();
  for (const NodeSpec& spec : cluster.nodes) world.machine(spec.name).kill();
  world.machine("operator").kill();
}

SiteProducer& SiteWorld::run(const LinePlan& plan) {
  const std::string& line = plan.options.line;
  SentRun& sent = history.runs.emplace_back(SentRun{.line = line});
  const std::string& host = plan.machine.empty() ? line : plan.machine;
  world.machine(host).boot([&](Env& env) {
    auto producer =
        std::make_shared<SiteProducer>(world, env, cluster, plan, sent, history.runs.size());
    producers_[host] = producer;
    return producer;
  });
  return *producers_.at(host).lock();
}

void SiteWorld::list_sites() {
  for (const std::string& host : hosts("")) world.machine(host).kill();
  views_[""].sites = cluster.sites;
  for (const std::string& host : hosts("")) world.machine(host).reboot();
}

void SiteWorld::install(const std::string& host, wire::Formats formats) {
  installed_[host] = formats;
  world.machine(host).kill();
  world.machine(host).reboot();
}

void SiteWorld::give_lines(const std::string& site, const std::vector<std::string>& lines) {
  for (const std::string& host : hosts(site)) world.machine(host).kill();
  std::ranges::find(views_.at(site).sites, site, &Site::name)->lines = lines;
  for (const std::string& host : hosts(site)) world.machine(host).reboot();
}

void SiteWorld::give_sites(const std::string& site, const std::vector<Site>& all) {
  for (const std::string& host : hosts(site)) world.machine(host).kill();
  views_.at(site).sites = all;
  for (const std::string& host : hosts(site)) world.machine(host).reboot();
}

void SiteWorld::limit(const std::string& site, std::uint64_t bytes) {
  for (const std::string& host : hosts(site)) world.machine(host).kill();
  views_.at(site).tuning.retention_bytes = bytes;
  for (const std::string& host : hosts(site)) world.machine(host).reboot();
}

void SiteWorld::retire(const std::string& line, const std::optional<std::string>& log) {
  SiteProducer& command = run({.options = {.line = line, .history = true, .existing = true},
                               .stays_past = true,
                               .log = log,
                               .machine = "operator"});
  command.end();
  EXPECT_TRUE(world.run_until([&] { return command.has_ended(); }, 10s))
      << command.client().trouble();
  kill_producer("operator");
  producers_.erase("operator");
}

void SiteWorld::kill_producer(const std::string& line) { world.machine(line).kill(); }

std::vector<std::string> SiteWorld::hosts(const std::string& site) const {
  std::vector<std::string> found;
  for (const Address& address : views_.at(site).addresses(RoleKind::kGateway)) {
    found.push_back(address.host);
  }
  return found;
}

std::string SiteWorld::leader(const std::string& site) const {
  for (const std::string& host : hosts(site)) {
    if (status(host).leader()) return host;
  }
  return {};
}

wire::NodeStatus SiteWorld::status(const std::string& host) const {
  const auto node = nodes_.at(host).lock();
  return node ? node->reception.status() : wire::NodeStatus();
}

void SiteWorld::cut_off(const std::string& site) {
  for (const std::string& here : hosts(site)) {
    for (const std::string& there : hosts("")) {
      world.network().cut(here, there);
      world.network().cut(there, here);
    }
  }
}

void SiteWorld::propose(const wire::Settings& settings) {
  world.machine("operator").boot([this, settings](Env& env) {
    wire::Message hello;
    *hello.mutable_hello() = cluster.hello("operator", wire::Hello::PROPOSE);
    wire::Message proposal;
    *proposal.mutable_archive()->mutable_settings() = settings;
    std::shared_ptr<Link> link = env.connect({leader(""), 1});
    link->send(hello);
    link->send(proposal);
    return link;
  });
  world.run_for(100ms);
}

SiteWorld::Backup SiteWorld::back_up(const std::string& site) {
  Backup backup;
  for (const std::string& host : hosts(site)) {
    backup[host] = world.machine(host).sim_disk().durable_image();
  }
  return backup;
}

void SiteWorld::restore(const std::string& site, const Backup& backup) {
  for (const auto& [line, producer] : producers_) {
    if (site_of(cluster.sites, line) == site) kill_producer(line);
  }
  // What the site has stored can then no longer change between the copy and the loss.
  world.run_for(100ms);
  history.lost_logs.emplace(site, read_log(site));
  for (const std::string& host : hosts(site)) world.machine(host).kill();
  for (const auto& [host, image] : backup) {
    world.machine(host).sim_disk().restore(image);
  }
  if (std::ranges::any_of(backup, [](const auto& disk) { return !disk.second.empty(); })) {
    restore_gateways(world, cluster.at_site(site));
  }
  for (const auto& [host, image] : backup) world.machine(host).reboot();
  found(site);
}

void SiteWorld::wipe(const std::string& site) {
  Backup empty;
  for (const std::string& host : hosts(site)) empty[host];
  restore(site, empty);
}

std::vector<wire::Record> SiteWorld::read_log(const std::string& site) {
  Machine& machine = world.machine("operator");
  machine.boot([](Env&) { return Handle(); });
  Archive archive(machine, views_.at(site), "operator", 20s);
  bool is_done = false;
  const auto done = [&](const std::optional<Error>& error) {
    EXPECT_FALSE(error) << "site \"" << site << "\": " << error->what();
    is_done = true;
  };
  const auto wait = [&](const Handle& /*query*/) {
    EXPECT_TRUE(world.run_until([&] { return std::exchange(is_done, false); }, 60s));
  };
  wire::Summary summary;
  std::vector<wire::Record> records;
  wait(archive.summary([&](wire::Summary& answer) { summary = answer; }, done));
  wait(archive.records(
      summary, [&](wire::Record& record) { records.push_back(record); }, done));
  return records;
}

std::map<Version, wire::Step> SiteWorld::steps() {
  std::map<Version, wire::Step> found;
  for (const wire::Record& record : read_log("")) {
    if (record.has_seal()) found[to_version(record.seal().version())] = record.seal();
  }
  return found;
}

const SiteHistory& SiteWorld::finish() {
  for (const auto& [line, latest] : producers_) {
    // A line whose producer is gone is retired.
    if (latest.expired()) run({.options = {.line = line, .history = true}});
    latest.lock()->end();
  }
  for (const auto& [line, producer] : producers_) {
    EXPECT_TRUE(world.run_until([&] { return producer.lock()->has_ended(); }, 60s))
        << line << ": " << producer.lock()->client().trouble();
  }
  world.run_for(20s);
  for (const std::string& site : kLogs) history.logs[site] = read_log(site);
  return history;
}

}  // namespace comove::sim
