#include "sim/world/machine.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "runtime/gateway_addresses.hpp"
#include "sim/world/world.hpp"

namespace comove::sim {
namespace {

/// Runs each job in one piece, a random time after the one before it.
class SimLane final : public Lane {
 public:
  SimLane(World& world, Machine& machine, bool calls_store)
      : world_(world), machine_(machine), calls_store_(calls_store) {}

  void post(std::function<void()> work, std::function<void()> done) override {
    jobs_.emplace_back(std::move(work), std::move(done));
    if (jobs_.size() == 1) wait();
  }

 private:
  void wait() {
    const Duration longest =
        machine_.conditions.lane_delay * (world_.random().chance(0.05) ? 10 : 1) +
        (calls_store_ ? machine_.conditions.store_delay : 0s);
    timer_ = machine_.after(world_.between(1us, longest + 1us), [this] { run(); });
  }

  void run() {
    if (machine_.conditions.lanes_stalled) return wait();
    if (world_.elapsed() < synced_at_) {
      timer_ = machine_.after(synced_at_ - world_.elapsed(), [this] { run(); });
      return;
    }
    auto [work, done] = std::move(jobs_.front());
    jobs_.pop_front();
    if (!jobs_.empty()) wait();
    const std::uint64_t syncs = machine_.sim_disk().syncs();
    work();
    const Duration slow = machine_.sim_disk().syncs() > syncs ? machine_.conditions.sync_delay : 0s;
    synced_at_ = world_.elapsed() + slow;
    // Other events may come between the two, as they can between threads.
    machine_.schedule(slow + 1us, [alive = std::weak_ptr(alive_), finish = std::move(done)] {
      if (finish && !alive.expired()) finish();
    });
  }

  World& world_;
  Machine& machine_;
  bool calls_store_;
  Duration synced_at_{0};
  std::deque<std::pair<std::function<void()>, std::function<void()>>> jobs_;
  Handle timer_;
  Handle alive_ = std::make_shared<char>();
};

}  // namespace

Machine::Machine(World& world, std::string host)
    : world_(world),
      host_(std::move(host)),
      disk_(world.random()),
      uptime_at_start_(world.between(1min, 1000h)) {}

void Machine::boot(Program program) {
  kill();
  program_ = std::move(program);
  reboot();
}

void Machine::reboot() {
  if (std::exchange(up_, true)) return;
  disk_.settle();
  run_guarded([this] { running_ = program_(*this); });
}

void Machine::kill() {
  up_ = false;
  running_.reset();
  lone_log = 0;
  gateway_addresses = std::make_shared<GatewayAddresses>();
  ++life_;
  ready_.clear();
  wake_pending_ = false;
  busy_until_ = still_until_ = Duration{0};
}

void Machine::lose_power() {
  losing_power_ = true;
  kill();
  losing_power_ = false;
  disk_.lose_power();
}

void Machine::pause(Duration duration) {
  const Duration from = std::max(still_until_, world_.elapsed());
  still_until_ = std::max(from, world_.elapsed() + duration);
  still_ += still_until_ - from;
  busy_until_ = std::max(busy_until_, world_.elapsed() + duration);
}

void Machine::keep_busy(Duration duration) {
  busy_until_ = std::max(busy_until_, world_.elapsed() + duration);
  if (duration > 0s) world_.network().note_held_up(host_);
}

bool Machine::stands_still() const { return still_until_ > world_.elapsed(); }

bool Machine::is_paused() const { return busy_until_ > world_.elapsed(); }

void Machine::schedule(Duration delay, std::function<void()> action) {
  world_.after(delay, [this, life = life_, action = std::move(action)]() mutable {
    if (life != life_ || !up_) return;
    ready_.push_back(std::move(action));
    if (!wake_pending_) run_ready();
  });
}

void Machine::run_ready() {
  while (!ready_.empty() && !is_paused()) {
    const auto action = std::move(ready_.front());
    ready_.pop_front();
    run_guarded(action);
    const auto taken =
        std::chrono::duration_cast<Duration>(conditions.slowness / (1 - conditions.core_lost));
    thread_time_.running += conditions.slowness;
    thread_time_.waiting += taken - conditions.slowness;
    keep_busy(taken);
  }
  wake_pending_ = !ready_.empty();
  if (!wake_pending_) return;
  world_.after(busy_until_ - world_.elapsed(), [this, life = life_] {
    if (life == life_) run_ready();
  });
}

void Machine::run_guarded(const std::function<void()>& action) {
  try {
    action();
  } catch (const PowerCut&) {
    lose_power();
  } catch (const StartAgain&) {
    kill();
    reboot();
  } catch (const Error& error) {
    last_error_ = error.what();
    kill();
  }
}

Instant Machine::now() const { return Instant{uptime_at_start_ + world_.elapsed()}; }

UnixNanos Machine::wall_clock() const { return world_.true_time() + conditions.clock_error; }

Duration Machine::stood_still() { return still_; }

std::uint64_t Machine::entropy() { return world_.random()(); }

Handle Machine::after(Duration delay, std::function<void()> callback) {
  auto timer = std::make_shared<std::function<void()>>(std::move(callback));
  schedule(delay > Duration{0} ? delay : conditions.slice, [alive = std::weak_ptr(timer)] {
    if (const auto due = alive.lock()) (*due)();
  });
  return timer;
}

std::unique_ptr<Link> Machine::connect(const Address& address) {
  return world_.network().connect(*this, address);
}

Handle Machine::listen(const Address& address,
                       std::function<void(std::unique_ptr<Link>)> on_accept) {
  invariant(address.host == host_, "a machine listens on its own name");
  return world_.network().listen(address, std::move(on_accept));
}

std::unique_ptr<Lane> Machine::make_lane(std::string_view name) {
  return std::make_unique<SimLane>(world_, *this, name.starts_with("archive"));
}

}  // namespace comove::sim
