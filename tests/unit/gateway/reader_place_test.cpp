#include "roles/gateway/reader_place.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cluster/layout.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

Cluster plan(std::size_t count, unsigned cores) {
  std::vector<Machine> machines(count);
  for (std::size_t i = 0; i < count; ++i) machines[i] = {fmt::format("host{}", i), cores};
  Cluster cluster{.settings = wire::default_settings()};
  lay_out(cluster, machines, {});
  return cluster;
}

std::vector<const NodeSpec*> prompt_gateways(const Cluster& cluster, std::string_view reader,
                                             Duration within = 0s) {
  std::vector<const NodeSpec*> gateways = cluster.with_role(RoleKind::kGateway);
  std::erase_if(gateways,
                [&](auto* each) { return place_reader(cluster, *each, reader).delay > within; });
  return gateways;
}

TEST(ReaderPlace, AJudgeBesideAGatewayHasThatOneAndACorrelatorWaitsForTheGroups) {
  const Cluster cluster = plan(20, 4);
  for (const NodeSpec* judge : cluster.with_role(RoleKind::kJudge)) {
    const auto prompt = prompt_gateways(cluster, judge->name);
    ASSERT_EQ(prompt.size(), 1);
    EXPECT_EQ(prompt[0]->address.host, judge->address.host);
  }
  EXPECT_EQ(prompt_gateways(cluster, "correlator-1").size(), 0);
  EXPECT_EQ(prompt_gateways(cluster, "correlator-1", 50ms).size(), 1);
  EXPECT_NE(prompt_gateways(cluster, "correlator-1", 50ms),
            prompt_gateways(cluster, "correlator-2", 50ms));
}

TEST(ReaderPlace, TheJudgesOfOneMachineDependOnDifferentGateways) {
  const Cluster cluster = plan(1, 8);
  EXPECT_NE(prompt_gateways(cluster, "judge-1"), prompt_gateways(cluster, "judge-2"));
}

TEST(ReaderPlace, PublishersLoneJudgesAndProgramsWaitForNoGateway) {
  const Cluster cluster = plan(64, 1);
  for (const char* reader : {"publisher-1", "judge-1", "my-program"}) {
    EXPECT_EQ(prompt_gateways(cluster, reader).size(), 5) << reader;
  }
}

}  // namespace
}  // namespace comove
