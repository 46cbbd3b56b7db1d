#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "runtime/env.hpp"
#include "sim/world/disk.hpp"

namespace comove::sim {

class World;

/// One host that runs one program, and is that program's Env.
class Machine final : public Env {
 public:
  /// Builds the program. Dropping what it returns ends it.
  using Program = std::function<Handle(Env&)>;

  /// Can be changed at any time.
  struct Conditions {
    Duration clock_error{0};
    /// The machine is busy this long after every callback.
    Duration slowness{0};
    /// It waits for a core for this share of that time, which grows accordingly.
    double core_lost = 0;
    /// What after(0) costs, standing for a slice of computation.
    Duration slice = 200us;
    /// A lane's job takes up to this long, and one in twenty up to ten times as long.
    Duration lane_delay = 1ms;
    /// A job of a lane that calls the object store takes up to this much longer.
    Duration store_delay{0};
    /// A lane's job that syncs the disk takes this much longer.
    Duration sync_delay{0};
    /// No lane job runs while this is set.
    bool lanes_stalled = false;
  };

  Machine(World& world, std::string host);

  const std::string& host() const { return host_; }
  bool is_up() const { return up_; }
  Disk& sim_disk() { return disk_; }

  /// Starts `program`, after killing any that runs. An Error that leaves the program, at start or
  /// later, ends it as it would a real process, and is kept as last_error().
  void boot(Program program);
  /// Starts the same program again, unless it is up.
  void reboot();
  /// As SIGKILL: peers see their links close, and unsynced writes stay. Not from its own callbacks.
  void kill();
  /// Peers hear nothing for a while, and unsynced writes are at risk.
  void lose_power();
  /// As SIGSTOP for `duration`.
  void pause(Duration duration);
  /// The program's own work holds up its thread for `duration`.
  void keep_busy(Duration duration);
  /// Whether either of those is going on.
  bool is_paused() const;
  /// Whether a pause() is, which stops the other threads too.
  bool stands_still() const;
  const std::string& last_error() const { return last_error_; }

  /// Runs `action` on this machine's thread when it is free, unless the program ends first.
  void schedule(Duration delay, std::function<void()> action);

  /// Whether links now being destroyed vanish without telling their peers.
  bool is_losing_power() const { return losing_power_; }

  Conditions conditions;

  Instant now() const override;
  UnixNanos wall_clock() const override;
  Duration stood_still() override;
  ThreadTime thread_time() override { return thread_time_; }
  std::uint64_t entropy() override;
  Handle after(Duration delay, std::function<void()> callback) override;
  std::unique_ptr<Link> connect(const Address& address) override;
  Handle listen(const Address& address,
                std::function<void(std::unique_ptr<Link>)> on_accept) override;
  std::unique_ptr<Lane> make_lane(std::string_view name) override;
  comove::Disk& disk() override { return disk_; }
  Metrics& metrics() override { return metrics_; }

 private:
  void run_ready();
  void run_guarded(const std::function<void()>& action);

  World& world_;
  std::string host_;
  Disk disk_;
  Metrics metrics_;
  Duration uptime_at_start_;
  Program program_;
  Handle running_;
  bool up_ = false;
  bool losing_power_ = false;
  std::uint64_t life_ = 0;
  Duration busy_until_{0};
  /// All pauses so far, and the end of the last.
  Duration still_{0};
  Duration still_until_{0};
  ThreadTime thread_time_;
  /// Callbacks that are due and wait for a pause to end.
  std::deque<std::function<void()>> ready_;
  bool wake_pending_ = false;
  std::string last_error_;
};

}  // namespace comove::sim
