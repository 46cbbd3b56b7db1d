#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "sim/cluster/deployment.hpp"
#include "sim/cluster/faults.hpp"
#include "sim/cluster/history.hpp"

namespace comove::sim {

/// A whole cluster with its producers and screens, and a record of what they saw.
class Scenario {
 public:
  /// The seed also chooses the number of gateways and feed lines, and the speed of the disks.
  explicit Scenario(std::uint64_t seed);
  ~Scenario();

  /// Has the log take the cluster's settings with another threshold for the first view.
  void change_threshold(std::uint32_t threshold_e4);

  /// Runs until every node is ready and every screen has had three timely versions in a row.
  bool settle(Duration limit);

  /// Stops the screens and reads the log back. Then the history is complete.
  bool read_back();

  Version now() const { return std::chrono::floor<std::chrono::seconds>(world.true_time()); }

  History history;
  World world;
  Deployment deployment;
  Faults faults;

 private:
  std::vector<std::string> start_clients();
};

}  // namespace comove::sim
