#include <gmock/gmock.h>

#include <list>

#include "base/error.hpp"
#include "node/reception.hpp"
#include "runtime/cluster_clock.hpp"
#include "runtime/dialer.hpp"
#include "sim/world/world.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

/// Keeps every caller, and says nothing.
struct QuietNode : Role {
  QuietNode(Env& env, const Cluster& cluster, const NodeSpec& spec)
      : reception(env, cluster, spec, *this) {}

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& /*hello*/) override {
    link->set_handlers({});
    links.push_back(std::move(link));
  }
  void describe(wire::NodeStatus& status) const override { status.set_state("quiet"); }

  std::vector<std::unique_ptr<Link>> links;
  Reception reception;
};

class RuntimeTest : public testing::Test {
 protected:
  RuntimeTest() {
    cluster.id = "test";
    cluster.credentials = {"authority", "", "", "node", "feed", "view"};
    for (const char* name : {"a", "b", "c"}) {
      cluster.nodes.push_back({.name = name, .address = {name, 1}});
    }
    for (const NodeSpec& spec : cluster.nodes) {
      world.machine(spec.name).boot(
          [&](Env& env) { return std::make_shared<QuietNode>(env, cluster, spec); });
    }
    client.boot([](Env&) { return Handle(); });
  }

  /// "open", or why not.
  std::string try_hello(const wire::Hello& hello) {
    std::string outcome;
    const Dialer dialer(client, {{"a", 1}}, hello,
                        {.on_open = [&] { outcome = "open"; },
                         .on_close = [&](std::string_view reason) { outcome = reason; }});
    world.run_until([&] { return !outcome.empty(); }, 5s);
    return outcome;
  }

  void expect_true_time(const ClusterClock& clock) {
    ASSERT_TRUE(clock.earliest() && clock.latest());
    EXPECT_LE(*clock.earliest(), world.true_time());
    EXPECT_GE(*clock.latest(), world.true_time());
    EXPECT_LT(*clock.latest() - *clock.earliest(), 2ms);
  }

  Cluster cluster;
  sim::World world{1};
  sim::Machine& client = world.machine("client");
};

TEST_F(RuntimeTest, EachPurposeTakesOnlyItsOwnTokens) {
  for (int purpose = wire::Hello::STATUS; purpose <= wire::Hello::Purpose_MAX; ++purpose) {
    for (const std::string token : {"", "nod", "node", "feed", "view"}) {
      wire::Hello hello = cluster.hello("client", static_cast<wire::Hello::Purpose>(purpose));
      hello.set_token(token);
      const bool open_to_clients = purpose == wire::Hello::STATUS || purpose == wire::Hello::CLOCK;
      const bool allowed = token == "node" ||
                           (token == "feed" && (open_to_clients || purpose == wire::Hello::FEED)) ||
                           (token == "view" && (open_to_clients || purpose == wire::Hello::READ));
      EXPECT_THAT(try_hello(hello), HasSubstr(allowed ? "open" : "token")) << purpose << token;
    }
  }
}

TEST_F(RuntimeTest, OneTokenCannotTakeThePlacesOfTheOthers) {
  wire::Hello hello = cluster.hello("client", wire::Hello::CLOCK);
  hello.set_token("view");
  std::list<Dialer> crowd;
  for (std::size_t i = 0; i < Reception::kMaxVisitors; ++i) {
    crowd.emplace_back(client, std::vector<Address>{{"a", 1}}, hello, Dialer::Handlers{});
    world.run_for(20us);
  }
  world.run_for(50ms);
  EXPECT_THAT(try_hello(hello), HasSubstr("callers with this token"));
  for (const char* token : {"node", "feed"}) {
    hello.set_token(token);
    EXPECT_EQ(try_hello(hello), "open");
  }
  crowd.clear();
  world.run_for(10ms);
  hello.set_token("view");
  EXPECT_EQ(try_hello(hello), "open");
}

TEST_F(RuntimeTest, AnotherClusterOrProtocolIsRefusedByName) {
  wire::Hello hello = cluster.hello("client", wire::Hello::READ);
  hello.set_cluster_id("other");
  EXPECT_THAT(try_hello(hello), HasSubstr("another cluster"));
  hello.set_protocol(99);
  EXPECT_THAT(try_hello(hello), HasSubstr("not 99"));
}

TEST_F(RuntimeTest, ReleasesThatMisreadEachOthersRecordsShareNoLog) {
  // Release 0.3.0 refuses every protocol but 1. It would store an early result as a whole one.
  EXPECT_NE(cluster.hello("judge", wire::Hello::PROPOSE).protocol(), 1);
  EXPECT_EQ(cluster.hello("producer", wire::Hello::FEED).protocol(), 1);
  wire::Hello hello = cluster.hello("gateway", wire::Hello::REPLICA);
  EXPECT_EQ(try_hello(hello), "open");
  hello.set_protocol(1);
  EXPECT_THAT(try_hello(hello), HasSubstr("protocol 6, not 1"));
  hello.set_protocol(3);  // Release 0.5.0.
  EXPECT_THAT(try_hello(hello), HasSubstr("protocol 6, not 3"));
  hello.set_protocol(4);  // Release 0.6.0.
  EXPECT_THAT(try_hello(hello), HasSubstr("protocol 6, not 4"));
  hello.set_protocol(5);  // Release 0.7.0.
  EXPECT_THAT(try_hello(hello), HasSubstr("protocol 6, not 5"));
  hello.set_purpose(wire::Hello::PROPOSE);
  EXPECT_EQ(try_hello(hello), "open");
}

TEST_F(RuntimeTest, ADialerStaysWithAQuietNodeAndLeavesASilentOne) {
  const Dialer dialer(client, cluster.addresses(RoleKind::kGateway),
                      cluster.hello("client", wire::Hello::READ), {});
  world.run_for(10s);
  client.pause(5s);
  world.run_for(10s);
  EXPECT_TRUE(dialer.is_open());
  EXPECT_EQ(dialer.address().host, "a");

  world.machine("a").pause(1min);
  world.machine("b").kill();
  world.run_for(2s);
  EXPECT_TRUE(dialer.is_open());
  EXPECT_EQ(dialer.address().host, "c");
}

TEST_F(RuntimeTest, NoSingleClockPauseOrLossMovesClusterTime) {
  client.conditions.clock_error = -30s;
  const ClusterClock clock(client, cluster.addresses(RoleKind::kGateway),
                           cluster.hello("client", wire::Hello::READ));
  EXPECT_FALSE(clock.latest());
  world.run_for(1s);
  expect_true_time(clock);

  world.machine("c").kill();
  for (const Duration error : {30s, -30s}) {
    world.machine("a").conditions.clock_error = error;
    client.pause(5s);
    for (int i = 0; i < 1000; ++i) {
      world.run_for(10ms);
      expect_true_time(clock);
    }
  }
}

TEST_F(RuntimeTest, ClusterTimeFollowsAMajority) {
  const ClusterClock clock(client, cluster.addresses(RoleKind::kGateway),
                           cluster.hello("client", wire::Hello::READ));
  world.run_for(1s);
  world.machine("a").conditions.clock_error = 30s;
  world.machine("b").conditions.clock_error = 40s;
  world.run_for(1s);
  EXPECT_NEAR(to_millis(*clock.latest() - world.true_time()), 30'000, 2);
}

TEST(SimulatedDisk, PowerLossKeepsWhatWasSyncedAndCanTakeTheRest) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    sim::Disk disk(random);
    const auto file = disk.create("log");
    disk.sync_names();
    file->write(0, "safe");
    file->sync();
    file->write(4, "ly");
    disk.lose_power();
    outcomes.insert(disk.open("log")->read(0, 99));
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("safe", "safel", "safely"));
}

}  // namespace
}  // namespace comove
