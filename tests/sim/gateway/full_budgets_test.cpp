// The budgets for results, removed views and cursors are filled while gateways die and come back.

#include "roles/gateway/state/budget.hpp"
#include "sim/cluster/replica_audit.hpp"
#include "sim/gateway/rig.hpp"
#include "sim/world/seeds.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

/// It shrinks the budget for removed views. Those for results and cursors keep their real size.
constexpr std::size_t kWeight = 256;

class FullBudgets : public testing::TestWithParam<std::uint64_t> {
 protected:
  ~FullBudgets() override {
    for (const char* host : {"judge", "operator", "producer"}) rig.world.machine(host).kill();
  }

  /// Restarts a gateway, which is the leader half of the time.
  void strike() {
    const std::string host = random.chance(0.5) && !rig.leader().empty()
                                 ? rig.leader()
                                 : rig.cluster.nodes[random.below(3)].name;
    rig.world.machine(host).kill();
    rig.world.run_for(rig.world.between(0s, 1s));
    rig.world.machine(host).reboot();
  }

  /// Every replica has saved the same state, and that is so large. Then all start from it.
  void expect_checkpoints(std::size_t least, std::size_t most) {
    const auto is_saved = [&](const NodeSpec& gateway) {
      const sim::ReplicaFiles files(rig.world, rig.cluster, gateway.name);
      EXPECT_LE(files.checkpoint.state().size(), most);
      return files.checkpoint.state().size() >= least;
    };
    for (int tries = 0; !std::ranges::all_of(rig.cluster.nodes, is_saved); ++tries) {
      ASSERT_LT(tries, 4);
      rig.world.run_for(30s);
    }
    EXPECT_THAT(sim::audit_replicas(rig.world, rig.cluster), testing::IsEmpty());
    for (const NodeSpec& gateway : rig.cluster.nodes) rig.world.machine(gateway.name).kill();
    for (const NodeSpec& gateway : rig.cluster.nodes) rig.world.machine(gateway.name).reboot();
    rig.world.run_for(5s);
  }

  Rig rig{GetParam(), {}, kWeight};
  Random random{mix(GetParam())};
};

class OfCursors : public FullBudgets {
 protected:
  static std::string cursor_of(int line) { return fmt::format("{:x<{}}", line, kMaxCursorBytes); }

  /// Stores the line's cursor, and ends it. Returns why that has failed, or empty text.
  std::string run(int line) {
    std::optional<std::string> outcome;
    FeedClient* client = nullptr;
    rig.world.machine("producer").boot([&](Env& env) {
      auto made = std::make_shared<FeedClient>(
          env, rig.cluster, FeedOptions{.line = std::to_string(line), .history = true},
          FeedClient::Handlers{.on_end = [&](const auto& error) { outcome = error.value_or(""); }});
      client = made.get();
      return made;
    });
    client->send({}, cursor_of(line));
    client->end();
    if (random.chance(0.002)) strike();
    rig.world.run_until([&] { return outcome.has_value(); }, 30s);
    stored = client->stored_cursor().value_or("");
    rig.world.machine("producer").kill();
    return outcome.value_or("no answer");
  }

  std::string stored;  ///< What the last run found.
};

TEST_P(OfCursors, NewLinesAreRefusedAndNoCursorIsLost) {
  constexpr int kMost = budget::kCursorsBytes / kMaxCursorBytes + Lines::kMaxEvicted + 64;
  int lines = 0;
  while (run(lines).empty()) ASSERT_LE(++lines, kMost);
  expect_checkpoints(budget::kCursorsBytes, budget::kCursorsBytes + (2 << 20));
  EXPECT_THAT(run(lines), HasSubstr("cursors of earlier lines"));
  for (int line = 0; line < lines; line += 1 + static_cast<int>(random.below(30))) {
    ASSERT_EQ(run(line), "") << line;
    ASSERT_TRUE(stored == cursor_of(line)) << line;
  }
}

class OfResults : public FullBudgets {
 protected:
  OfResults() {
    rig.produce("a", {});
    const LogFollower::Handlers handlers{
        .on_step = [this](const wire::Step& step, bool) { sealed = step.version(); },
        .on_result = [this](const auto& result) { last[result.view()] = result.version(); },
        .on_graph = [this](const auto& report) { given_up.push_back(report.version()); },
        .on_settings = [this](const wire::Settings& now) { view = now.views(0).name(); }};
    rig.world.machine("judge").boot([&](Env& env) {
      auto made = std::make_shared<LogFollower>(env, rig.cluster, "judge", handlers);
      judge = made.get();
      return made;
    });
  }

  /// Has the log take a result of that size, for a new version.
  void decide(std::size_t bytes, bool is_early) {
    rig.world.run_for(3s);
    ASSERT_TRUE(rig.world.run_until([&] { return sealed > last[view]; }, 30s));
    wire::Result result;
    result.set_view(view);
    result.set_version(sealed);
    result.set_follows(last[view]);
    result.set_graph_pending(is_early);
    result.set_notice(std::string(bytes, 'x'));
    judge->propose(result);
    rig.world.run_for(rig.world.between(0s, 50ms));
    if (random.chance(0.5)) strike();
    ASSERT_TRUE(rig.world.run_until([&] { return last[view] == result.version(); }, 30s));
  }

  /// Makes that the only view. Returns why that was refused, or empty text.
  std::string change_view(const std::string& name) {
    wire::Message proposal;
    *proposal.mutable_archive()->mutable_settings() = rig.cluster.settings;
    proposal.mutable_archive()->mutable_settings()->mutable_views(0)->set_name(name);
    std::string refusal;
    Dialer* dialer = nullptr;
    for (int tries = 0; view != name && refusal.empty() && tries < 10; ++tries) {
      rig.world.run_until([&] { return !rig.leader().empty(); }, 30s);
      rig.world.machine("operator").boot([&](Env& env) {
        auto made = std::make_shared<Dialer>(
            env, std::vector{rig.cluster.node(rig.leader()).address},
            rig.cluster.hello("operator", wire::Hello::PROPOSE),
            Dialer::Handlers{
                [&] { dialer->send(proposal); },
                [&](wire::Message& answer) { refusal += answer.archive().refusal(); }});
        dialer = made.get();
        return made;
      });
      rig.world.run_for(2s);
      rig.world.machine("operator").kill();
    }
    return view == name || !refusal.empty() ? refusal : "no answer";
  }

  LogFollower* judge = nullptr;
  std::string view;
  std::int64_t sealed = 0;
  std::map<std::string, std::int64_t> last;
  std::vector<std::int64_t> given_up;
};

TEST_P(OfResults, TheOldestStopWaitingForTheirGraphs) {
  const std::size_t bytes = (3 << 20) + random.below(2 << 20);
  const std::size_t fit = budget::kEarlyBytesPerView / bytes;
  std::vector<std::int64_t> versions;
  while (versions.size() < fit + 3) {
    ASSERT_NO_FATAL_FAILURE(decide(bytes, true));
    versions.push_back(last[view]);
  }
  expect_checkpoints(fit * bytes, budget::kEarlyBytesPerView + bytes + (1 << 20));
  EXPECT_THAT(given_up, testing::ElementsAreArray(std::span{versions}.first(3)));
}

TEST_P(OfResults, NoViewIsAddedOnceThoseOfRemovedViewsFillTheirs) {
  const std::size_t bytes = ((13 << 20) + random.below(2 << 20)) / kWeight;
  for (const char* name : {"a", "b", "c", "d", "e"}) {
    ASSERT_EQ(change_view(name), "");
    ASSERT_NO_FATAL_FAILURE(decide(bytes, random.chance(0.5) && view != "e"));
  }
  expect_checkpoints(budget::kRemovedViewsBytes / kWeight, 6 * bytes);
  EXPECT_THAT(change_view("f"), HasSubstr("views that were removed"));
  ASSERT_EQ(change_view("a"), "");
  ASSERT_NO_FATAL_FAILURE(decide(100, false));
  EXPECT_EQ(change_view("f"), "");
}

INSTANTIATE_TEST_SUITE_P(Seed, OfCursors, sim::seeds(1), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seed, OfResults, sim::seeds(2), testing::PrintToStringParamName());

}  // namespace
}  // namespace comove
