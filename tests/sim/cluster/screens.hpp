#pragma once

#include <list>
#include <memory>
#include <string>

#include "roles/publisher/publisher.hpp"
#include "screen/lean.hpp"
#include "screen/merger.hpp"
#include "sim/cluster/gallery.hpp"
#include "sim/cluster/history.hpp"
#include "sim/world/world.hpp"

namespace comove::sim {

// These two stand in for HTTP and WebSocket: a NodeStatus carries each request and each text. In
// a request, `version` is `after`, `ready` is `groups_first` and `data` is `graphs_after`.
// A probe's text is in `detail`.

/// A publisher's side. It also polls the newest result, as /v1/latest would.
class ScreenPort {
 public:
  ScreenPort(World& world, History& history, const NodeSpec& spec, Publisher& publisher);

 private:
  struct Connection {
    std::unique_ptr<Link> link;
    /// So that the record holds whole results.
    screen::LeanReader reader;
    std::shared_ptr<publisher::Subscription> subscription;
    Handle seat;
    Stream* record = nullptr;
  };

  void receive(Connection& connection, const wire::NodeStatus& request);
  void write(Connection& connection);

  World& world_;
  History& history_;
  Publisher& publisher_;
  Gallery gallery_;
  screen::Expander expander_;
  std::list<Connection> connections_;
  Handle listener_;
  Handle poller_;
};

/// A screen with the real client's logic, linked to one or two publishers at a time.
class Screen {
 public:
  Screen(World& world, Env& env, const Cluster& cluster, Stream& record, std::size_t links,
         bool takes_advice = false);

 private:
  void dial(std::size_t link);
  void dial(std::size_t link, std::size_t target);
  void move(std::size_t link, const std::vector<std::string>& addresses);
  void redial(std::size_t link);
  void tick();
  void show(const screen::Message& message);

  World& world_;
  Env& env_;
  std::vector<const NodeSpec*> publishers_;
  Stream& record_;
  screen::Expander expander_;
  screen::Merger merger_;
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<std::size_t> targets_;
  bool takes_advice_;
  Handle ticker_;
};

}  // namespace comove::sim
