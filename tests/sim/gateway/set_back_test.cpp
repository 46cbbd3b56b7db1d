#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

/// The abandoned history began an era while the clocks were fast.
TEST(ClocksSetBack, AtARestoreStillChangeTheHistoryThatAFollowerNames) {
  Rig rig(1);
  const Watcher& watcher = rig.watch("watcher");
  const auto restart_all = [&](Duration clock_error, const sim::DiskImage* backup) {
    for (const auto& [name, node] : rig.gateways) rig.world.machine(name).kill();
    for (const auto& [name, node] : rig.gateways) {
      sim::Machine& machine = rig.world.machine(name);
      machine.conditions.clock_error = clock_error;
      if (backup != nullptr) machine.sim_disk().restore(name == "g1" ? *backup : sim::DiskImage{});
      machine.reboot();
    }
    if (backup != nullptr) rig.found();
    rig.world.run_for(5s);
    return watcher.follower.history();
  };
  rig.world.run_for(5s);
  const sim::DiskImage backup = rig.world.machine("g1").sim_disk().durable_image();
  const std::string abandoned = restart_all(1h, nullptr);
  const std::string restored = restart_all(0h, &backup);
  EXPECT_NE(restored, abandoned);
  const Watcher& newcomer = rig.watch("newcomer");
  rig.world.run_for(1s);
  EXPECT_EQ(newcomer.follower.history(), restored);
}

}  // namespace
}  // namespace comove
