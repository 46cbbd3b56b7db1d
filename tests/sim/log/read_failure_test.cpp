// A disk that fails for a while, and damages nothing, costs only that time.
#include "sim/log/keeping.hpp"

namespace comove::log {
namespace {

using testing::IsEmpty;
using testing::IsSupersetOf;
using testing::SizeIs;

class ReadFailure : public Keeping {
 protected:
  /// Starts every replica, with `count` failing reads after its first `sound` ones. Returns
  /// whether any failed.
  bool boot_with_failures(int sound, int count) {
    bool has_failed = false;
    for (std::size_t rank = 0; rank < cluster->size(); ++rank) {
      cluster->disk(rank).faults.read_fails = [&, reads = 0]() mutable {
        ++reads;
        const bool fails = reads > sound && reads <= sound + count;
        has_failed = has_failed || fails;
        return fails;
      };
      cluster->machine(rank).reboot();
      cluster->disk(rank).faults = {};
    }
    return has_failed;
  }

  /// Lets the failures strike all replicas at each read of their start in turn.
  void fail_each_start(std::size_t replicas, int count) {
    start(replicas);
    rest();
    const std::map<Index, std::string> had = exported(0);
    bool has_failed = true;
    for (int sound = 0; has_failed; ++sound) {
      SCOPED_TRACE(sound);
      for (std::size_t rank = 0; rank < replicas; ++rank) cluster->machine(rank).kill();
      has_failed = boot_with_failures(sound, count);
      for (std::size_t rank = 0; rank < replicas; ++rank) cluster->machine(rank).reboot();
      ASSERT_TRUE(await([&] { return cluster->leader() && is_ready(0); }));
      ASSERT_TRUE(await([&] { return cluster->status(0).damaged_segments == 0; }));
      ASSERT_THAT(files(0, "aside"), IsEmpty());
    }
    EXPECT_THAT(exported(0), IsSupersetOf(had));
  }
};

TEST_F(ReadFailure, AtTheStartOfEveryReplicaLosesNothing) { fail_each_start(3, 1000); }
TEST_F(ReadFailure, NorIfItEndsDuringTheStart) { fail_each_start(3, 2); }
TEST_F(ReadFailure, AtTheStartOfALoneReplicaDoesNotHaltIt) { fail_each_start(1, 2); }

TEST_F(ReadFailure, NorWhileItRuns) {
  for (const sim::Disk::Faults& faults : {sim::Disk::Faults{.opens_fail = true},
                                          sim::Disk::Faults{.read_fails = [] { return true; }}}) {
    start(1);
    rest();
    cluster->disk(0).faults = faults;
    run_for(20s);
    cluster->disk(0).faults = {};
    cluster->load_period = 5ms;
    ASSERT_TRUE(cluster->commits(200, 5s));
    EXPECT_TRUE(await([&] { return cluster->status(0).damaged_segments == 0; }));
    EXPECT_TRUE(cluster->reads_everything(0));
  }
}

TEST_F(ReadFailure, ButABadSectorHaltsIt) {
  start(1);
  rest();
  cluster->disk(0).make_unreadable(cluster->sealed_segments(0)[2], 1000);
  EXPECT_TRUE(await([&] { return !cluster->leader(); }, 20s));
}

TEST_F(ReadFailure, OfALeaderMakesItSayWhyAndHandOver) {
  start(3);
  const std::size_t leader = cluster->settle();
  cluster->disk(leader).faults.read_fails = [] { return true; };
  wipe((leader + 1) % 3);
  EXPECT_TRUE(await([&] { return is_ready((leader + 1) % 3); }, 20s));
  EXPECT_THAT(cluster->status(leader).disk_error, testing::HasSubstr("cannot read"));
  cluster->disk(leader).faults = {};
  EXPECT_TRUE(await([&] { return is_ready(leader); }));
}

TEST_F(ReadFailure, OfARestoresSourceMakesNoFollowerSkipASegment) {
  start(3, [](Config& config) { config.retention.unmarked.max_age = 720h; });
  rest();
  cluster->restore(cluster->back_up(0), 0);
  cluster->disk(0).faults.read_fails = [] { return true; };
  run_for(10s);
  cluster->disk(0).faults = {};
  run_for(10s);
  for (const std::size_t rank : {1, 2}) EXPECT_THAT(exported(rank), SizeIs(cluster->committed()));
}

TEST_F(ReadFailure, WhileARestoreChecksTheFilesIsNoLoss) {
  start(3);
  rest();
  cluster->roll_back({cluster->back_up(0), {}, {}});
  cluster->disk(0).faults.read_fails = [this, end = cluster->world().elapsed() + 5s] {
    return cluster->world().elapsed() < end;
  };
  cluster->found();
  EXPECT_FALSE(cluster->roster().lineage().restore().has_lost_entries());
}

TEST_F(ReadFailure, ThatLastsLongCostsThinningNoHistory) {
  start(1, [](Config& config) { config.retention.unmarked.max_age = 1min; });
  rest();
  const std::size_t sealed = cluster->sealed_segments(0).size();
  cluster->disk(0).faults.read_fails = [] { return true; };
  run_for(30min);
  cluster->disk(0).faults = {};
  run_for(2min);  // A segment that has been rewritten is young again.
  ASSERT_LT(cluster->sealed_segments(0).size(), sealed);
  EXPECT_TRUE(cluster->reads_every_mark(0));
}

TEST_F(ReadFailure, NorDoesOneThatBeginsAtTheStart) {
  Retention retention;
  start(3, [&](Config& config) { config.retention = retention; });
  rest();
  const LogCluster::Backup backup = cluster->back_up(0);
  const std::string oldest = cluster->sealed_segments(0).front();
  retention.unmarked.max_bytes = 10'000;
  for (const std::size_t rank : {0, 1, 2}) {
    cluster->replace_disk(rank, backup.image);
    cluster->disk(rank).faults.unopenable = oldest;
  }
  for (const std::size_t rank : {0, 1, 2}) cluster->machine(rank).reboot();
  run_for(10s);
  for (const std::size_t rank : {0, 1, 2}) cluster->disk(rank).faults = {};
  run_for(10s);
  ASSERT_THAT(files(0, oldest), IsEmpty());
  EXPECT_TRUE(cluster->reads_every_mark(0));
}

TEST_F(ReadFailure, AnOpenSegmentThatCannotBeReadWholeIsKeptAsItWas) {
  start(3);
  rest();
  const std::string was = content(0, open_segment(0));
  cluster->replace_disk(0, cluster->disk(0).durable_image());
  cluster->disk(0).make_unreadable(open_segment(0), was.size() - 1);
  cluster->machine(0).reboot();
  ASSERT_TRUE(await([&] { return is_ready(0); }));
  ASSERT_THAT(files(0, "aside"), SizeIs(1));
  EXPECT_EQ(content(0, files(0, "aside")[0]), was);
}

}  // namespace
}  // namespace comove::log
