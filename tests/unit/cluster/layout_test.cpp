#include "cluster/layout.hpp"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/error.hpp"
#include "base/random.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/footprint.hpp"
#include "cluster/judges.hpp"
#include "cluster/survival.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

Cluster plan(const std::vector<Machine>& machines, const Demand& demand) {
  Cluster cluster{.settings = wire::default_settings()};
  lay_out(cluster, machines, demand);
  return cluster;
}

std::vector<Machine> alike(std::size_t count, unsigned cores) {
  std::vector<Machine> machines(count);
  for (std::size_t i = 0; i < count; ++i) machines[i] = {fmt::format("host{}", i), cores};
  return machines;
}

/// The number of different hosts among the role's nodes whose rank satisfies `chosen`.
std::size_t spread(const Cluster& cluster, RoleKind role, const auto& chosen) {
  std::set<std::string> hosts;
  const std::vector<Address> addresses = cluster.addresses(role);
  for (std::size_t rank = 0; rank < addresses.size(); ++rank) {
    if (chosen(rank)) hosts.insert(addresses[rank].host);
  }
  return hosts.size();
}

void expect_survives_any_one_machine(const Cluster& cluster) {
  const auto all = [](std::size_t) { return true; };
  EXPECT_EQ(spread(cluster, RoleKind::kGateway, all), cluster.with_role(RoleKind::kGateway).size());
  EXPECT_GE(spread(cluster, RoleKind::kJudge, all), 2);
  EXPECT_GE(spread(cluster, RoleKind::kPublisher, all), 2);
  EXPECT_EQ(spread(cluster, RoleKind::kRelay, [](std::size_t rank) { return rank < 2; }), 2);
  const std::size_t stripes = cluster.tuning.stripes;
  for (std::size_t stripe = 0; stripe < stripes; ++stripe) {
    const auto copies = [&](std::size_t rank) { return rank % stripes == stripe; };
    EXPECT_GE(spread(cluster, RoleKind::kCorrelator, copies), 2);
  }
}

TEST(Layout, MoreJudgesGetAMachineEachAndAreEvenOverTheZones) {
  std::vector<Machine> machines = alike(15, 8);
  for (std::size_t i = 0; i < machines.size(); ++i) machines[i].zone = fmt::format("z{}", i / 5);
  const Cluster cluster = plan(machines, {.instruments = 40'000, .screens = 5000, .judges = 6});
  EXPECT_EQ(spread(cluster, RoleKind::kJudge, [](std::size_t) { return true; }), 6);
  for (const char* zone : {"z0", "z1", "z2"}) {
    EXPECT_EQ(std::ranges::count(cluster.with_role(RoleKind::kJudge), zone, &NodeSpec::zone), 2);
  }
}

TEST(Layout, ListViewsGetJudgesOnTheIdlestMachinesAndThreeJudgeTheMarket) {
  std::vector<Machine> machines = alike(15, 8);
  for (std::size_t i = 0; i < machines.size(); ++i) machines[i].zone = fmt::format("z{}", i / 5);
  const auto sized_for = [&](std::uint32_t views) {
    return plan(machines, {.instruments = 40'000, .screens = 5000, .list_views = views});
  };
  const auto all = [](std::size_t) { return true; };
  EXPECT_EQ(spread(sized_for(100), RoleKind::kJudge, all), 3);
  EXPECT_EQ(sized_for(100'000).with_role(RoleKind::kJudge).size(), 15);
  EXPECT_EQ(spread(sized_for(4000), RoleKind::kJudge, all), 15);

  const Cluster firm = sized_for(1000);
  EXPECT_EQ(spread(firm, RoleKind::kJudge, all), 8);
  std::multiset<std::string> zones;
  for (const NodeSpec* judge : firm.with_role(RoleKind::kJudge)) {
    if (judges_market(firm, *judge)) {
      zones.insert(judge->zone);
    } else {
      const auto gateways = firm.addresses(RoleKind::kGateway);
      EXPECT_EQ(std::ranges::count(gateways, judge->address.host, &Address::host), 0);
    }
  }
  EXPECT_EQ(zones, (std::multiset<std::string>{"z0", "z1", "z2"}));
}

TEST(Layout, TheMarketsJudgesAreAsFarApartAsTheFileAllows) {
  Cluster cluster;
  const auto add = [&](const std::string& name, const std::string& host) {
    cluster.nodes.push_back(
        {.name = name, .role = RoleKind::kJudge, .address = {host}, .zone = host.substr(0, 1)});
  };
  for (std::size_t rank = 0; const char* host : {"a1", "a1", "a2", "a3", "b1"}) {
    add(node_name(RoleKind::kJudge, rank++), host);
  }
  add("judge-x1", "c1");
  add("judge-5.2", "c2");
  std::vector<std::string> names;
  for (const NodeSpec* judge : market_judges(cluster)) names.push_back(judge->name);
  EXPECT_EQ(names, (std::vector<std::string>{"judge-1", "judge-3", "judge-5", "judge-5.2"}));
}

TEST(Layout, AnyMixOfMachinesSurvivesTheLossOfOne) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<Machine> machines = alike(3 + random.below(seed % 10 == 0 ? 998 : 20), 1);
    for (Machine& machine : machines) machine.cores = 1 << random.below(5);
    const Demand demand{.instruments = static_cast<std::uint32_t>(1 + random.below(40'000)),
                        .screens = static_cast<std::uint32_t>(random.below(10'000)),
                        .searchers = random.below(1000)};
    const Cluster cluster = plan(machines, demand);

    expect_survives_any_one_machine(cluster);
    const auto searchers = cluster.with_role(RoleKind::kSearcher);
    std::uint32_t threads = 0;
    for (const NodeSpec* node : searchers) threads += node->searchers;
    EXPECT_EQ(threads, demand.searchers);
    EXPECT_GE(cluster.with_role(RoleKind::kRelay).size() * (cluster.tuning.fan_out - 1),
              searchers.size());
    EXPECT_GE(cluster.max_instruments(cluster.settings), demand.instruments);
    std::set<Address> taken;
    for (const NodeSpec& node : cluster.nodes) {
      for (const Address& address : listeners(node)) ASSERT_TRUE(taken.insert(address).second);
    }
    for (const Address& address : taken) ASSERT_LT(address.port, 16'384);
  }
}

TEST(Layout, SixtyFourMachinesKeepSearchersApartWithARelayEach) {
  const Cluster cluster = plan(alike(64, 8), {.searchers = 500});
  EXPECT_EQ(cluster.with_role(RoleKind::kGateway).size(), 5);
  std::map<std::string, std::set<RoleKind>> roles;
  for (const NodeSpec& node : cluster.nodes) roles[node.address.host].insert(node.role);
  EXPECT_EQ(roles.size(), 64);
  EXPECT_EQ(cluster.tuning.search_duty, 1);
  for (const auto& [host, here] : roles) {
    if (here.contains(RoleKind::kSearcher)) {
      EXPECT_THAT(here, testing::ElementsAre(RoleKind::kRelay, RoleKind::kSearcher)) << host;
    } else {
      EXPECT_EQ(here.size(), 1) << host;
    }
  }
}

TEST(Layout, ALargeMarketOnFewMachinesHasOneSearcherNodeOnEachThatRests) {
  const Cluster cluster = plan(alike(5, 8), {.instruments = 40'000});
  EXPECT_LT(cluster.tuning.search_duty, 1);
  const auto all = [](std::size_t) { return true; };
  EXPECT_EQ(spread(cluster, RoleKind::kCorrelator, all), 5);
  EXPECT_EQ(spread(cluster, RoleKind::kSearcher, all), 5);
  EXPECT_THAT(cluster.with_role(RoleKind::kSearcher),
              testing::Each(testing::Field(&NodeSpec::searchers, 4)));
}

class Broker : public testing::Test {
 protected:
  Broker() {
    wire::View& neutral = *settings.add_views() = settings.views(0);
    neutral.set_name("neutral");
    wire::View& emerging = *settings.add_views() = settings.views(0);
    emerging.set_name("emerging");
    wire::make_emerging(emerging);
  }

  static std::vector<Machine> in_three_zones(std::size_t count, unsigned cores) {
    std::vector<Machine> machines;
    while (machines.size() < count) {
      machines.push_back({.host = fmt::format("127.0.0.{}", machines.size() + 1),
                          .cores = cores,
                          .zone = fmt::format("z{}", machines.size() % 3)});
    }
    return machines;
  }

  /// As its file gives it.
  Cluster planned() const {
    Cluster cluster{.id = "test", .settings = settings};
    lay_out(cluster, machines, demand);
    return parse_cluster(format_cluster(cluster), "cluster.toml");
  }

  std::vector<Machine> machines = in_three_zones(15, 8);
  wire::Settings settings = wire::default_settings();
  Demand demand{.instruments = 100'000, .screens = 20'000, .list_views = 4000, .books = 20'000};
};

TEST_F(Broker, FitsWithTheMarketsJudgesAloneAndGatewaysOnlyBesideCorrelators) {
  const Cluster cluster = planned();
  EXPECT_NO_THROW(require_fit(cluster, machines, demand));
  EXPECT_GE(cluster.max_instruments(settings), demand.instruments);
  expect_survives_any_one_machine(cluster);
  std::map<std::string, std::string> roles;
  for (const NodeSpec& node : cluster.nodes)
    roles[node.address.host] +=
        fmt::format("{} ", judges_market(cluster, node) ? "market" : to_string(node.role));
  std::map<std::string, int> kinds;
  for (const auto& [host, own] : roles) ++kinds[own];
  using testing::Pair;
  EXPECT_THAT(kinds,
              testing::UnorderedElementsAre(Pair("market ", 3), Pair("gateway correlator ", 5),
                                            Pair("correlator judge publisher ", 5),
                                            Pair("correlator relay searcher judge publisher ", 2)));
}

TEST_F(Broker, SurvivesTheLossOfAnyZoneAtAnySize) {
  for (const std::size_t count : {13, 15, 16, 21, 30}) {
    machines = in_three_zones(count, 16);
    const Cluster cluster = planned();
    EXPECT_GE(cluster.max_instruments(settings), demand.instruments) << count;
    EXPECT_THAT(to_text(assess_survival(cluster, [](const NodeSpec&) { return true; })),
                testing::HasSubstr("survive the loss of any one zone"))
        << count;
  }
}

TEST_F(Broker, GetsThePublishersAndJudgesThatItAsksForOnAMachineEach) {
  demand.publishers = 12;
  demand.judges = 15;
  const auto all = [](std::size_t) { return true; };
  EXPECT_EQ(spread(planned(), RoleKind::kPublisher, all), 12);
  EXPECT_EQ(spread(planned(), RoleKind::kJudge, all), 15);
}

TEST(Layout, BooksCallForPublishersAndMemory) {
  const std::vector<Machine> machines = alike(8, 8);
  const Demand demand{.books = 20'000};
  const Cluster cluster = plan(machines, demand);
  EXPECT_EQ(cluster.with_role(RoleKind::kPublisher).size(), 5);
  const std::string host = cluster.addresses(RoleKind::kPublisher).front().host;
  EXPECT_GE(memory_needed(cluster, host, demand), memory_needed(cluster, host, {}) + 400'000'000);
}

TEST(Layout, AnOrdinaryFileHasNoKeyThatOlderClientsRefuse) {
  EXPECT_THAT(format_cluster(plan(alike(15, 8), {.instruments = 40'000})),
              testing::Not(testing::HasSubstr("stripe_cores")));
}

TEST(Layout, IsRefusedWithTheRemedyIfAMachineCannotCarryItsNodes) {
  const Demand demand{.instruments = 40'000};
  const auto check = [&](const std::vector<Machine>& machines) {
    return [=] { require_fit(plan(machines, demand), machines, demand); };
  };
  const auto refusal = [](const char* text) {
    return testing::ThrowsMessage<Error>(testing::HasSubstr(text));
  };
  std::vector<Machine> machines = alike(5, 8);
  EXPECT_NO_THROW(check(machines)());
  machines[3].memory_gb = 1;
  EXPECT_THAT(check(machines), refusal("in a market crash, and has 1 GB: use more or larger"));
  EXPECT_THAT(check(alike(1, 1)), refusal("host0 would need 2 cores to keep up, and has 1: add"));
}

TEST(Layout, GivesAsManySlotsAsTheSmallestMachineHoldsThroughACrash) {
  std::vector<Machine> machines{{"127.0.0.1", 8}, {"127.0.0.2", 8}, {"127.0.0.3", 8, 1}};
  const auto limit_for = [&](Demand demand) {
    Cluster planned = plan(machines, demand);
    planned.id = "test";
    planned.machines = declare(planned, machines, demand);
    const Cluster cluster = parse_cluster(format_cluster(planned), "cluster.toml");
    const std::uint32_t limit = demand.instruments = cluster.max_instruments(cluster.settings);
    EXPECT_NO_THROW(require_fit(cluster, machines, demand));
    ++demand.instruments;
    EXPECT_THROW(require_fit(cluster, machines, demand), Error);
    EXPECT_THAT(
        [&] { cluster.require_room(limit + 1, cluster.settings); },
        testing::ThrowsMessage<Error>(testing::HasSubstr("on 127.0.0.3 in a market crash")));

    wire::Settings longer = cluster.settings;
    longer.set_window(3000);
    EXPECT_LT(cluster.max_instruments(longer), limit);
    return limit;
  };
  EXPECT_GT(limit_for({}), 4000U);
  EXPECT_LT(limit_for({.screens = 4000}), limit_for({}));
}

TEST(Layout, KeepsALimitWhereNothingFits) {
  Cluster cluster = plan(alike(1, 2), {});
  cluster.machines = {.memory_gb = {{"host0", 1}}, .screens = 100'000};
  EXPECT_EQ(cluster.max_instruments(cluster.settings), 1U);
}

TEST(Layout, OneMachineGetsEveryRoleOnPortsJustAboveTheScreen) {
  const Cluster cluster = plan(alike(1, 2), {.port = 9000});
  EXPECT_EQ(cluster.node("publisher-1").http_port, 9000);
  EXPECT_EQ(cluster.with_role(RoleKind::kGateway).size(), 3);
  EXPECT_EQ(cluster.with_role(RoleKind::kSearcher).size(), 1);
  EXPECT_EQ(cluster.nodes.back().metrics_port, 9025);
  EXPECT_THROW(plan(alike(1, 2), {.port = 65'530}), Error);
}

}  // namespace
}  // namespace comove
