// Replicas are killed at each step of a growth or a replacement: when a change leaves the leader,
// and when it is committed.
#include <gtest/gtest.h>

#include <array>
#include <tuple>
#include <utility>

#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

enum class Victim { kLeader, kFollower, kNewcomer, kAll };

/// The parameters are the step, from 1, and who dies at it.
class KilledChange : public testing::TestWithParam<std::tuple<int, Victim>> {
 protected:
  KilledChange() : cluster(std::get<0>(GetParam()), 3), leader(cluster.settle()) {
    EXPECT_TRUE(cluster.commits(50, 5s));
    cluster.tamper = [this](std::size_t, std::size_t, wire::LogMessage& message) {
      for (const wire::LogEntry& entry : message.append().entries()) {
        if (entry.has_roster()) sent_ = std::max(sent_, entry.roster().serial());
      }
      return true;
    };
  }

  void seat(std::size_t newcomer) {
    const auto is_due = [this] {
      const std::uint64_t steps = sent_ + cluster.roster().serial();
      return !has_killed_ && std::cmp_greater_equal(steps, std::get<0>(GetParam()));
    };
    for (int tries = 0; tries < 500 && !cluster.votes(newcomer); ++tries) {
      cluster.ask_to_seat(newcomer);
      if (cluster.world().run_until(is_due, 10ms)) kill(newcomer);
    }
    ASSERT_TRUE(cluster.votes(newcomer));
  }

  void TearDown() override {
    EXPECT_TRUE(has_killed_);
    ASSERT_TRUE(cluster.commits(10, 5s) && cluster.converges(5s));
    for (const std::size_t rank : cluster.members()) EXPECT_TRUE(cluster.reads_everything(rank));
    EXPECT_EQ(cluster.violation(), "");
  }

  LogCluster cluster;
  std::size_t leader;

 private:
  void kill(std::size_t newcomer) {
    has_killed_ = true;
    const Victim victim = std::get<1>(GetParam());
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      const bool dies = victim == Victim::kAll || (victim == Victim::kLeader && rank == leader) ||
                        (victim == Victim::kFollower && rank == (leader + 2) % 3) ||
                        (victim == Victim::kNewcomer && rank == newcomer);
      if (!dies) continue;
      cluster.machine(rank).kill();
      cluster.world().after(200ms, [this, rank] { cluster.machine(rank).reboot(); });
    }
  }

  std::uint64_t sent_ = 0;
  bool has_killed_ = false;
};
using KilledGrowth = KilledChange;
using KilledReplacement = KilledChange;

TEST_P(KilledGrowth, EndsWithFiveThatHaveEverything) {
  const std::array newcomers{cluster.add_machine(3), cluster.add_machine(4)};
  for (const std::size_t newcomer : newcomers) seat(newcomer);
}

TEST_P(KilledReplacement, EndsWithThreeThatHaveEverything) {
  seat(cluster.add_machine((leader + 1) % 3));
}

auto steps(int changes) {
  using enum Victim;
  return testing::Combine(testing::Range(1, 2 * changes + 1),
                          testing::Values(kLeader, kFollower, kNewcomer, kAll));
}

INSTANTIATE_TEST_SUITE_P(Steps, KilledGrowth, steps(4));
INSTANTIATE_TEST_SUITE_P(Steps, KilledReplacement, steps(2));

}  // namespace
}  // namespace comove::log
