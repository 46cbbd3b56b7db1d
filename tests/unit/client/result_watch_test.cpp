#include "client/result_watch.hpp"

#include <gtest/gtest.h>

#include <array>
#include <thread>

#include "unit/system/held_port.hpp"
#include "wire/roster.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

TEST(ResultWatch, HearsOutAGatewayWhoseAnswerIsLongOnItsWay) {
  SystemEnv env;
  const HeldPort port;
  Cluster cluster;
  cluster.nodes.push_back({.name = "gateway-1", .address = {"127.0.0.1", port.port()}});
  wire::Message keepalive;
  keepalive.mutable_keepalive();
  wire::Message head;
  *head.mutable_archive()->mutable_head()->mutable_settings() = wire::default_settings();
  wire::Message result;
  result.mutable_archive()->mutable_result()->set_view("default");
  result.mutable_archive()->mutable_result()->set_version(7);

  std::unique_ptr<Link> link;
  Handle answer;
  const Handle listener = env.listen(cluster.nodes[0].address, [&](std::unique_ptr<Link> caller) {
    link = std::move(caller);
    link->set_handlers({[](wire::Message&) {}, [](std::string_view) {}});
    answer = env.after(3s, [&] {
      link->send(head);
      link->send(result);
    });
  });
  const Handle beat = env.every(20ms, [&] {
    if (link) link->send(keepalive);
  });
  std::thread gateway([&] { env.run(); });
  EXPECT_NO_THROW(ResultWatch(cluster).wait_for(to_version(7), to_version(7)));
  env.post([&] { env.stop(); });
  gateway.join();
}

TEST(ResultWatch, IsNotLedAwayForGoodByTheRosterOfAnotherLog) {
  SystemEnv env;
  const std::array<HeldPort, 4> ports;
  const auto address = [&](std::size_t at) { return Address{"127.0.0.1", ports[at].port()}; };
  Cluster cluster;
  cluster.nodes.push_back({.name = "gateway-1", .address = address(0)});
  cluster.nodes.push_back({.name = "gateway-2", .address = address(1)});
  wire::Message foreign;
  wire::Roster& roster = *foreign.mutable_keepalive()->mutable_roster();
  roster.set_format(wire::kRosterFormat);
  for (const std::size_t at : {0, 2, 3}) {
    wire::Seat& seat = *roster.add_seats();
    seat.set_name("gateway-" + std::to_string(at + 1));
    seat.set_host("127.0.0.1");
    seat.set_port(ports[at].port());
    seat.set_votes(true);
  }
  wire::validate(roster);
  wire::Message head;
  *head.mutable_archive()->mutable_head()->mutable_settings() = wire::default_settings();
  wire::Message result;
  result.mutable_archive()->mutable_result()->set_view("default");
  result.mutable_archive()->mutable_result()->set_version(7);

  std::vector<std::unique_ptr<Link>> links;
  const auto serve = [&](std::size_t at, const std::vector<wire::Message>& answers) {
    return env.listen(address(at), [&links, answers](std::unique_ptr<Link> caller) {
      caller->set_handlers({[](wire::Message&) {}, [](std::string_view) {}});
      for (const wire::Message& answer : answers) caller->send(answer);
      links.push_back(std::move(caller));
    });
  };
  const Handle abandoned = serve(0, {foreign});
  const Handle sound = serve(1, {head, result});
  std::thread gateways([&] { env.run(); });
  EXPECT_NO_THROW(ResultWatch(cluster).wait_for(to_version(7), to_version(7)));
  env.post([&] { env.stop(); });
  gateways.join();
}

}  // namespace
}  // namespace comove
