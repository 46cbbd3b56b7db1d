#include "roles/correlator/correlator.hpp"

#include <gtest/gtest.h>

#include <set>

#include "graph/edge_set.hpp"
#include "node/reception.hpp"
#include "sim/world/world.hpp"
#include "unit/correlator/clog_link.hpp"
#include "unit/view/steps.hpp"

namespace comove::test {
namespace {

template <typename R>
struct Hosted {
  template <typename... Extra>
  Hosted(Env& env, const Cluster& cluster, const NodeSpec& spec, Extra&... extra)
      : role(env, cluster, spec, extra...), reception(env, cluster, spec, role) {}
  R role;
  Reception reception;
};

/// Seals a step of random returns every second, and serves followers.
class FakeGateway : public Role {
 public:
  FakeGateway(Env& env, const Cluster& /*cluster*/, const NodeSpec& /*spec*/, Steps& steps)
      : steps_(steps), timer_(env.every(1s, [this] { seal(); })) {}

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& /*hello*/) override {
    link->set_handlers({.on_message = [this, &to = *link](wire::Message& m) { answer(to, m); }});
    links_.push_back(std::move(link));
  }
  void describe(wire::NodeStatus& /*status*/) const override {}

  /// From now on it seals at this pace, and says that each step is so late.
  void hurry(Env& env, Duration pace, Duration late) {
    late_ = late;
    timer_ = env.every(pace, [this] { seal(); });
  }

  /// Of the step with this many before it.
  std::function<Returns(std::size_t)> returns = [this](std::size_t step) {
    return random_returns(random_, 30 + step / 5, 1000);
  };

 private:
  void seal() {
    wire::Message message;
    *message.mutable_archive()->mutable_step() = steps_.next(returns(steps_.made.size()));
    message.mutable_archive()->mutable_step()->set_sealed_at_ns(
        (steps_.version * 1s + late_).count());
    for (Link* link : followers_) link->send(message);
  }

  void answer(Link& link, const wire::Message& request) {
    wire::Message message;
    if (request.archive().has_follow()) {
      followers_.push_back(&link);
      wire::Head& head = *message.mutable_archive()->mutable_head();
      head.set_version(steps_.version);
      head.set_settings_serial(1);
      *head.mutable_settings() = steps_.settings;
      return link.send(message);
    }
    const wire::Query& query = request.archive().query();
    wire::Page& page = *message.mutable_archive()->mutable_page();
    page.set_id(query.id());
    for (wire::Step step : steps_.made) {
      if (step.version() < query.from() || step.version() > query.to()) continue;
      if (query.all_symbols() && page.steps().empty()) {
        step.clear_new_symbols();
        for (int v = 0; v < step.returns_size(); ++v) step.add_new_symbols("S" + std::to_string(v));
      }
      *page.add_steps() = step;
    }
    link.send(message);
  }

  Steps& steps_;
  Duration late_{};
  Random random_{1};
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<Link*> followers_;
  Handle timer_;
};

/// Adds up what one correlator sends, and checks each version against a fresh computation.
class Caller {
 public:
  Caller(Env& env, const Cluster& cluster, std::uint32_t stripe, const Steps& steps)
      : steps_(steps),
        id_{stripe, 2},
        dialer_(env, {cluster.nodes[1 + stripe].address},
                cluster.hello("caller", wire::Hello::STRIPES),
                {.on_message = [this](wire::Message& m) { take(m.farm().stripe_update()); },
                 .on_close = [this](std::string_view) { ++closes; }}) {}

  void ask_for_snapshot(const std::string& view) {
    wire::Message message;
    message.mutable_farm()->mutable_snapshot_request()->set_view(view);
    dialer_.send(message);
  }

  std::map<std::string, std::set<std::int64_t>> versions;
  /// The view of each update.
  std::vector<std::string> order;
  int snapshots = 0;
  int closes = 0;

 private:
  void take(const wire::StripeUpdate& update) {
    order.push_back(update.view());
    Graph& graph = graphs_[update.view()];
    if (update.base() == 0) {
      graph = Graph();
      ++snapshots;
    } else {
      ASSERT_EQ(update.base(), *versions.at(update.view()).rbegin());
    }
    versions[update.view()].insert(update.version());
    graph.grow(update.instruments());
    apply_edge_set(update.flips(), graph);

    Tape tape;
    for (const wire::Step& step : steps_.made) {
      if (step.version() <= update.version()) tape.push(step);
    }
    EXPECT_EQ(update.stripe(), id_.index);
    EXPECT_EQ(encode_edges(graph), Stripe(id_).advance(tape.window(update.view())).flips());
  }

  const Steps& steps_;
  StripeId id_;
  std::map<std::string, Graph> graphs_;
  Dialer dialer_;
};

class CorrelatorTest : public testing::Test {
 protected:
  CorrelatorTest() {
    cluster.id = "test";
    cluster.tuning.stripes = 2;
    cluster.nodes = {{"gateway", RoleKind::kGateway, {"gateway", 1}},
                     {"a", RoleKind::kCorrelator, {"a", 1}},
                     {"b", RoleKind::kCorrelator, {"b", 1}},
                     {"judge", RoleKind::kJudge, {"judge", 1}}};
    world.machine("gateway").boot([&](Env& env) {
      auto node = std::make_shared<Hosted<FakeGateway>>(env, cluster, cluster.nodes[0], steps);
      gateway = &node->role;
      return node;
    });
    for (const char* name : {"a", "b"}) {
      world.machine(name).boot([this, name](Env& env) {
        return std::make_shared<Hosted<Correlator>>(env, cluster, cluster.node(name));
      });
    }
    world.machine("caller").boot([](Env&) { return Handle(); });
    world.run_for(500ms);
  }

  Caller call(std::uint32_t stripe) { return {world.machine("caller"), cluster, stripe, steps}; }

  Steps steps{settings_for({}, 10, 4000)};
  Cluster cluster;
  FakeGateway* gateway = nullptr;
  sim::World world{1};
};

TEST_F(CorrelatorTest, SendsEveryVersionAsFlipsAfterOneSnapshot) {
  Caller early = call(1);
  world.run_for(20s);
  Caller late = call(1);
  world.run_for(10s);
  EXPECT_EQ(early.versions["default"].size(), 30);
  EXPECT_EQ(late.versions["default"].size(), 11);
  EXPECT_EQ(early.snapshots, 1);
  EXPECT_EQ(late.snapshots, 1);
  late.ask_for_snapshot("default");
  late.ask_for_snapshot("no such view");
  world.run_for(100ms);
  EXPECT_EQ(late.snapshots, 2);
}

TEST_F(CorrelatorTest, RestartRebuildsTheNewestVersionAndNoPartOfAWindow) {
  world.run_for(25s);
  world.machine("a").kill();
  world.run_for(2s);
  world.machine("a").reboot();
  Caller caller = call(0);
  world.run_for(2s);
  EXPECT_EQ(caller.versions["default"], (std::set<std::int64_t>{27, 28, 29}));
}

TEST_F(CorrelatorTest, ViewsComeAndGoAtTheirVersions) {
  Caller caller = call(0);
  world.run_for(15s);
  wire::View& view = *steps.settings.add_views();
  view = settings_for({true, 3}, 10, 2000).views(0);
  view.set_name("neutral");
  world.run_for(3s);
  steps.settings.mutable_views()->DeleteSubrange(0, 1);
  world.run_for(1s);
  EXPECT_EQ(caller.versions["neutral"], (std::set<std::int64_t>{16, 17, 18, 19}));
  EXPECT_EQ(*caller.versions["default"].rbegin(), 18);
}

TEST_F(CorrelatorTest, LongComputationDoesNotSilenceTheNode) {
  Caller caller = call(0);
  world.run_for(3s);
  world.machine("a").conditions.lanes_stalled = true;
  world.run_for(40s);
  world.machine("a").conditions.lanes_stalled = false;
  world.run_for(1s);
  EXPECT_EQ(caller.closes, 0);
  EXPECT_TRUE(caller.versions["default"].contains(44));
  EXPECT_LT(caller.versions["default"].size(), 15);
}

TEST_F(CorrelatorTest, ComputesFewVersionsOfABacklogButAlwaysTheLast) {
  Caller caller = call(0);
  const std::set<std::int64_t>& versions = caller.versions["default"];
  world.machine("a").conditions.lane_delay = 300ms;
  const auto count_computed = [&](Duration late) {
    const std::size_t before = versions.size();
    gateway->hurry(world.machine("gateway"), 200ms, late);
    world.run_for(30s);
    return versions.size() - before;
  };
  const std::size_t unhindered = count_computed(0s);
  EXPECT_LT(3 * count_computed(1min), 2 * unhindered);
  gateway->hurry(world.machine("gateway"), 1h, 0s);
  world.run_for(10s);
  EXPECT_EQ(*versions.rbegin(), steps.version);
}

TEST_F(CorrelatorTest, NewViewIsBuiltAfterTheRunningOnesHaveBeenSent) {
  Caller caller = call(0);
  world.run_for(15s);
  wire::View& view = *steps.settings.add_views();
  view = steps.settings.views(0);
  view.set_name("new");
  steps.settings.mutable_views()->SwapElements(0, 1);
  caller.order.clear();
  world.run_for(2s);
  EXPECT_EQ(caller.order, (std::vector<std::string>{"default", "new", "new", "default"}));
}

TEST_F(CorrelatorTest, SlowCallerHoldsNobodyUpAndGetsASnapshotOnceDrained) {
  auto link = std::make_unique<ClogLink>();
  ClogLink& slow = *link;
  world.machine("a").boot([&](Env& env) {
    auto node = std::make_shared<Hosted<Correlator>>(env, cluster, cluster.node("a"));
    node->role.accept(std::move(link), cluster.hello("slow", wire::Hello::STRIPES));
    return node;
  });
  Caller quick = call(0);
  world.run_for(2s);
  slow.backlog = Correlator::kMaxCallerBacklogBytes + 1;
  world.run_for(3s);
  slow.backlog = 0;
  world.run_for(1s);
  EXPECT_EQ(slow.sent, (std::vector<std::pair<int, int>>{{0, 1}, {1, 2}, {0, 5}, {5, 6}}));
  EXPECT_EQ(quick.versions["default"].size(), 6);
}

TEST_F(CorrelatorTest, LargeFrameReachesOtherCallersAfterTheJudgesOrAfterHalfASecond) {
  world.machine("b").kill();
  cluster.tuning.stripes = 1;
  // All these instruments are linked from the second step on, and that takes over 4 MB.
  gateway->returns = [](std::size_t step) { return Returns(8400, step % 2 == 0 ? 5 : -5); };
  std::map<std::string, ClogLink*> links;
  world.machine("a").boot([&](Env& env) {
    auto node = std::make_shared<Hosted<Correlator>>(env, cluster, cluster.node("a"));
    for (const char* name : {"relay", "judge"}) {
      auto link = std::make_unique<ClogLink>();
      links[name] = link.get();
      node->role.accept(std::move(link), cluster.hello(name, wire::Hello::STRIPES));
    }
    return node;
  });
  links["judge"]->backlog = 1;
  world.run_for(1800ms);
  EXPECT_EQ(links["judge"]->sent.size(), 2);
  EXPECT_EQ(links["relay"]->sent.size(), 1);
  world.run_for(400ms);
  EXPECT_EQ(links["relay"]->sent, links["judge"]->sent);
}

TEST_F(CorrelatorTest, ACallerThatIsStillReceivingItsSnapshotGoesOnGettingFlips) {
  world.machine("b").kill();
  cluster.tuning.stripes = 1;
  gateway->returns = [](std::size_t step) { return Returns(8400, step % 2 == 0 ? 5 : -5); };
  Correlator* correlator = nullptr;
  world.machine("a").boot([&](Env& env) {
    auto node = std::make_shared<Hosted<Correlator>>(env, cluster, cluster.node("a"));
    correlator = &node->role;
    return node;
  });
  world.run_for(3s);
  auto link = std::make_unique<ClogLink>();
  ClogLink& judge = *link;
  judge.is_stuck = true;
  correlator->accept(std::move(link), cluster.hello("judge", wire::Hello::STRIPES));
  world.run_for(2s);
  EXPECT_GT(judge.backlog, Correlator::kMaxCallerBacklogBytes);
  EXPECT_EQ(judge.sent, (std::vector<std::pair<int, int>>{{0, 3}, {3, 4}, {4, 5}}));
}

/// The versions that a correlator computes in 1,000 s if each takes it `cost_ms`.
std::set<std::int64_t> computed_at_cost(int cost_ms, int start_s) {
  Steps steps{settings_for({}, 2, 5000)};
  Tape tape;
  Backlog backlog;
  std::set<std::int64_t> versions;
  for (int now_ms = start_s * 1000; now_ms < 1'000'000; now_ms += cost_ms) {
    while (steps.version < now_ms / 1000) {
      tape.push(steps.next({}));
      backlog.push(tape.windows().front());
    }
    if (backlog.size() > 0) versions.insert(count(backlog.take()->version()));
  }
  return versions;
}

TEST(Backlog, CorrelatorsThatAreBehindMeetAtRoundVersions) {
  for (const int cost_ms : {1100, 2000, 3000, 3700}) {
    for (const int start_s : {1, 2, 3}) {
      const std::set<std::int64_t> versions = computed_at_cost(cost_ms, start_s);
      for (std::int64_t version = 8; version < 990; version += 8) {
        ASSERT_TRUE(versions.contains(version)) << cost_ms << " ms, version " << version;
      }
    }
  }
  EXPECT_EQ(computed_at_cost(500, 3).size(), 999);
}

}  // namespace
}  // namespace comove::test
