#include "machines/reassign.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/random.hpp"
#include "cluster/layout.hpp"
#include "cluster/survival.hpp"
#include "wire/settings.hpp"

namespace comove::machines {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Reassign : testing::Test {
  /// Each host's zone is its first letter. The spare ones have a searcher.
  Reassign() {
    using enum RoleKind;
    file.tuning.stripes = 2;
    put(kCorrelator, {"a1", "a2", "b1", "b2"});
    put(kJudge, {"a1", "b1"});
    put(kPublisher, {"a2", "b2"});
    put(kSearcher, {"a3", "c1"});
  }

  void put(RoleKind role, const std::vector<std::string>& hosts) {
    for (std::size_t rank = 0; const std::string& host : hosts) {
      const auto port = static_cast<std::uint16_t>(7400 + static_cast<int>(role));
      file.nodes.push_back({.name = node_name(role, rank++),
                            .role = role,
                            .address = {host, port},
                            .zone = host.substr(0, 1)});
    }
  }

  void set(const std::string& host, MachineState state) {
    Assignment::Machine& machine = *assignment.add_machines();
    machine.set_host(host);
    machine.set_zone(host.substr(0, 1));
    machine.set_state(state);
  }

  /// One round in which every node is steady, but for the `unready` and those on `lost` machines.
  /// Returns the assigned nodes.
  std::vector<std::string> round(const std::set<std::string>& lost = {},
                                 const std::set<std::string>& unready = {}) {
    Findings findings{.instruments = instruments};
    for (const auto& machine : assignment.machines()) findings.willing[machine.host()];
    for (const NodeSpec& node : with_assigned_nodes(file, assignment).nodes) {
      findings.willing[node.address.host];
      if (!lost.contains(node.address.host) && node.name != silent) {
        findings.working.insert(node.name);
      }
      if (unready.contains(node.name)) continue;
      (lost.contains(node.address.host) ? findings.away : findings.ready).insert(node.name);
    }
    findings.steady = findings.ready;
    for (const std::string& host : lost) findings.willing.erase(host);
    for (auto& [host, capacity] : findings.willing) {
      capacity.set_cores(8);
      capacity.set_memory_gb(32);
    }
    assignment = reassign(file, assignment, findings);
    std::vector<std::string> nodes;
    for (const auto& node : assignment.nodes()) nodes.push_back(node.name() + " " + node.host());
    return nodes;
  }

  /// It is not to be ready either.
  std::string silent;
  Cluster file{.settings = wire::default_settings()};
  Assignment assignment;
  std::uint32_t instruments = 4000;
};

TEST_F(Reassign, SubstitutesGoToAnotherZoneAndStayUntilTheOthersAreSteady) {
  EXPECT_THAT(round(), IsEmpty());
  const auto substitutes = ElementsAre("judge-2.1 c1", "correlator-3.2 c1");
  EXPECT_THAT(round({"b1"}), substitutes);
  EXPECT_THAT(round({"b1"}), substitutes);
  EXPECT_THAT(round({}, {"correlator-3"}), ElementsAre("correlator-3.2 c1"));
  EXPECT_THAT(round(), IsEmpty());
}

TEST_F(Reassign, ALostSubstituteIsReplacedUnderAnotherName) {
  EXPECT_THAT(round({"b2"}), ElementsAre("correlator-4.1 c1"));
  EXPECT_THAT(round({"b2", "c1"}), ElementsAre("correlator-4.2 b1"));
}

TEST_F(Reassign, AMachineWithoutTheMemoryForACrashIsPassedOver) {
  instruments = 40'000;
  file.machines.memory_gb["c1"] = 1;
  EXPECT_THAT(round({"b2"}), ElementsAre("correlator-4.1 b1"));
}

TEST_F(Reassign, AMachineIsDrainedOnlyOnceItsSubstitutesAreReady) {
  set("b2", Assignment::Machine::DRAINING);
  EXPECT_THAT(round(), ElementsAre("correlator-4.1 c1"));
  EXPECT_EQ(assignment.machines(0).waits_for(), "correlator-4.1 on c1 to be ready");
  round({}, {"publisher-1"});
  EXPECT_EQ(state_of(assignment, "b2"), Assignment::Machine::DRAINING);
  EXPECT_THAT(round(), ElementsAre("correlator-4.1 c1"));
  EXPECT_EQ(state_of(assignment, "b2"), Assignment::Machine::DRAINED);
}

TEST_F(Reassign, AStalePublisherDoesNotWaitForAnother) {
  set("b2", Assignment::Machine::DRAINING);
  for (int i = 0; i < 2; ++i) round({}, {"publisher-1", "publisher-2"});
  EXPECT_EQ(state_of(assignment, "b2"), Assignment::Machine::DRAINED);
}

TEST_F(Reassign, WithoutAFeedAPublisherWaitsForOneThatHasJustDied) {
  set("b2", Assignment::Machine::DRAINING);
  silent = "publisher-1";
  for (int i = 0; i < 3; ++i) round({}, {"publisher-1", "publisher-2"});
  EXPECT_EQ(assignment.machines(0).waits_for(), "publisher-1 on a2 to be ready");
}

TEST_F(Reassign, TheLastPublisherThatAnswersIsNotDrained) {
  set("b2", Assignment::Machine::DRAINING);
  for (int i = 0; i < 3; ++i) round({"a2"});
  EXPECT_EQ(assignment.machines(0).waits_for(), "a machine to do the work of publisher-2");
}

TEST_F(Reassign, AnAddedMachineHasAJudgeUntilItIsDrained) {
  set("a9", Assignment::Machine::IN_USE);
  EXPECT_THAT(round(), ElementsAre("judge-x1 a9"));
  EXPECT_THAT(round({"b1"}), testing::Contains("judge-2.2 c1")) << "that one does lists only";
  assignment.mutable_machines(0)->set_state(Assignment::Machine::DRAINING);
  EXPECT_THAT(round(), IsEmpty());
}

TEST_F(Reassign, OnlyTheMarketsJudgesGetSubstitutesAlsoBesideAJudgeOfLists) {
  std::erase_if(file.nodes, [](const NodeSpec& node) { return node.role == RoleKind::kJudge; });
  put(RoleKind::kJudge, {"a1", "b1", "c2", "c1", "a3"});
  EXPECT_THAT(round({"a3"}), IsEmpty());
  EXPECT_THAT(round({"c2"}), ElementsAre("judge-3.1 c1"));
}

TEST_F(Reassign, AnyLossOfMachinesIsMadeGoodAndLaterUndone) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<Machine> machines(4 + random.below(12));
    for (std::size_t i = 0; Machine & machine : machines) {
      machine = {.host = fmt::format("h{}", i), .cores = 8, .zone = std::to_string(i % 3)};
      ++i;
    }
    lay_out(file, machines, {.stripes = 1 + random.below(4)});
    std::set<std::string> lost;
    for (int losses = 0; losses < 6; ++losses) {
      lost.insert(machines[2 + random.below(machines.size() - 2)].host);
      EXPECT_EQ(round(lost), round(lost));
      Cluster cluster = with_assigned_nodes(file, assignment);
      std::erase_if(cluster.nodes, [](const NodeSpec& node) {
        return node.role != RoleKind::kCorrelator && node.role != RoleKind::kJudge;
      });
      const auto is_up = [&](const NodeSpec& node) { return !lost.contains(node.address.host); };
      EXPECT_GE(assess_survival(cluster, is_up).machines, 1);
      EXPECT_THAT(assess_survival(cluster, is_up).lacking, IsEmpty());
    }
    EXPECT_THAT(round(), IsEmpty());
  }
}

}  // namespace
}  // namespace comove::machines
