// Books and rules, from a trader's changes to the destinations that take the alerts.
#include "risk/checking/findings.hpp"
#include "sim/cluster/risk_firm.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class AlertsAmidFaults : public Seeded {};
class AlertsAsHoldersFail : public Seeded {};

TEST_P(AlertsAmidFaults, AreNeverLostInventedOrRepeated) {
  RiskFirm firm(GetParam());
  World& world = firm.world;
  while (world.elapsed() < 55s) {
    world.run_for(world.between(0s, 4s));
    firm.scenario.faults.inject_any();
    if (world.random().chance(0.4)) firm.strike(firm.any_holder(), world.between(0s, 7s));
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
    firm.strike(firm.any_holder(), world.between(0s, 7s));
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

TEST(Alerts, OfSeveralPublishersAreNumberedByOneSoThatNoneConflict) {
  RiskFirm firm(1);
  firm.world.run_for(8s);
  std::set<std::string> finders;
  std::set<std::string> recorders;
  firm.world.network().inspector = [&](auto& from, auto&, wire::Message& message) {
    wire::CatalogMessage inner;
    if (!from.starts_with("risk") || !inner.ParseFromString(message.catalog())) return true;
    for (const wire::CatalogEntry& entry : inner.change().writes()) {
      if (entry.key() == risk::kAlertingKey) recorders.emplace(from);
      if (entry.key().starts_with(risk::kFoundPrefix) && !entry.removed()) finders.emplace(from);
    }
    return true;
  };
  firm.world.run_for(40s);
  firm.world.network().inspector = nullptr;
  EXPECT_THAT(recorders, testing::ElementsAre(firm.holder().host()));
  EXPECT_THAT(finders, Not(IsEmpty()));
  EXPECT_THAT(firm.audit(), IsEmpty());
  EXPECT_EQ(risk::found_bytes(firm.catalog()), 0);
}

/// Leaves so many entries of 1,000 alerts, whose versions count up from 1, while no service runs.
void leave_found(RiskFirm& firm, int entries) {
  firm.stop_services();
  wire::Alert alert;
  alert.set_owner("finder");
  alert.set_rule("crash");
  for (; entries > 0; --entries) {
    risk::Findings findings;
    for (int left = 1000; left > 0; --left) {
      alert.set_version(alert.version() + 1);
      alert.set_members(std::string(1000, 'A') + std::to_string(alert.version() / 5));
      findings.add(alert);
    }
    wire::CatalogChange change;
    findings.leave(std::to_string(entries), change);
    firm.make(change);
  }
}

std::vector<wire::Alert> recorded_for_finder(RiskFirm& firm) {
  EXPECT_THAT(firm.audit(), IsEmpty());
  std::erase_if(firm.seen.recorded, [](const auto& alert) { return alert.owner() != "finder"; });
  return firm.seen.recorded;
}

TEST(Alerts, ThatWereFoundInAFloodAreRecordedOnceAndInOrderThoughTheirSenderDies) {
  RiskFirm firm(1);
  firm.world.run_for(3s);
  leave_found(firm, 20);
  const std::size_t all = risk::found_bytes(firm.catalog());
  firm.restart_services();
  // Others may hear of several changes at once, so this goes by the sender's own copy.
  std::size_t left = all;
  std::size_t sender = 0;
  const auto has_begun = [&] {
    for (sender = 0; sender < kHosts.size(); ++sender) {
      risk::Service& service = *firm.services.at(sender);
      left = risk::found_bytes(service.catalog().copy());
      const auto lease = service.catalog().copy().find(risk::kShardPrefix + "0");
      const std::string& name = firm.cluster.with_role(RoleKind::kPublisher)[sender]->name;
      if (left < all && risk::value_in<wire::RuleShard>(lease).holder() == name) return true;
    }
    return false;
  };
  firm.world.run_for(1ms);
  ASSERT_TRUE(firm.world.run_until(has_begun, 10s));
  ASSERT_GT(left, all / 2);
  firm.world.machine(kHosts.at(sender)).kill();
  const std::vector<wire::Alert> alerts = recorded_for_finder(firm);
  ASSERT_EQ(alerts.size(), 20'000);
  for (std::int64_t version = 0; const wire::Alert& alert : alerts) {
    ASSERT_EQ(alert.version(), ++version);
    ASSERT_EQ(alert.members(), std::string(1000, 'A') + std::to_string(version / 5));
  }
}

TEST(Alerts, ThatALostLogMayHaveSentAreToldAsAnInterruption) {
  RiskFirm firm(1);
  firm.world.run_for(3s);
  leave_found(firm, 1);
  const wire::Alerting nothing;
  firm.write(std::string{Catalog::kRestoredKey}, &nothing);
  firm.restart_services();
  const std::vector<wire::Alert> alerts = recorded_for_finder(firm);
  ASSERT_EQ(alerts.size(), 2);
  EXPECT_EQ(alerts[0].reason(), "restored");
  EXPECT_EQ(alerts[0].version(), 1);
  EXPECT_EQ(alerts[1].kind(), wire::Alert::ENDED);
}

wire::Alert to_dead(const std::string& rule) {
  wire::Alert alert;
  alert.set_rule(rule);
  alert.set_owner(rule);
  alert.add_to("dead");
  return alert;
}

TEST(Alerts, OfARuleThatFloodsADeadDestinationPauseUntilThatIsMended) {
  RiskFirm firm(1);
  firm.world.run_for(3s);
  firm.flood(to_dead("0"), 1, risk::kMostUndelivered + 1);
  firm.world.run_for(10s);
  std::vector<std::string>& taken = firm.seen.taken["sound"];
  EXPECT_THAT(taken, Contains(HasSubstr("too many undelivered")).Times(1));
  EXPECT_THAT(firm.trouble(), HasSubstr("1 rules are stopped"));

  taken.clear();
  firm.write(risk::kDestinationPrefix + "dead", nullptr);
  firm.world.run_for(10s);
  EXPECT_THAT(taken, Contains(HasSubstr("checked again")).Times(1));
  EXPECT_EQ(firm.trouble(), "");
}

TEST(Alerts, OfAFloodingRuleGoOnWithoutItsDestinationAndThoseOfOtherOwnersNeverStop) {
  RiskFirm firm(1);
  firm.world.run_for(3s);
  wire::Alert others = to_dead("1");
  firm.flood(others, 1, 2 * risk::kMostUndeliveredOfOne);
  firm.flood(to_dead("0"), 1, risk::kMostUndelivered);
  firm.world.run_for(10s);
  const auto fault_of = [&](const std::string& id) {
    const wire::CatalogEntry& rule = *firm.catalog().find(risk::kRulePrefix + id);
    return risk::state_of(firm.catalog(), id, rule.revision()).reason();
  };
  EXPECT_EQ(fault_of("0"), "too many undelivered");
  EXPECT_EQ(fault_of("1"), "");

  auto rule = risk::value_in<wire::Rule>(firm.catalog().find(risk::kRulePrefix + "0"));
  rule.mutable_to()->RemoveLast();
  firm.seen.taken["sound"].clear();
  firm.write(risk::kRulePrefix + "0", &rule);
  firm.world.run_for(3s);
  EXPECT_THAT(firm.seen.taken["sound"],
              Contains(HasSubstr(R"("rule":"0","owner":"0","kind":"share")")));
  EXPECT_THAT(firm.seen.taken["sound"], Not(Contains(HasSubstr("undelivered"))));
}

TEST(Alerts, OfManyRulesThatFloodADeadDestinationTogetherPauseToo) {
  RiskFirm firm(1);
  firm.world.run_for(3s);
  wire::Alert alert = to_dead("0");
  alert.set_rule("x");
  firm.flood(alert, 1, risk::kMostUndelivered + 1);
  firm.world.run_for(10s);
  EXPECT_EQ(firm.stopped(), "1 (too many undelivered)");
}

TEST(Alerts, OfOneResultThatPassAChangeAreRecordedOnceThoughTheirHolderDies) {
  RiskFirm firm(1);
  firm.world.run_for(6s);
  wire::Rule rule = firm.seen.rules.at("3").terms;
  rule.set_when(wire::Rule::CROWD);
  rule.set_size(2);
  rule.set_book("alpha");
  wire::CatalogChange both;
  risk::add_write(both, risk::kRulePrefix + "small", &rule);
  // Each alert has these bytes, as it would the long names of a large group.
  rule.add_to(std::string(Catalog::kMaxChangeBytes / 8, 'x'));
  // The first holder gets no further than the first piece.
  firm.lose_changes([](const wire::CatalogEntry& entry) {
    return entry.key() == risk::kRuleStatePrefix + "large" &&
           risk::value_in<wire::RuleState>(&entry).begun_alerts() != 1;
  });
  risk::add_write(both, risk::kRulePrefix + "large", &rule);
  firm.make(both);
  const auto begun = [&] {
    return risk::value_in<wire::RuleState>(firm.catalog().find(risk::kRuleStatePrefix + "large"))
        .begun();
  };
  ASSERT_TRUE(firm.world.run_until([&] { return begun() != 0; }, 5s));
  const std::int64_t version = begun();
  Machine& holder = firm.holder(risk::shard_of("alpha"));
  holder.kill();
  firm.world.run_for(100ms);
  firm.world.network().inspector = nullptr;
  firm.world.run_for(3s);
  holder.reboot();
  firm.world.run_for(3s);
  const auto groups_of = [&](const std::string& name) {
    std::multiset<std::uint64_t> groups;
    for (const wire::Alert& alert : firm.alerts([&](auto& it) { return it.rule() == name; })) {
      if (alert.version() <= version) groups.insert(alert.group());
    }
    return groups;
  };
  EXPECT_GT(groups_of("large").size(), 2);
  EXPECT_EQ(groups_of("large"), groups_of("small"));
}

TEST(Alerts, OfOneOwnerOutlastAnothersFlood) {
  RiskFirm firm(1);
  firm.world.run_for(3s);
  wire::Alert alert;
  alert.set_owner("quiet");
  firm.flood(alert, 1, 3);
  alert.set_owner("noisy");
  firm.flood(alert, 2 * risk::AlertLog::kMostPages, 1);
  firm.world.run_for(10s);
  risk::Service& reader = *firm.services[2];
  const auto inbox = [&](const std::string& owner) {
    const std::uint64_t after = reader.alerts().dropped_through(owner, reader.alerting()).value();
    const auto is_own = [&](const wire::Alert& each) { return each.owner() == owner; };
    return reader.alerts().after(after, SIZE_MAX, is_own).value().size();
  };
  EXPECT_EQ(inbox("quiet"), 3);
  const std::uint64_t dropped = reader.alerts().dropped_through("quiet", reader.alerting()).value();
  EXPECT_EQ(dropped % (24h / 1us), 0) << "it tells nothing of the others' alerts";
  EXPECT_THAT(inbox("noisy"), testing::AllOf(testing::Gt(1000), testing::Lt(1100)));
}

TEST(Alerts, AreCheckedByAFourthPublisherAlone) {
  RiskFirm firm(1);
  firm.world.run_for(3s);
  Cluster larger = firm.cluster;
  larger.nodes.push_back(*firm.cluster.with_role(RoleKind::kPublisher).back());
  larger.nodes.back().name = "publisher-4";
  firm.world.machine("risk-4").boot([&](Env& env) {
    return std::make_shared<risk::Service>(
        env, larger, larger.nodes.back(), risk::Aliases{}, [] {},
        [](const auto&, const auto&) { return risk::Reply{}; });
  });
  firm.world.run_for(3s);
  firm.stop_services();
  firm.world.run_for(2s);
  for (std::size_t shard = 0; shard < risk::kShards; ++shard) {
    EXPECT_EQ(firm.holder_of(shard), "publisher-4");
  }
  firm.world.machine("risk-4").kill();
}

TEST(Alerts, ThatNobodyCanRecordAreATroubleOfEveryPublisher) {
  RiskFirm firm(1);
  firm.world.run_for(3s);
  EXPECT_EQ(firm.trouble(), "");
  firm.world.network().inspector = [](auto&, auto&, wire::Message& message) {
    wire::CatalogMessage inner;
    return !inner.ParseFromString(message.catalog()) || !inner.has_change();
  };
  firm.world.run_for(risk::Alerter::kAbandoned + 1s);
  for (risk::Service* service : firm.services) {
    EXPECT_EQ(service->status().trouble, "no publisher is checking the rules");
  }
  firm.world.network().inspector = nullptr;
  firm.world.run_for(8s);
  EXPECT_EQ(firm.trouble(), "");
}

TEST(Alerts, AreDatedByTheClustersClock) {
  RiskFirm firm(1);
  for (const std::string& host : kHosts) firm.world.machine(host).conditions.clock_error = 24h;
  EXPECT_THAT(firm.audit(), IsEmpty());
  ASSERT_FALSE(firm.seen.recorded.empty());
  EXPECT_LT(firm.seen.recorded.back().id(), firm.world.true_time().time_since_epoch() / 1us);
}

/// The breaches of a run in which the holder is killed, and changes lose the writes under `prefix`.
std::vector<std::string> run_without(const std::string& prefix) {
  RiskFirm firm(1, [prefix](wire::CatalogChange& change) {
    for (wire::CatalogEntry& entry : *change.mutable_writes()) {
      if (entry.key().starts_with(prefix)) entry.set_removed(true);
    }
  });
  firm.world.run_for(5s);
  firm.holder(risk::shard_of("alpha")).kill();
  firm.world.run_for(6s);
  return firm.audit();
}

TEST(AlertSabotage, ASuccessorThatForgetsWhatHasFiredIsCaught) {
  EXPECT_THAT(run_without(risk::kRuleStatePrefix), Contains(HasSubstr("twice")));
}

TEST(AlertSabotage, ARuleThatFiresWithNoAlertRecordedIsCaught) {
  EXPECT_THAT(run_without(risk::kAlertPrefix), Contains(HasSubstr("lost")));
}

TEST(AlertSabotage, AlertsThatAreNotLeftForTheSenderAreCaught) {
  EXPECT_THAT(run_without(risk::kFoundPrefix), Contains(HasSubstr("lost")));
}

/// The breaches of a run whose ends are edited so.
std::vector<std::string> run_with_ends(const std::function<void(wire::Alert&)>& edit) {
  RiskFirm firm(1, [&](wire::CatalogChange& change) {
    edit_alerts(change, [&](wire::Alert& alert) {
      if (alert.kind() == wire::Alert::ENDED) edit(alert);
    });
  });
  firm.world.run_for(45s);
  return firm.audit();
}

TEST(AlertSabotage, AnEndThatIsNotRecordedIsCaught) {
  EXPECT_THAT(run_with_ends([](wire::Alert& end) { end.set_rule("another"); }),
              Contains(HasSubstr("its end was lost")));
}

TEST(AlertSabotage, AnEndWhileTheBreachLastsIsCaught) {
  EXPECT_THAT(run_with_ends([](wire::Alert& end) { end.set_version(end.since()); }),
              Contains(HasSubstr("its end is false")));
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
