// Screens with the real client's logic, which real publishers send to each other.
#include <gmock/gmock.h>

#include <algorithm>
#include <array>

#include "sim/cluster/harness.hpp"
#include "sim/cluster/screens.hpp"
#include "sim/world/ailments.hpp"
#include "unit/publisher/fake_log.hpp"

namespace comove::sim {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

/// Empty if the screen was shown each version from `from` to `to` once, in order and within
/// `limit`.
std::string flaw_in(const Stream& shown, Version from, Version to, Duration limit) {
  std::optional<Version> last;
  for (const auto& each : shown.messages) {
    const screen::Message message = screen::decode(each.text);
    if (message.type != screen::Message::Type::kResult) {
      if (each.at >= from) return each.text;
    } else if (std::exchange(last, message.to).value_or(message.to - 1s) != message.to - 1s) {
      return "out of turn: " + each.text;
    } else if (message.to >= from && each.at - message.to > limit) {
      return "slow: " + each.text;
    }
  }
  return last >= to ? "" : "it ends early";
}

class Moves : public Seeded {
 protected:
  static constexpr int kPublishers = 5;

  struct Node {
    Node(Moves& test, Env& env, const NodeSpec& spec)
        : publisher(env, test.cluster, spec),
          reception(env, test.cluster, spec, publisher),
          port(test.world, test.history, spec, publisher) {}

    Publisher publisher;
    Reception reception;
    ScreenPort port;
  };

  Moves() {
    cluster.settings = wire::default_settings();
    cluster.nodes = {{"gateway", RoleKind::kGateway, {"gateway", 1}}};
    for (int rank = 0; rank < kPublishers; ++rank) {
      cluster.nodes.push_back({host(rank), RoleKind::kPublisher, {host(rank), 1}, 2});
    }
    world.machine("gateway").boot([this](Env& env) {
      return log = std::make_shared<FakeLog>(env, cluster, cluster.nodes[0]);
    });
    world.after(1040ms, [this] { feed(); });
  }

  static std::string host(int rank) { return fmt::format("publisher-{}", rank); }
  Version now() const { return std::chrono::floor<std::chrono::seconds>(world.true_time()); }

  void feed() {
    if (is_fed) log->decide(now());
    world.after(1s, [this] { feed(); });
  }

  void start(int first, int end) {
    for (int rank = first; rank < end; ++rank) {
      world.machine(host(rank)).boot([this, rank](Env& env) {
        auto node = std::make_shared<Node>(*this, env, cluster.nodes[rank + 1]);
        counts[rank] = node->publisher.outlook().board()->newest()->counts;
        return node;
      });
    }
  }

  /// Returns the first version that all of them must have in time.
  Version connect(int screens, int links) {
    world.run_for(2s);
    for (int index = 0; index < screens; ++index) {
      const std::string name = fmt::format("screen-{}", index);
      Stream& record = history.shown[name] = {"default"};
      world.machine(name).boot([this, &record, links](Env& env) {
        return std::make_shared<Screen>(world, env, cluster, record, links, true);
      });
    }
    world.run_for(4s);
    return now() + 1s;
  }

  std::vector<std::size_t> connections() const {
    std::vector<std::size_t> all;
    all.reserve(counts.size());
    for (const auto& each : counts) all.push_back(each ? each->connections.load() : 0);
    return all;
  }

  void expect_every_version(Version from, Duration limit) {
    for (const auto& [name, shown] : history.shown) {
      ASSERT_EQ(flaw_in(shown, from, now() - 1s, limit), "") << name;
    }
  }

  Cluster cluster{.id = "test"};
  History history;
  std::array<std::shared_ptr<publisher::Counts>, kPublishers> counts;
  World world{GetParam()};
  std::shared_ptr<FakeLog> log;
  bool is_fed = true;
};

TEST_P(Moves, AHealthyClusterMakesNoneEvenAfterAPause) {
  start(0, kPublishers);
  const Version from = connect(100, 2);
  const std::size_t made = history.written.size();
  world.run_for(world.between(5s, 6s));
  world.machine(host(0)).pause(world.between(100ms, 900ms));
  world.run_for(20s);
  EXPECT_EQ(history.written.size(), made);
  expect_every_version(from, 100ms);
}

TEST_P(Moves, NoisyHostsMakeNone) {
  start(0, kPublishers);
  const Version from = connect(60, 2);
  const std::size_t made = history.written.size();
  for (int burst = 0; burst < 8; ++burst) {
    afflict(world, Ailment::kStalls, {host(burst % kPublishers)}, world.between(3s, 8s));
    world.run_for(world.between(4s, 8s));
  }
  world.run_for(15s);
  EXPECT_EQ(history.written.size(), made);
  expect_every_version(from, 200ms);
}

TEST_P(Moves, StayAwayForLongerFromAPublisherThatIsSlowAgain) {
  using publisher::Usher;
  start(0, 3);
  connect(100, 2);
  for (const int probations : {1, 2}) {
    afflict(world, Ailment::kStalls, {host(0)}, 25s);
    world.run_for(25s + probations * Usher::kProbation - 5s);
    EXPECT_EQ(connections()[0], 0);
    world.run_for(20s);
    EXPECT_GT(connections()[0], 0);
  }
}

TEST_P(Moves, BringNobodyBackToASlowPublisherWhileItsHostStaysNoisy) {
  start(0, 3);
  connect(100, 2);
  afflict(world, Ailment::kStalls, {host(0)}, 25s);
  world.run_for(45s);
  const std::size_t made = history.written.size();
  for (int burst = 0; burst < 4; ++burst) {
    afflict(world, Ailment::kStalls, {host(0)}, 8s);
    world.run_for(30s);
  }
  EXPECT_EQ(connections()[0], 0);
  EXPECT_EQ(history.written.size(), made);
}

TEST_P(Moves, NobodyLeavesForAVersionThatIsLateEverywhere) {
  start(0, kPublishers);
  const Version from = connect(60, 2);
  const std::size_t made = history.written.size();
  is_fed = false;
  world.run_for(3s);
  is_fed = true;
  world.run_for(10s);
  EXPECT_EQ(history.written.size(), made);
  for (const auto& [name, shown] : history.shown) {
    EXPECT_THAT(flaw_in(shown, from, now() - 1s, 100ms), testing::HasSubstr("no new version"));
    EXPECT_EQ(screen::decode(shown.messages.back().text).type, screen::Message::Type::kResult);
  }
}

TEST_P(Moves, SpreadACrowdOverThePublishersThatComeLaterAndThenStop) {
  const int links = 1 + static_cast<int>(GetParam() % 2);
  const int early = GetParam() % 4 < 2 ? 2 : kPublishers - 1;
  start(0, early);
  const Version from = connect(600 / links, links);
  start(early, kPublishers);
  world.run_for(20s);
  EXPECT_THAT(connections(), Each(AllOf(Ge(60), Le(170))));
  const std::size_t made = history.written.size();
  world.run_for(5s);
  EXPECT_EQ(history.written.size(), made);
  expect_every_version(from, 100ms);
}

TEST_P(Moves, EmptyAPublisherThatStalls) {
  start(0, kPublishers);
  const Version from = connect(60, 1 + static_cast<int>(GetParam() % 2));
  afflict(world, Ailment::kStalls, {host(0)}, 20s);
  world.run_for(20s);
  EXPECT_EQ(connections()[0], 0);
  expect_every_version(from, 200ms);
}

TEST_P(Moves, SendNobodyToAPublisherThatKeepsFailing) {
  start(0, 2);
  const Version from = connect(200, 2);
  for (int time = 0; time < 2; ++time) {
    start(2, 3);
    world.run_for(7s);
    EXPECT_GT(connections()[2], 0);
    world.machine(host(2)).kill();
    world.run_for(2s);
    // A screen that is still looking for a publisher could find it unadvised.
    ASSERT_TRUE(world.run_until([&] { return connections()[0] + connections()[1] == 400; }, 20s));
  }
  start(2, 3);
  world.run_for(publisher::Usher::kProbation / 2);
  EXPECT_EQ(connections()[2], 0);
  world.run_for(publisher::Usher::kProbation / 2 + 5s);
  EXPECT_GT(connections()[2], 0);
  expect_every_version(from, 100ms);
}

TEST_P(Moves, TheirCheckCatchesAVersionThatIsSkippedRepeatedOrSlow) {
  start(0, kPublishers);
  const Version from = connect(1, 2);
  world.run_for(5s);
  const Stream& shown = history.shown.begin()->second;
  const auto flaw_after = [&](const auto& sabotage) {
    Stream copy = shown;
    sabotage(copy.messages, copy.messages.end() - 2);
    return flaw_in(copy, from, now() - 1s, 100ms);
  };
  EXPECT_EQ(flaw_after([](auto&, auto) {}), "");
  EXPECT_NE(flaw_after([](auto& all, auto one) { all.erase(one); }), "");
  EXPECT_NE(flaw_after([](auto& all, auto one) { all.insert(one, *one); }), "");
  EXPECT_NE(flaw_after([](auto&, auto one) { one->at += 100ms; }), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, Moves, seeds(4));

}  // namespace
}  // namespace comove::sim
