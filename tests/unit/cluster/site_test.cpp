#include <gmock/gmock.h>

#include <set>

#include "base/error.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/site_layout.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Cluster plan(const std::vector<std::string>& places, const Demand& demand = {}) {
  std::vector<Machine> machines;
  machines.reserve(places.size());
  for (const std::string& place : places) {
    machines.push_back({fmt::format("127.0.0.{}", machines.size() + 1), 8, std::nullopt, place});
  }
  Cluster cluster{.id = "test", .settings = wire::default_settings()};
  lay_out_with_sites(cluster, machines, demand);
  return cluster;
}

std::set<std::string> hosts_at(const Cluster& cluster, const std::string& site) {
  std::set<std::string> hosts;
  for (const NodeSpec& node : cluster.nodes) {
    if (node.site == site) hosts.insert(node.address.host);
  }
  return hosts;
}

TEST(Sites, TheClosestEntryDecidesAndEqualOnesShare) {
  const std::vector<Site> sites{
      {"a", {"nyse", "part-*"}}, {"b", {"ny*", "part-*"}}, {"c", {"nyse*", "part-1*"}}};
  std::vector<std::string> found;
  for (const char* line : {"nyse", "nyse-2", "nymex", "cme", "part-2", "part-3", "part-12"}) {
    found.push_back(site_of(sites, line));
  }
  EXPECT_THAT(found, ElementsAre("a", "c", "b", "", "b", "a", "c"));
}

TEST(Sites, ARateThatOneLogTakesMakesNoneAndKeepsTheFirstFormat) {
  const Cluster cluster = plan(std::vector<std::string>(15), {.rate = kRatePerLog});
  EXPECT_THAT(cluster.sites, testing::IsEmpty());
  EXPECT_THAT(format_cluster(cluster), HasSubstr("format = 1\n"));
}

TEST(Sites, AHigherRateGivesEachSiteThreeMachinesOfItsOwn) {
  const Cluster cluster = plan(std::vector<std::string>(17), {.rate = 30'000'000});
  ASSERT_EQ(cluster.sites.size(), 4);
  std::set<std::string> used = hosts_at(cluster, "");
  EXPECT_EQ(used.size(), 5);
  for (const Site& site : cluster.sites) used.merge(hosts_at(cluster, site.name));
  EXPECT_EQ(used.size(), 17);
}

TEST(Sites, EachPlaceButTheFirstIsASiteAndTheFileKeepsThem) {
  const Cluster planned = plan({"ny", "tokyo", "ny", "tokyo", "ny", "tokyo", "london"});
  const Cluster cluster = parse_cluster(format_cluster(planned), "cluster.toml");
  EXPECT_EQ(cluster.nodes, planned.nodes);
  EXPECT_THAT(cluster.sites, ElementsAre(make_site("tokyo"), make_site("london")));
  EXPECT_THAT(hosts_at(cluster, ""), ElementsAre("127.0.0.1", "127.0.0.3", "127.0.0.5"));
  const Cluster tokyo = cluster.for_line("tokyo-2");
  EXPECT_EQ(tokyo.with_role(RoleKind::kGateway).back()->name, "tokyo-gateway-3");
  EXPECT_NE(tokyo.log_id(), cluster.log_id());
}

TEST(Sites, MistakesInTheFileAreNamed) {
  const std::string good = format_cluster(plan({"", "east"}));
  for (const auto& [from, to, cause] : std::vector<std::array<std::string, 3>>{
           {"format = 2", "format = 1", "a file with sites must say format = 2"},
           {"site = \"east\"", "site = \"est\"", "no site \"est\"; its sites are: east"},
           {"name = \"east\"", "name = \"far east\"", "must be 1 to 32 letters"},
           {R"(lines = ["east", "east-*"])", "", "must list the lines"},
           {"site = \"east\"\nper_host = 3", "site = \"east\"\nper_host = 2", "at site east"}}) {
    std::string text = good;
    text.replace(text.find(from), from.size(), to);
    const auto parse = [&text] { parse_cluster(text, "cluster.toml"); };
    EXPECT_THAT(parse, ThrowsMessage<Error>(HasSubstr(cause)));
  }
}

}  // namespace
}  // namespace comove
