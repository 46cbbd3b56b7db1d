#include "log/storage/segment.hpp"
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

/// Long enough for a segment to be closed by its age, and sealed.
constexpr Duration kSegmentTime = 11min;

/// A step a minute, and a line that sends little but heartbeats.
class History : public testing::Test {
 protected:
  void start(std::uint64_t retention_bytes, std::uint32_t window, std::uint64_t quote_bytes = 0) {
    rig.emplace(1, [&](Cluster& cluster) {
      cluster.settings.set_step_s(60);
      cluster.settings.set_window(window);
      cluster.tuning.election_timeout = 1500ms;
      cluster.tuning.retention_bytes = retention_bytes;
      cluster.tuning.retention_quote_bytes = quote_bytes;
    });
    producer = &rig->produce("a", {});
    rig->world.run_for(1s);
    producer->ticker.reset();
  }

  void lose_oldest_segment(const std::string& gateway) {
    sim::Machine& machine = rig->world.machine(gateway);
    machine.kill();
    machine.sim_disk().remove(log::list_segments(machine.sim_disk()).front().text());
    machine.reboot();
    rig->world.run_for(10s);
  }

  std::vector<wire::Step> stored_steps() {
    return rig
        ->query<wire::Step>([](Archive& archive, auto each, auto done) {
          return archive.steps({}, Version::max(), each, done);
        })
        .value();
  }

  std::optional<Rig> rig;
  Producer* producer = nullptr;
};

TEST_F(History, RetentionKeepsTheNewestWindowAndNotMuchMore) {
  start(1, 30);
  rig->world.run_for(kSegmentTime * 5);
  const std::vector<wire::Step> steps = stored_steps();
  EXPECT_GE(steps.size(), 30U);
  EXPECT_NE(steps.front().previous(), 0);

  rig->world.machine("g1").kill();
  rig->world.machine("g1").sim_disk().restore({});
  rig->world.machine("g1").reboot();
  rig->world.run_for(10s);
  rig->world.network().cut("watcher", "g2");
  rig->world.network().cut("watcher", "g3");
  const Watcher& watcher = rig->watch("watcher");
  rig->world.run_for(5s);
  EXPECT_EQ(watcher.steps.size(), 30U);
  EXPECT_TRUE(watcher.is_current);
}

TEST_F(History, OutlivesItsQuotesAndTheLossOfEveryDiskInTurn) {
  start(0, 20, 1);
  const Watcher& watcher = rig->watch("watcher");
  for (int minute = 0; minute < 55; ++minute) {
    producer->send(rig->world.true_time());
    rig->world.run_for(1min);
  }
  const auto is_ready = [&](const std::string& name) {
    return rig->gateways.at(name).lock()->reception.status().ready();
  };
  for (const char* name : {"g1", "g2", "g3"}) {
    sim::Machine& machine = rig->world.machine(name);
    EXPECT_GT(log::list_segments(machine.sim_disk()).front().after.index, 1U);
    machine.kill();
    machine.sim_disk().restore({});
    machine.reboot();
    ASSERT_TRUE(rig->world.run_until([&] { return is_ready(name); }, 1min));
  }
  const auto same = [](const auto& a, const auto& b) {
    return a.SerializeAsString() == b.SerializeAsString();
  };
  ASSERT_GE(watcher.results.size(), 40U);
  EXPECT_TRUE(std::ranges::equal(stored_steps(), watcher.steps, same));
  const auto results = rig->query<wire::Result>([](Archive& archive, auto each, auto done) {
    return archive.results("default", {}, Version::max(), each, done);
  });
  EXPECT_TRUE(std::ranges::equal(results.value(), watcher.results, same));
  const auto second = rig->query<wire::Result>([&](Archive& archive, auto each, auto done) {
    return archive.newest_result("default", to_version(watcher.results[1].version() + 1), each,
                                 done);
  });
  EXPECT_TRUE(same(second.value().at(0), watcher.results[1]));
}

TEST_F(History, AFollowerWaitsForAWholeWindowIfNoGatewayHasOne) {
  start(0, 20);
  rig->world.run_for(kSegmentTime);
  for (const char* name : {"g1", "g2", "g3"}) rig->world.machine(name).kill();
  for (const char* name : {"g1", "g2", "g3"}) lose_oldest_segment(name);
  rig->world.run_for(1min);
  const Watcher& watcher = rig->watch("watcher");
  ASSERT_TRUE(rig->world.run_until([&] { return !watcher.results.empty(); }, 30min));
  EXPECT_EQ(watcher.steps.size(), 20U);
}

TEST_F(History, ALongerWindowNeedsNothingThatTheShorterOneHadLetGo) {
  start(1, 10);
  rig->world.run_for(kSegmentTime * 3);
  wire::Message proposal;
  (*proposal.mutable_archive()->mutable_settings() = rig->cluster.settings).set_window(100);
  Dialer dialer(rig->world.machine("reader"), {{rig->leader(), 1}},
                rig->cluster.hello("test", wire::Hello::PROPOSE), {});
  rig->world.run_for(100ms);
  dialer.send(proposal);
  rig->world.run_for(2min);
  const Watcher& watcher = rig->watch("watcher");
  ASSERT_TRUE(rig->world.run_until([&] { return !watcher.results.empty(); }, 5s));
  EXPECT_NE(watcher.steps.front().previous(), 0);
  EXPECT_EQ(watcher.steps.back().settings().window(), 100U);
}

TEST_F(History, ALookupFindsWhatOnlyOneFollowerStillHas) {
  start(1ULL << 40, 30);  // With a limit set, a missing oldest segment is not fetched again.
  const Watcher& watcher = rig->watch("watcher");
  rig->world.run_for(kSegmentTime);
  lose_oldest_segment(rig->leader());
  lose_oldest_segment(rig->leader());
  const std::int64_t first = watcher.results.front().version();
  for (const char* host : {"r1", "r2", "r3", "r4", "r5", "r6"}) {
    rig->read_from(host);
    const auto found = rig->query<wire::Result>([&](Archive& archive, auto each, auto done) {
      return archive.newest_result("default", to_version(first), each, done);
    });
    EXPECT_EQ(found.value().size(), 1U);
    EXPECT_EQ(stored_steps().front().version(), first);
  }
  EXPECT_EQ(rig->read_log().steps.at(0).version(), first);
}

}  // namespace
}  // namespace comove
