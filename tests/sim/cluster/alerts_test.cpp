// Books and rules, from a trader's changes to the destinations that take the alerts.
#include <boost/json/parse.hpp>

#include "risk/service.hpp"
#include "screen/json.hpp"
#include "sim/cluster/alert_audit.hpp"
#include "sim/cluster/harness.hpp"
#include "sim/cluster/list_desks.hpp"
#include "users/entries.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

const std::array<std::string, 3> kHosts{"risk-1", "risk-2", "risk-3"};

/// Trades in one book several times a second, and notes each revision and rule that is made.
class Trader {
 public:
  Trader(Env& env, const Cluster& cluster, Random& random, AlertHistory& seen)
      : catalog(env, cluster, "trader", {""}, std::bind_front(&Trader::take, this)),
        random_(random),
        seen_(seen),
        timer_(env.every(300ms, [this] { trade(); })) {}

  CatalogClient catalog;

 private:
  void take(const std::vector<std::string>& keys) {
    EXPECT_GE(catalog.copy().revision(), revision_);
    revision_ = catalog.copy().revision();
    for (const std::string& key : keys) {
      const wire::CatalogEntry* entry = catalog.copy().find(key);
      if (key.starts_with(risk::kRulePrefix) && entry != nullptr) {
        const risk::Rule rule(*entry, {});
        seen_.rules[key.substr(risk::kRulePrefix.size())] = {rule.terms, count(rule.after)};
      } else if (key.starts_with(risk::kBookPrefix)) {
        const auto& [base, values] = drafts_.at(entry->value());
        present_.emplace(std::make_shared<risk::BookHead>(*entry), base, risk::Aliases{});
        values_ = seen_.book[entry->sealed()] = values;
      }
    }
  }

  void trade() {
    if (busy_ || !catalog.has_copy()) return;
    // A new symbol each time makes the changes fold into a new attachment now and then.
    risk::Values changes{{fmt::format("NEW{}", drafts_.size()), 1}};
    for (int trade = 0; trade < 3; ++trade) {
      changes[fmt::format("S{}", random_.below(kInstruments))] =
          random_.chance(0.4) ? 0 : static_cast<double>(random_.below(2000)) - 1000;
    }
    const risk::Revision* kept = present_ ? &*present_ : nullptr;
    const risk::Draft draft =
        risk::draft_revision("alpha", {}, kept ? kept->head.get() : nullptr, kept, changes, {});
    changes.insert(values_.begin(), values_.end());
    std::erase_if(changes, [](const auto& each) { return each.second == 0; });
    drafts_[draft.revision->head->entry.value()] = {draft.revision->base, changes};
    busy_ = catalog.change(draft.change, [this](const auto&) { busy_.reset(); });
  }

  Random& random_;
  AlertHistory& seen_;
  std::map<std::string, std::pair<risk::BasePtr, risk::Values>> drafts_;
  std::optional<risk::Revision> present_;
  risk::Values values_;
  std::uint64_t revision_ = 0;
  Handle busy_;
  Handle timer_;
};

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
    const auto take = [this](const risk::Post& post, const std::stop_token&) -> std::string {
      if (post.url == "dead" || (post.url == "flaky" && world.random().chance(failure_rate)))
        return "down";
      const boost::json::value body = boost::json::parse(post.body);
      for (const auto& alert : body.at("alerts").as_array()) {
        seen.taken[post.url].push_back(screen::compact(alert));
      }
      return post.url == "flaky" && world.random().chance(failure_rate) ? "no answer" : "";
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
    seen.taken = {{"sound", {}}, {"flaky", {}}};
    for (int number = 0; number < 60; ++number) {
      // Only the first view's window is long enough for moves.
      const bool is_share = number % 6 != 3;
      rule.set_view(std::array{"default", "neutral", "list"}.at(number % 3));
      rule.set_is_of_list(rule.view() == "list");
      rule.set_when(is_share ? wire::Rule::SHARE : wire::Rule::MOVE);
      rule.set_book(is_share ? "alpha" : "");
      rule.set_above(number * (is_share ? 0.0113 : 0.053));
      risk::add_write(change, fmt::format("{}{}", risk::kRulePrefix, number), &rule);
    }
    make(change);
  }

  Machine& holder() {
    const std::string name =
        risk::value_in<wire::Alerting>(trader->catalog.copy().find(risk::kAlertingKey)).holder();
    return world.machine(kHosts.at(name.empty() ? 0 : cluster.rank(cluster.node(name))));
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
            seen.recorded.push_back(*alert);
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
  double failure_rate = 0.4;
  Scenario scenario;
  World& world = scenario.world;
  const Cluster& cluster = scenario.deployment.cluster();
  ListDesks desks;
  Trader* trader = nullptr;
  std::array<risk::Service*, 3> services{};
};

class AlertsAmidFaults : public Seeded {};
class AlertsAsHoldersFail : public Seeded {};

TEST_P(AlertsAmidFaults, AreNeverLostInventedOrRepeated) {
  RiskFirm firm(GetParam());
  World& world = firm.world;
  while (world.elapsed() < 55s) {
    world.run_for(world.between(0s, 4s));
    firm.scenario.faults.inject_any();
    if (world.random().chance(0.4)) firm.strike(firm.holder(), world.between(0s, 7s));
  }
  world.run_for(7s);
  ASSERT_TRUE(firm.scenario.settle(30s)) << firm.scenario.describe();
  EXPECT_THAT(firm.audit(), IsEmpty()) << firm.scenario.faults.diary();
  EXPECT_EQ(firm.count_of(wire::Alert::INTERRUPTED), firm.count_of(wire::Alert::RESUMED));
  EXPECT_GT(firm.count_of(wire::Alert::SHARE), 0);
}

TEST_P(AlertsAsHoldersFail, MissNoVersion) {
  RiskFirm firm(GetParam());
  World& world = firm.world;
  for (int round = 0; round < 5; ++round) {
    // Often just as a result's alerts are being recorded.
    world.run_for(2s - world.elapsed() % 1s + world.between(0s, 80ms));
    firm.strike(firm.holder(), world.between(0s, 7s));
    world.run_for(8s);
  }
  EXPECT_THAT(firm.audit(), IsEmpty());
  EXPECT_EQ(firm.count_of(wire::Alert::INTERRUPTED), 0);
  EXPECT_GT(std::ssize(firm.seen.recorded), risk::AlertLog::kPageAlerts);
}

INSTANTIATE_TEST_SUITE_P(Seed, AlertsAmidFaults, seeds(4), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, AlertsAsHoldersFail, seeds(3), testing::PrintToStringParamName());

TEST(Alerts, TellEachOwnerOnceOfAStaleViewAndNameADeadDestination) {
  RiskFirm firm(1);
  firm.failure_rate = 0;
  firm.world.run_for(3s);
  for (const char* judge : {"judge-1", "judge-2"})
    firm.scenario.faults.inject(Fault::kKill, judge, 10s);
  firm.world.run_for(6s);
  EXPECT_THAT(firm.seen.taken["sound"], Contains(HasSubstr(R"("reason":"stale")")).Times(60));
  std::string status;
  for (risk::Service* service : firm.services) status += service->status().text;
  EXPECT_THAT(status, HasSubstr("alerts to dead: down"));
  firm.world.run_for(10s);
  EXPECT_THAT(firm.audit(), IsEmpty());
  EXPECT_EQ(firm.count_of(wire::Alert::RESUMED), 60);
}

TEST(Alerts, OfARuleThatFloodsADeadDestinationPauseUntilThatIsMended) {
  RiskFirm firm(1);
  firm.world.run_for(3s);
  for (const std::string& host : kHosts) firm.world.machine(host).kill();
  firm.world.run_for(1s);
  auto alerting =
      risk::value_in<wire::Alerting>(firm.trader->catalog.copy().find(risk::kAlertingKey));
  wire::AlertPage flood;
  while (std::cmp_less_equal(flood.alerts_size(), risk::kMostUndelivered)) {
    wire::Alert& alert = *flood.add_alerts();
    alert.set_id(alerting.last_id() + flood.alerts_size());
    alert.set_rule("0");
    alert.add_to("dead");
  }
  wire::CatalogChange change;
  const std::string key = fmt::format("{}{:020}", risk::kAlertPrefix, flood.alerts(0).id());
  wire::CatalogEntry& page = risk::add_write(change, key, &flood);
  page.mutable_attachment()->swap(*page.mutable_value());
  alerting.set_last_id(flood.alerts().rbegin()->id());
  risk::add_write(change, risk::kAlertingKey, &alerting);
  firm.make(change);
  for (const std::string& host : kHosts) firm.world.machine(host).reboot();
  firm.world.run_for(10s);
  std::vector<std::string>& taken = firm.seen.taken["sound"];
  EXPECT_THAT(taken, Contains(HasSubstr("too many undelivered")).Times(1));

  taken.clear();
  change.Clear();
  risk::add_write(change, risk::kDestinationPrefix + "dead", nullptr);
  firm.make(change);
  firm.world.run_for(10s);
  EXPECT_THAT(taken, Contains(HasSubstr("checked again")).Times(1));
}

TEST(Alerts, AreDatedByTheClustersClock) {
  RiskFirm firm(1);
  for (const std::string& host : kHosts) firm.world.machine(host).conditions.clock_error = 24h;
  EXPECT_THAT(firm.audit(), IsEmpty());
  ASSERT_FALSE(firm.seen.recorded.empty());
  EXPECT_LT(firm.seen.recorded.back().id(), firm.world.true_time().time_since_epoch() / 1us);
}

// A new holder's first result takes seconds, and it is deposed unless it beats meanwhile.
TEST(Alerts, AreTheSameIfCheckingPausesAfterEveryRule) {
  RiskFirm firm(1);
  firm.world.run_for(10s);
  Env* env = nullptr;
  risk::LiveMarket* market = nullptr;
  firm.world.machine("checker").boot([&](Env& own) {
    const auto made = std::make_shared<risk::LiveMarket>(own, firm.cluster, "checker", true,
                                                         risk::LiveMarket::Handlers{[] {}, [] {}});
    env = &own;
    market = made.get();
    return made;
  });
  firm.world.run_for(3s);
  const Catalog& catalog = firm.trader->catalog.copy();
  risk::Rules rules;
  for (const auto& [key, entry] : catalog.starting_with(risk::kRulePrefix)) {
    if (risk::Rule(entry, {}).terms.when() == wire::Rule::MOVE) rules.take(key, &entry, {});
  }
  int pauses = 0;
  const auto outcomes = [&](Duration slice) {
    risk::Evaluation evaluation(*env, {catalog, rules, firm.services[0]->books(), *market}, 1s, {});
    while (!evaluation.advance(Version::max(), slice)) ++pauses;
    std::vector<std::string> found;
    for (const auto& [rule, state, alerts] : evaluation.outcomes()) {
      found.push_back(fmt::format("{} {} {}", rule, alerts.size(), state.SerializeAsString()));
    }
    return found;
  };
  const std::vector<std::string> whole = outcomes(1s);
  EXPECT_FALSE(whole.empty());
  EXPECT_EQ(outcomes(0s), whole);
  EXPECT_GE(pauses, 10 * 10) << "ten rules have had over ten results";
  firm.world.machine("checker").kill();
}

TEST(Books, ARestartedPublisherFindsTheRevisionOfEveryVersion) {
  RiskFirm firm(1);
  firm.world.run_for(30s);
  firm.world.machine(kHosts[0]).kill();
  firm.world.machine(kHosts[0]).reboot();
  firm.world.run_for(2s);
  risk::Books& books = firm.services[0]->books();
  for (Version version = firm.scenario.now() - 1s; version >= World::kStart; version -= 1s) {
    risk::RevisionPtr found;
    ASSERT_TRUE(firm.world.run_until(
        [&] { return (found = books.at(books.heads().at("alpha"), version).revision) != nullptr; },
        1s));
    risk::Values values;
    for (const risk::Position& each : found->positions) values.emplace(each.symbol, each.value);
    EXPECT_EQ(values, firm.seen.book_at(count(version))) << count(version);
  }
}

/// The breaches of a run in which the holder is killed, and changes lose the writes under `prefix`.
std::vector<std::string> run_without(const std::string& prefix) {
  RiskFirm firm(1, [prefix](wire::CatalogChange& change) {
    for (wire::CatalogEntry& entry : *change.mutable_writes()) {
      if (entry.key().starts_with(prefix)) entry.set_removed(true);
    }
  });
  firm.world.run_for(5s);
  firm.holder().kill();
  firm.world.run_for(6s);
  return firm.audit();
}

TEST(AlertSabotage, ASuccessorThatForgetsWhatHasFiredIsCaught) {
  EXPECT_THAT(run_without(risk::kRuleStatePrefix), Contains(HasSubstr("twice")));
}

TEST(AlertSabotage, ARuleThatFiresWithNoAlertRecordedIsCaught) {
  EXPECT_THAT(run_without(risk::kAlertPrefix), Contains(HasSubstr("lost")));
}

TEST(AlertSabotage, ADeliveryThatIsNotedBeforeItIsMadeIsCaught) {
  RiskFirm firm(1, [](wire::CatalogChange& change) {
    wire::CatalogEntry& last = *change.mutable_writes()->rbegin();
    if (last.key() != risk::kAlertingKey) return;
    auto alerting = risk::value_in<wire::Alerting>(&last);
    for (auto& delivery : *alerting.mutable_deliveries()) delivery.set_through(alerting.last_id());
    last.set_value(alerting.SerializeAsString());
  });
  firm.failure_rate = 1;
  firm.world.run_for(5s);
  EXPECT_THAT(firm.audit(), Contains("flaky was never sent some"));
}

}  // namespace
}  // namespace comove::sim
