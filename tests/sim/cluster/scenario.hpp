#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "sim/cluster/deployment.hpp"
#include "sim/cluster/faults.hpp"
#include "sim/cluster/history.hpp"
#include "sim/cluster/market.hpp"

namespace comove::sim {

/// What a Scenario is made of. Its seed chooses whatever is left open.
struct Plan {
  /// Otherwise three or five.
  std::optional<int> gateways;
  wire::Settings settings = usual_settings();
  /// Line I is "line-I", on the host "producer-I". With none, there are up to three prompt lines.
  std::vector<RoughLine> lines;
  /// As Deployment's. The first prompt line then has the lone cluster's file, and keeps it.
  bool grows = false;
  /// Each byte of unsealed prices takes this many of the gateways' budget.
  std::size_t weight = 1;
  bool has_zones = false;
  /// As Deployment's.
  bool starts_older = false;
};

/// A whole cluster with its producers and screens, and a record of what they saw.
class Scenario {
 public:
  /// The sources of rough lines last this long.
  static constexpr Duration kLongestRun = 4min;

  /// The seed also chooses the speed of the disks.
  explicit Scenario(std::uint64_t seed, Plan plan = {});
  ~Scenario();

  /// Starts a screen, which keeps trying until its view exists.
  void add_screen(const std::string& host, const std::string& view, int links = 2,
                  bool groups_first = false);

  /// Sends settings to the leader, once. A fault may lose them.
  void propose(const wire::Settings& settings);

  /// Proposes the cluster file's settings with another threshold for the first view.
  void change_threshold(std::uint32_t threshold_e4);

  /// As `comove retire`. It keeps trying until it has succeeded, or the next call.
  void retire(const std::string& line);

  /// Runs until every node is ready and every screen has had three versions in a row that fall due
  /// from now on, each within 200 ms of the `lag` that the lines excuse.
  bool settle(Duration limit, Duration lag = {});

  /// Keeps a copy of the log, for the checkers, and then kills every gateway and lets `damage` at
  /// their disks. The other nodes run on. Returns false if the log could not be read. A lone
  /// gateway may lose its tail only once.
  bool lose_tail(const std::function<void(Machine& gateway)>& damage, Duration downtime);

  /// Stops the screens and reads the log back. Then the history is complete.
  bool read_back();

  /// The faults so far and each node's status, for the report of a failure.
  std::string describe();

  Version now() const { return std::chrono::floor<std::chrono::seconds>(world.true_time()); }

  const Plan plan;
  History history;
  World world;
  Deployment deployment;
  Faults faults;

 private:
  std::vector<std::string> start_clients();
  void stop_producers();
  /// Adds a copy of the log to `to`.
  bool copy_log(History& to);

  bool has_retired_ = false;
};

}  // namespace comove::sim
