#include "sim/gateway/rig.hpp"
#include "wire/rules.hpp"

namespace comove {
namespace {

using testing::IsEmpty;

TEST(Follower, StartsWithAFullWindowAndAgainAfterALongAbsence) {
  Rig rig(1);
  rig.produce("a", {});
  rig.world.run_for(40s);
  const Watcher& watcher = rig.watch("watcher");
  rig.world.run_until([&] { return !watcher.results.empty(); }, 1s);
  EXPECT_EQ(watcher.steps.size(), 30U);

  for (const auto& [absence, restarts] : {std::pair{10s, 1}, std::pair{45s, 2}}) {
    rig.world.network().isolate("watcher");
    rig.world.run_for(absence);
    rig.world.network().heal();
    rig.world.run_for(3s);
    EXPECT_EQ(watcher.restarts, restarts);
    EXPECT_GE(watcher.steps.size(), 30U);
    EXPECT_LT(rig.world.true_time() - to_version(watcher.steps.back().version()), 1100ms);
  }
}

/// Restarted gateways greet a follower with only the results since their checkpoints.
class RecentResults : public testing::Test {
 protected:
  void restart_gateways() {
    for (const NodeSpec& spec : rig.cluster.nodes) {
      rig.world.machine(spec.name).kill();
      rig.world.machine(spec.name).reboot();
      rig.world.run_for(1s);
    }
  }

  void follow(std::optional<std::uint32_t> recent) {
    rig.world.machine("follower").boot([this, recent](Env& env) {
      const auto take = [this](const wire::Result& result) { seen.push_back(result.version()); };
      return std::make_shared<LogFollower>(env, rig.cluster, "follower",
                                           LogFollower::Handlers{.on_result = take}, recent);
    });
  }

  std::vector<std::int64_t> newest(std::size_t count) const {
    std::vector<std::int64_t> versions;
    for (const wire::Result& result : std::span{judge.results}.last(count)) {
      versions.push_back(result.version());
    }
    return versions;
  }

  void TearDown() override { rig.world.machine("follower").kill(); }

  Rig rig{7};
  Producer& producer = rig.produce("a", {});
  const Watcher& judge = rig.watch("judge");
  std::vector<std::int64_t> seen;
};

TEST_F(RecentResults, AreCountedBackAcrossASilence) {
  rig.world.run_for(20s);
  rig.world.machine("a").pause(40s);
  rig.world.run_for(45s);
  restart_gateways();
  rig.run_to_next_close(200ms);
  follow(20);
  rig.world.run_for(500ms);
  EXPECT_EQ(seen, newest(20));
}

TEST_F(RecentResults, FillTheGapOfAFollowerThatWasCutOff) {
  follow(64);
  rig.world.run_for(5s);
  rig.world.network().isolate("follower");
  rig.world.run_for(10s);
  restart_gateways();
  rig.world.network().heal();
  rig.world.run_for(3s);
  rig.run_to_next_close(500ms);
  EXPECT_EQ(seen, newest(judge.results.size()));
}

TEST_F(RecentResults, AreAllMadeUpForByDefault) {
  follow({});
  rig.world.run_for(5s);
  rig.world.network().isolate("follower");
  rig.world.run_for(100s);
  rig.world.network().heal();
  rig.world.run_for(3s);
  rig.run_to_next_close(500ms);
  EXPECT_EQ(seen, newest(judge.results.size()));
}

TEST_F(RecentResults, AreMadeUpForThoughASecondOutageFailsTheQuery) {
  follow({});
  rig.world.run_for(5s);
  rig.world.network().isolate("follower");
  rig.world.run_for(100s);
  bool has_asked = false;
  rig.world.network().inspector = [&](const std::string& from, auto&, wire::Message& message) {
    const wire::Query& query = message.archive().query();
    const bool asks =
        from == "follower" && query.kind() == wire::Query::RESULTS && query.from() > seen.back();
    has_asked |= asks;
    return !asks;
  };
  rig.world.network().heal();
  for (int turn = 0; turn < 500 && !has_asked; ++turn) rig.world.run_for(10ms);
  ASSERT_TRUE(has_asked);
  rig.world.network().isolate("follower");
  rig.world.run_for(20s);
  rig.world.network().inspector = nullptr;
  rig.world.network().heal();
  rig.world.run_for(8s);
  rig.run_to_next_close(500ms);
  EXPECT_EQ(seen, newest(judge.results.size()));
}

TEST(Archive, FindsResultsByVersionWithAGatewayPaused) {
  Rig rig(2);
  Producer& producer = rig.produce("a", {});
  const Watcher& watcher = rig.watch("watcher");
  rig.world.run_for(4s);
  rig.world.machine("a").pause(10s);
  rig.world.run_for(15s);
  producer.end();
  rig.world.run_for(2s);
  rig.world.machine(rig.leader()).pause(1h);

  const auto all = rig.query<wire::Result>([](Archive& archive, auto each, auto done) {
    return archive.results("default", {}, Version::max(), each, done);
  });
  ASSERT_EQ(all.value().size(), watcher.results.size());
  for (std::int64_t at = all->front().version() - 1; at <= all->back().version() + 1; ++at) {
    const auto found = rig.query<wire::Result>([&](Archive& archive, auto each, auto done) {
      return archive.newest_result("default", to_version(at), each, done);
    });
    std::int64_t expected = 0;
    for (const wire::Result& result : *all)
      expected = result.version() <= at ? result.version() : expected;
    EXPECT_EQ(found.value().empty() ? 0 : found->front().version(), expected);
  }
}

TEST(Archive, AGatewayWithNoQuorumAnswersForThePastButNotForThePresent) {
  Rig rig(3, [](Cluster& cluster) { cluster.settings.set_min_moves(1); });
  rig.produce("a", {});
  rig.world.run_for(5s);
  const Version past = std::chrono::floor<std::chrono::seconds>(rig.world.true_time()) - 2s;
  const std::string leader = rig.leader();
  for (const NodeSpec& spec : rig.cluster.nodes) {
    if (spec.name != leader) rig.world.machine(spec.name).kill();
  }
  rig.world.run_for(1s);
  const auto steps_until = [&](Version to) {
    return rig.query<wire::Step>([&](Archive& archive, auto each, auto done) {
      return archive.steps(past, to, each, done);
    });
  };
  EXPECT_EQ(steps_until(past).value().at(0).new_symbols_size(), 20);
  EXPECT_FALSE(steps_until(past + 1h).has_value());
  const Watcher& watcher = rig.watch("watcher");
  rig.world.run_for(2s);
  EXPECT_THAT(watcher.steps, IsEmpty());
}

TEST(Archive, IsNotMisledByALeaderThatWasDeposedWhilePaused) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Rig rig(seed);
    rig.produce("a", {});
    const Watcher& watcher = rig.watch("watcher");
    rig.run_to_next_close(500ms);
    const std::string deposed = rig.leader();
    rig.world.machine(deposed).pause(1s);
    for (const auto& [name, node] : rig.gateways) {
      if (name == deposed) continue;
      rig.world.network().cut(name, deposed);
      rig.world.network().cut("reader", name);
    }
    rig.world.after(1500ms, [&] { rig.world.network().heal(); });
    rig.world.run_for(950ms);

    const Version newest = to_version(watcher.results.back().version());
    ASSERT_GT(newest, rig.world.true_time() - 1s);
    const auto found = rig.query<wire::Result>([&](Archive& archive, auto each, auto done) {
      return archive.results("default", newest, newest, each, done);
    });
    EXPECT_EQ(found.value().size(), 1U) << "seed " << seed;
  }
}

/// A caller with a link to the leader, which keeps the last refusal or error that it was given.
struct Operator {
  Operator(Rig& rig_in, std::uint32_t rules)
      : rig(rig_in),
        dialer(rig.world.machine("watcher"), {{rig.leader(), 1}}, hello(rules),
               {.on_message =
                    [this](wire::Message& message) {
                      refusal = message.archive().refusal() + message.archive().page().error();
                    },
                .on_close = [this](std::string_view reason) { refusal = reason; }}) {
    rig.world.run_for(100ms);
  }

  wire::Hello hello(std::uint32_t rules) const {
    wire::Hello greeting = rig.cluster.hello("test", wire::Hello::PROPOSE);
    greeting.set_rules(rules);
    return greeting;
  }

  std::string ask(const std::function<void(wire::ArchiveMessage&)>& fill) {
    refusal.clear();
    wire::Message message;
    fill(*message.mutable_archive());
    dialer.send(message);
    rig.world.run_for(500ms);
    return refusal;
  }

  std::string apply(std::uint32_t window, std::uint64_t replaces) {
    return ask([&](wire::ArchiveMessage& message) {
      (*message.mutable_settings() = rig.cluster.settings).set_window(window);
      message.set_replaces_serial(replaces);
    });
  }

  Rig& rig;
  std::string refusal;
  Dialer dialer;
};

TEST(Settings, ARequestThatWasHeldUpDoesNotUndoALaterOne) {
  Rig rig(4);
  const Watcher& watcher = rig.watch("watcher");
  Operator caller(rig, wire::kRules);
  EXPECT_EQ(caller.apply(60, 1), "");
  EXPECT_EQ(caller.apply(60, 1), "") << "a repeat";
  EXPECT_THAT(caller.apply(40, 1), testing::HasSubstr("meanwhile"));
  EXPECT_EQ(caller.apply(60, 2), "") << "it changes nothing, and still counts";
  EXPECT_THAT(caller.apply(40, 2), testing::HasSubstr("meanwhile"));
  EXPECT_EQ(watcher.follower.settings()->window(), 60U);
}

TEST(OlderProgram, IsGivenNoStepsAndChangesNoSettings) {
  Rig rig(4);
  rig.produce("a", {});
  const Watcher& watcher = rig.watch("watcher");
  rig.world.run_for(3s);
  Operator old(rig, 0);
  const auto read = [&](wire::Query::Kind kind) {
    return old.ask([&](wire::ArchiveMessage& message) {
      message.mutable_query()->set_kind(kind);
      message.mutable_query()->set_to(watcher.steps.back().version());
    });
  };
  EXPECT_THAT(old.apply(60, 0), testing::HasSubstr("upgrade"));
  EXPECT_EQ(watcher.follower.settings()->window(), 30U);
  EXPECT_EQ(read(wire::Query::RESULTS), "");
  EXPECT_THAT(read(wire::Query::STEPS), testing::HasSubstr("upgrade"));
  EXPECT_THAT(old.ask([](auto& message) { message.mutable_follow()->set_steps(true); }),
              testing::HasSubstr("upgrade"));
}

/// Its `feed` reads steps for their prices, and it makes no window of one with later rules.
TEST(OlderProgram, ThatKnowsNoResidualViewsIsGivenNoRecordsAndNoStepThatItWouldUse) {
  constexpr std::uint32_t kKnown = 1;
  Rig rig(4);
  rig.produce("a", {});
  const Watcher& watcher = rig.watch("watcher");
  rig.world.run_for(3s);
  Operator old(rig, kKnown);
  const auto read = [&](wire::Query::Kind kind) {
    return old.ask([&](wire::ArchiveMessage& message) {
      message.mutable_query()->set_kind(kind);
      message.mutable_query()->set_to(1);
    });
  };
  EXPECT_THAT(old.apply(60, 0), testing::HasSubstr("upgrade"));
  EXPECT_THAT(read(wire::Query::RECORDS), testing::HasSubstr("upgrade"));
  EXPECT_EQ(read(wire::Query::STEPS), "");
  EXPECT_GT(watcher.steps.back().rules(), kKnown);
}

TEST(Settings, AChangeRidesInTheStepsFromOneVersionOn) {
  Rig rig(4);
  rig.produce("a", {});
  const Watcher& watcher = rig.watch("watcher");
  rig.run_to_next_close(500ms);
  const std::size_t before = watcher.steps.size();

  wire::Message proposal;
  wire::Settings& settings = *proposal.mutable_archive()->mutable_settings() = rig.cluster.settings;
  settings.set_window(60);
  std::string refusal;
  Dialer dialer(rig.world.machine("watcher"), {{rig.leader(), 1}},
                rig.cluster.hello("test", wire::Hello::PROPOSE),
                {.on_close = [&](std::string_view reason) { refusal = reason; }});
  rig.world.run_for(100ms);
  dialer.send(proposal);
  settings.set_step_s(2);
  dialer.send(proposal);
  rig.world.run_for(3s);

  EXPECT_THAT(refusal, testing::HasSubstr("the step is 1 s"));
  EXPECT_EQ(watcher.follower.settings()->window(), 60U);
  ASSERT_EQ(watcher.steps.size(), before + 3);
  for (std::size_t i = 0; i < watcher.steps.size(); ++i) {
    EXPECT_EQ(watcher.steps[i].settings().window(), i < before ? 30U : 60U);
  }
}

}  // namespace
}  // namespace comove
