// Which gateways send a follower the results of list views, and what the loss of those costs.
#include "client/list_sources.hpp"
#include "sim/cluster/harness.hpp"
#include "sim/cluster/list_desks.hpp"

namespace comove::sim {
namespace {

using testing::IsEmpty;

struct Firm {
  explicit Firm(std::uint64_t seed) : scenario(seed, {.gateways = 5}), desks(scenario) {
    EXPECT_TRUE(scenario.settle(10s)) << scenario.describe();
    for (const char* view : {"a", "b", "c", "later"}) EXPECT_TRUE(desks.define(view));
    for (const char* view : {"a", "b", "c"}) desks.follow(view);
    world.run_for(ListSources::kMemory + 2s);
  }

  /// Those that send the results of the next close.
  std::set<std::string> sources() {
    std::set<std::string> senders;
    world.network().inspector = [&](auto& from, const std::string& to, wire::Message& message) {
      if (to == "desk" && message.has_lists() &&
          !lists::list_message(message).committed().results().empty()) {
        senders.insert(from);
      }
      return true;
    };
    world.run_for(1s);
    world.network().inspector = nullptr;
    return senders;
  }

  /// The longest that a result of the next close takes from the leader to the follower.
  Duration delay() {
    const std::int64_t version = count(scenario.now() + 1s);
    std::map<std::string, Duration> delays;
    const auto note = [&] {
      for (const auto& [view, results] : desks.seen.delivered) {
        const auto result = std::ranges::find(results, version, &wire::Result::version);
        if (result == results.end()) continue;
        delays.try_emplace(view, world.true_time() - to_time(result->decided_at_ns()));
      }
      return delays.size() == desks.seen.delivered.size();
    };
    return world.run_until(note, 3s) ? std::ranges::max(std::views::values(delays)) : 3s;
  }

  void run_to_half_past() { world.run_for(scenario.now() + 1500ms - world.true_time()); }

  std::vector<std::string> audit() {
    world.network().heal();
    desks.finish();
    EXPECT_TRUE(scenario.read_back());
    return audit_lists(scenario.history.logs.back(), desks.seen);
  }

  Scenario scenario;
  World& world = scenario.world;
  ListDesks desks;
};

class SourcesOfLists : public Seeded {};

TEST_P(SourcesOfLists, AreTwoThatDoNotLeadAndOneThatFailsCostsNothing) {
  Firm firm(GetParam());
  firm.run_to_half_past();
  const std::set<std::string> sources = firm.sources();
  ASSERT_EQ(sources.size(), 2);
  EXPECT_FALSE(sources.contains(firm.scenario.deployment.leader()));
  EXPECT_EQ(firm.sources(), sources);

  firm.world.network().cut(*sources.begin(), "desk");
  EXPECT_LT(firm.delay(), ListSources::kPatience);
  firm.run_to_half_past();
  EXPECT_EQ(firm.sources().size(), 2);
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST_P(SourcesOfLists, AreReplacedAtOnceIfBothFallSilent) {
  Firm firm(GetParam());
  firm.run_to_half_past();
  for (const std::string& source : firm.sources()) firm.world.network().cut(source, "desk");
  const Duration delay = firm.delay();
  EXPECT_GT(delay, ListSources::kPatience / 2);
  EXPECT_LT(delay, 3 * ListSources::kPatience);
  EXPECT_THAT(firm.audit(), IsEmpty());
}

TEST_P(SourcesOfLists, AreReplacedIfTheyDoNotHearOfANewView) {
  Firm firm(GetParam());
  firm.run_to_half_past();
  const std::set<std::string> sources = firm.sources();
  firm.world.network().inspector = [&](const std::string& from, const std::string& to, auto& it) {
    return from != "desk" || !sources.contains(to) || !it.has_lists();
  };
  firm.desks.follow("later");
  ASSERT_TRUE(firm.world.run_until([&] { return firm.desks.seen.delivered.size() == 4; }, 400ms));
  EXPECT_LT(firm.delay(), 3 * ListSources::kPatience);
  firm.world.network().inspector = nullptr;
  EXPECT_THAT(firm.audit(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, SourcesOfLists, seeds(2));

/// Without the word of those that stand by, the measure of the tests above shows the loss.
TEST(SourcesSabotage, AFollowerThatHearsNoOtherGatewayIsCaught) {
  Firm firm(1);
  firm.run_to_half_past();
  for (const std::string& source : firm.sources()) firm.world.network().cut(source, "desk");
  firm.world.network().inspector = [](auto&, const std::string& to, wire::Message& message) {
    if (to != "desk" || !message.has_lists()) return true;
    wire::ListMessage inner = lists::list_message(message);
    inner.clear_progress();
    message.set_lists(inner.SerializeAsString());
    return true;
  };
  EXPECT_GT(firm.delay(), 3 * ListSources::kPatience);
}

}  // namespace
}  // namespace comove::sim
