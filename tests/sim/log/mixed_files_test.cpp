// Replicas that restart with old and new cluster files, at every step of every change.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <bitset>
#include <set>

#include "sim/log/log_cluster.hpp"

namespace comove::log {
namespace {

enum class Change { kReplace, kReplaceDead, kStandIn, kAdd };
/// How far the command has come when the replicas restart.
enum class Step { kFileWritten, kNewcomersRun, kAsked, kSeated, kDone };
constexpr int kSteps = 5;

struct Plan {
  std::size_t founders = 3;
  Change change = Change::kReplace;
  Step step = Step::kFileWritten;
  /// The founders that restart with the new file. The rest restart with the old one.
  std::bitset<wire::kMaxSeats> renewed;
  /// One founder also loses its disk.
  bool wipes = false;
  bool is_sabotaged = false;

  std::string text() const {
    return fmt::format("founders {}, change {}, step {}, new files {}, wipes {}", founders,
                       static_cast<int>(change), static_cast<int>(step), renewed.to_string(),
                       wipes);
  }
};

/// Gives the command of a Plan, and at its step restarts the founders and parts them by their
/// files.
class Rehearsal {
 public:
  Rehearsal(const Plan& plan, std::uint64_t seed) : plan_(plan), cluster_(seed, plan.founders) {
    // Under sabotage, the audit of the disks would object before any entry is lost.
    cluster_.audit_share = plan.is_sabotaged ? 0 : 0.05;
    cluster_.load_period = 20ms;
    cluster_.obeys_files = plan.is_sabotaged;
    cluster_.settle();
    cluster_.commits(5, 5s);
  }

  /// What went wrong, or nothing.
  std::string play() {
    write_file();
    if (plan_.change == Change::kReplaceDead) ask_until([&] { return is_seated(); });
    reach(Step::kFileWritten);
    for (const std::size_t rank : newcomers_) cluster_.machine(rank).reboot();
    reach(Step::kNewcomersRun);
    if (plan_.change == Change::kStandIn) stand_in_ = cluster_.make_stand_in(newcomers_.front());
    ask();
    run_for(cluster_.world().between(0ms, 3ms));
    reach(Step::kAsked);
    ask_until([&] { return is_seated(); });
    reach(Step::kSeated);
    const bool ends = ask_until([&] { return is_done(); });
    reach(Step::kDone);
    const bool heals = ends && cluster_.commits(10, 10s) && cluster_.converges(10s);
    if (!cluster_.violation().empty()) return cluster_.violation();
    return heals ? "" : "the log or the change has stopped";
  }

 private:
  static constexpr std::size_t kLeaver = 1;
  static constexpr std::size_t kWiped = 2;

  void run_for(Duration duration) { cluster_.world().run_for(duration); }
  bool is_seated() { return cluster_.is_member(newcomers_.front()); }
  bool is_done() { return cluster_.votes(newcomers_.back()) && is_ready(newcomers_.back()); }
  bool is_ready(std::size_t rank) { return !cluster_.status(rank).gated; }
  bool is_new(std::size_t rank) const { return rank >= plan_.founders || plan_.renewed[rank]; }
  bool has_dead() const {
    return plan_.change == Change::kReplaceDead || plan_.change == Change::kStandIn;
  }

  void write_file() {
    if (has_dead()) cluster_.scrap(kLeaver);
    if (plan_.change == Change::kAdd) {
      newcomers_ = {cluster_.add_machine(3), cluster_.add_machine(4)};
      cluster_.file(3)[4] = cluster_.replica(4);
      cluster_.file(4) = cluster_.file(3);
    } else {
      newcomers_ = {cluster_.add_machine(kLeaver)};
    }
    for (const std::size_t rank : newcomers_) cluster_.machine(rank).kill();
  }

  void ask() {
    for (std::size_t rank = 0; stand_in_ && rank < cluster_.size(); ++rank) {
      if (cluster_.is_running(rank)) cluster_.log(rank).stand_in(*stand_in_);
    }
    if (stand_in_) return;
    cluster_.ask_to_seat(cluster_.votes(newcomers_.front()) ? newcomers_.back()
                                                            : newcomers_.front());
  }

  bool ask_until(const std::function<bool()>& done) {
    for (int tries = 0; tries < 1000 && !done(); ++tries, run_for(5ms)) ask();
    return done();
  }

  void reach(Step step) {
    if (step != plan_.step) return;
    restart_founders(false);
    restart_founders(true);
    let_a_new_file_lead();
    part_by_files();
  }

  /// Such a leader is the likeliest to let a newcomer in.
  void let_a_new_file_lead() {
    for (int tries = 0; tries < 16 && plan_.renewed.any(); ++tries, run_for(100ms)) {
      const std::optional<std::size_t> leader = cluster_.leader();
      if (leader && is_new(*leader)) break;
      if (leader) cluster_.machine(*leader).pause(300ms);
    }
    run_for(300ms);
  }

  /// One at a time, so that as many as can be stay past their gates.
  void restart_founders(bool renewed) {
    for (std::size_t rank = plan_.founders; rank-- > 0;) {
      if (plan_.renewed[rank] != renewed || (has_dead() && rank == kLeaver)) continue;
      if (renewed) cluster_.file(rank) = cluster_.file(newcomers_.front());
      if (plan_.wipes && rank == kWiped) cluster_.replace_disk(rank, {});
      cluster_.machine(rank).kill();
      cluster_.machine(rank).reboot();
      cluster_.world().run_until([&] { return is_ready(rank); }, 400ms);
    }
  }

  /// One side has the newcomers, and no more founders with the new file than make a majority of
  /// it. Both sides are fed, and each has time to elect a leader.
  void part_by_files() {
    std::set<std::size_t> side(newcomers_.begin(), newcomers_.end());
    const std::size_t majority = cluster_.file(newcomers_.front()).size() / 2 + 1;
    for (std::size_t rank = 0; rank < plan_.founders && side.size() < majority; ++rank) {
      if (is_new(rank)) side.insert(rank);
    }
    for (std::size_t from = 0; from < cluster_.size(); ++from) {
      for (std::size_t to = 0; to < cluster_.size(); ++to) {
        if (side.contains(from) == side.contains(to)) continue;
        cluster_.network().cut(LogCluster::host(from), LogCluster::host(to));
      }
    }
    for (int i = 0; i < 30; ++i, run_for(20ms)) {
      if (plan_.step >= Step::kAsked) ask();
    }
    cluster_.network().heal();
  }

  Plan plan_;
  LogCluster cluster_;
  std::vector<std::size_t> newcomers_;
  std::optional<wire::Roster> stand_in_;
};

/// Every step, with every mix of files. A leaver's machine is not in the new file.
std::vector<Plan> plans_for(std::size_t founders, Change change) {
  std::vector<Plan> plans;
  for (int step = 0; step < kSteps; ++step) {
    for (unsigned renewed = 0; renewed < 1U << founders; ++renewed) {
      Plan plan{founders, change, static_cast<Step>(step), renewed};
      if (change != Change::kAdd && plan.renewed[1]) continue;
      plans.push_back(plan);
      // Of three, one that is dead already counts as the lost disk.
      plan.wipes = true;
      if (founders == 5 || change == Change::kReplace || change == Change::kAdd) {
        plans.push_back(plan);
      }
    }
  }
  return plans;
}

class MixedFiles : public testing::TestWithParam<std::pair<std::size_t, Change>> {};

TEST_P(MixedFiles, NeitherSplitTheLogNorStopTheChange) {
  std::uint64_t seed = 0;
  for (const Plan& plan : plans_for(GetParam().first, GetParam().second)) {
    EXPECT_EQ(Rehearsal(plan, ++seed).play(), "") << plan.text();
  }
}

INSTANTIATE_TEST_SUITE_P(Changes, MixedFiles,
                         testing::Values(std::pair(3, Change::kReplace),
                                         std::pair(3, Change::kReplaceDead),
                                         std::pair(3, Change::kStandIn), std::pair(3, Change::kAdd),
                                         std::pair(5, Change::kReplace),
                                         std::pair(5, Change::kReplaceDead),
                                         std::pair(5, Change::kStandIn)));

TEST(MixedFilesSabotage, TheCheckersSeeTwoMajoritiesIfEachReplicaObeysItsFile) {
  std::vector<std::string> troubles;
  for (Plan plan : plans_for(5, Change::kReplace)) {
    plan.is_sabotaged = true;
    if (plan.step == Step::kNewcomersRun) troubles.push_back(Rehearsal(plan, 1).play());
  }
  EXPECT_THAT(troubles, testing::Contains(testing::ContainsRegex("two leaders|different history")));
}

/// Logs whose disks say nothing of the membership, as those of release 0.3.0.
class Unfounded : public testing::TestWithParam<int> {
 protected:
  Unfounded() : cluster(GetParam(), 3) {
    cluster.settle();
    EXPECT_TRUE(cluster.commits(20, 5s));
    newcomer = cluster.add_machine(1);
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      cluster.machine(rank).kill();
      cluster.store_roster(rank, nullptr);
    }
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  void restart(std::size_t rank, std::size_t with_file_of) {
    cluster.file(rank) = files[with_file_of == newcomer ? 1 : 0];
    cluster.machine(rank).kill();
    cluster.machine(rank).reboot();
  }

  LogCluster cluster;
  std::size_t newcomer = 0;
  const std::vector<std::vector<Replica>> files{
      {{"r0", {"r0", 1}}, {"r1", {"r1", 1}}, {"r2", {"r2", 1}}},
      {{"r0", {"r0", 1}}, {"r1", {"r3", 1}}, {"r2", {"r2", 1}}}};
};

TEST_P(Unfounded, AMistakenFileBindsNobody) {
  restart(0, newcomer);
  for (const std::size_t rank : {1, 2}) restart(rank, rank);
  cluster.world().run_for(3s);
  EXPECT_TRUE(cluster.status(0).gated);
  restart(0, 0);
  EXPECT_TRUE(cluster.world().run_until([&] { return !cluster.status(0).gated; }, 3s));
  EXPECT_TRUE(cluster.commits(10, 3s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Unfounded, testing::Range(0, 40));

}  // namespace
}  // namespace comove::log
