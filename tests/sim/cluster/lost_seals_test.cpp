// Judges get a step before its commit, and another leader may then seal that version differently.
#include "sim/cluster/harness.hpp"
#include "sim/cluster/list_desks.hpp"

namespace comove::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr int kLists = 4;

bool is_judge(const std::string& host) { return host.starts_with("judge"); }

/// A settled cluster with list views, whose leaders can be made to lose a seal.
struct Losses {
  explicit Losses(std::uint64_t seed) : scenario(seed), desks(scenario) {
    EXPECT_TRUE(scenario.settle(10s)) << scenario.describe();
    for (int view = 0; view < kLists; ++view) {
      desks.follow(fmt::format("list-{}", view));
      EXPECT_TRUE(desks.define(fmt::format("list-{}", view), view == 0));
    }
    world.run_for(12s);
    world.network().inspector = std::bind_front(&Losses::inspect, this);
  }

  bool inspect(const std::string& from, const std::string& to, wire::Message& message) {
    if (from == doomed && message.log().has_append()) {
      message.mutable_log()->mutable_append()->clear_entries();
    }
    const wire::ArchiveMessage& archive = message.archive();
    if (from == doomed && archive.has_ahead()) lost[archive.ahead().version()] = archive.ahead();
    if (archive.has_step()) sealed_at_ns[archive.step().version()] = archive.step().sealed_at_ns();
    if (sabotage) sabotage(message);
    const bool is_news = archive.has_step() || archive.has_committed();
    return !is_news || !is_judge(to) || world.elapsed() >= judges_deaf_until;
  }

  /// The leader ships nothing from shortly before a close, seals, and meets `fault` after `delay`.
  /// Judges hear of no commit for `deafness` more, so they go on offering what they have made.
  void lose_seal(Fault fault, Duration delay, Duration deafness, bool loses_quotes) {
    world.run_for(scenario.now() + 1700ms - world.true_time());
    doomed = scenario.deployment.leader();
    const std::size_t before = lost.size();
    world.run_until([&] { return lost.size() > before; }, 1s);
    world.run_for(delay);
    judges_deaf_until = world.elapsed() + deafness;
    scenario.faults.inject(fault, doomed, 1s);
    if (loses_quotes) scenario.faults.inject(Fault::kKill, "producer-0", 10ms);
    world.run_for(900ms);
    doomed.clear();
    world.run_for(3s);
  }

  /// Ends the run, and returns the breaches.
  std::vector<std::string> audit() {
    world.network().inspector = nullptr;
    desks.finish();
    EXPECT_TRUE(scenario.read_back());
    std::vector<std::string> breaches = audit_lists(log(), desks.seen);
    std::ranges::move(find_breaches(scenario.history), std::back_inserter(breaches));
    return breaches;
  }

  const LogCopy& log() const { return scenario.history.logs.back(); }

  /// How many of the steps that judges had from a doomed leader differ from the log's.
  std::ptrdiff_t count_lost(bool in_returns) const {
    return std::ranges::count_if(log().records, [&](const wire::Record& record) {
      const auto ahead = lost.find(record.seal().version());
      if (ahead == lost.end()) return false;
      return in_returns ? !std::ranges::equal(ahead->second.returns(), record.seal().returns())
                        : ahead->second.sealed_at_ns() != record.seal().sealed_at_ns();
    });
  }

  /// The results from `from` on that do not follow the version before, in any view.
  std::vector<std::string> skips(Version from) const {
    std::vector<std::string> found;
    const auto check = [&](const wire::Result& result) {
      if (result.version() < count(from) || result.follows() + 1 == result.version()) return;
      found.push_back(fmt::format("{} in {}", result.version(), result.view()));
    };
    std::ranges::for_each(log().results, check);
    for (const auto& [view, results] : desks.seen.read) std::ranges::for_each(results, check);
    return found;
  }

  Scenario scenario;
  World& world = scenario.world;
  ListDesks desks;
  std::string doomed;
  Duration judges_deaf_until{};
  /// By version.
  std::map<std::int64_t, wire::Step> lost;
  std::map<std::int64_t, std::int64_t> sealed_at_ns;
  std::function<void(wire::Message&)> sabotage;
};

class LostSeals : public Seeded {};

TEST_P(LostSeals, CostNoAnswerAndNoVersion) {
  Losses losses(GetParam());
  World& world = losses.world;
  Random& random = world.random();
  const Version from = losses.scenario.now();
  // A judge may be at any point of its work when it learns of the loss.
  for (const char* judge : {"judge-1", "judge-2"}) {
    world.machine(judge).conditions.lane_delay = world.between(100us, 60ms);
  }
  for (const Fault fault : {Fault::kPowerLoss, Fault::kIsolate, Fault::kKill, Fault::kPause}) {
    const Duration delay = world.between(0s, random.chance(0.5) ? 5ms : 300ms);
    const Duration deafness = random.chance(0.5) ? 0s : world.between(0s, 1500ms);
    losses.lose_seal(fault, delay, deafness, fault == Fault::kPowerLoss || random.chance(0.5));
  }
  const Version end = losses.scenario.now();
  EXPECT_TRUE(world.run_until([&] { return losses.desks.have_reached(end); }, 1s));
  ASSERT_TRUE(losses.scenario.settle(10s)) << losses.scenario.describe();
  EXPECT_THAT(losses.audit(), IsEmpty()) << losses.scenario.faults.diary();
  EXPECT_THAT(losses.skips(from), IsEmpty()) << losses.scenario.faults.diary();
  EXPECT_GE(losses.count_lost(false), 3);
  EXPECT_GE(losses.count_lost(true), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostSeals, seeds(12));

TEST(StepsAhead, SpareResultsTheFirstCommit) {
  Scenario scenario(1, {.gateways = 3});
  ASSERT_TRUE(scenario.settle(10s));
  scenario.world.network().conditions.distance = [](const std::string& from,
                                                    const std::string& to) {
    return from.starts_with("gateway") && to.starts_with("gateway") ? Duration{15ms} : 0s;
  };
  scenario.world.run_for(5s);
  const Version from = scenario.now();
  scenario.world.run_for(10s);
  expect_promises(scenario);
  std::vector<Duration> waits;
  for (const wire::Result& result : scenario.history.logs.back().results) {
    if (result.version() <= count(from)) continue;
    waits.push_back(to_time(result.decided_at_ns()) - to_time(result.sealed_at_ns()));
  }
  EXPECT_GE(waits.size(), 18U);
  EXPECT_THAT(waits, testing::Each(testing::Lt(30ms)));
}

TEST(LostSealSabotage, ResultsThatDoNotSayThatTheyAreAhead) {
  Losses losses(1);
  losses.sabotage = [](wire::Message& message) {
    if (message.archive().has_result())
      message.mutable_archive()->mutable_result()->clear_is_ahead();
  };
  losses.lose_seal(Fault::kPowerLoss, 20ms, 1500ms, true);
  EXPECT_THAT(losses.audit(), Contains(HasSubstr("names a seal that is not in the log")));
}

TEST(LostSealSabotage, ListResultsThatNameTheOtherSeal) {
  Losses losses(1);
  losses.sabotage = [&](wire::Message& message) {
    if (!message.has_lists()) return;
    wire::ListMessage inner = lists::list_message(message);
    if (!inner.has_proposed()) return;
    for (wire::ListResult& result : *inner.mutable_proposed()->mutable_results()) {
      const auto seal = losses.sealed_at_ns.find(result.version());
      if (seal != losses.sealed_at_ns.end()) result.set_sealed_at_ns(seal->second);
    }
    message.set_lists(inner.SerializeAsString());
  };
  for (int loss = 0; loss < 3; ++loss) losses.lose_seal(Fault::kPowerLoss, 20ms, 1500ms, true);
  losses.audit();
  EXPECT_THAT(audit_lists(losses.log(), losses.desks.seen), Not(IsEmpty()));
}

}  // namespace
}  // namespace comove::sim
