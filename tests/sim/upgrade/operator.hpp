#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cluster/cluster.hpp"
#include "sim/world/world.hpp"

namespace comove::sim {

inline constexpr std::uint32_t kOld = 8;
inline constexpr std::uint32_t kNew = 9;
inline constexpr const char* kTooOld =
    "the log is in format 9, but this program speaks only up to 8: install the newer release";

/// Sends the request of `comove upgrade finish` to a gateway, once. It does not look at the nodes
/// first, as if any might have gone back since. Returns the obstacle that it is told of.
inline std::string ask_to_finish(World& world, const Cluster& cluster, const std::string& gateway) {
  std::optional<std::string> obstacle;
  Machine& machine = world.machine("upgrader");
  machine.boot([&](Env& env) {
    std::shared_ptr<Link> link = env.connect(cluster.node(gateway).address);
    link->set_handlers({.on_message = [&](wire::Message& answer) {
      if (answer.has_seat_report()) obstacle = answer.seat_report().obstacle();
    }});
    wire::Message message;
    *message.mutable_hello() = cluster.hello("upgrade", wire::Hello::SEATS);
    link->send(message);
    message.mutable_seat_request()->set_format(kNew);
    link->send(message);
    return link;
  });
  world.run_until([&] { return obstacle.has_value(); }, 200ms);
  machine.kill();
  return obstacle.value_or("no answer");
}

}  // namespace comove::sim
