// One outage is one notice to each owner, whoever records it, and a usual close is none.
#include "risk/checking/findings.hpp"
#include "sim/cluster/risk_firm.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Words = std::vector<std::string>;

/// Ann has two thirds of the rules, on all three views, and Bob the rest.
struct TwoOwners : RiskFirm {
  explicit TwoOwners(std::uint64_t seed, const Spoiler& spoil = {}) : RiskFirm(seed, spoil) {
    failure_rate = 0;
    wire::CatalogChange change;
    for (auto [name, rule] : seen.rules) {
      rule.terms.set_owner(std::stoi(name) < 40 ? "ann" : "bob");
      risk::add_write(change, risk::kRulePrefix + name, &rule.terms);
    }
    make(change);
    world.run_for(3s);
  }

  void stop_judges(Duration time) {
    for (const char* judge : {"judge-1", "judge-2"}) {
      scenario.faults.inject(Fault::kKill, judge, time);
    }
  }

  /// What the owner has been told, as the destination has taken it.
  Words notices(const std::string& owner) {
    std::map<std::uint64_t, std::string> by_id;
    for (const std::string& text : seen.taken["sound"]) {
      const boost::json::object alert = boost::json::parse(text).as_object();
      if (alert.at("owner").as_string() != owner || alert.contains("group")) continue;
      const char* const field = alert.contains("reason") ? "reason" : "kind";
      by_id[alert.at("id").to_number<std::uint64_t>()] = alert.at(field).as_string().c_str();
    }
    const auto words = std::views::values(by_id);
    return {words.begin(), words.end()};
  }
};

class AnOutage : public Seeded {};

TEST_P(AnOutage, IsOneNoticeToEachOwnerWhilePublishersFail) {
  TwoOwners firm(GetParam());
  World& world = firm.world;
  firm.stop_judges(20s);
  // Often just as the interruptions are recorded, or told.
  world.run_for(world.between(3s, 6s));
  firm.strike(firm.holder(), world.between(0s, 5s));
  world.run_for(12s);
  for (const char* owner : {"ann", "bob"}) EXPECT_THAT(firm.notices(owner), ElementsAre("stale"));
  world.run_for(world.between(6s, 10s));
  firm.strike(firm.holder(), world.between(0s, 5s));
  world.run_for(15s);
  for (const char* owner : {"ann", "bob"}) {
    EXPECT_THAT(firm.notices(owner), ElementsAre("stale", "resumed"));
  }
  EXPECT_TRUE(firm.catalog().starting_with(risk::kOutagePrefix).empty());
  EXPECT_THAT(firm.audit(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, AnOutage, seeds(3), testing::PrintToStringParamName());

TEST(ASkip, ThatShardsTellOfInTurnIsOneNotice) {
  TwoOwners firm(1);
  wire::Alert part;
  part.set_kind(wire::Alert::INTERRUPTED);
  part.set_rule("every");
  part.set_owner("ann");
  part.set_reason("skipped");
  part.set_version(count(firm.scenario.now()));
  for (const char* shard : {"first", "second"}) {
    risk::Findings findings;
    findings.add(part);
    wire::CatalogChange change;
    findings.leave(shard, change);
    firm.make(change);
    firm.world.run_for(1500ms);
  }
  firm.world.run_for(3s);
  EXPECT_THAT(firm.notices("ann"), ElementsAre("skipped", "ended"));
}

void hide_notices(wire::CatalogChange& change) {
  edit_alerts(change, [](wire::Alert& alert) {
    if (alert.rule().empty()) alert.set_owner("nobody");
  });
}

/// Whether it is the lease of the shard that has the book's rules.
bool is_of_alpha(const wire::CatalogEntry& entry) {
  return entry.key() == risk::kShardPrefix + std::to_string(risk::shard_of("alpha"));
}

/// Waits until the shards have been shared out.
void part_sender_from_alpha(RiskFirm& firm) {
  firm.world.run_for(6s);
  ASSERT_NE(firm.holder_of(0), firm.holder_of(risk::shard_of("alpha")));
}

TEST(ALag, OfAHolderThatBeatsAndRecordsNothingIsToldOnce) {
  TwoOwners firm(1);
  part_sender_from_alpha(firm);
  firm.lose_changes(is_of_alpha);
  firm.world.run_for(risk::Progress::kMostLag + 4s);
  for (const char* owner : {"ann", "bob"}) EXPECT_THAT(firm.notices(owner), ElementsAre("behind"));
  EXPECT_THAT(firm.stopped(), HasSubstr("(behind)"));
  firm.world.run_for(10s);
  firm.world.network().inspector = nullptr;
  firm.world.run_for(10s);
  for (const char* owner : {"ann", "bob"}) {
    EXPECT_THAT(firm.notices(owner), ElementsAre("behind", "ended"));
  }
  EXPECT_EQ(firm.stopped(), "");
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST(ALag, OfAnOwnerWhoIsCheckedApartIsNotToldToTheOthers) {
  TwoOwners firm(1);
  part_sender_from_alpha(firm);
  const std::string key = risk::kShardPrefix + std::to_string(risk::shard_of("alpha"));
  firm.stop_services();
  auto lease = risk::value_in<wire::RuleShard>(firm.catalog().find(key));
  lease.add_costly("bob");
  lease.set_others_through(lease.through());
  firm.write(key, &lease);
  firm.world.network().inspector = [&](auto&, auto&, wire::Message& message) {
    wire::CatalogMessage inner;
    if (!inner.ParseFromString(message.catalog()) || !inner.has_change()) return true;
    for (wire::CatalogEntry& entry : *inner.mutable_change()->mutable_writes()) {
      if (entry.key() != key) continue;
      auto stuck = risk::value_in<wire::RuleShard>(&entry);
      stuck.set_through(lease.through());
      entry.set_value(stuck.SerializeAsString());
    }
    message.set_catalog(inner.SerializeAsString());
    return true;
  };
  firm.restart_services();
  firm.world.run_for(risk::Progress::kMostLag + 5s);
  EXPECT_THAT(firm.notices("bob"), ElementsAre("behind"));
  EXPECT_THAT(firm.notices("ann"), IsEmpty());
  firm.world.network().inspector = nullptr;
  firm.holder(risk::shard_of("alpha")).kill();
  firm.world.run_for(5s);
  EXPECT_THAT(firm.audit(), IsEmpty()) << "each lane goes on from its own version";
}

TEST(ALag, IsNotToldOfAHolderThatStatesNoProgress) {
  TwoOwners firm(1, [](wire::CatalogChange& change) {
    for (wire::CatalogEntry& entry : *change.mutable_writes()) {
      if (!is_of_alpha(entry)) continue;
      wire::RuleShard idle;
      idle.set_holder(risk::value_in<wire::RuleShard>(&entry).holder());
      entry.set_value(idle.SerializeAsString());
    }
  });
  firm.world.run_for(risk::Progress::kMostLag + 4s);
  EXPECT_THAT(firm.notices("ann"), IsEmpty());
  EXPECT_EQ(firm.stopped(), "");
}

TEST(ALagSabotage, OneThatIsNotToldIsCaught) {
  const auto breaches = [](const RiskFirm::Spoiler& spoil) {
    TwoOwners firm(1, spoil);
    part_sender_from_alpha(firm);
    firm.lose_changes(is_of_alpha);
    firm.world.run_for(25s);
    return firm.audit();
  };
  EXPECT_THAT(breaches({}), IsEmpty());
  EXPECT_THAT(breaches(hide_notices), Contains(HasSubstr("was lost")));
}

TEST(ASkip, IsNotOverUntilEveryShardHasPassedIt) {
  TwoOwners firm(1);
  part_sender_from_alpha(firm);
  firm.lose_changes(is_of_alpha);
  firm.stop_judges(4s);
  ASSERT_TRUE(firm.world.run_until([&] { return !firm.notices("ann").empty(); }, 10s));
  firm.world.run_for(10s);
  EXPECT_THAT(firm.notices("ann"), testing::SizeIs(1));
  firm.world.network().inspector = nullptr;
  firm.world.run_for(10s);
  EXPECT_THAT(firm.notices("ann"), ElementsAre(testing::_, "resumed"));
}

class AnOutageOfManyOwners : public testing::TestWithParam<std::uint64_t> {};

TEST_P(AnOutageOfManyOwners, TakesSeveralChangesAndTellsEachOnce) {
  constexpr int kOwners = 1500;
  RiskFirm firm(GetParam());
  wire::Rule rule = firm.seen.rules.at("3").terms;
  rule.set_above(1e9);
  rule.clear_to();
  // An owner's entry and notice each name all the destinations of their rules.
  wire::Rule wide = rule;
  for (int number = 0; number < 32; ++number) wide.add_to(fmt::format("{:064}", number));
  wide.set_view("none");
  wire::CatalogChange change;
  for (int number = 0; number < kOwners; ++number) {
    for (wire::Rule* each : {&rule, &wide}) {
      each->set_owner(fmt::format("user:{}", number));
      risk::add_write(change, risk::kRulePrefix + each->view() + "@" + each->owner(), each);
    }
    if (number % 500 == 499) firm.make(std::exchange(change, {}));
  }
  firm.seen.rules.clear();
  firm.world.run_for(6s);
  for (const char* judge : {"judge-1", "judge-2"}) {
    firm.scenario.faults.inject(Fault::kKill, judge, 20s);
  }
  firm.world.run_for(9s);
  std::multiset<std::string> told;
  for (const wire::Alert& notice : firm.alerts([](auto& it) { return it.rule().empty(); })) {
    if (notice.to_size() == wide.to_size()) told.insert(notice.owner());
  }
  EXPECT_EQ(told.size(), kOwners);
  EXPECT_EQ(std::ranges::adjacent_find(told), told.end());
}

INSTANTIATE_TEST_SUITE_P(Seed, AnOutageOfManyOwners, sim::seeds(4));

TEST(OutageSabotage, OneThatLastsAndIsNotToldIsCaught) {
  TwoOwners firm(1, hide_notices);
  firm.stop_judges(15s);
  firm.world.run_for(10s);
  EXPECT_THAT(firm.audit(), Contains(HasSubstr("a silence was not told")));
}

TEST(OutageSabotage, OneThatIsNeverToldIsCaught) {
  TwoOwners firm(1, hide_notices);
  firm.stop_judges(15s);
  firm.world.run_for(25s);
  EXPECT_THAT(firm.audit(), Contains(HasSubstr("a skip was not told")));
}

TEST(AUsualClose, ExcusesNeitherAMarketThatDoesNotOpenNorVersionsThatAreSkipped) {
  TwoOwners firm(1);
  firm.stop_judges(110s);
  const Version stop = firm.scenario.now();
  firm.world.run_for(8s);
  firm.stop_services();
  // As if the log had shown that the market usually closes now: for Ann briefly, for Bob longer.
  for (const auto& [owner, length] : {std::pair{"ann", 20s}, std::pair{"bob", 110s}}) {
    wire::Outage outage;
    outage.set_untold(count(stop - 2s));
    outage.set_reason("stale");
    outage.set_closed(count(stop + 1h));
    outage.set_opens(count(stop + length));
    firm.write(risk::kOutagePrefix + owner, &outage);
  }
  firm.restart_services();
  firm.world.run_for(60s);
  firm.seen.taken.clear();
  firm.world.run_for(30s);
  EXPECT_THAT(firm.notices("ann"), ElementsAre("not opened"));
  EXPECT_THAT(firm.notices("bob"), IsEmpty());
  EXPECT_FALSE(risk::is_excused("ann", firm.catalog()));
  EXPECT_TRUE(risk::is_excused("bob", firm.catalog()));
  firm.world.run_for(30s);
  EXPECT_THAT(firm.notices("ann"), ElementsAre("not opened", "resumed"));
  EXPECT_THAT(firm.notices("bob"), ElementsAre("skipped", "resumed")) << "they had quotes";
  EXPECT_TRUE(firm.catalog().starting_with(risk::kOutagePrefix).empty());
}

}  // namespace
}  // namespace comove::sim
