#include "farm/tree.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "farm/callers.hpp"

namespace comove {
namespace {

/// Relay r is on host r, and the searchers are dealt over `hosts` hosts.
Cluster farm(int relays, int searchers, int hosts) {
  Cluster cluster;
  std::uint16_t port = 0;
  const auto add = [&](RoleKind role, int host) {
    ++port;
    cluster.nodes.push_back({std::to_string(port), role, {std::to_string(host), port}});
  };
  for (int r = 0; r < relays; ++r) add(RoleKind::kRelay, r);
  for (int s = 0; s < searchers; ++s) add(RoleKind::kSearcher, s % hosts);
  add(RoleKind::kJudge, 0);
  return cluster;
}

TEST(Tree, KeepsSearchersOnTheirOwnHost) {
  const Cluster cluster = farm(60, 480, 60);
  const Tree tree(cluster);
  for (const NodeSpec* searcher : cluster.with_role(RoleKind::kSearcher)) {
    EXPECT_EQ(tree.parents(*searcher).front().host, searcher->address.host);
  }
}

TEST(Tree, GivesNoRelayMoreChildrenThanItTakes) {
  Cluster cluster = farm(2, 600, 64);
  cluster.tuning.fan_out = 300;
  const Tree tree(cluster);
  std::map<Address, std::size_t> children;
  for (const NodeSpec* searcher : cluster.with_role(RoleKind::kSearcher)) {
    ASSERT_LE(++children[tree.parents(*searcher).front()], Callers::kMaxCallers);
  }
}

TEST(Tree, BoundsTheChildrenOfEveryRelayAndTheNumberOfRoots) {
  const Cluster cluster = farm(80, 1000, 1000);
  const Tree tree(cluster);
  std::map<Address, std::uint32_t> children;
  std::uint32_t roots = 0;
  for (const NodeSpec& node : cluster.nodes) {
    if (node.role == RoleKind::kJudge) continue;
    const std::vector<Address> parents = tree.parents(node);
    ++(parents.empty() ? roots : children[parents.front()]);
  }
  EXPECT_EQ(roots, cluster.tuning.fan_out / 2);
  for (const auto& entry : children) EXPECT_LE(entry.second, cluster.tuning.fan_out);
}

TEST(Tree, GivesEveryRelayDistinctParentsThatWaitLongerThanItDoes) {
  const Cluster cluster = farm(80, 0, 1);
  const Tree tree(cluster);
  for (const NodeSpec* relay : cluster.with_role(RoleKind::kRelay)) {
    const std::vector<Address> parents = tree.parents(*relay);
    EXPECT_EQ(parents.size() < 2, tree.is_root(*relay));
    EXPECT_EQ(std::set(parents.begin(), parents.end()).size(), parents.size());
    for (const Address& parent : parents) {
      EXPECT_GT(tree.patience(cluster.node(std::to_string(parent.port))), tree.patience(*relay));
    }
    EXPECT_GT(tree.patience(*relay), 0ms);
    EXPECT_LE(tree.patience(*relay), cluster.tuning.report_wait);
  }
}

TEST(Tree, SpreadsTheChildrenOfALostRelay) {
  const Cluster cluster = farm(5, 60, 1);
  const Tree tree(cluster);
  std::set<Address> foster_parents;
  for (const NodeSpec* searcher : cluster.with_role(RoleKind::kSearcher)) {
    const std::vector<Address> parents = tree.parents(*searcher);
    if (parents.front() == cluster.nodes.front().address) foster_parents.insert(parents.at(1));
  }
  EXPECT_EQ(foster_parents.size(), 4);
}

}  // namespace
}  // namespace comove
