#include "system/idle_background.hpp"

#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <utility>

#include <algorithm>
#include <atomic>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <ctime>
#include <deque>
#include <vector>

#include "base/crew.hpp"
#include "base/error.hpp"
#include "base/workers.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;

/// The idle shift is relieved once its jobs have had under a tenth of a core at so many checks in a
/// row. Other idle threads leave it more than that, and relief would only take from the path.
constexpr Duration kCheckPeriod = 100ms;
constexpr Duration kMostLost = kCheckPeriod * 9 / 10;
constexpr int kLeanChecks = 3;
/// A probe asks for more than a time slice, since even a busy machine gives one to a thread that
/// has slept. On trial it must get a tenth of a core, and to end a relief a third.
constexpr Duration kProbeWork = 6ms;
constexpr Duration kTrialTime = 10 * kProbeWork;
constexpr Duration kReturnTime = 3 * kProbeWork;
/// A relieved shift is probed this often, and is back at work after so many passes in a row.
constexpr Duration kProbePeriod = 1s;
constexpr int kPassesNeeded = 3;
/// After this long without jobs, nothing is known about the machine.
constexpr Duration kTrust = 3s;

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

/// Only a privileged process can take a thread out of the idle class. For others that does nothing.
void set_class(Workers& workers, int policy) {
  const sched_param none{};
  for (std::thread& thread : workers.threads()) {
    ::pthread_setschedparam(thread.native_handle(), policy, &none);
  }
}

Duration read_clocks(Workers& workers) {
  Duration sum{};
  for (std::thread& thread : workers.threads()) {
    clockid_t clock{};
    ::pthread_getcpuclockid(thread.native_handle(), &clock);
    sum += read_clock(clock);
  }
  return sum;
}

/// A lane's job, from when it is handed to the threads.
struct Job {
  enum class Stage { kQueued, kRunning, kEnded, kDropped };

  std::function<void()> work;
  /// Only the node's thread touches this.
  std::function<void()> done;
  std::atomic<Stage> stage = Stage::kQueued;
  Semaphore has_ended;
};
using JobPtr = std::shared_ptr<Job>;

class IdleBackground final : public Background {
 public:
  IdleBackground(Env& env, asio::io_context& io, std::string_view name, unsigned hands, Need need)
      : env_(env),
        need_(need),
        shift_(need == Need::kTimely ? Shift::kOnTrial : Shift::kIdle),
        bell_(io, ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
        crew_(hands, std::bind_front(&IdleBackground::post, this)),
        relief_(name, need == Need::kTimely ? hands : 0),
        idle_(name, hands) {
    set_class(relief_, SCHED_BATCH);
    set_class(idle_, SCHED_IDLE);
    await_bell();
  }

  ~IdleBackground() override { set_class(idle_, SCHED_BATCH); }

  std::unique_ptr<Lane> make_lane() override;
  Crew& crew() override { return crew_; }

  void start(const JobPtr& job) {
    if (!check_ && need_ == Need::kTimely) begin_checks();
    count_busy_time();
    jobs_.push_back(job);
    if (shift_ != Shift::kOnTrial) hand_over(job);
  }

  /// Waits for the job if it has begun.
  void drop(const JobPtr& job) {
    count_busy_time();
    std::erase(jobs_, job);
    job->done = nullptr;
    auto stage = Job::Stage::kQueued;
    if (job->stage.compare_exchange_strong(stage, Job::Stage::kDropped)) {
      job->work = nullptr;
    } else if (stage == Job::Stage::kRunning) {
      if (need_ == Need::kTimely) relieve();
      set_class(idle_, SCHED_BATCH);
      job->has_ended.wait();
      set_class(idle_, SCHED_IDLE);
    }
  }

 private:
  enum class Shift { kOnTrial, kIdle, kRelieved };
  enum class Probe { kNone, kOut, kPassed };

  void post(Workers::Job job) {
    (shift_ == Shift::kRelieved ? relief_ : idle_).post([this, job = std::move(job)] {
      crew_.enlist_this_thread();
      job();
    });
  }

  Duration processor_time() { return read_clocks(idle_) + read_clocks(relief_); }

  void hand_over(const JobPtr& job) {
    post([this, job] {
      auto stage = Job::Stage::kQueued;
      if (!job->stage.compare_exchange_strong(stage, Job::Stage::kRunning)) return;
      std::exchange(job->work, nullptr)();
      job->stage = Job::Stage::kEnded;
      job->has_ended.post();
      ring();
    });
  }

  /// Asio's post() would wake the node's thread while it holds that thread's lock, and be put off
  /// its core at that very moment.
  void ring() { ::eventfd_write(bell_.native_handle(), 1); }

  void await_bell() {
    bell_.async_wait(asio::posix::descriptor_base::wait_read,
                     [this, alive = std::weak_ptr(alive_)](auto) {
                       if (alive.expired()) return;
                       eventfd_t rings = 0;
                       ::eventfd_read(bell_.native_handle(), &rings);
                       await_bell();
                       if (probe_ == Probe::kPassed) end_probe();
                       while (!alive.expired() && finish_one()) {
                       }
                     });
  }

  bool finish_one() {
    const auto ended = std::ranges::find_if(
        jobs_, [](const JobPtr& job) { return job->stage == Job::Stage::kEnded; });
    if (ended == jobs_.end()) return false;
    count_busy_time();
    const std::function<void()> done = std::exchange((*ended)->done, nullptr);
    jobs_.erase(ended);
    done();
    return true;
  }

  void count_busy_time() {
    const Instant now = env_.now();
    if (!jobs_.empty()) {
      busy_ += now - counted_at_;
      busy_at_ = now;
    }
    counted_at_ = now;
  }

  /// Checks go on until one finds that there has been no job since the last.
  void begin_checks() {
    if (env_.now() - busy_at_ > kTrust) {
      shift_ = Shift::kOnTrial;
      probe();
    }
    used_ = processor_time();
    check_ = env_.every(kCheckPeriod, [this] { check(); });
  }

  void check() {
    count_busy_time();
    const Duration busy = std::exchange(busy_, {});
    const Duration before = std::exchange(used_, processor_time());
    lean_checks_ = busy - (used_ - before) > kMostLost ? lean_checks_ + 1 : 0;
    if (shift_ == Shift::kIdle && lean_checks_ >= kLeanChecks) relieve();
    if (shift_ == Shift::kRelieved) {
      relieve();
      if (env_.now() - probed_at_ >= kProbePeriod) probe();
    }
    if (busy == 0s) check_.reset();
  }

  /// Also takes over what was posted to the idle shift just as the last call relieved it.
  void relieve() {
    const Shift before = shift_.exchange(Shift::kRelieved);
    if (before != Shift::kRelieved) {
      env_.metrics().add("background_reliefs", 1);
      passes_ = 0;
      probed_at_ = env_.now();
    }
    if (probe_ == Probe::kNone) set_class(idle_, SCHED_BATCH);
    for (Workers::Job& job : idle_.recall()) relief_.post(std::move(job));
    if (before == Shift::kOnTrial) hand_over_all();
  }

  void hand_over_all() {
    for (const JobPtr& job : jobs_) hand_over(job);
  }

  void probe() {
    probe_ = Probe::kOut;
    probed_at_ = env_.now();
    const Duration allowed = shift_ == Shift::kOnTrial ? kTrialTime : kReturnTime;
    probe_timer_ = env_.after(allowed, [this] { end_probe(); });
    set_class(idle_, SCHED_IDLE);
    idle_.post([this, deadline = probed_at_ + allowed] {
      if (::sched_getscheduler(0) != SCHED_IDLE) return;
      const Duration enough = read_clock(CLOCK_THREAD_CPUTIME_ID) + kProbeWork;
      while (std::chrono::steady_clock::now() < deadline) {
        if (read_clock(CLOCK_THREAD_CPUTIME_ID) < enough) continue;
        probe_ = Probe::kPassed;
        return ring();
      }
    });
  }

  void end_probe() {
    probe_timer_.reset();
    const bool has_passed = probe_.exchange(Probe::kNone) == Probe::kPassed;
    passes_ = has_passed ? passes_ + 1 : 0;
    if (shift_ == Shift::kOnTrial && has_passed) {
      shift_ = Shift::kIdle;
      hand_over_all();
    } else if (shift_ == Shift::kOnTrial) {
      relieve();
    } else if (passes_ >= kPassesNeeded) {
      shift_ = Shift::kIdle;
      set_class(idle_, SCHED_IDLE);
      lean_checks_ = 0;
    }
  }

  Env& env_;
  Need need_;
  std::atomic<Shift> shift_;
  /// Those that were started and whose `done` is still to be called, oldest first.
  std::vector<JobPtr> jobs_;

  /// For how long there have been jobs since the last check, and when there last were any.
  Duration busy_{};
  Instant busy_at_ = env_.now() - 2 * kTrust;
  Instant counted_at_;
  /// Its processor time at the last check.
  Duration used_{};
  int lean_checks_ = 0;
  Handle check_;

  std::atomic<Probe> probe_ = Probe::kNone;
  Instant probed_at_;
  int passes_ = 0;
  Handle probe_timer_;

  std::shared_ptr<void> alive_ = std::make_shared<int>();
  asio::posix::stream_descriptor bell_;
  Crew crew_;
  Workers relief_;
  Workers idle_;
};

class BackgroundLane final : public Lane {
 public:
  explicit BackgroundLane(IdleBackground& background) : background_(background) {}
  ~BackgroundLane() override {
    if (!jobs_.empty()) background_.drop(jobs_.front());
  }

  void post(std::function<void()> work, std::function<void()> done) override {
    const JobPtr& job = jobs_.emplace_back(std::make_shared<Job>());
    job->work = std::move(work);
    job->done = [this, done = std::move(done)] {
      jobs_.pop_front();
      if (!jobs_.empty()) background_.start(jobs_.front());
      if (done) done();
    };
    if (jobs_.size() == 1) background_.start(job);
  }

 private:
  IdleBackground& background_;
  /// Only the first has been started.
  std::deque<JobPtr> jobs_;
};

std::unique_ptr<Lane> IdleBackground::make_lane() {
  return std::make_unique<BackgroundLane>(*this);
}

}  // namespace

std::unique_ptr<Background> make_idle_background(Env& env, asio::io_context& io,
                                                 std::string_view name, unsigned hands,
                                                 Background::Need need) {
  return std::make_unique<IdleBackground>(env, io, name, hands, need);
}

}  // namespace comove
