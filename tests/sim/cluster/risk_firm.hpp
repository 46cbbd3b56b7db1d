#pragma once

#include <boost/json/parse.hpp>

#include "risk/service.hpp"
#include "screen/json.hpp"
#include "sim/cluster/alert_audit.hpp"
#include "sim/cluster/dealer.hpp"
#include "sim/cluster/harness.hpp"
#include "sim/cluster/list_desks.hpp"
#include "users/entries.hpp"

namespace comove::sim {

inline const std::array<std::string, 3> kHosts{"risk-1", "risk-2", "risk-3"};

/// Trades in one book several times a second, and notes each revision and rule that is made.
class Trader {
 public:
  Trader(Env& env, const Cluster& cluster, Random& random, AlertHistory& seen)
      : catalog(env, cluster, "trader", {""}, std::bind_front(&Trader::take, this)),
        alpha_(env, cluster, catalog, random, {"alpha"}, kInstruments),
        seen_(seen),
        timer_(env.every(300ms, [this] { alpha_.trade(); })) {}

  CatalogClient catalog;

 private:
  void take(const std::vector<std::string>& keys) {
    EXPECT_GE(catalog.copy().revision(), revision_);
    revision_ = catalog.copy().revision();
    if (alpha_.take(keys)) seen_.book = alpha_.past["alpha"];
    for (const std::string& key : keys) {
      const wire::CatalogEntry* entry = catalog.copy().find(key);
      if (key.starts_with(risk::kRulePrefix) && entry != nullptr) {
        const risk::Rule rule(*entry, {});
        seen_.rules[key.substr(risk::kRulePrefix.size())] = {rule.terms, count(rule.after)};
      }
    }
  }

  Dealer alpha_;
  AlertHistory& seen_;
  std::uint64_t revision_ = 0;
  Handle timer_;
};

/// Edits each alert that the change records.
inline void edit_alerts(wire::CatalogChange& change,
                        const std::function<void(wire::Alert&)>& edit) {
  for (wire::CatalogEntry& entry : *change.mutable_writes()) {
    if (!entry.key().starts_with(risk::kAlertPrefix) || entry.removed()) continue;
    std::string& bytes =
        *(entry.value().empty() ? entry.mutable_attachment() : entry.mutable_value());
    wire::AlertPage page;
    page.ParseFromString(bytes);
    std::ranges::for_each(*page.mutable_alerts(), edit);
    bytes = page.SerializeAsString();
  }
}

/// A settled cluster, its publishers' services on hosts of their own, a book and 60 rules.
struct RiskFirm {
  using Spoiler = std::function<void(wire::CatalogChange&)>;

  explicit RiskFirm(std::uint64_t seed, const Spoiler& spoil = {})
      : scenario(seed), desks(scenario) {
    for (std::size_t rank = 0; rank < kHosts.size(); ++rank) start_service(rank);
    world.machine("trader").boot([this](Env& env) {
      const auto made = std::make_shared<Trader>(env, cluster, world.random(), seen);
      trader = made.get();
      return made;
    });
    EXPECT_TRUE(scenario.settle(10s)) << scenario.describe();
    EXPECT_TRUE(desks.define("list"));
    world.run_for(10s);
    if (spoil) {
      world.network().inspector = [spoil](auto&, auto&, wire::Message& message) {
        wire::CatalogMessage inner;
        if (!inner.ParseFromString(message.catalog()) || !inner.has_change()) return true;
        spoil(*inner.mutable_change());
        message.set_catalog(inner.SerializeAsString());
        return true;
      };
    }
    add_rules();
  }
  RiskFirm(RiskFirm&&) = delete;
  ~RiskFirm() {
    for (const std::string& host : kHosts) world.machine(host).kill();
    world.machine("trader").kill();
  }

  void start_service(std::size_t rank) {
    const auto take = [this](const risk::Post& post, const std::stop_token&) -> risk::Reply {
      if (post.url.starts_with("own")) return own_destination(post);
      if (post.url == "dead" || (post.url == "flaky" && world.random().chance(failure_rate)))
        return {"down"};
      const boost::json::value body = boost::json::parse(post.body);
      for (const auto& alert : body.at("alerts").as_array()) {
        seen.taken[post.url].push_back(screen::compact(alert));
      }
      return {post.url == "flaky" && world.random().chance(failure_rate) ? "no answer" : ""};
    };
    world.machine(kHosts.at(rank)).boot([=, this](Env& env) {
      const NodeSpec& spec = *cluster.with_role(RoleKind::kPublisher)[rank];
      const auto made = std::make_shared<risk::Service>(
          env, cluster, spec, risk::Aliases{}, [] {}, take);
      services.at(rank) = made.get();
      return made;
    });
  }

  void make(const wire::CatalogChange& change) {
    bool is_made = false;
    const Handle making = trader->catalog.change(change, [&](const wire::CatalogOutcome& outcome) {
      is_made = outcome.verdict() == wire::CatalogOutcome::MADE;
    });
    EXPECT_TRUE(world.run_until([&] { return is_made; }, 6s));
  }

  void add_rules() {
    wire::CatalogChange change;
    wire::Rule rule;
    rule.set_grant(users::grant_of({.name = "anyone"}));
    for (const char* name : {"sound", "flaky", "dead"}) {
      wire::Destination destination;
      destination.set_url(name);
      risk::add_write(change, risk::kDestinationPrefix + name, &destination);
      rule.add_to(name);
    }
    const risk::BookHead alpha(*trader->catalog.copy().find(risk::kBookPrefix + "alpha"));
    rule.set_book_created_in(risk::created_in(alpha.entry, alpha.book));
    seen.taken = {{"sound", {}}, {"flaky", {}}};
    for (int number = 0; number < 60; ++number) {
      // Only the first view's window is long enough for moves.
      const bool is_share = number % 6 != 3;
      // An outage is told to each owner, so the audit can then tell which rule it excuses.
      rule.set_owner(std::to_string(number));
      rule.set_view(std::array{"default", "neutral", "list"}.at(number % 3));
      rule.set_is_of_list(rule.view() == "list");
      rule.set_when(is_share ? wire::Rule::SHARE : wire::Rule::MOVE);
      rule.set_book(is_share ? "alpha" : "");
      rule.set_above(number * (is_share ? 0.0113 : 0.053));
      risk::add_write(change, fmt::format("{}{}", risk::kRulePrefix, number), &rule);
    }
    make(change);
  }

  void write(const std::string& key, const google::protobuf::MessageLite* value) {
    wire::CatalogChange change;
    risk::add_write(change, key, value);
    make(change);
  }

  const Catalog& catalog() const { return trader->catalog.copy(); }

  /// Records alerts like this one, as if its rule had raised them, while no service runs.
  void flood(wire::Alert alert, std::size_t pages, std::size_t in_each) {
    stop_services();
    auto alerting = risk::value_in<wire::Alerting>(catalog().find(risk::kAlertingKey));
    wire::CatalogChange change;
    for (; pages > 0; --pages) {
      wire::AlertPage page;
      while (std::cmp_less(page.alerts_size(), in_each)) {
        alerting.set_last_id(alerting.last_id() + 1);
        alert.set_id(alerting.last_id());
        *page.add_alerts() = alert;
      }
      const std::string key = fmt::format("{}{:020}", risk::kAlertPrefix, page.alerts(0).id());
      wire::CatalogEntry& entry = risk::add_write(change, key, &page);
      if (in_each >= risk::AlertLog::kPageAlerts)
        entry.mutable_attachment()->swap(*entry.mutable_value());
    }
    risk::add_write(change, risk::kAlertingKey, &alerting);
    make(change);
    restart_services();
  }

  void stop_services() {
    for (const std::string& host : kHosts) world.machine(host).kill();
    world.run_for(1s);
  }

  void restart_services() {
    for (const std::string& host : kHosts) world.machine(host).reboot();
  }

  /// The troubles that the services report.
  std::string trouble() {
    std::string all;
    for (risk::Service* service : services) all += service->status().trouble;
    return all;
  }

  /// The rules that they report as interrupted.
  std::string stopped() {
    std::string all;
    for (risk::Service* service : services) all += service->status().stopped_rules;
    return all;
  }

  /// The recorded alerts that pass, as the last service has them.
  std::vector<wire::Alert> alerts(const risk::AlertLog::Filter& filter) {
    std::optional<risk::AlertLog::Alerts> found;
    risk::AlertLog& log = services[2]->alerts();
    world.run_until([&] { return (found = log.after(0, SIZE_MAX, filter)).has_value(); }, 5s);
    std::vector<wire::Alert> copies;
    for (const wire::Alert* alert : found.value()) copies.push_back(*alert);
    return copies;
  }

  /// From now on, no change with a write that passes is made.
  void lose_changes(std::function<bool(const wire::CatalogEntry&)> is_lost) {
    world.network().inspector = [is_lost = std::move(is_lost), others = world.network().inspector](
                                    auto& from, auto& to, wire::Message& message) {
      wire::CatalogMessage inner;
      inner.ParseFromString(message.catalog());
      if (std::ranges::any_of(inner.change().writes(), is_lost)) {
        inner.mutable_change()->add_conditions()->set_revision(1);
        message.set_catalog(inner.SerializeAsString());
      }
      return !others || others(from, to, message);
    };
  }

  std::string holder_of(std::size_t shard) const {
    const wire::CatalogEntry* lease = catalog().find(risk::kShardPrefix + std::to_string(shard));
    return risk::value_in<wire::RuleShard>(lease).holder();
  }

  /// Of shard 0, it is the one that sends the alerts.
  Machine& holder(std::size_t shard = 0) {
    const std::string name = holder_of(shard);
    return world.machine(kHosts.at(name.empty() ? 0 : cluster.rank(cluster.node(name))));
  }

  /// One that sends, or that checks the book's rules or the list's.
  Machine& any_holder() {
    const std::array<std::size_t, 3> shards{0, risk::shard_of("alpha"), risk::shard_of("list")};
    return holder(shards.at(world.random().below(shards.size())));
  }

  void strike(Machine& machine, Duration duration) {
    const std::uint64_t way = world.random().below(4);
    if (way == 0) return machine.pause(duration);
    if (way == 1) return scenario.faults.inject(Fault::kDeaf, machine.host(), duration);
    way == 2 ? machine.kill() : machine.lose_power();
    world.after(duration, [&machine] { machine.reboot(); });
  }

  std::ptrdiff_t count_of(wire::Alert::Kind kind) const {
    return std::ranges::count(seen.recorded, kind, &wire::Alert::kind);
  }

  /// Ends the run, and returns the breaches.
  std::vector<std::string> audit() {
    const Version until = scenario.now();
    failure_rate = 0;
    world.run_for(8s);
    wire::CatalogChange change;
    for (const auto& [name, rule] : seen.rules)
      risk::add_write(change, risk::kRulePrefix + name, nullptr);
    make(change);
    world.run_for(4s);
    risk::Service& reader = *services.at(world.machine(kHosts[2]).is_up() ? 2 : 1);
    EXPECT_TRUE(world.run_until(
        [&] {
          const auto all = reader.alerts().after(0, SIZE_MAX, [](auto&) { return true; });
          for (const wire::Alert* alert : all.value_or(risk::AlertLog::Alerts{}))
            seen.recorded.push_back(reader.alerts().whole(*alert));
          return all.has_value();
        },
        5s));
    desks.finish();
    EXPECT_TRUE(scenario.read_back());
    std::vector<wire::Result> results = scenario.history.logs.back().results;
    std::ranges::copy(desks.seen.read["list"], std::back_inserter(results));
    return audit_alerts(seen, results, until);
  }

  AlertHistory seen;
  /// Takes the posts to an address that starts with "own".
  std::function<risk::Reply(const risk::Post&)> own_destination;
  double failure_rate = 0.4;
  Scenario scenario;
  World& world = scenario.world;
  const Cluster& cluster = scenario.deployment.cluster();
  ListDesks desks;
  Trader* trader = nullptr;
  std::array<risk::Service*, 3> services{};
};

}  // namespace comove::sim
