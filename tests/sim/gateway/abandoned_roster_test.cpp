#include "client/seat_survey.hpp"
#include "comove/log_files.pb.h"
#include "log/storage/blocks.hpp"
#include "runtime/cluster_clock.hpp"
#include "sim/gateway/rig.hpp"
#include "wire/roster.hpp"

namespace comove {
namespace {

/// g2 starts on a folder from before a restore, by which the other gateways have moved. The
/// parameter says whether g2 has moved too, and so has no seat.
class AbandonedRoster : public testing::TestWithParam<bool> {
 protected:
  void move_seats_on_disk() {
    const log::Folder folder(rig.world.machine("g2").sim_disk(), rig.cluster.log_id());
    wire::StoredVote vote;
    ASSERT_TRUE(folder.load("vote", vote));
    vote.mutable_roster()->set_serial(6);
    for (wire::Seat& seat : *vote.mutable_roster()->mutable_seats()) {
      if (seat.name() == "g2" && !GetParam()) continue;
      seat.set_host("gone-" + seat.name());
      seat.set_generation(1);
    }
    folder.save("vote", vote);
  }

  Rig rig{1};
};

TEST_P(AbandonedRoster, LeadsNoCallerAstray) {
  sim::Machine& g2 = rig.world.machine("g2");
  rig.world.run_for(3s);
  const sim::DiskImage backup = g2.sim_disk().durable_image();
  for (const auto& [name, node] : rig.gateways) rig.world.machine(name).kill();
  for (const auto& [name, node] : rig.gateways) rig.world.machine(name).reboot();
  rig.restore();
  Producer& producer = rig.produce("a", {});
  const Watcher& running = rig.watch("running");
  rig.world.run_for(3s);

  g2.kill();
  g2.sim_disk().restore(backup);
  move_seats_on_disk();
  for (const char* host : {"g1", "g3"}) {
    rig.world.network().cut(host, "g2");
    rig.world.network().cut(host, "fresh");
  }
  g2.reboot();
  const Watcher& fresh = rig.watch("fresh");
  rig.world.run_for(2s);
  rig.world.network().heal();
  rig.world.run_for(10s);
  EXPECT_FALSE(rig.gateways["g2"].lock()->reception.status().ready());

  g2.kill();
  rig.world.run_for(5s);
  for (const Watcher* watcher : {&running, &fresh}) {
    ASSERT_FALSE(watcher->steps.empty());
    EXPECT_GT(to_version(watcher->steps.back().version()), rig.world.true_time() - 2s);
  }
  rig.finish({&producer});
}

TEST_P(AbandonedRoster, IsToldToAClockOnlyByAGatewayThatHasNoSeatAndIsNotCorrected) {
  rig.world.run_for(3s);
  for (const auto& [name, node] : rig.gateways) rig.world.machine(name).kill();
  move_seats_on_disk();
  rig.world.machine("g2").reboot();
  bool is_told = false;
  rig.world.machine("clock").boot([&](Env& env) {
    return std::make_shared<Dialer>(
        env, std::vector{rig.cluster.node("g2").address},
        rig.cluster.hello("clock", wire::Hello::CLOCK),
        Dialer::Handlers{.on_roster = [&](const wire::Roster&) { is_told = true; }});
  });
  rig.world.run_for(5s);
  EXPECT_EQ(is_told, GetParam());
  rig.world.machine("clock").kill();
}

TEST_P(AbandonedRoster, AClockThatItHasMisledFindsTheGatewaysAgain) {
  sim::Machine& g2 = rig.world.machine("g2");
  rig.world.run_for(3s);
  const sim::DiskImage backup = g2.sim_disk().durable_image();
  for (const auto& [name, node] : rig.gateways) rig.world.machine(name).kill();
  for (const auto& [name, node] : rig.gateways) rig.world.machine(name).reboot();
  rig.restore();
  rig.world.run_for(3s);
  g2.kill();
  g2.sim_disk().restore(backup);
  move_seats_on_disk();
  for (const char* host : {"g1", "g3"}) {
    for (const char* other : {"g2", "clock"}) {
      rig.world.network().cut(host, other);
      rig.world.network().cut(other, host);
    }
  }
  g2.reboot();
  std::weak_ptr<ClusterClock> clock;
  rig.world.machine("clock").boot([&](Env& env) {
    auto made = std::make_shared<ClusterClock>(env, rig.cluster.addresses(RoleKind::kGateway),
                                               rig.cluster.hello("clock", wire::Hello::CLOCK));
    clock = made;
    return made;
  });
  rig.world.run_for(8s);
  rig.world.network().heal();
  rig.world.run_for(10s);
  EXPECT_TRUE(clock.lock()->latest());
  rig.world.machine("clock").kill();
}

TEST_P(AbandonedRoster, IsLeftOutOfTheOperatorsSurvey) {
  sim::Machine& g2 = rig.world.machine("g2");
  rig.world.run_for(3s);
  const sim::DiskImage backup = g2.sim_disk().durable_image();
  for (const auto& [name, node] : rig.gateways) rig.world.machine(name).kill();
  for (const auto& [name, node] : rig.gateways) rig.world.machine(name).reboot();
  rig.restore();
  rig.world.run_for(3s);
  g2.kill();
  g2.sim_disk().restore(backup);
  move_seats_on_disk();
  for (const char* host : {"g1", "g3"}) rig.world.network().cut(host, "g2");
  for (const char* host : {"g1", "g3"}) rig.world.network().cut("g2", host);
  g2.reboot();

  SeatSurvey survey;
  std::map<Address, Dialer> calls;
  rig.world.machine("operator").boot([&](Env& env) {
    for (const Address& address : rig.cluster.addresses(RoleKind::kGateway)) {
      const auto ask = [&, address] {
        wire::Message message;
        message.mutable_seat_request();
        calls.at(address).send(message);
      };
      const auto take = [&, address](auto& answer) {
        survey.reports[address] = answer.seat_report();
      };
      calls.try_emplace(address, env, std::vector{address},
                        rig.cluster.hello("operator", wire::Hello::SEATS),
                        Dialer::Handlers{.on_open = ask, .on_message = take});
    }
    return Handle(&calls, [&](void*) { calls.clear(); });
  });
  rig.world.run_for(2s);
  rig.world.machine("operator").kill();
  ASSERT_EQ(survey.reports.size(), 3U);
  EXPECT_TRUE(wire::was_changed(survey.reports.at(rig.cluster.node("g2").address).roster()));
  EXPECT_FALSE(wire::was_changed(survey.roster()));
}

INSTANTIATE_TEST_SUITE_P(Moved, AbandonedRoster, testing::Bool());

}  // namespace
}  // namespace comove
