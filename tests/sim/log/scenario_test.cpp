#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

using testing::HasSubstr;

/// The longest time without a commit, over `duration`.
Duration longest_gap(LogCluster& cluster, Duration duration) {
  Duration longest{};
  for (const Duration end = cluster.world().elapsed() + duration;
       cluster.world().elapsed() < end;) {
    const Duration start = cluster.world().elapsed();
    cluster.commits(1, duration);
    longest = std::max(longest, cluster.world().elapsed() - start);
  }
  return longest;
}

class Scenario : public testing::Test {
 protected:
  void start(std::size_t replicas, const Config& config = LogCluster::small_config()) {
    owner = std::make_unique<LogCluster>(1, replicas, config);
    cluster = owner.get();
    cluster->audit_share = 0.05;
    leader = cluster->settle();
    follower = (leader + 1) % replicas;
    ASSERT_TRUE(cluster->commits(300, 5s));
  }
  void TearDown() override { EXPECT_EQ(cluster->violation(), ""); }
  void run_for(Duration duration) const { cluster->world().run_for(duration); }
  bool is_replaced_within(Duration limit) const {
    return cluster->world().run_until([&] { return cluster->leader().value_or(leader) != leader; },
                                      limit);
  }

  std::unique_ptr<LogCluster> owner;
  LogCluster* cluster = nullptr;
  std::size_t leader = 0;
  std::size_t follower = 0;
};

TEST_F(Scenario, ASingleReplicaSurvivesPowerCuts) {
  start(1);
  for (int calls = 1; calls < 200; calls += 3) {
    cluster->disk(0).faults.calls_until_power_cut = calls;
    ASSERT_TRUE(cluster->world().run_until([&] { return !cluster->machine(0).is_up(); }, 5s));
    cluster->machine(0).reboot();
    ASSERT_TRUE(cluster->commits(1, 1s));
  }
  EXPECT_TRUE(cluster->reads_everything(0));
}

TEST_F(Scenario, AFollowerBackFromAPauseOrACutDisturbsNobody) {
  start(3);
  const std::uint64_t term = cluster->status(leader).term;
  cluster->machine(follower).pause(3s);
  EXPECT_LT(longest_gap(*cluster, 4s), 50ms);
  cluster->network().isolate(LogCluster::host(follower));
  run_for(3s);
  cluster->network().heal();
  EXPECT_TRUE(cluster->converges(3s));
  EXPECT_EQ(cluster->status(follower).term, term);
}

TEST_F(Scenario, ALeaderWithAStalledDiskKeepsCommittingAndHandsOver) {
  start(3);
  cluster->machine(leader).conditions.lanes_stalled = true;
  EXPECT_LT(longest_gap(*cluster, 3s), 80ms);
  EXPECT_NE(cluster->leader(), leader);
}

TEST_F(Scenario, ASlowOrDistantLeaderHandsOverButOneAmongEqualsStays) {
  start(3);
  cluster->machine(leader).conditions.slowness = 3ms;
  ASSERT_TRUE(is_replaced_within(1s));
  cluster->machine(leader).conditions = {};
  run_for(2s);

  leader = cluster->settle();
  cluster->network().conditions.extra_delay[LogCluster::host(leader)] = 50ms;
  ASSERT_TRUE(is_replaced_within(1s));
  cluster->network().conditions = {};
  run_for(2s);

  leader = cluster->settle();
  cluster->network().conditions = {.min_delay = 20ms, .max_delay = 25ms};
  EXPECT_FALSE(is_replaced_within(10s));
}

TEST_F(Scenario, ALeaderWhosePollsQueueBehindItsEntriesStaysUnlessTheQueueIsLong) {
  start(3, Config{});
  Duration queue = 0ms;
  // Each poll, and all that is behind it on its link, arrives `queue` after it was sent.
  cluster->tamper = [&](std::size_t from, std::size_t, const wire::LogMessage& message) {
    const Instant sent{Duration(message.poll().sent_ns())};
    return from != leader || !message.has_poll() || cluster->machine(from).now() >= sent + queue;
  };
  for (; queue < 80ms; queue += 2ms) EXPECT_FALSE(is_replaced_within(200ms));
  EXPECT_FALSE(is_replaced_within(30s));
  queue = 600ms;
  EXPECT_TRUE(is_replaced_within(2s));
  cluster->tamper = nullptr;
}

/// Runs with whichever replica leads made distant, and returns how often the lead changed.
std::uint64_t delay_the_leader(LogCluster& cluster, Duration delay, Duration duration) {
  const std::uint64_t term = cluster.status(0).term;
  for (Duration spent{}; spent < duration; spent += 10ms) {
    cluster.network().conditions = {};
    if (const auto leader = cluster.leader()) {
      cluster.network().conditions.extra_delay[LogCluster::host(*leader)] = delay;
    }
    cluster.world().run_for(10ms);
  }
  cluster.network().conditions = {};
  return cluster.status(0).term - term;
}

TEST_F(Scenario, TheLeadStopsGoingRoundIfLeadingIsWhatMakesAReplicaSlow) {
  start(5, Config{.trial = 1h});  // No short patience, so a step in the delay is no silence.
  cluster->load_period = 50ms;
  EXPECT_EQ(delay_the_leader(*cluster, 20ms, 70s), 1U);
  EXPECT_EQ(delay_the_leader(*cluster, 50ms, 2s), 0U);
  cluster->machine(cluster->settle()).pause(400ms);
  EXPECT_EQ(delay_the_leader(*cluster, 20ms, 10s), 1U) << "only the election";

  // The brake holds back neither a far slower leader nor a stalled one.
  leader = cluster->settle();
  cluster->network().conditions.extra_delay[LogCluster::host(leader)] = 100ms;
  ASSERT_TRUE(is_replaced_within(1500ms));
  cluster->network().conditions = {};
  leader = cluster->settle();
  cluster->machine(leader).conditions.lanes_stalled = true;
  EXPECT_TRUE(is_replaced_within(1500ms));
}

TEST_F(Scenario, SlowLeadersThatComeNowAndThenAreEachReplacedAtOnce) {
  start(3, Config{});
  cluster->load_period = 50ms;
  for (int round = 0; round < 20; ++round) {
    leader = cluster->settle();
    cluster->network().conditions.extra_delay[LogCluster::host(leader)] = 50ms;
    ASSERT_TRUE(is_replaced_within(1s)) << "round " << round;
    cluster->network().conditions = {};
    run_for(17s);
  }
}

TEST_F(Scenario, HandOversThatHelpedDoNotDelayTheNext) {
  start(5, Config{});
  cluster->load_period = 50ms;
  for (int round = 0; round < 10; ++round) {
    leader = cluster->settle();
    cluster->network().conditions.extra_delay[LogCluster::host(leader)] = 50ms;
    ASSERT_TRUE(is_replaced_within(1500ms)) << "round " << round;
    run_for(4s);
    cluster->network().conditions = {};
    run_for(2s);
  }
}

TEST_F(Scenario, PausedLeadersDoNotDelayAHandOver) {
  start(5, Config{});
  cluster->load_period = 50ms;
  for (int round = 0; round < 20; ++round) {
    leader = cluster->settle();
    cluster->machine(leader).pause(250ms + round * 15ms);
    run_for(4s);
  }
  leader = cluster->settle();
  cluster->network().conditions.extra_delay[LogCluster::host(leader)] = 50ms;
  EXPECT_TRUE(is_replaced_within(1500ms));
}

TEST_F(Scenario, FullDisksStopCommitsUntilThereIsRoom) {
  start(3);
  for (const std::size_t rank : {follower, (follower + 1) % 3}) {
    cluster->disk(rank).faults.capacity_bytes -= cluster->disk(rank).free_bytes() - 20'000;
  }
  run_for(500ms);
  EXPECT_FALSE(cluster->commits(1, 2s));
  EXPECT_THAT(cluster->status(follower).disk_error, HasSubstr("the disk is full"));
  EXPECT_THAT(cluster->status(leader).disk_error, HasSubstr("the disk is full"));
  cluster->disk(follower).faults = {};
  EXPECT_TRUE(cluster->commits(1, 300ms));
  run_for(300ms);
  EXPECT_EQ(cluster->status(leader).disk_error, "");
}

TEST_F(Scenario, NothingCommitsWhileSyncsFail) {
  start(3);
  cluster->audit_share = 1;
  for (std::size_t rank = 0; rank < 3; ++rank) cluster->disk(rank).faults.syncs_fail = true;
  run_for(20ms);
  EXPECT_FALSE(cluster->commits(1, 1s));
  EXPECT_THAT(cluster->status(leader).disk_error, HasSubstr("Input/output error"));
  for (std::size_t rank = 0; rank < 3; ++rank) cluster->disk(rank).faults = {};
  EXPECT_TRUE(cluster->commits(300, 3s));
}

TEST_F(Scenario, ElectsALeaderOnVerySlowDisks) {
  start(3);
  for (std::size_t rank = 0; rank < 3; ++rank) cluster->machine(rank).conditions.lane_delay = 600ms;
  cluster->machine(leader).lose_power();
  run_for(100ms);
  EXPECT_TRUE(cluster->commits(10, 30s));
}

TEST_F(Scenario, TheScrubRepairsEveryKindOfFile) {
  start(3);
  cluster->load_period.reset();
  run_for(1s);
  const sim::DiskImage sound = cluster->disk(follower).durable_image();
  const std::vector<std::string> segments = cluster->sealed_segments(follower);
  ASSERT_GE(segments.size(), 4U);
  sim::Disk& disk = cluster->disk(follower);
  disk.flip_bit("vote", 200);
  disk.flip_bit("checkpoint", 300);
  disk.flip_bit(segments[0], 5);
  disk.flip_bit(segments[1], 8000);
  disk.flip_bit(segments[2], (sound.at(segments[2]).size() - 60) * 8);
  disk.remove(segments[3]);
  run_for(15s);
  for (const auto& [name, content] : sound) {
    // A repaired segment differs only in the time of sealing, at its end.
    const std::size_t same = content.size() - (name.starts_with("segment") ? 60 : 0);
    EXPECT_EQ(disk.durable_image().at(name).substr(0, same), content.substr(0, same)) << name;
  }
  EXPECT_EQ(cluster->status(follower).damaged_segments, 0U);
  EXPECT_TRUE(cluster->reads_everything(follower));
}

TEST_F(Scenario, TheVoteIsScrubbedThoughTheLogOutgrowsTheScrub) {
  Config config = LogCluster::small_config();
  config.scrub_bytes_per_s = 1000;
  start(3, config);
  const std::string vote = cluster->disk(follower).durable_image().at("vote");
  cluster->disk(follower).flip_bit("vote", 200);
  run_for(6s);
  EXPECT_EQ(cluster->disk(follower).durable_image().at("vote"), vote);
}

TEST_F(Scenario, ARepairThatCannotSucceedDoesNotKeepTheDiskBusy) {
  start(1, {.segment_bytes = 1 << 20, .cache_bytes = 0});
  cluster->audit_share = 0;
  cluster->load_period = 200us;
  ASSERT_TRUE(
      cluster->world().run_until([&] { return !cluster->sealed_segments(0).empty(); }, 20s));
  cluster->load_period.reset();
  cluster->disk(0).flip_bit(cluster->sealed_segments(0).front(), 8'000'000);
  run_for(10s);
  ASSERT_EQ(cluster->status(0).damaged_segments, 1U);
  const std::uint64_t syncs = cluster->disk(0).syncs();
  run_for(30s);
  EXPECT_THAT(cluster->disk(0).syncs() - syncs, testing::AllOf(testing::Ge(1U), testing::Le(5U)));
}

TEST_F(Scenario, ARepairLeavesTheReserveAlone) {
  start(3);
  cluster->load_period.reset();
  run_for(1s);
  sim::Disk& disk = cluster->disk(follower);
  disk.faults.capacity_bytes -= disk.free_bytes() - 3000;
  disk.flip_bit(cluster->sealed_segments(follower).front(), 8000);
  run_for(15s);
  EXPECT_EQ(cluster->status(follower).damaged_segments, 1U);
  EXPECT_THAT(disk.list(), testing::Not(testing::Contains("repair.new")));
  disk.faults = {};
  run_for(2s);
  EXPECT_TRUE(cluster->reads_everything(follower));
}

TEST_F(Scenario, AnOldSegmentThatIsGoneDoesNotFailLookupsOfLaterKeys) {
  start(1);
  cluster->machine(0).kill();
  cluster->disk(0).remove(cluster->sealed_segments(0)[1]);
  cluster->machine(0).reboot();
  cluster->join();
  cluster->settle();
  ReadResult result;
  const Handle read = cluster->log(0).read_marked("even", 250, 253, 1 << 20,
                                                  [&](ReadResult r) { result = std::move(r); });
  run_for(100ms);
  EXPECT_EQ(result.error, "");
  EXPECT_THAT(result.records, testing::ElementsAre(testing::Field(&Record::key, 250),
                                                   testing::Field(&Record::key, 252)));
}

TEST_F(Scenario, ALogThatEndsBeforeItsCheckpointGoesOnFromTheCheckpoint) {
  for (const std::size_t replicas : {1, 3}) {
    start(replicas, Config{});
    cluster->audit_share = 0;
    cluster->accepts_losses = true;
    sim::DiskImage backup = cluster->disk(leader).durable_image();
    cluster->load_period = 200us;
    ASSERT_TRUE(cluster->commits(5000, 10s));
    cluster->load_period.reset();
    run_for(1s);
    backup["checkpoint"] = cluster->disk(leader).durable_image().at("checkpoint");
    for (std::size_t rank = 0; rank < replicas; ++rank) {
      cluster->machine(rank).lose_power();
      cluster->disk(rank).restore(rank == leader ? backup : sim::DiskImage{});
    }
    for (std::size_t rank = 0; rank < replicas; ++rank) cluster->machine(rank).reboot();
    cluster->join();
    EXPECT_NE(cluster->roster().lineage().damaged_through(), 0U);
    leader = cluster->settle();
    cluster->append(leader);
    EXPECT_TRUE(cluster->commits(1, 1s)) << replicas << " replicas";
    EXPECT_TRUE(cluster->converges(2s)) << replicas << " replicas";
    EXPECT_EQ(cluster->violation(), "");
  }
}

TEST_F(Scenario, ASegmentThatIsDamagedOnEveryReplicaIsPiecedTogether) {
  start(3);
  run_for(1s);
  for (std::size_t rank = 0; rank < 3; ++rank) {
    cluster->disk(rank).flip_bit(cluster->sealed_segments(rank).front(), 8000 * (rank + 1));
    EXPECT_FALSE(cluster->reads_everything(rank));
  }
  run_for(2s);
  for (std::size_t rank = 0; rank < 3; ++rank) EXPECT_TRUE(cluster->reads_everything(rank));
}

TEST_F(Scenario, ASegmentDeletedWhileTheNodeIsDownIsFetchedAgain) {
  start(3);
  cluster->machine(follower).kill();
  cluster->disk(follower).remove(cluster->sealed_segments(follower)[1]);
  cluster->machine(follower).reboot();
  EXPECT_EQ(cluster->status(follower).damaged_segments, 1U);
  run_for(2s);
  EXPECT_TRUE(cluster->reads_everything(follower));
}

TEST_F(Scenario, WithoutRetentionTheOldestSegmentsAreFetchedAgainToo) {
  start(3);
  const Index first = cluster->status(follower).first;
  cluster->machine(follower).kill();
  for (const std::string& name : cluster->sealed_segments(follower)) {
    cluster->disk(follower).remove(name);
  }
  cluster->machine(follower).reboot();
  EXPECT_GT(cluster->status(follower).first, first);
  run_for(5s);
  cluster->machine(follower).lose_power();
  cluster->machine(follower).reboot();
  EXPECT_EQ(cluster->status(follower).first, first);
  EXPECT_TRUE(cluster->converges(2s));
  EXPECT_TRUE(cluster->reads_everything(follower));
}

TEST_F(Scenario, RetentionBoundsTheDiskAndAWipedReplicaStartsFromACheckpoint) {
  Config config = LogCluster::small_config();
  config.retention.all.max_bytes = 40'000;
  start(3, config);
  run_for(5s);
  EXPECT_LT(cluster->status(leader).disk_bytes, 41'000U);
  EXPECT_GT(cluster->status(leader).disk_bytes, 30'000U);
  EXPECT_GT(cluster->log(leader).first_key("even").value(), 500);
  cluster->replace_disk(follower, {});
  cluster->machine(follower).reboot();
  EXPECT_LT(longest_gap(*cluster, 3s), 50ms);
  EXPECT_TRUE(cluster->converges(1s));
  EXPECT_TRUE(cluster->reads_everything(follower));
}

TEST_F(Scenario, AWipedReplicaStaysGatedUntilItHasACheckpoint) {
  Config config = LogCluster::small_config();
  config.retention.all.max_bytes = 1;
  start(3, config);
  cluster->tamper = [](std::size_t, std::size_t, wire::LogMessage& message) {
    if (message.has_checkpoint()) message.Clear();
    return true;
  };
  cluster->replace_disk(follower, {});
  cluster->machine(follower).reboot();
  run_for(2s);
  EXPECT_TRUE(cluster->status(follower).gated);
  EXPECT_EQ(cluster->status(follower).first, 2U);
  cluster->tamper = nullptr;
  EXPECT_TRUE(cluster->converges(2s));
}

TEST_F(Scenario, TheLongestLogCanLeadWithoutItsCheckpoint) {
  Config config = LogCluster::small_config();
  config.retention.all.max_bytes = 1;
  start(3, config);
  // The followers store entries but never learn that they are committed, so their checkpoints lag.
  cluster->tamper = [](std::size_t, std::size_t, wire::LogMessage& message) {
    if (message.has_append()) message.mutable_append()->clear_committed();
    return true;
  };
  run_for(1s);
  for (std::size_t rank = 0; rank < 3; ++rank) {
    if (rank != leader) cluster->machine(rank).kill();
  }
  run_for(100ms);
  sim::DiskImage image = cluster->disk(leader).durable_image();
  image.erase("checkpoint");
  image.erase("checkpoint-spare");
  cluster->replace_disk(leader, image);
  cluster->tamper = nullptr;
  for (std::size_t rank = 0; rank < 3; ++rank) cluster->machine(rank).reboot();
  EXPECT_TRUE(cluster->commits(10, 5s));
}

TEST_F(Scenario, RetentionByAgeEmptiesAnIdleLog) {
  Config config = LogCluster::small_config();
  config.segment_age = 2s;
  config.retention.all.max_age = 10s;
  start(3, config);
  cluster->load_period.reset();
  run_for(5s);
  EXPECT_EQ(cluster->log(leader).first_key("even"), 0);
  run_for(15s);
  EXPECT_EQ(cluster->log(leader).first_key("even"), std::nullopt);
  for (std::size_t rank = 0; rank < 3; ++rank) {
    cluster->machine(rank).lose_power();
    cluster->machine(rank).reboot();
  }
  cluster->load_period = 5ms;
  EXPECT_TRUE(cluster->commits(10, 3s));
}

TEST_F(Scenario, OneDiskRestoresAClusterWhoseOtherDisksAreBlank) {
  start(5);
  cluster->load_period.reset();
  run_for(300ms);
  for (std::size_t rank = 0; rank < 5; ++rank) {
    cluster->replace_disk(
        rank, rank == follower ? cluster->disk(rank).durable_image() : sim::DiskImage{});
  }
  for (std::size_t rank = 0; rank < 5; ++rank) cluster->machine(rank).reboot();
  cluster->found();
  cluster->load_period = 5ms;
  EXPECT_TRUE(cluster->commits(10, 5s));
  EXPECT_TRUE(cluster->converges(5s));
}

TEST(Checkers, CatchADiskThatOnlyPretendsToSync) {
  LogCluster cluster(1, 3);
  for (std::size_t rank = 0; rank < 2; ++rank) cluster.disk(rank).faults.syncs_lie = true;
  cluster.commits(10, 5s);
  EXPECT_THAT(cluster.violation(), HasSubstr("is on 1 disks"));
}

struct LeaderFault {
  const char* name;
  Duration max_gap;
  void (*inflict)(LogCluster&, std::size_t leader);
};

void cut_one_way(LogCluster& cluster, std::size_t leader, bool outward) {
  for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
    cluster.network().cut(LogCluster::host(outward ? leader : rank),
                          LogCluster::host(outward ? rank : leader));
  }
}

const LeaderFault kLeaderFaults[] = {
    {"HandsOver", 100ms, [](LogCluster& c, std::size_t r) { c.log(r).hand_over(); }},
    {"IsKilled", 250ms, [](LogCluster& c, std::size_t r) { c.machine(r).kill(); }},
    {"LosesPower", 400ms, [](LogCluster& c, std::size_t r) { c.machine(r).lose_power(); }},
    {"IsPaused", 400ms, [](LogCluster& c, std::size_t r) { c.machine(r).pause(5s); }},
    {"IsUnheard", 400ms, [](LogCluster& c, std::size_t r) { cut_one_way(c, r, true); }},
    {"IsDeaf", 400ms, [](LogCluster& c, std::size_t r) { cut_one_way(c, r, false); }},
};

class Leader : public testing::TestWithParam<LeaderFault> {};

/// Times here are simulated, and so the same on any machine.
void expect_replaced(const LeaderFault& fault, Duration leading, Duration max_gap) {
  std::vector<double> gaps_ms;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    LogCluster cluster(seed, seed % 2 == 0 ? 3 : 5, Config{});
    cluster.audit_share = 0;
    const std::size_t leader = cluster.settle();
    cluster.world().run_for(leading + cluster.world().between(0ms, 100ms));
    fault.inflict(cluster, leader);
    gaps_ms.push_back(to_millis(longest_gap(cluster, 700ms)));
    EXPECT_LE(gaps_ms.back(), to_millis(max_gap)) << "seed " << seed;
    EXPECT_NE(cluster.leader(), leader);
    EXPECT_EQ(cluster.violation(), "");
  }
  std::ranges::sort(gaps_ms);
  fmt::print("commits stopped for {:.0f} ms in the median and {:.0f} ms at most\n",
             gaps_ms[gaps_ms.size() / 2], gaps_ms.back());
}

TEST_P(Leader, AndIsReplacedInTime) { expect_replaced(GetParam(), 200ms, GetParam().max_gap); }

TEST_P(Leader, AfterItsTrialAndIsReplacedSooner) {
  expect_replaced(GetParam(), Config{}.trial + 200ms, 70ms);
}

INSTANTIATE_TEST_SUITE_P(Faults, Leader, testing::ValuesIn(kLeaderFaults),
                         [](const auto& fault) { return fault.param.name; });

}  // namespace
}  // namespace comove::log
