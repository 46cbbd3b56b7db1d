#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "base/random.hpp"
#include "base/time.hpp"
#include "sim/world/machine.hpp"
#include "sim/world/network.hpp"

namespace comove::sim {

/// Machines, a network and a clock, all driven by one seed on one thread.
///
///     World world(seed);
///     Machine& a = world.machine("a");          // Address{"a", port} reaches it
///     a.boot([&](Env& env) { return std::make_shared<Thing>(env); });
///     world.run_for(1s);
///     world.network().cut("a", "b");
///     a.lose_power();
///     a.reboot();
class World {
 public:
  /// The true wall-clock time at the start.
  static constexpr Version kStart = to_version(1'800'000'000);

  explicit World(std::uint64_t seed) : random_(seed), network_(*this) {}
  ~World();

  /// Made on first use.
  Machine& machine(const std::string& host);
  Network& network() { return network_; }
  Random& random() { return random_; }

  Duration elapsed() const { return elapsed_; }
  UnixNanos true_time() const { return kStart + elapsed_; }

  /// Uniform in [low, high].
  Duration between(Duration low, Duration high);

  /// Runs `action` outside any machine.
  void after(Duration delay, std::function<void()> action);

  void run_for(Duration duration);

  /// Whether `done`, asked after every event, became true within `limit`.
  bool run_until(const std::function<bool()>& done, Duration limit);

 private:
  Random random_;
  Duration elapsed_{0};
  /// Events at equal times keep their order.
  std::multimap<Duration, std::function<void()>> events_;
  Network network_;
  std::map<std::string, std::unique_ptr<Machine>> machines_;
};

}  // namespace comove::sim
