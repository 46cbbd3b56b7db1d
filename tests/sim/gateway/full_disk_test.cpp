#include <gmock/gmock.h>

#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

TEST(Archive, NamesAFullDiskAsTheCauseOfAFailedQuery) {
  Rig rig(3);
  rig.produce("a", {});
  rig.world.run_for(3s);
  for (const NodeSpec& spec : rig.cluster.nodes) {
    sim::Disk& disk = rig.world.machine(spec.name).sim_disk();
    disk.faults.capacity_bytes -= disk.free_bytes();
  }
  rig.world.run_for(3s);
  std::string failure;
  rig.query<wire::Summary>([&](Archive& archive, auto each, auto done) {
    return archive.summary(each, [&, done](const std::optional<Error>& error) {
      if (error) failure = error->what();
      done(error);
    });
  });
  EXPECT_THAT(failure, testing::HasSubstr("the disk is full"));
}

}  // namespace
}  // namespace comove
