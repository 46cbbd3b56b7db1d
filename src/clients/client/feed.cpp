#include "client/feed.hpp"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "system/system_env.hpp"

namespace comove {

/// The caller's thread fills an inbox under the mutex, and the feed's thread empties it into the
/// client. So one quote a call costs a lock, and not a wake-up.
class Feed::Worker {
 public:
  Worker(Cluster cluster, FeedOptions options, FeedClient::Handlers handlers, Duration patience)
      : cluster_(std::move(cluster)),
        line_(options.line),
        max_unacked_(std::max<std::size_t>(options.max_unacked, 1)),
        patience_(patience),
        handlers_(std::move(handlers)),
        env_(cluster_.credentials),
        client_(env_, cluster_, std::move(options),
                {[this](std::uint64_t through) { on_acked(through); },
                 [this](const wire::RefusedQuotes& quotes) { on_refused(quotes); },
                 [this](const std::optional<std::string>& error) { on_end(error); }}),
        watch_(env_.every(kWatchPeriod, [this] { watch(); })),
        thread_([this] { run(); }) {}

  ~Worker() {
    env_.post([this] { env_.stop(); });
    thread_.join();
  }

  SymbolId symbol(std::string_view name) {
    const std::size_t known = symbols_.size();
    const SymbolId symbol = symbols_.intern(name);
    if (symbols_.size() > known) {
      const std::lock_guard lock(mutex_);
      inbox_.symbols.emplace_back(name);
    }
    return symbol;
  }

  void send(std::span<const Quote> quotes) {
    std::unique_lock lock(mutex_);
    wait(lock, [&] { return sent_ - state_.through < max_unacked_; });
    if (state_.ended) throw Error("the line has ended, and takes no more quotes");
    if (quotes.empty()) return;
    if (inbox_.quotes.empty()) env_.post([this] { drain(); });
    inbox_.quotes.insert(inbox_.quotes.end(), quotes.begin(), quotes.end());
    sent_ += quotes.size();
  }

  /// Runs `action` on the feed's thread, after the quotes sent so far and before later ones.
  void then(std::function<void(FeedClient&)> action) {
    const std::lock_guard lock(mutex_);
    inbox_.actions.emplace_back(inbox_.quotes.size(), std::move(action));
    env_.post([this] { drain(); });
  }

  Totals wait_until_acked(bool and_ended) {
    std::unique_lock lock(mutex_);
    wait(lock,
         [&] { return state_.ended || (!and_ended && state_.open && state_.through == sent_); });
    lock.unlock();
    return totals();
  }

  Totals totals() {
    const std::lock_guard lock(mutex_);
    return {sent_, state_.through - state_.refused, state_.refused};
  }

 private:
  static constexpr Duration kWatchPeriod = 250ms;

  struct Inbox {
    std::vector<std::string> symbols;
    std::vector<Quote> quotes;
    /// Each with the number of quotes that precede it.
    std::vector<std::pair<std::size_t, std::function<void(FeedClient&)>>> actions;
  };
  struct State {
    std::uint64_t through = 0;
    std::uint64_t refused = 0;
    bool open = false;
    bool ended = false;
    std::optional<std::string> error;
    std::string trouble;
  };

  void wait(std::unique_lock<std::mutex>& lock, const auto& is_ready) {
    while (!state_.error && !is_ready()) {
      const std::uint64_t through = state_.through;
      const auto has_moved = [&] { return state_.error || is_ready() || state_.through > through; };
      if (!changed_.wait_for(lock, patience_, has_moved)) {
        throw Error("no quote was acknowledged for {:.0f} s ({})", to_millis(patience_) / 1000,
                    state_.trouble);
      }
    }
    if (state_.error) throw Error("{}", *state_.error);
  }

  void run() {
    try {
      env_.run();
    } catch (const std::exception& error) {
      on_end(error.what());
    }
  }

  void drain() {
    {
      const std::lock_guard lock(mutex_);
      std::swap(inbox_, draining_);
    }
    for (const std::string& name : draining_.symbols) client_.symbol(name);
    const std::span<const Quote> quotes = draining_.quotes;
    std::size_t done = 0;
    const auto send_until = [&](std::size_t end) {
      if (end > done) client_.send(quotes.subspan(done, end - done));
      done = end;
    };
    for (const auto& [position, action] : draining_.actions) {
      send_until(position);
      action(client_);
    }
    send_until(quotes.size());
    draining_.symbols.clear();
    draining_.quotes.clear();
    draining_.actions.clear();
  }

  /// Tells the user of a wait even if no call is blocked yet, as send() is not until it is full.
  void watch() {
    publish();
    const bool is_idle = client_.is_open() && client_.acked() == client_.sent();
    stalled_ = is_idle ? 0s : stalled_ + kWatchPeriod;
    if (stalled_ >= kQuietWait && !std::exchange(has_warned_, true)) {
      spdlog::warn("line {} is waiting for the cluster ({})", line_, client_.trouble());
    }
  }

  void publish() {
    const std::lock_guard lock(mutex_);
    state_.through = client_.acked();
    state_.refused = client_.refused();
    state_.open = client_.is_open();
    state_.trouble = client_.trouble();
    changed_.notify_all();
  }

  void on_acked(std::uint64_t through) {
    stalled_ = 0s;
    if (std::exchange(has_warned_, false)) spdlog::warn("line {} is moving again", line_);
    if (handlers_.on_acked) handlers_.on_acked(through);
    publish();
  }

  void on_refused(const wire::RefusedQuotes& quotes) {
    if (handlers_.on_refused) return handlers_.on_refused(quotes);
    if (env_.now() < next_warning_) return;
    next_warning_ = env_.now() + 1s;
    spdlog::warn("quotes {} to {} were refused: {}", quotes.first(), quotes.last(),
                 quotes.reason());
  }

  void on_end(const std::optional<std::string>& error) {
    watch_.reset();
    if (handlers_.on_end) handlers_.on_end(error);
    const std::lock_guard lock(mutex_);
    state_.ended = true;
    state_.error = error;
    changed_.notify_all();
  }

  const Cluster cluster_;
  const std::string line_;
  const std::size_t max_unacked_;
  const Duration patience_;
  const FeedClient::Handlers handlers_;
  SymbolTable symbols_;  ///< The caller's thread's.

  std::mutex mutex_;
  std::condition_variable changed_;
  Inbox inbox_;
  State state_;
  std::uint64_t sent_ = 0;

  // The feed's thread's.
  Inbox draining_;
  Instant next_warning_;
  Duration stalled_{};
  bool has_warned_ = false;
  SystemEnv env_;
  FeedClient client_;
  Handle watch_;
  std::thread thread_;
};

Feed::Feed(Cluster cluster, FeedOptions options, FeedClient::Handlers handlers, Duration patience)
    : worker_(std::make_unique<Worker>(std::move(cluster), std::move(options), std::move(handlers),
                                       patience)) {}

Feed::~Feed() = default;

SymbolId Feed::symbol(std::string_view name) { return worker_->symbol(name); }

void Feed::send(std::span<const Quote> quotes) { worker_->send(quotes); }

void Feed::heartbeat(UnixNanos time) {
  worker_->then([time](FeedClient& client) { client.heartbeat(time); });
}

void Feed::expect(UnixNanos time) {
  worker_->then([time](FeedClient& client) { client.expect(time); });
}

void Feed::go_live() { worker_->then(&FeedClient::go_live); }

Feed::Totals Feed::flush() { return worker_->wait_until_acked(false); }

Feed::Totals Feed::finish() {
  worker_->then(&FeedClient::end);
  return worker_->wait_until_acked(true);
}

Feed::Totals Feed::totals() const { return worker_->totals(); }

}  // namespace comove
