#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/cluster/deployment.hpp"
#include "sim/world/ailments.hpp"

namespace comove::sim {

/// What can befall one machine and then pass.
enum class Fault {
  kKill,
  kStop,
  kPowerLoss,
  kPause,
  kSlow,
  kDelay,
  kIsolate,
  kDeaf,
  kMute,
  kDiskStall,
  kDiskFull,
  kClockAhead,
  kClockBehind,
  kResetConnections,
  kWipe,
  kOldDisk,
  kBitFlip,
  kSyncFailure,
  kCount,
};

std::string_view to_string(Fault fault);

/// Injects faults, within the two assumptions of docs/guarantees.md: one damaged disk at a time,
/// and one wrong clock. Like a supervisor, it restarts whatever stops.
class Faults {
 public:
  Faults(World& world, Deployment& deployment, std::vector<std::string> producers);

  /// Does nothing if that would break an assumption.
  void inject(Fault fault, const std::string& host, Duration duration);

  /// Makes the hosts slow, or makes them flap, as one machine.
  void afflict(Ailment ailment, const std::vector<std::string>& hosts, Duration duration);

  /// One random fault, on one machine or many.
  void inject_any();

  /// What has been injected, for the report of a failure.
  const std::string& diary() const { return diary_; }

 private:
  void damage_disk(Fault fault, Machine& machine, Duration duration);
  void flip_bit(Machine& machine);
  void take_down(Machine& machine, bool loses_power, Duration duration);
  void cut(const std::string& from, const std::string& to, Duration duration);
  void partition(Duration duration);
  void tend();
  void note(const std::string& what, Duration duration);
  std::vector<std::string> hosts(RoleKind role) const;
  template <typename Value>
  void set_for(Value& setting, Value value, Value usual, Duration duration);

  World& world_;
  Deployment& deployment_;
  std::vector<std::string> all_hosts_;
  std::map<std::string, Duration> down_until_;
  std::map<std::string, std::vector<DiskImage>> backups_;
  /// The gateway whose disk counts as damaged, and whether its being ready again ends that.
  std::string damaged_;
  bool damage_is_hidden_ = false;
  std::string wrong_clock_;
  std::string diary_;
};

/// Makes every report from `host` lie: false cliques, cliques of earlier versions, wild numbers.
void make_liar(World& world, const std::string& host);

}  // namespace comove::sim
