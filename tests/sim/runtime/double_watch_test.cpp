#include "node/double_watch.hpp"

#include <gmock/gmock.h>

#include <map>
#include <string>
#include <vector>

#include "node/reception.hpp"
#include "sim/world/world.hpp"

namespace comove {
namespace {

TEST(DoubleWatch, TellsAnotherProcessAtItsAddressFromItselfAndFromSilence) {
  const Cluster cluster{.id = "test", .nodes = {{.name = "gateway-1", .address = {"new", 1}}}};
  Bystander role;
  std::map<std::string, std::vector<bool>> answers;
  sim::World world(1);
  const auto watch = [&](const std::string& host, std::uint64_t boot) {
    world.machine(host).boot([&, host, boot](Env& env) {
      return std::make_shared<DoubleWatch>(
          env, cluster, cluster.nodes[0], boot,
          [&, host](bool found) { answers[host].push_back(found); });
    });
  };
  watch("old", 1);
  watch("same", 2);
  world.run_for(7s);
  EXPECT_THAT(answers, testing::IsEmpty());

  world.machine("new").boot([&](Env& env) {
    wire::NodeStatus identity;
    identity.set_boot(2);
    return std::make_shared<Reception>(env, cluster, cluster.nodes[0], role, identity);
  });
  world.run_for(9s);
  EXPECT_THAT(answers["old"], testing::ElementsAre(true, true));
  EXPECT_THAT(answers["same"], testing::ElementsAre(false, false));
}

}  // namespace
}  // namespace comove
