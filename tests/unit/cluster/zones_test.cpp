#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/error.hpp"
#include "base/random.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/site_layout.hpp"
#include "cluster/survival.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

/// Zones a, b and so on, with this many machines each, listed zone by zone.
std::vector<Machine> in_zones(const std::vector<std::size_t>& sizes) {
  std::vector<Machine> machines;
  for (char zone = 'a'; const std::size_t size : sizes) {
    for (std::size_t i = 1; i <= size; ++i) {
      machines.push_back(
          {.host = fmt::format("127.0.{}.{}", zone - 'a', i), .cores = 8, .zone = {zone}});
    }
    ++zone;
  }
  return machines;
}

Cluster plan(const std::vector<Machine>& machines, const Demand& demand = {}) {
  Cluster cluster{.id = "test", .settings = wire::default_settings()};
  lay_out_with_sites(cluster, machines, demand);
  return cluster;
}

std::string text_without(const Cluster& cluster, const std::set<std::string>& down = {}) {
  return to_text(assess_survival(cluster, [&](auto& node) { return !down.contains(node.name); }));
}

/// Counts the nodes that are left, without Survival's help.
bool runs_without(const Cluster& cluster, const auto& is_lost) {
  std::map<RoleKind, std::size_t> left;
  std::set<std::size_t> stripes;
  for (const NodeSpec& node : cluster.nodes) {
    if (is_lost(node)) continue;
    ++left[node.role];
    if (node.role != RoleKind::kCorrelator) continue;
    stripes.insert(cluster.rank(node) % cluster.tuning.stripes);
  }
  return 2 * left[RoleKind::kGateway] > cluster.with_role(RoleKind::kGateway).size() &&
         stripes.size() == cluster.tuning.stripes && left[RoleKind::kJudge] > 0 &&
         left[RoleKind::kPublisher] > 0 && left[RoleKind::kRelay] > 0;
}

TEST(Zones, AnyMixOfMachinesInThreeOrMoreSurvivesTheLossOfOne) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<std::size_t> sizes(3 + random.below(2));
    for (std::size_t& size : sizes) size = 1 + random.below(seed % 2 == 0 ? 3 : 12);
    std::vector<Machine> machines = in_zones(sizes);
    for (Machine& machine : machines) machine.cores = 1 << random.below(5);
    const Cluster cluster =
        plan(machines, {.instruments = static_cast<std::uint32_t>(1 + random.below(40'000)),
                        .screens = static_cast<std::uint32_t>(random.below(10'000))});

    bool survives_any_two = true;
    for (const Machine& first : machines) {
      EXPECT_TRUE(runs_without(cluster, [&](auto& node) { return node.zone == first.zone; }));
      for (const Machine& second : machines) {
        survives_any_two &= runs_without(cluster, [&](const NodeSpec& node) {
          return node.address.host == first.host || node.address.host == second.host;
        });
      }
    }
    EXPECT_EQ(text_without(cluster),
              fmt::format("It would survive the loss of any one zone, or of any {}.\n",
                          survives_any_two ? "two machines" : "one machine"));
  }
}

TEST(Zones, SitesAmongThemSurviveTheLossOfOneHoweverUnequalTheyAre) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<std::size_t> sizes(3 + random.below(2));
    for (std::size_t& size : sizes) size = 1 + random.below(8);
    Cluster cluster{.id = "test", .settings = wire::default_settings()};
    for (auto sites = 1 + random.below(2); sites > 0; --sites) {
      cluster.sites.push_back(make_site(fmt::format("s{}", sites)));
    }
    lay_out_with_sites(cluster, in_zones(sizes), {});
    EXPECT_THAT(text_without(cluster), HasSubstr("It would survive the loss of any one zone"));
  }
}

TEST(Zones, FifteenMachinesForAFirmCanLoseAZoneOrAnyTwo) {
  const Cluster cluster = plan(in_zones({5, 5, 5}), {.instruments = 40'000, .screens = 5000});
  std::map<std::string, int> gateways;
  for (const NodeSpec* node : cluster.with_role(RoleKind::kGateway)) ++gateways[node->zone];
  EXPECT_THAT((std::vector{gateways["a"], gateways["b"], gateways["c"]}),
              testing::UnorderedElementsAre(2, 2, 1));
  EXPECT_EQ(cluster.with_role(RoleKind::kPublisher).size(), 5) << "three outlive any zone";
  EXPECT_THAT(text_without(cluster), HasSubstr("any one zone, or of any two machines"));
  EXPECT_EQ(parse_cluster(format_cluster(cluster), "cluster.toml").nodes, cluster.nodes);
}

TEST(Zones, TwoAreSaidToBeTooFew) {
  EXPECT_THAT(text_without(plan(in_zones({3, 3}))),
              testing::AllOf(HasSubstr("survive the loss of any one machine."),
                             HasSubstr("which it needs for a majority of the gateways"),
                             HasSubstr("With two zones")));
}

TEST(Zones, ASiteForTheRateIsSpreadToo) {
  EXPECT_THAT(text_without(plan(in_zones({4, 4, 4}), {.rate = 10'000'000})),
              HasSubstr("any one zone"));
}

TEST(Zones, AHostWithoutOneIsRefusedByPlanAndTakenToGoWithAnyLater) {
  std::vector<Machine> machines = in_zones({2, 2, 2});
  Cluster cluster = plan(machines);
  machines[1].zone.clear();
  EXPECT_THAT([&] { plan(machines); },
              testing::ThrowsMessage<Error>(HasSubstr("127.0.0.2 has no zone")));
  cluster.nodes.front().zone.clear();
  EXPECT_THAT(text_without(cluster),
              testing::AllOf(HasSubstr("NOT survive the loss of zone"), HasSubstr("[[zones]]")));
}

TEST(Survival, AStarOfGatewaysIsNoMajority) {
  const NodeSpec hub{.name = "hub"};
  const NodeSpec left{.name = "left"};
  const NodeSpec right{.name = "right"};
  Electorate electorate;
  EXPECT_TRUE(electorate.can_elect({&hub, &left, &right}, 5));
  electorate.are_linked = [&](const auto& a, const auto& b) { return &a == &hub || &b == &hub; };
  EXPECT_FALSE(electorate.can_elect({&hub, &left, &right}, 5));
  EXPECT_TRUE(electorate.can_elect({&left, &right, &hub}, 3));
}

TEST(Survival, ShrinksWithEachLoss) {
  const Cluster cluster = plan(in_zones({3, 3, 3}));
  EXPECT_THAT(text_without(cluster, {"judge-1"}), HasSubstr("any one zone, or of any one machine"));
  EXPECT_THAT(text_without(cluster, {"judge-1", "judge-2"}),
              HasSubstr(fmt::format("NOT survive the loss of {}, which it needs for a judge",
                                    cluster.node("judge-3").address.host)));
  const auto is_up = [](const NodeSpec& node) { return node.role != RoleKind::kCorrelator; };
  EXPECT_THAT(assess_survival(cluster, is_up).lacking,
              testing::ElementsAre("a correlator for stripe 1"));
}

}  // namespace
}  // namespace comove
