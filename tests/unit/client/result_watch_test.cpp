#include "client/result_watch.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "unit/system/held_port.hpp"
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

}  // namespace
}  // namespace comove
