// One outage is one notice to each owner, whoever records it, and a usual close is none.
#include "risk/checking/findings.hpp"
#include "sim/cluster/risk_firm.hpp"

namespace comove::sim {
namespace {

using testing::ElementsAre;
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

TEST(OutageSabotage, OneThatIsNeverToldIsCaught) {
  TwoOwners firm(1, [](wire::CatalogChange& change) {
    for (wire::CatalogEntry& entry : *change.mutable_writes()) {
      if (!entry.key().starts_with(risk::kAlertPrefix)) continue;
      std::string& bytes =
          *(entry.value().empty() ? entry.mutable_attachment() : entry.mutable_value());
      wire::AlertPage page;
      page.ParseFromString(bytes);
      for (wire::Alert& alert : *page.mutable_alerts()) {
        if (alert.rule().empty()) alert.set_owner("nobody");
      }
      bytes = page.SerializeAsString();
    }
  });
  firm.stop_judges(15s);
  firm.world.run_for(25s);
  EXPECT_THAT(firm.audit(), testing::Contains(testing::HasSubstr("a skip was not told")));
}

TEST(AUsualClose, IsToldOnlyIfTheMarketDoesNotOpen) {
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
  firm.world.run_for(30s);
  EXPECT_THAT(firm.notices("ann"), ElementsAre("not opened", "resumed"));
  EXPECT_THAT(firm.notices("bob"), IsEmpty());
  EXPECT_TRUE(firm.catalog().starting_with(risk::kOutagePrefix).empty());
}

}  // namespace
}  // namespace comove::sim
