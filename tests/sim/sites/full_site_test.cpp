#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

TEST(FullSite, DropsWhatTheMainLogHasTakenThoughItCanStoreNoEntry) {
  SiteWorld sites(1, [](wire::Settings& settings) {
    settings.set_window(2);
    settings.set_min_moves(1);
  });
  const auto sealed_segments = [&] {
    std::size_t count = 0;
    for (const std::string& host : sites.hosts("east")) {
      for (const std::string& name : sites.world.machine(host).sim_disk().list()) {
        if (name.starts_with("segment-") && !name.ends_with("-open")) ++count;
      }
    }
    return count;
  };
  sites.limit("east", 1);
  sites.world.run_for(2s);
  sites.produce("east");
  sites.world.run_for(1s);
  sites.cut_off("east");
  sites.world.run_for(3s);
  sites.kill_producer("east");
  // That is the age at which a segment closes.
  for (const NodeSpec& node : sites.cluster.nodes) sites.world.machine(node.name).pause(10min);
  sites.world.run_for(10min + 2s);
  sites.produce("east");
  sites.world.run_for(20s);
  for (const std::string& host : sites.hosts("east")) {
    sites.world.machine(host).sim_disk().faults.capacity_bytes = 32 << 20;
  }
  sites.world.run_for(5s);
  ASSERT_EQ(sealed_segments(), 3U);

  sites.world.network().heal();
  EXPECT_TRUE(sites.world.run_until([&] { return sealed_segments() == 0; }, 15s));
}

TEST(FullSite, QuotesWhoseSealItCannotStoreAreNamedAndCountLater) {
  SiteWorld sites(1);
  start_lines(sites);
  const auto limit_disks = [&](auto bytes) {
    for (const std::string& host : sites.hosts("east")) {
      sites.world.machine(host).sim_disk().faults.capacity_bytes = bytes;
    }
  };
  const auto room = sites.world.machine(sites.leader("east")).sim_disk().faults.capacity_bytes;
  sites.run_to_next_close(-300ms);
  const Version first = sites.now() + 1s;
  limit_disks(1U);
  sites.world.run_for(12s);
  limit_disks(room);
  sites.world.run_for(10s);
  EXPECT_THAT(missing(sites.steps().at(first)), testing::Contains("east"));
  EXPECT_THAT(expect_promises(sites), testing::ElementsAre(testing::Key("east")));
}

}  // namespace
}  // namespace comove::sim
