#include "client/feed.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "client/awaited_results.hpp"
#include "client/blocking.hpp"
#include "market/quote_codec.hpp"
#include "system/system_env.hpp"

namespace comove {
namespace {

/// Rises in the child at each fork. Asking for the process's id would cost each send a system call.
std::uint64_t forks() {
  static std::uint64_t count = 0;
  [[maybe_unused]] static const int registered = pthread_atfork(nullptr, nullptr, [] { ++count; });
  return count;
}

}  // namespace

/// The caller's thread fills an inbox under the mutex, and the feed's thread empties it into the
/// client. So one quote a call costs a lock, and not a wake-up.
class Feed::Worker {
 public:
  Worker(Cluster cluster, FeedOptions options, FeedClient::Handlers handlers, Duration patience)
      : cluster_(std::move(cluster)),
        options_(std::move(options)),
        patience_(std::min(patience, kLongestPatience)),
        handlers_(std::move(handlers)),
        env_(cluster_.credentials),
        client_(env_, cluster_, options_,
                {[this](std::uint64_t through) { on_acked(through); },
                 [this](const wire::RefusedQuotes& quotes) { on_refused(quotes); },
                 [this](const std::optional<std::string>& error) { on_end(error); },
                 [this] { return holds_quotes(); }, [this] { publish(); }}),
        watch_(env_.every(kWatchPeriod, [this] { watch(); })),
        thread_([this] { run(); }) {}

  ~Worker() {
    env_.post([this] { env_.stop(); });
    thread_.join();
  }

  /// A fork copies neither the thread, nor whichever of the two holds the mutex.
  bool is_forked() const { return forks_ != forks(); }

  SymbolId symbol(std::string_view name) {
    const std::size_t known = symbols_.size();
    const SymbolId symbol = symbols_.number(name);
    if (symbols_.size() > known) {
      then([name = std::string{name}](FeedClient& client) { client.symbol(name); });
    }
    return symbol;
  }

  void forget_symbols() {
    symbols_.clear();
    then(&FeedClient::forget_symbols);
  }

  std::string stored_cursor() {
    std::unique_lock lock(mutex_);
    wait(lock, [&] { return state_.stored_cursor.has_value(); });
    return state_.stored_cursor.value_or("");
  }

  UnixNanos now() {
    std::unique_lock lock(mutex_);
    Clocks clocks;
    const auto is_settled = [&] {
      clocks = Clocks::read(env_);
      return !state_.clock || state_.clock->is_known(clocks) || state_.ended;
    };
    if (!is_settled() && !has_awaited_clock_) {
      has_awaited_clock_ = !changed_.wait_for(lock, kClockPatience, is_settled);
    }
    return clocks.wall + (state_.clock ? state_.clock->get(clocks) : 0s);
  }

  std::uint64_t stored_number() {
    stored_cursor();
    const std::lock_guard lock(mutex_);
    return state_.stored_number;
  }

  wire::Floor stored_floor() {
    stored_cursor();
    const std::lock_guard lock(mutex_);
    return state_.stored_floor;
  }

  const wire::Receipt& first_receipt() {
    stored_cursor();
    const std::lock_guard lock(mutex_);
    return *state_.first_receipt;
  }

  UnixNanos stored_time() {
    stored_cursor();
    const std::lock_guard lock(mutex_);
    return state_.stored_time;
  }

  void send(std::span<const Quote> quotes, std::span<const std::uint64_t> numbers,
            std::string_view cursor, std::optional<Placing> placing = {}) {
    check_placing(placing, quotes.size(), cursor);
    check_send(options_, symbols_.size(), quotes, cursor);
    check_numbers(options_, last_number_, quotes.size(), numbers);
    if (options_.every_version) awaited_.note(quotes, step());
    std::unique_lock lock(mutex_);
    wait(lock, [&] { return sent_ == state_.through || !is_full(); });
    if (state_.ended) throw Error("the line has ended, and takes no more quotes");
    if (quotes.empty() && cursor.empty()) return;
    wake();
    const std::size_t first = inbox_.quotes.size();
    inbox_.quotes.insert(inbox_.quotes.end(), quotes.begin(), quotes.end());
    inbox_.numbers.insert(inbox_.numbers.end(), numbers.begin(), numbers.end());
    if (!numbers.empty()) last_number_ = numbers.back();
    if (!cursor.empty())
      inbox_.calls.push_back({first, quotes.size(), std::string{cursor}, placing, {}});
    sent_ += quotes.size();
    if (cursor.empty()) return;
    ++cursors_;
    awaited_cursor_ = quotes.empty() ? cursors_ : 0;
  }

  /// Runs `action` on the feed's thread, after the quotes sent so far and before later ones.
  void then(std::function<void(FeedClient&)> action) {
    const std::lock_guard lock(mutex_);
    wake();
    inbox_.calls.push_back({inbox_.quotes.size(), 0, {}, {}, std::move(action)});
  }

  Totals wait_until_acked(bool and_ended) {
    std::unique_lock lock(mutex_);
    const auto is_settled = [&] {
      // Gateways that tell of no owed quotes are too old to confirm a cursor.
      return state_.open && state_.through == sent_ &&
             (state_.settled_cursor >= awaited_cursor_ || !state_.first_receipt->has_owed());
    };
    wait(lock, [&] { return state_.ended || (!and_ended && is_settled()); });
    lock.unlock();
    return totals();
  }

  void wait_for_results() {
    // An earlier run may have been killed while it waited here.
    if (options_.every_version && totals().sent == 0) {
      awaited_.note_earlier(to_time(stored_floor().time_ns()));
    }
    awaited_.wait(cluster_, step(), totals().late != 0);
  }

  void go_live() {
    awaited_.go_live();
    then(&FeedClient::go_live);
  }

  bool has_ended() {
    const std::lock_guard lock(mutex_);
    return state_.ended;
  }

  const FeedOptions& options() const { return options_; }

  Totals totals() {
    const std::lock_guard lock(mutex_);
    return {sent_, state_.through - state_.refused, state_.refused, state_.late};
  }

 private:
  static constexpr Duration kWatchPeriod = 250ms;
  static constexpr Duration kClockPatience = 1s;
  /// Over a century, and yet it can be added to the clock.
  static constexpr Duration kLongestPatience = Duration::max() / 2;

  /// Anything but a plain send: either a send with a cursor, or an action.
  struct Call {
    std::size_t first = 0;   ///< How many of the inbox's quotes precede it.
    std::size_t quotes = 0;  ///< How many the cursor covers.
    std::string cursor;
    std::optional<Placing> placing;
    std::function<void(FeedClient&)> action;
  };
  struct Inbox {
    std::vector<Quote> quotes;
    std::vector<std::uint64_t> numbers;  ///< A twin has one for each quote.
    std::vector<Call> calls;
    bool empty() const { return quotes.empty() && calls.empty(); }
  };
  /// The client as the caller's thread may see it.
  struct State {
    std::uint64_t through = 0;
    std::uint64_t refused = 0;
    std::uint64_t late = 0;
    std::uint64_t holds = 0;
    std::uint64_t settled_cursor = 0;
    bool open = false;
    bool ended = false;
    std::optional<std::string> error;
    std::string trouble;
    std::optional<std::string> stored_cursor;
    std::uint64_t stored_number = 0;
    UnixNanos stored_time;
    wire::Floor stored_floor;
    std::shared_ptr<const wire::Receipt> first_receipt;
    std::chrono::seconds step{};
    std::optional<ClockCorrection> clock = ClockCorrection{};
  };

  /// It is 0 until the line is open.
  std::chrono::seconds step() {
    const std::lock_guard lock(mutex_);
    return state_.step;
  }

  bool is_full() const { return sent_ - state_.through >= options_.max_unacked; }

  /// Call it before adding to the inbox. One that is not empty already has a drain() on its way.
  void wake() {
    if (inbox_.empty()) env_.post([this] { drain(); });
  }

  void wait(std::unique_lock<std::mutex>& lock, const auto& is_ready) {
    while (!state_.error && !is_ready()) {
      const auto progress = [&] { return state_.through + state_.holds; };
      const std::uint64_t before = progress();
      const auto has_moved = [&] { return state_.error || is_ready() || progress() > before; };
      is_caller_waiting_ = has_caller_waited_ = true;
      const bool moved = changed_.wait_for(lock, patience_, has_moved);
      is_caller_waiting_ = false;
      if (!moved) {
        throw Error("no quote was acknowledged for {:.0f} s ({})", to_millis(patience_) / 1000,
                    state_.trouble);
      }
    }
    if (state_.error) throw Error("{}", *state_.error);
  }

  /// A caller that waits here is not reading its source, where quotes may be piling up.
  bool holds_quotes() {
    if (handlers_.holds_quotes && handlers_.holds_quotes()) return true;
    // What is in the inbox goes ahead of this beat's heartbeat, and need not put it off.
    drain();
    const std::lock_guard lock(mutex_);
    return std::exchange(has_caller_waited_, is_caller_waiting_);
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
    const std::span<const Quote> quotes = draining_.quotes;
    std::size_t done = 0;
    const auto send_until = [&](std::size_t end, std::string_view cursor,
                                std::optional<Placing> placing = {}) {
      invariant(done <= end && end <= quotes.size(), "calls are in the order of their quotes");
      std::span<const std::uint64_t> numbers = draining_.numbers;
      if (!numbers.empty()) numbers = numbers.subspan(done, end - done);
      if (end > done || !cursor.empty())
        client_.send_numbered(quotes.subspan(done, end - done), numbers, cursor, placing);
      done = end;
    };
    for (const Call& call : draining_.calls) {
      send_until(call.first, {});
      send_until(call.first + call.quotes, call.cursor, call.placing);
      if (call.action) call.action(client_);
    }
    send_until(quotes.size(), {});
    draining_.quotes.clear();
    draining_.numbers.clear();
    draining_.calls.clear();
  }

  /// Tells the user of a wait even if no call is blocked yet, as send() is not until it is full.
  void watch() {
    publish();
    const bool is_idle = client_.is_open() && client_.acked() == client_.sent();
    stalled_ = is_idle ? 0s : stalled_ + kWatchPeriod;
    if (stalled_ >= kQuietWait && !std::exchange(has_warned_, true)) {
      spdlog::warn("line {} is waiting for the cluster ({})", options_.line, client_.trouble());
    }
  }

  void publish() {
    const std::lock_guard lock(mutex_);
    state_.through = client_.acked();
    state_.refused = client_.refused();
    state_.late = client_.late();
    state_.holds = client_.holds();
    state_.settled_cursor = client_.settled_cursor();
    state_.open = client_.is_open();
    state_.trouble = client_.trouble();
    state_.stored_cursor = client_.stored_cursor();
    state_.stored_number = client_.stored_number();
    state_.stored_time = client_.stored_time();
    state_.stored_floor = client_.stored_floor();
    state_.first_receipt = client_.first_receipt();
    state_.step = client_.step();
    state_.clock = client_.correction();
    if (client_.clock_correction()) has_awaited_clock_ = false;
    changed_.notify_all();
  }

  void on_acked(std::uint64_t through) {
    stalled_ = 0s;
    if (std::exchange(has_warned_, false)) spdlog::warn("line {} is moving again", options_.line);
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
  const FeedOptions options_;
  const Duration patience_;
  const std::uint64_t forks_ = forks();
  const FeedClient::Handlers handlers_;

  // The caller's thread's.
  SymbolNumbers symbols_;
  std::uint64_t last_number_ = 0;
  std::uint64_t cursors_ = 0;
  std::uint64_t awaited_cursor_ = 0;
  AwaitedResults awaited_;

  std::mutex mutex_;
  std::condition_variable changed_;
  Inbox inbox_;
  State state_;
  std::uint64_t sent_ = 0;
  bool has_awaited_clock_ = false;  ///< In vain, since it was last known.
  bool is_caller_waiting_ = false;
  bool has_caller_waited_ = false;  ///< Since holds_quotes() was last asked.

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

Feed::~Feed() {
  // There is no thread to stop, and its connections are the parent's.
  if (worker_->is_forked()) std::ignore = worker_.release();
}

Feed::Worker& Feed::worker() const {
  if (worker_->is_forked()) {
    throw Error("this Feed belongs to the process that made it: after a fork, make another");
  }
  return *worker_;
}

SymbolId Feed::symbol(std::string_view name) { return worker().symbol(name); }

void Feed::forget_symbols() { worker().forget_symbols(); }

std::string Feed::stored_cursor() { return worker().stored_cursor(); }

void Feed::send(std::span<const Quote> quotes, std::string_view cursor) {
  worker().send(quotes, {}, cursor);
}

UnixNanos Feed::now() { return worker().now(); }

std::uint64_t Feed::stored_number() { return worker().stored_number(); }
UnixNanos Feed::stored_time() { return worker().stored_time(); }
const wire::Receipt& Feed::first_receipt() { return worker().first_receipt(); }
wire::Floor Feed::stored_floor() { return worker().stored_floor(); }

void Feed::send_numbered(std::span<const Quote> quotes, std::span<const std::uint64_t> numbers,
                         std::string_view cursor, std::optional<Placing> placing) {
  worker().send(quotes, numbers, cursor, placing);
}

std::uint64_t Feed::resume() {
  const std::uint64_t number = stored_number();
  worker().then(&FeedClient::resume);
  return number;
}

void Feed::note_gap() { worker().then(&FeedClient::note_gap); }

void Feed::heartbeat(UnixNanos time) {
  check_time(worker().options(), time);
  worker().then([time](FeedClient& client) { client.heartbeat(time); });
}

void Feed::expect(UnixNanos time) {
  check_time(worker().options(), time);
  worker().then([time](FeedClient& client) { client.expect(time); });
}

void Feed::go_live() { worker().go_live(); }

void Feed::state_prices(wire::PriceKind kind) {
  worker().then([kind](FeedClient& client) { client.state_prices(kind); });
}

Feed::Totals Feed::flush() { return worker().wait_until_acked(false); }

Feed::Totals Feed::end() {
  worker().then(&FeedClient::end);
  return worker().wait_until_acked(true);
}

Feed::Totals Feed::finish() {
  const Totals totals = end();
  worker().wait_for_results();
  return totals;
}

Feed::Totals Feed::totals() const { return worker().totals(); }

bool Feed::has_ended() const { return worker().has_ended(); }

}  // namespace comove
