#include "objects/watched_store.hpp"

#include <condition_variable>
#include <deque>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

#include "base/error.hpp"

namespace comove::objects {
namespace {

using Clock = std::chrono::steady_clock;

/// More than all the lanes of a node, so only calls that hang can use them up.
constexpr std::size_t kMaxThreads = 64;
constexpr Duration kIdleThreadLife = 2min;
/// A deadline allows this long for each MiB, and a prompt one an eighth of that.
constexpr Duration kTimePerMib = 4s;

Duration time_for(std::uint64_t bytes) { return kTimePerMib * static_cast<int>(bytes >> 20); }

/// The threads of one place, each of which may keep a connection. They outlive their store.
class Threads : public std::enable_shared_from_this<Threads> {
 public:
  struct Job {
    std::function<void()> work;
    bool is_done = false;
    std::exception_ptr failure;
  };

  /// Null if every thread hangs.
  std::shared_ptr<Job> start(std::function<void()> work) {
    const std::scoped_lock lock(mutex_);
    if (waiting_.size() == idle_) {
      if (count_ == kMaxThreads) return nullptr;
      std::thread(&Threads::serve, shared_from_this()).detach();
      ++count_;
      ++idle_;
    }
    changed_.notify_all();
    return waiting_.emplace_back(std::make_shared<Job>(std::move(work)));
  }

  /// Returns whether it is done.
  bool await(const Job& job, Clock::time_point deadline) {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, deadline, [&] { return job.is_done || is_ended_; });
    return job.is_done;
  }

  void end() {
    const std::scoped_lock lock(mutex_);
    is_ended_ = true;
    changed_.notify_all();
  }

 private:
  void serve() {
    std::unique_lock lock(mutex_);
    const auto has_news = [this] { return !waiting_.empty() || is_ended_; };
    while (changed_.wait_for(lock, kIdleThreadLife, has_news) && !is_ended_) {
      const std::shared_ptr<Job> job = std::move(waiting_.front());
      waiting_.pop_front();
      --idle_;
      lock.unlock();
      try {
        std::exchange(job->work, nullptr)();
      } catch (...) {
        job->failure = std::current_exception();
      }
      lock.lock();
      ++idle_;
      job->is_done = true;
      changed_.notify_all();
    }
    --idle_;
    --count_;
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::shared_ptr<Job>> waiting_;
  std::size_t count_ = 0;
  std::size_t idle_ = 0;
  bool is_ended_ = false;
};

class WatchedStore final : public ObjectStore {
 public:
  WatchedStore(std::shared_ptr<ObjectStore> store, std::string place, Deadlines deadlines)
      : store_(std::move(store)), place_(std::move(place)), deadlines_(deadlines) {}
  ~WatchedStore() override { interrupt(); }

  void put(const std::string& name, std::string_view content) override {
    write(&ObjectStore::put, name, content);
  }

  void create(const std::string& name, std::string_view content) override {
    write(&ObjectStore::create, name, content);
  }

  std::optional<std::uint64_t> size(const std::string& name) override {
    const auto bytes = std::make_shared<std::optional<std::uint64_t>>();
    call(name, 0, [store = store_, name, bytes] { *bytes = store->size(name); });
    return *bytes;
  }

  std::optional<std::string> get(const std::string& name, std::uint64_t offset,
                                 std::uint64_t bytes) override {
    const bool needs_size = deadlines_.call && time_for(std::min(bytes, kManyBytes)) > 0s;
    const auto content = std::make_shared<std::optional<std::string>>();
    call(name, needs_size ? std::min(bytes, size(name).value_or(0)) : 0,
         reading(name, offset, bytes, content));
    return std::move(*content);
  }

  std::optional<std::string> get_promptly(const std::string& name, std::uint64_t offset,
                                          std::uint64_t bytes) override {
    require_answer();
    const auto content = std::make_shared<std::optional<std::string>>();
    const auto job = threads_->start(reading(name, offset, bytes, content));
    if (!job || !threads_->await(*job, Clock::now() + deadlines_.prompt + time_for(bytes) / 8)) {
      throw Error("{} is slow", place_);
    }
    if (job->failure) std::rethrow_exception(job->failure);
    return std::move(*content);
  }

  void remove(const std::string& name) override {
    call(name, 0, [store = store_, name] { store->remove(name); });
  }

  void interrupt() override {
    store_->interrupt();
    threads_->end();
  }

 private:
  static constexpr std::uint64_t kManyBytes = 1 << 30;

  struct Silence {
    /// The object of the call that met it.
    std::string name;
    std::string reason;
    std::shared_ptr<Threads::Job> probe;
    Clock::time_point probed_at;
  };

  std::function<void()> reading(const std::string& name, std::uint64_t offset, std::uint64_t bytes,
                                const std::shared_ptr<std::optional<std::string>>& into) const {
    return [store = store_, name, offset, bytes, into] { *into = store->get(name, offset, bytes); };
  }

  void write(decltype(&ObjectStore::put) how, const std::string& name, std::string_view content) {
    call(name, content.size(), [store = store_, how, name, own = std::string(content)] {
      std::invoke(how, *store, name, own);
    });
  }

  void call(const std::string& name, std::uint64_t bytes, std::function<void()> work) {
    require_answer();
    const Clock::time_point began = Clock::now();
    const auto job = threads_->start(std::move(work));
    const auto deadline =
        deadlines_.call ? began + *deadlines_.call + time_for(bytes) : Clock::time_point::max();
    try {
      if (!job || !threads_->await(*job, deadline)) throw Error("{} does not answer", place_);
      if (job->failure) std::rethrow_exception(job->failure);
    } catch (const Error& failure) {
      const std::scoped_lock lock(mutex_);
      if (Clock::now() >= began + deadlines_.silence) silence_ = {name, failure.what()};
      throw;
    }
  }

  /// Throws while the place is silent. Only a caller that starts a probe waits for that, briefly.
  void require_answer() {
    std::unique_lock lock(mutex_);
    if (!silence_) return;
    const Clock::time_point now = Clock::now();
    const bool is_due = !silence_->probe || now >= silence_->probed_at + deadlines_.silence;
    if (is_due && !(silence_->probe && has_answered(*silence_->probe, now))) {
      silence_->probed_at = now;
      silence_->probe = threads_->start(
          [store = store_, name = silence_->name, began = now, silence = deadlines_.silence] {
            try {
              store->get(name, 0, 1);
            } catch (const Error&) {
              if (Clock::now() >= began + silence) throw;
            }
          });
    }
    const Silence silence = *silence_;
    lock.unlock();
    if (!silence.probe || !has_answered(*silence.probe, is_due ? now + deadlines_.prompt : now)) {
      throw Error("{}", silence.reason);
    }
    lock.lock();
    silence_.reset();
  }

  bool has_answered(const Threads::Job& probe, Clock::time_point by) const {
    return threads_->await(probe, by) && !probe.failure;
  }

  const std::shared_ptr<ObjectStore> store_;
  const std::string place_;
  const Deadlines deadlines_;
  const std::shared_ptr<Threads> threads_ = std::make_shared<Threads>();
  std::mutex mutex_;
  std::optional<Silence> silence_;
};

}  // namespace

std::shared_ptr<ObjectStore> watch_store(std::shared_ptr<ObjectStore> store, std::string place,
                                         Deadlines deadlines) {
  return std::make_shared<WatchedStore>(std::move(store), std::move(place), deadlines);
}

}  // namespace comove::objects
