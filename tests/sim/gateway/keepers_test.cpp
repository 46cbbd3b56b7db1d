// Callers need a majority of the log's voters, whatever their cluster file lists.

#include "client/catalog_client.hpp"
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

class Keepers : public testing::Test {
 protected:
  Keepers() {
    five = rig.cluster;
    for (const char* name : {"g4", "g5"})
      five.nodes.push_back({.name = name, .address = {name, 1}});
  }

  bool seat(int rank, bool votes) {
    const auto is_seated = [&] {
      if (rig.leader().empty()) return false;
      log::ReplicatedLog& leader = rig.gateways[rig.leader()].lock()->gateway.replica();
      if (leader.roster().seats_size() > rank) return leader.roster().seats(rank).votes() == votes;
      leader.seat(rank, {five.nodes[rank].name, five.nodes[rank].address});
      return false;
    };
    return rig.world.run_until(is_seated, 20s);
  }

  CatalogClient& follow_catalog(const Cluster& cluster) {
    return rig.start<CatalogClient>("client", rig.world.machine("client"), cluster, "client",
                                    std::vector<std::string>{"n"}, CatalogClient::OnChange{});
  }

  bool confirms(CatalogClient& client) {
    bool is_confirmed = false;
    const Handle asking = client.confirm([&](bool outcome) { is_confirmed = outcome; });
    return rig.world.run_until([&] { return is_confirmed; }, CatalogClient::kPatience);
  }

  Cluster five;
  Rig rig{1};
};

TEST_F(Keepers, AreNotThoseThatHaveYetToBeAdded) {
  rig.world.run_for(1s);
  rig.world.machine("g3").kill();
  EXPECT_TRUE(confirms(follow_catalog(five)));
}

TEST_F(Keepers, NeedNoSeatThatHasNoVote) {
  ASSERT_TRUE(seat(3, false));
  rig.world.run_for(1s);
  rig.world.machine("g3").kill();
  EXPECT_TRUE(confirms(follow_catalog(rig.cluster)));
  const auto& clock = rig.start<ClusterClock>("clock", rig.world.machine("clock"),
                                              five.addresses(RoleKind::kGateway),
                                              five.hello("clock", wire::Hello::READ));
  EXPECT_TRUE(rig.world.run_until([&] { return clock.latest().has_value(); }, 2s));
}

TEST_F(Keepers, GrowToFiveAndAreThreeAfterARestore) {
  CatalogClient& client = follow_catalog(rig.cluster);
  for (const int rank : {3, 4}) {
    rig.world.machine(five.nodes[rank].name).boot([this, rank](Env& env) {
      auto node = std::make_shared<GatewayNode>(env, five, five.nodes[rank]);
      rig.gateways[five.nodes[rank].name] = node;
      return node;
    });
    ASSERT_TRUE(seat(rank, true));
  }
  rig.world.run_for(1s);
  for (const char* host : {"g3", "g4", "g5"}) rig.world.network().cut(host, "client");
  EXPECT_FALSE(confirms(client));
  rig.world.network().heal();

  for (const NodeSpec& node : five.nodes) rig.world.machine(node.name).kill();
  for (const NodeSpec& node : rig.cluster.nodes) rig.world.machine(node.name).reboot();
  rig.found();
  rig.world.run_for(3s);
  rig.world.machine("g3").kill();
  EXPECT_TRUE(confirms(client));
}

}  // namespace
}  // namespace comove
