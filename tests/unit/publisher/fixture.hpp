#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "roles/publisher/publisher.hpp"
#include "screen/message.hpp"
#include "sim/cluster/gallery.hpp"
#include "sim/world/world.hpp"
#include "unit/publisher/fake_log.hpp"

namespace comove {

/// A screen that reads at once, unless it is blocked.
struct Screen {
  using Type = screen::Message::Type;

  void pull(bool is_urgent = false) {
    while (!blocked) {
      const auto next = gallery->next(*subscription);
      if (!next) return;
      screen::Message message = screen::decode(texts.emplace_back(next->text()));
      (message.type == Type::kHeartbeat ? heartbeats : messages).push_back(message);
      if (is_urgent && next->newest) return;
    }
  }

  /// With versions counted from the start of the world.
  std::string take() {
    std::string out;
    for (const screen::Message& message : std::exchange(messages, {})) {
      const auto second = (message.to - sim::World::kStart).count();
      if (message.type == Type::kGraph) {
        out += fmt::format("{} of {}; ", message.graph_missing ? "no graph" : "graph", second);
        continue;
      }
      out += message.type == Type::kResult
                 ? fmt::format("{}{}; ", second, message.late ? " late" : "")
                 : fmt::format("{}; ", message.reason);
    }
    return out;
  }

  std::shared_ptr<sim::Gallery> gallery;
  std::shared_ptr<publisher::Subscription> subscription;
  Handle seat;
  std::deque<std::string> texts;
  std::vector<screen::Message> messages;
  std::vector<screen::Message> heartbeats;
  bool blocked = false;
};

/// Each second's result is decided 40 ms after its close, for as long as `feeding` is set.
class PublisherTest : public testing::Test {
 protected:
  PublisherTest() {
    cluster.settings = wire::default_settings();
    *cluster.settings.add_views() = cluster.settings.views(0);
    cluster.settings.mutable_views(1)->set_name("other");
    cluster.nodes = {{"gateway", RoleKind::kGateway, {"g", 1}},
                     {"publisher", RoleKind::kPublisher, {"p", 1}}};
    world.machine("g").boot([this](Env& env) {
      return log = std::make_shared<FakeLog>(env, cluster, cluster.nodes[0]);
    });
    world.after(1040ms, [this] { feed(); });
    boot();
  }

  void boot() {
    host.boot([this](Env& env) {
      const auto made = std::make_shared<Publisher>(env, cluster, cluster.nodes[1]);
      publisher = made.get();
      gallery = std::make_shared<sim::Gallery>(env, *made);
      return made;
    });
  }

  void feed() {
    if (feeding) log->decide(std::chrono::floor<std::chrono::seconds>(world.true_time()));
    world.after(1s, [this] { feed(); });
  }

  void run_to(Duration time) { world.run_for(time - world.elapsed()); }

  void attach(Screen& one, const publisher::Wish& wish) const {
    one.seat.reset();
    one.gallery = gallery;
    one.subscription = publisher->outlook().subscribe(wish);
    one.seat = gallery->audience().seat(*one.subscription,
                                        [&one](bool is_urgent) { one.pull(is_urgent); });
    one.pull();
  }

  void attach(std::optional<Version> after = {}, const char* view = "default") {
    attach(screen, {.view = view, .after = after});
  }

  Cluster cluster{.id = "test"};
  sim::World world{1};
  sim::Machine& host = world.machine("p");
  std::shared_ptr<FakeLog> log;
  Publisher* publisher = nullptr;
  std::shared_ptr<sim::Gallery> gallery;
  bool feeding = true;
  Screen screen;
};

}  // namespace comove
