#include "log/raft/core.hpp"

#include <gtest/gtest.h>

#include "log/storage/store.hpp"
#include "sim/world/world.hpp"

namespace comove::log {
namespace {

// Its count of them would wrap after 2^32, which a busy cluster reaches in weeks.
TEST(Core, LibraftIsLeftWithFewEntriesToCount) {
  sim::World world(1);
  sim::Machine& machine = world.machine("only");
  machine.boot([](Env&) { return Handle(); });
  const Config config{.replicas = {{"only", {"only", 1}}}, .cluster_id = "test"};
  std::optional<Core> core;
  Store store(machine, config, [&] { core->flushed(); });
  core.emplace(machine, config, store, nullptr);

  for (int i = 0; i < 1000; ++i) {
    const Index index = core->submit({});
    store.flush();
    ASSERT_TRUE(world.run_until([&] { return store.committed() == index; }, 1s));
    ASSERT_LT(index - core->forgotten(), 100U);
  }
}

}  // namespace
}  // namespace comove::log
