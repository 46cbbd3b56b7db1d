// How publishers share the rules out, and rules that cover each book.
#include "risk/checking/findings.hpp"
#include "sim/cluster/risk_firm.hpp"

namespace comove::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::Ge;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Le;

TEST(Shares, AreEvenAndMoveLittleAsAPublisherComes) {
  std::vector<std::string> names;
  std::vector<risk::ShardSet> before;
  for (std::size_t size = 1; size <= risk::kShards + 2; ++size) {
    names.push_back(fmt::format("publisher-{}", size));
    std::vector<risk::ShardSet> shares;
    risk::ShardSet all;
    std::size_t kept = 0;
    for (const std::string& name : names) {
      const risk::ShardSet own = shares.emplace_back(risk::share_of(name, names));
      EXPECT_THAT(own.count(), AllOf(Ge(risk::kShards / size), Le(risk::kShards / size + 1)));
      EXPECT_TRUE((all & own).none());
      all |= own;
      if (shares.size() < size) kept += (own & before[shares.size() - 1]).count();
    }
    EXPECT_TRUE(all.all());
    EXPECT_GE(kept, size > 1 ? risk::kShards / 2 : 0) << size;
    before = shares;
  }
}

bool is_lease(const std::string& key) {
  return key.starts_with(risk::kShardPrefix) && !key.starts_with(risk::kFoundPrefix);
}

/// How many shards each holder has.
std::vector<std::size_t> shares_in(const RiskFirm& firm) {
  std::map<std::string, std::size_t> counts;
  for (std::size_t shard = 0; shard < risk::kShards; ++shard) ++counts[firm.holder_of(shard)];
  const auto values = std::views::values(counts);
  return {values.begin(), values.end()};
}

TEST(Shards, AreSharedOutTakenOverAndGivenBackWithNoVersionMissed) {
  RiskFirm firm(1);
  World& world = firm.world;
  world.run_for(8s);
  EXPECT_THAT(shares_in(firm), Each(AllOf(Ge(10), Le(11))));
  const std::size_t shard = risk::shard_of("alpha");
  const std::string first = firm.holder_of(shard);
  Machine& machine = firm.holder(shard);
  machine.kill();
  EXPECT_TRUE(world.run_until([&] { return firm.holder_of(shard) != first; }, 2s));
  world.run_for(4s);
  EXPECT_THAT(shares_in(firm), Each(16));
  machine.reboot();
  world.run_for(8s);
  EXPECT_EQ(firm.holder_of(shard), first);
  EXPECT_THAT(firm.audit(), IsEmpty());
  EXPECT_EQ(firm.count_of(wire::Alert::INTERRUPTED), 0);
}

TEST(Shards, StayWithTheirHoldersThroughAnOutageOfTheLog) {
  RiskFirm firm(1);
  firm.world.run_for(8s);
  int moves = 0;
  firm.world.network().inspector = [&](auto&, auto&, wire::Message& message) {
    wire::CatalogMessage inner;
    inner.ParseFromString(message.catalog());
    for (const wire::CatalogEntry& entry : inner.change().writes()) {
      if (!is_lease(entry.key())) continue;
      const std::size_t shard = std::stoul(entry.key().substr(risk::kShardPrefix.size()));
      moves += risk::value_in<wire::RuleShard>(&entry).holder() != firm.holder_of(shard) ? 1 : 0;
    }
    return true;
  };
  for (const NodeSpec* gateway : firm.cluster.with_role(RoleKind::kGateway)) {
    firm.world.machine(gateway->address.host).pause(3s);
  }
  firm.world.run_for(8s);
  firm.world.network().inspector = nullptr;
  EXPECT_EQ(moves, 0);
}

/// The holder of the book's shard loses it, and goes on as if it had not.
std::vector<std::string> run_with_a_deposed_holder(const RiskFirm::Spoiler& spoil) {
  RiskFirm firm(1, spoil);
  firm.world.run_for(8s);
  const std::string deposed = firm.holder(risk::shard_of("alpha")).host();
  const auto others = firm.world.network().inspector;
  // Its beats are void, and it is not told of others' leases.
  firm.world.network().inspector = [&](auto& from, auto& to, wire::Message& message) {
    wire::CatalogMessage inner;
    if (!inner.ParseFromString(message.catalog())) return true;
    const auto& writes = inner.change().writes();
    if (from == deposed && !writes.empty() && writes[0].key().starts_with(risk::kCheckerPrefix)) {
      inner.mutable_change()->add_conditions()->set_revision(1);
      message.set_catalog(inner.SerializeAsString());
    }
    if (!inner.has_news()) return !others || others(from, to, message);
    for (std::string& bytes : *inner.mutable_news()->mutable_updates()) {
      wire::CatalogUpdate update;
      update.ParseFromString(bytes);
      auto& entries = *update.mutable_entries();
      const auto is_others_lease = [&](const wire::CatalogEntry& entry) {
        const std::string holder = risk::value_in<wire::RuleShard>(&entry).holder();
        return to == deposed && is_lease(entry.key()) &&
               kHosts.at(firm.cluster.rank(firm.cluster.node(holder))) != deposed;
      };
      entries.erase(std::remove_if(entries.begin(), entries.end(), is_others_lease), entries.end());
      bytes = update.SerializeAsString();
    }
    message.set_catalog(inner.SerializeAsString());
    return true;
  };
  firm.world.run_for(12s);
  firm.world.network().inspector = others;
  firm.world.machine(deposed).kill();
  firm.world.machine(deposed).reboot();
  firm.world.run_for(3s);
  return firm.audit();
}

TEST(Shards, RecordNothingOfADeposedHolder) {
  EXPECT_THAT(run_with_a_deposed_holder({}), IsEmpty());
}

TEST(ShardSabotage, ADeposedHolderThatRecordsIsCaught) {
  const auto unfence = [](wire::CatalogChange& change) {
    auto& conditions = *change.mutable_conditions();
    const auto is_of_lease = [](const auto& it) { return is_lease(it.key()); };
    conditions.erase(std::remove_if(conditions.begin(), conditions.end(), is_of_lease),
                     conditions.end());
  };
  EXPECT_THAT(run_with_a_deposed_holder(unfence), Contains(HasSubstr("twice")));
}

TEST(Shards, WaitForTheBooksThatANewHolderIsSlowToRead) {
  constexpr int kBooks = 2000;
  RiskFirm firm(1);
  risk::Values values;
  for (std::size_t at = 0; at < kInstruments; ++at) values[fmt::format("S{}", at)] = 1;
  wire::Rule rule;
  rule.set_owner("anyone");
  rule.set_grant(users::grant_of({.name = "anyone"}));
  rule.set_view("default");
  // Few such names fit in one query.
  wire::CatalogChange change;
  for (int number = 0; number < kBooks; ++number) {
    const std::string id = fmt::format("{:0200}", number);
    const users::Thing thing{users::Thing::Kind::kBook, "anyone"};
    change.MergeFrom(risk::draft_revision(id, thing, nullptr, nullptr, values, {}).change);
    if (number % 100 == 99) firm.make(std::exchange(change, {}));
  }
  firm.stop_services();
  firm.write(risk::kRulePrefix + "all", &rule);
  firm.world.network().conditions.extra_delay[kHosts[2]] = 200ms;
  firm.world.machine(kHosts[2]).reboot();
  firm.world.run_for(30s);
  const auto alerts = firm.services[2]->alerts().after(
      0, SIZE_MAX, [](const wire::Alert& alert) { return alert.rule() == "all"; });
  std::map<std::string, std::int64_t> first_versions;
  for (const wire::Alert* alert : alerts.value()) {
    ASSERT_EQ(alert->kind(), wire::Alert::SHARE) << alert->reason();
    first_versions.try_emplace(alert->book(), alert->version());
  }
  first_versions.erase("alpha");
  ASSERT_EQ(first_versions.size(), kBooks);
  EXPECT_THAT(first_versions, Each(testing::Pair(testing::_, first_versions.begin()->second)));
}

TEST(RulesOnEachBook, BeyondTheRoomOfAShardAreInterruptedUntilThereIsSome) {
  RiskFirm firm(1);
  firm.world.run_for(1s);
  Env* env = nullptr;
  firm.world.machine("checker").boot([&](Env& own) {
    env = &own;
    return std::make_shared<int>();
  });
  firm.world.run_for(1s);
  risk::Rules rules;
  risk::ShardRules listed(*env, firm.catalog(), rules, firm.services[0]->books());
  const std::size_t shard = risk::shard_of("alpha");
  listed.list(risk::ShardSet{}.set(shard), {});
  wire::CatalogEntry entry = *firm.catalog().find(risk::kRulePrefix + "0");
  auto terms = risk::value_in<wire::Rule>(&entry);
  terms.clear_book();
  entry.set_value(terms.SerializeAsString());
  const auto write = [&](std::size_t number, const wire::CatalogEntry* value) {
    rules.take(risk::kRulePrefix + std::to_string(number), value, {});
    listed.take(std::to_string(number));
  };
  const auto surplus = [&] {
    return std::ranges::count_if(listed.of(shard).at("default") | std::views::values,
                                 &risk::Rule::is_surplus);
  };
  for (std::size_t at = 0; at < risk::ShardRules::kMostPartsInShard + 2; ++at) write(at, &entry);
  EXPECT_EQ(surplus(), 2);
  for (std::size_t at = 0; at < 3; ++at) write(at, nullptr);
  listed.review({}, {});
  EXPECT_EQ(surplus(), 0);
  firm.world.machine("checker").kill();
}

TEST(RulesOnEachBook, FireOnceForEachThatIsSharedWhoeverChecksIt) {
  RiskFirm firm(1);
  const auto put = [&](const std::string& id, const std::vector<std::string>& shares) {
    risk::Values values;
    for (std::size_t at = 0; at < kInstruments; ++at) values[fmt::format("S{}", at)] = 1;
    const users::Thing thing{users::Thing::Kind::kBook, "user:ann", shares};
    firm.make(risk::draft_revision(id, thing, nullptr, nullptr, values, {}).change);
  };
  std::set<std::string> expected{"late"};
  for (int number = 0; number < 12; ++number) {
    const std::string id = fmt::format("desk-{}", number);
    number % 4 == 0 ? put(id, {}) : put(id, {"user:bob"});
    if (number % 4 != 0) expected.insert(id);
  }
  wire::Rule rule;
  rule.set_owner("user:bob");
  users::Caller bob{.name = "user:bob",
                    .rights = {users::Right::kRead},
                    .session = "his",
                    .until = firm.world.true_time() + 1h};
  users::date_session(bob, firm.catalog());
  rule.set_grant(risk::grant_for_rules(bob));
  rule.set_view("default");
  firm.write(risk::kRulePrefix + "all", &rule);
  firm.world.run_for(8s);
  put("late", {"user:bob"});
  firm.world.run_for(3s);
  firm.world.machine(kHosts[0]).kill();
  firm.world.run_for(5s);

  std::set<std::string> fired;
  std::set<std::pair<std::string, std::uint64_t>> breaches;
  const auto alerts = firm.services[2]->alerts().after(
      0, SIZE_MAX, [](const wire::Alert& alert) { return alert.owner() == "user:bob"; });
  for (const wire::Alert* alert : alerts.value()) {
    fired.insert(alert->book());
    EXPECT_TRUE(breaches.emplace(alert->book(), alert->group()).second) << alert->book();
    EXPECT_EQ(alert->rule(), "all");
    EXPECT_TRUE(risk::lasts(*alert, firm.catalog()));
  }
  EXPECT_EQ(fired, expected);

  const auto states = [&] {
    return std::ranges::distance(firm.catalog().starting_with(risk::kRuleStatePrefix + "all"));
  };
  firm.write(risk::kBookPrefix + "late", nullptr);
  EXPECT_TRUE(firm.world.run_until([&] { return states() == std::ssize(expected) - 1; }, 13s));
  firm.write(risk::kRulePrefix + "all", nullptr);
  EXPECT_TRUE(firm.world.run_until([&] { return states() == 0; }, 13s));
}

}  // namespace
}  // namespace comove::sim
