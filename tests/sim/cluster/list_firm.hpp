#pragma once

#include "sim/cluster/harness.hpp"
#include "sim/cluster/list_desks.hpp"

namespace comove::sim {

inline std::string view_name(std::uint64_t number) { return fmt::format("list-{}", number); }

/// A settled cluster with four judges, and `views` list views that have results.
struct ListFirm {
  explicit ListFirm(std::uint64_t seed, int views = 6) : scenario(seed), desks(scenario) {
    desks.add_judge("judge-3");
    desks.add_judge("judge-4");
    EXPECT_TRUE(scenario.settle(10s)) << scenario.describe();
    for (int view = 0; view < views; ++view) {
      desks.follow(view_name(view));
      EXPECT_TRUE(desks.define(view_name(view)));
    }
    EXPECT_TRUE(catch_up(2s));
    world.run_for(3s);
  }

  /// Two of them share a view, and one of those has a single link. Each soon shows a result.
  void add_screens() {
    const Version due = scenario.now() + 2s;
    const auto host = [](int screen) { return fmt::format("list-screen-{}", screen); };
    for (const int screen : {0, 1, 2}) {
      scenario.add_screen(host(screen), view_name(screen / 2), screen == 0 ? 1 : 2);
    }
    world.run_for(3s);
    for (const int screen : {0, 1, 2}) {
      EXPECT_LT(worst_latency(scenario.history.shown.at(host(screen)), due, due), 1s);
    }
  }

  bool catch_up(Duration limit) {
    return world.run_until([&, now = scenario.now()] { return desks.have_reached(now); }, limit);
  }

  /// Ends the run, and returns the breaches.
  std::vector<std::string> audit() {
    desks.finish();
    EXPECT_TRUE(scenario.read_back());
    return audit_lists(scenario.history.logs.back(), desks.seen);
  }

  /// How many versions from `from` on the follower has had no result of, in all views.
  int skipped(Version from) const {
    int skips = 0;
    for (const auto& [view, results] : desks.seen.delivered) {
      for (std::size_t i = 1; i < results.size(); ++i) {
        if (results[i].version() < count(from)) continue;
        skips += static_cast<int>(results[i].version() - results[i - 1].version() - 1);
      }
    }
    return skips;
  }

  std::map<std::string, int> shares() const {
    std::map<std::string, int> views;
    for (const auto& [view, results] : desks.seen.delivered) {
      for (const std::string& judge : desks.judges_of(view)) ++views[judge];
    }
    return views;
  }

  Scenario scenario;
  World& world = scenario.world;
  ListDesks desks;
};

}  // namespace comove::sim
