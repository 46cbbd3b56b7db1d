// Real relays and searchers, between correlators that play a known history and a judge that only
// records what it is told.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <list>

#include "farm/messages.hpp"
#include "node/reception.hpp"
#include "roles/relay/relay.hpp"
#include "roles/searcher/searcher.hpp"
#include "sim/world/world.hpp"
#include "unit/farm/history.hpp"

namespace comove::testing {
namespace {

constexpr std::uint32_t kStripes = 2;
constexpr std::uint32_t kSearcherNodes = 12;
/// The last node runs three.
constexpr std::uint32_t kSearchers = kSearcherNodes + 2;

/// Sends version V of its stripe at V seconds, or as soon after as its machine runs.
class PlayedCorrelator : public Role {
 public:
  PlayedCorrelator(Env& env, const sim::World& world, const History& history, std::uint32_t stripe)
      : history_(history), stripe_(stripe), timer_(env.every(2ms, [this, &world] {
          const std::int64_t base = std::exchange(version_, world.elapsed() / 1s);
          for (const auto& link : links_) send(*link, base);
        })) {}

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& /*hello*/) override {
    Link& caller = *links_.emplace_back(std::move(link));
    caller.set_handlers({[this, &caller](wire::Message&) { send(caller, 0); }, [](auto) {}});
  }
  void describe(wire::NodeStatus& /*status*/) const override {}

 private:
  void send(Link& link, std::int64_t base) const {
    if (version_ == base) return;
    wire::Message message;
    *message.mutable_farm()->mutable_stripe_update() = history_.update(stripe_, base, version_);
    link.send(message);
  }

  const History& history_;
  std::uint32_t stripe_;
  std::int64_t version_ = 0;
  std::list<std::unique_ptr<Link>> links_;
  Handle timer_;
};

class RecordingJudge : public Role {
 public:
  explicit RecordingJudge(std::function<void(const wire::Cliques&)> record)
      : record_(std::move(record)) {}

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& /*hello*/) override {
    link->set_handlers({[this](wire::Message& m) { record_(m.farm().report()); }, [](auto) {}});
    links_.push_back(std::move(link));
  }
  void describe(wire::NodeStatus& /*status*/) const override {}

 private:
  std::function<void(const wire::Cliques&)> record_;
  std::list<std::unique_ptr<Link>> links_;
};

class FarmTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  struct Heard {
    std::uint32_t searchers = 0;
    std::size_t largest = 0;
  };

  FarmTest() {
    cluster.tuning.stripes = kStripes;
    cluster.tuning.fan_out = 4;
    add(RoleKind::kCorrelator, 2 * kStripes);
    add(RoleKind::kRelay, 5);
    add(RoleKind::kSearcher, kSearcherNodes);
    cluster.nodes.back().searchers = 3;
    add(RoleKind::kJudge, 1);
    for (const NodeSpec& spec : cluster.nodes) {
      world.machine(spec.name).boot([this, &spec](Env& env) {
        auto node = std::make_shared<std::pair<std::unique_ptr<Role>, std::optional<Reception>>>();
        node->first = make_role(env, spec);
        node->second.emplace(env, cluster, spec, *node->first);
        return node;
      });
    }
    world.run_for(4950ms);  // Versions are looked at just before the next one comes.
  }

  void add(RoleKind role, std::uint32_t count) {
    for (std::uint32_t i = 0; i < count; ++i) {
      const std::string name = fmt::format("{}{}", to_string(role), i);
      cluster.nodes.push_back({name, role, {name, 1}});
    }
  }

  std::unique_ptr<Role> make_role(Env& env, const NodeSpec& spec) {
    if (spec.role == RoleKind::kRelay) return std::make_unique<Relay>(env, cluster, spec);
    if (spec.role == RoleKind::kSearcher) return std::make_unique<Searcher>(env, cluster, spec);
    if (spec.role == RoleKind::kCorrelator) {
      return std::make_unique<PlayedCorrelator>(env, world, history,
                                                (cluster.rank(spec) + shift) % kStripes);
    }
    return std::make_unique<RecordingJudge>(std::bind_front(&FarmTest::record, this));
  }

  /// By how many places the correlators' own cluster file has moved them.
  std::size_t shift = 0;

  void record(const wire::Cliques& report) {
    Heard& total = heard[report.version()];
    total.searchers += report.searchers();
    EXPECT_LE(total.searchers, kSearchers);
    for (const Clique& clique : unpack_cliques(report)) {
      EXPECT_TRUE(history.at(report.version()).is_clique(clique));
      total.largest = std::max(total.largest, clique.size());
    }
  }

  /// Each of the next versions brings the largest clique, and word from at least `searchers`.
  void expect_versions(int versions, std::uint32_t searchers) {
    for (int i = 0; i < versions; ++i) {
      world.run_for(1s);
      const std::int64_t version = world.elapsed() / 1s;
      const Graph& graph = history.at(version);
      EXPECT_GE(heard[version].searchers, searchers) << "version " << version;
      EXPECT_EQ(heard[version].largest, largest_clique(graph, range(0, graph.size())));
    }
  }

  Cluster cluster;
  const History history{GetParam(), kStripes, 40};
  std::map<std::int64_t, Heard> heard;
  sim::World world{GetParam()};
};

TEST_P(FarmTest, HearsEverySearcherWhileOneCopyOfEachStripeFails) {
  expect_versions(2, kSearchers);
  world.machine("correlator0").kill();
  world.machine("correlator1").pause(3500ms);
  expect_versions(4, kSearchers);
  world.machine("correlator0").reboot();
  expect_versions(3, kSearchers);
  world.machine("correlator2").lose_power();
  world.machine("correlator3").conditions.slowness = 300ms;
  expect_versions(4, kSearchers);
}

TEST_P(FarmTest, ChildrenOfALostRelayMoveAndComeBack) {
  for (const std::string relay : {"relay0", "relay3"}) {
    world.machine(relay).kill();
    expect_versions(1, 1);
    expect_versions(2, kSearchers);
    world.machine(relay).reboot();
    expect_versions(3, 1);

    int reports = 0;
    world.network().inspector = [&](const auto&, const auto& to, wire::Message& message) {
      reports += to == relay && message.farm().has_report() ? 1 : 0;
      return true;
    };
    expect_versions(1, kSearchers);
    EXPECT_GE(reports, 3);
    world.network().inspector = nullptr;
  }
}

TEST_P(FarmTest, ChildrenLeaveARelayThatIsPausedOrCutOffFromTheGraph) {
  world.machine("relay1").pause(6s);
  expect_versions(3, 1);
  expect_versions(2, kSearchers);
  expect_versions(4, 1);
  world.network().cut("correlator0", "relay0");
  world.network().cut("correlator2", "relay0");
  expect_versions(4, 1);
  expect_versions(2, kSearchers);
}

TEST_P(FarmTest, NothingThatASearcherMakesUpGetsPastItsRelay) {
  world.network().inspector = [&](const auto& from, const auto&, wire::Message& message) {
    if (from != "searcher0" || !message.farm().has_report()) return true;
    wire::Cliques& report = *message.mutable_farm()->mutable_report();
    report = pack_cliques(report.view(), to_version(report.version()), Groups{range(0, 30)});
    report.set_searchers(100);
    return true;
  };
  world.machine("searcher1").pause(10s);
  expect_versions(5, kSearchers - 1);
}

TEST_P(FarmTest, TakesEachStripeFromWhicheverCorrelatorNowHasIt) {
  shift = 1;
  for (const NodeSpec* spec : cluster.with_role(RoleKind::kCorrelator)) {
    world.machine(spec->name).kill();
    world.machine(spec->name).reboot();
  }
  world.run_for(4s);
  expect_versions(3, kSearchers);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FarmTest, ::testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace comove::testing
