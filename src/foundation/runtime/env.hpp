#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "base/time.hpp"
#include "runtime/disk.hpp"
#include "runtime/link.hpp"
#include "runtime/metrics.hpp"

namespace comove {

class GatewayAddresses;

/// Keeps something going: a timer, a listener. Dropping it stops that, and its callback is not
/// called again. It may be dropped or replaced from inside that callback.
using Handle = std::shared_ptr<void>;

/// A background thread for work that blocks, such as fsync. Jobs run one at a time, in order.
class Lane {
 public:
  /// Waits for the running job, drops the rest, and calls no further `done`. Declare a lane after
  /// everything that its jobs touch.
  virtual ~Lane() = default;

  /// Runs `work` on the lane and then `done` on the node's own thread. `work` must catch Error.
  /// The poster bounds how much it has outstanding.
  virtual void post(std::function<void()> work, std::function<void()> done) = 0;
};

/// All that a role knows of the world. src/foundation/system provides the real one and tests/sim a
/// simulated one, so a role uses no other clock, socket, file or randomness, and no thread but a
/// lane's or those of a Crew of at most cores().
///
/// Every callback runs on the node's one thread, and never from inside the call that set it up.
class Env {
 public:
  Env();
  virtual ~Env() = default;

  virtual Instant now() const = 0;
  virtual UnixNanos wall_clock() const = 0;

  /// For how long in all the machine has kept this process from running, since the first call.
  /// Time that the process spent on its own work does not count. Stillness (vitals.hpp) makes
  /// shares of it.
  virtual Duration stood_still() = 0;

  struct ThreadTime {
    Duration running{};
    /// With work to do, while other threads had the cores.
    Duration waiting{};
  };
  /// How the node's thread has spent its time so far, besides sleeping. Zero where that is unknown.
  virtual ThreadTime thread_time() { return {}; }

  /// A number that no other boot of any node will draw.
  virtual std::uint64_t entropy() = 0;

  /// Calls `callback` once. With no delay, it runs after the input that is already waiting, so a
  /// long computation can go on in slices.
  [[nodiscard]] virtual Handle after(Duration delay, std::function<void()> callback) = 0;

  /// Calls `callback` again and again, `period` after the end of the last call.
  [[nodiscard]] Handle every(Duration period, std::function<void()> callback);

  /// Starts to connect. Frames sent meanwhile are queued; a failure arrives as on_close.
  virtual std::unique_ptr<Link> connect(const Address& address) = 0;

  /// Throws Error if the address cannot be had. Accepted links take only kMaxHelloBytes frames.
  [[nodiscard]] virtual Handle listen(const Address& address,
                                      std::function<void(std::unique_ptr<Link>)> on_accept) = 0;

  virtual std::unique_ptr<Lane> make_lane(std::string_view name) = 0;

  /// How many threads can work at once, for a Crew (base/crew.hpp). In a simulation it is one.
  virtual unsigned cores() const { return 1; }

  /// The node's data folder.
  virtual Disk& disk() = 0;

  virtual Metrics& metrics() = 0;

  /// The identity of a single gateway's log that this process has seen take the place of several
  /// gateways', or 0. GatewayDialers that are made later go by it.
  std::uint64_t lone_log = 0;
  /// They also start from this, which all Envs of a process share.
  std::shared_ptr<GatewayAddresses> gateway_addresses;
};

}  // namespace comove
