// The log on real sockets and files, each replica on a thread of its own: commit latency under a
// steady load and while a wiped replica catches up, the time to restart, and the time to fail over.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <deque>
#include <filesystem>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "base/random.hpp"
#include "log/replicated_log.hpp"
#include "node/reception.hpp"
#include "system/system_env.hpp"

namespace comove::log {
namespace {

using Clock = std::chrono::steady_clock;

/// About the share of the bytes that steps and results have in a real log.
constexpr std::uint64_t kEntriesPerMark = 200;

struct Options {
  std::filesystem::path folder;
  std::size_t replicas = 3;
  std::uint16_t port = 11000;
  double megabytes_per_s = 25;
  std::size_t entry_bytes = 5500;
  std::uint64_t segment_bytes = Config{}.segment_bytes;
  int seconds = 10;
  double fill_gigabytes = 0;
  double thin_gigabytes = 0;
  double keep_gigabytes = 0;
};

/// What the replicas' threads share.
struct Shared {
  Options options;
  Cluster cluster;
  std::atomic<bool> filling = false;
  std::atomic<std::uint64_t> committed_bytes = 0;
  std::mutex mutex;
  std::vector<double> latencies_ms;
};

/// A replica that, while it leads, offers the load on a fixed schedule.
class Loaded final : public Role, public Listener {
 public:
  Loaded(Env& env, Shared& shared, std::size_t rank)
      : env_(env),
        shared_(shared),
        log_(ReplicatedLog::open(env, configure(shared, rank), *this)),
        reception_(env, shared.cluster, shared.cluster.nodes[rank], *this),
        feeder_(env.every(1ms, [this] { feed(); })),
        saver_(
            env.every(1s, [this] { log_->save_checkpoint(applied_, std::string(1 << 20, 'c')); })) {
    log_->found(first_roster(configure(shared, rank), 1));
  }

  Status status() const { return log_->status(); }

 private:
  static Config configure(const Shared& shared, std::size_t rank) {
    const Cluster& cluster = shared.cluster;
    Config config{
        .rank = rank, .cluster_id = cluster.id, .segment_bytes = shared.options.segment_bytes};
    config.retention.unmarked.max_bytes = std::llround(shared.options.thin_gigabytes * 1e9);
    config.retention.all.max_bytes = std::llround(shared.options.keep_gigabytes * 1e9);
    config.hello = cluster.hello(cluster.nodes[rank].name, wire::Hello::REPLICA);
    for (const NodeSpec& node : cluster.nodes) config.replicas.push_back({node.name, node.address});
    return config;
  }

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override {
    log_->accept(std::move(link), hello);
  }
  void describe(wire::NodeStatus& /*status*/) const override {}
  void on_restore(Index index, std::string_view /*checkpoint*/) override { applied_ = index; }

  void on_apply(Index index, std::string_view payload) override {
    applied_ = index;
    if (waiting_.empty()) return;
    shared_.committed_bytes += payload.size();
    const std::lock_guard lock(shared_.mutex);
    shared_.latencies_ms.push_back(to_millis(env_.now() - waiting_.front()));
    waiting_.pop_front();
  }

  void on_leadership(bool leading) override {
    leading_ = leading;
    waiting_.clear();
    due_ = env_.now();
  }

  /// The marked entries stand for steps and results, and do not compress.
  Index append(std::size_t bytes) {
    std::string payload(bytes, 'q');
    if (++appended_ % kEntriesPerMark != 0) return log_->append(std::move(payload));
    std::ranges::generate(payload, [this] { return static_cast<char>(random_.below(256)); });
    return log_->append(std::move(payload), Mark{"steps", count(env_.wall_clock())});
  }

  void feed() {
    const Options& options = shared_.options;
    const Duration spacing(std::llround(1e3 * options.entry_bytes / options.megabytes_per_s));
    while (leading_ && log_->pending_bytes() < (8 << 20) &&
           (shared_.filling || due_ <= env_.now())) {
      if (append(options.entry_bytes) == 0) return;
      waiting_.push_back(env_.now());
      due_ = shared_.filling ? env_.now() : due_ + spacing;
    }
  }

  Env& env_;
  Shared& shared_;
  bool leading_ = false;
  Index applied_ = 0;
  Instant due_;
  std::uint64_t appended_ = 0;
  Random random_{1};
  std::deque<Instant> waiting_;
  std::unique_ptr<ReplicatedLog> log_;
  Reception reception_;
  Handle feeder_;
  Handle saver_;
};

class Running {
 public:
  Running(Shared& shared, std::size_t rank)
      : env_({}, shared.options.folder / shared.cluster.nodes[rank].name),
        replica_(env_, shared, rank),
        thread_([this] { env_.run(); }) {}
  ~Running() { env_.stop(); }

  Status status() {
    std::promise<Status> status;
    env_.post([&] { status.set_value(replica_.status()); });
    return status.get_future().get();
  }

 private:
  SystemEnv env_;
  Loaded replica_;
  std::jthread thread_;
};

class Bench {
 public:
  explicit Bench(const Options& options) : shared_{.options = options} {
    shared_.cluster.id = "bench";
    for (std::size_t rank = 0; rank < options.replicas; ++rank) {
      const auto port = static_cast<std::uint16_t>(options.port + rank);
      shared_.cluster.nodes.push_back(
          {.name = fmt::format("r{}", rank), .address = {"127.0.0.1", port}});
    }
    for (std::size_t rank = 0; rank < options.replicas; ++rank) {
      running_.push_back(std::make_unique<Running>(shared_, rank));
    }
  }

  void run() {
    const Options& options = shared_.options;
    const std::size_t follower = (await_leader() + 1) % options.replicas;
    shared_.filling = true;
    measure("fill", [&] { return shared_.committed_bytes >= options.fill_gigabytes * 1e9; });
    shared_.filling = false;
    await_level(follower);
    std::this_thread::sleep_for(2s);
    measure("steady", [end = Clock::now() + 1s * options.seconds] { return Clock::now() >= end; });
    restart("restart a follower", follower, false);
    if (options.replicas == 1) return;
    restart("refill a wiped follower", follower, true);
    const std::size_t leader = await_leader();
    auto stopping = std::async([old = std::move(running_[leader])]() mutable { old.reset(); });
    measure("replace a stopped leader", [&] { return find_leader().has_value(); });
    stopping.get();
  }

 private:
  std::optional<std::size_t> find_leader() {
    for (std::size_t rank = 0; rank < running_.size(); ++rank) {
      if (running_[rank] && running_[rank]->status().leading) return rank;
    }
    return {};
  }

  std::size_t await_leader() {
    for (;; std::this_thread::sleep_for(1ms)) {
      if (const auto leader = find_leader()) return *leader;
    }
  }

  bool is_level(std::size_t rank) {
    const Status status = running_[rank]->status();
    return !status.gated && !status.catching_up && !status.copying_history;
  }

  void await_level(std::size_t rank) {
    while (!is_level(rank)) std::this_thread::sleep_for(1ms);
  }

  void restart(std::string_view phase, std::size_t rank, bool wipe) {
    running_[rank].reset();
    if (wipe)
      std::filesystem::remove_all(shared_.options.folder / shared_.cluster.nodes[rank].name);
    measure(phase, [&] {
      if (!running_[rank]) running_[rank] = std::make_unique<Running>(shared_, rank);
      return is_level(rank);
    });
    const Status status = running_[rank]->status();
    fmt::print("  it holds {} entries in {:.2f} GB\n", status.applied, status.disk_bytes / 1e9);
  }

  std::vector<double> take_latencies() {
    const std::lock_guard lock(shared_.mutex);
    return std::exchange(shared_.latencies_ms, {});
  }

  void measure(std::string_view phase, const std::function<bool()>& is_over) {
    take_latencies();
    const std::uint64_t bytes = shared_.committed_bytes;
    const auto start = Clock::now();
    while (!is_over()) std::this_thread::sleep_for(1ms);
    const double taken_ms = to_millis(Clock::now() - start);
    fmt::print("{:<26}{:>8.0f} ms", phase, taken_ms);
    if (std::vector<double> ms = take_latencies(); !ms.empty()) {
      std::ranges::sort(ms);
      fmt::print("{:>7.1f} MB/s, commit p50 {:.2f} p99 {:.2f} max {:.2f} ms",
                 (shared_.committed_bytes - bytes) / taken_ms / 1e3, ms[ms.size() / 2],
                 ms[ms.size() * 99 / 100], ms.back());
    }
    fmt::print("\n");
  }

  Shared shared_;
  std::vector<std::unique_ptr<Running>> running_;
};

}  // namespace
}  // namespace comove::log

int main(int argc, char** argv) try {
  comove::log::Options options;
  CLI::App app("Times the replicated log on this machine's loopback and disk");
  app.option_defaults()->always_capture_default();
  app.add_option("folder", options.folder, "A new folder, which is removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--replicas", options.replicas)->check(CLI::IsMember({1, 3, 5}));
  app.add_option("--port", options.port, "The first of the loopback ports to use");
  app.add_option("--rate", options.megabytes_per_s, "The load in MB/s")->check(CLI::PositiveNumber);
  app.add_option("--entry-bytes", options.entry_bytes)->check(CLI::Range(1, 1 << 20));
  app.add_option("--segment-bytes", options.segment_bytes, "Small ones stand in for a long log");
  app.add_option("--seconds", options.seconds, "How long the steady phase lasts");
  app.add_option("--fill", options.fill_gigabytes, "GB to write first, as fast as possible");
  app.add_option("--thin", options.thin_gigabytes, "GB of segments to keep whole; 0 for all");
  app.add_option("--keep", options.keep_gigabytes, "GB to keep at all; 0 for all");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);
  comove::log::Bench(options).run();
  std::filesystem::remove_all(options.folder);
  return 0;
} catch (const std::exception& error) {
  spdlog::critical("{}", error.what());
  return 1;
}
