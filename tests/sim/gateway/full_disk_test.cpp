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

TEST(SeatReports, OfAFollowerSayWhatKeepsItFromCatchingUp) {
  Rig rig(1);
  Producer& producer = rig.produce("a", {});
  rig.world.run_for(3s);
  const std::string follower = rig.leader() == "g1" ? "g2" : "g1";
  std::optional<Dialer> call;
  std::string obstacle;
  const auto ask = [&] {
    rig.world.machine("operator").boot([&](Env& env) {
      const auto on_open = [&] {
        wire::Message message;
        message.mutable_seat_request();
        call->send(message);
      };
      const auto take = [&](wire::Message& answer) { obstacle = answer.seat_report().obstacle(); };
      call.emplace(env, std::vector{rig.cluster.node(follower).address},
                   rig.cluster.hello("operator", wire::Hello::SEATS),
                   Dialer::Handlers{.on_open = on_open, .on_message = take});
      return Handle(&call, [&](void*) { call.reset(); });
    });
    rig.world.run_for(1s);
    rig.world.machine("operator").kill();
    return obstacle;
  };
  EXPECT_EQ(ask(), "");

  const std::string third = rig.leader() == "g3" ? "g2" : "g3";
  rig.world.network().cut(third, follower);
  rig.world.run_for(3s);
  EXPECT_EQ(ask(), "it does not hear " + third);
  rig.world.network().heal();

  sim::Disk& disk = rig.world.machine(follower).sim_disk();
  disk.faults.capacity_bytes -= disk.free_bytes();
  rig.world.run_for(3s);
  EXPECT_THAT(ask(), testing::ContainsRegex("full|No space"));
  disk.faults = {};
  rig.finish({&producer});
}

}  // namespace
}  // namespace comove
