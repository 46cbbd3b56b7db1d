#include "feeding/topic_relay.hpp"

#include <spdlog/spdlog.h>

#include <future>
#include <list>
#include <mutex>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "client/feed.hpp"
#include "feeding/message_reader.hpp"
#include "feeding/pacer.hpp"
#include "kafka/partition.hpp"
#include "wire/settings.hpp"

namespace comove::feeding {
namespace {

/// How often the topic's partitions are counted.
constexpr Duration kCountPeriod = 1s;

/// Counts the quotes of many lines as if they were one's.
class JointLedger {
 public:
  explicit JointLedger(Ledger& ledger) : ledger_(ledger) {}

  void add_sent(std::uint64_t quotes, bool is_live) {
    ledger_.add_sent(quotes, is_live ? std::optional<UnixNanos>{std::chrono::system_clock::now()}
                                     : std::nullopt);
  }

  FeedClient::Handlers handlers(std::function<bool()> holds_quotes) {
    FeedClient::Handlers handlers = handlers_for(ledger_);
    handlers.holds_quotes = std::move(holds_quotes);
    handlers.on_acked = [this, count = handlers.on_acked,
                         last = std::uint64_t{}](std::uint64_t through) mutable {
      const std::lock_guard lock(mutex_);
      count(acked_ += through - std::exchange(last, through));
    };
    return handlers;
  }

 private:
  Ledger& ledger_;
  std::mutex mutex_;
  std::uint64_t acked_ = 0;
};

class PartitionRelay {
 public:
  PartitionRelay(const Cluster& cluster, const RelayOptions& options, const kafka::Topic& topic,
                 std::int32_t number, JointLedger& ledger)
      : options_(options),
        ledger_(ledger),
        partition_(topic, number, options.skips_deleted),
        reader_(partition_.name(), options.read),
        feed_(cluster,
              {.line =
                   fmt::format("{}-{}", options.line.empty() ? topic.name() : options.line, number),
               .history = true,
               .linger = 1ms,
               .any_time = true,
               .twin = options.twin},
              ledger.handlers([this] { return is_sending_ || !partition_.is_drained(); })) {}

  void open() {
    partition_.start(feed_.stored_cursor(), options_.after);
    if (is_twin()) stored_number_ = feed_.resume();
  }

  void run(const std::stop_token& stop) {
    std::exception_ptr fault;
    while (!stop.stop_requested() && !fault && !feed_.has_ended()) {
      try {
        partition_.read(std::bind_front(&PartitionRelay::take, this));
      } catch (const Error&) {
        fault = std::current_exception();
      }
      send();
      if (partition_.is_drained() && !std::exchange(is_live_, true)) feed_.go_live();
    }
    feed_.flush();
    if (fault) std::rethrow_exception(fault);
  }

 private:
  bool is_twin() const { return !options_.twin.empty(); }

  void take(std::int64_t offset, std::string_view value) {
    is_sending_.store(true, std::memory_order_relaxed);
    const std::span<const Quote> quotes = reader_.read(offset, value);
    if (is_twin() && !quotes.empty()) {
      if (quotes.size() > 1 || reader_.joins_rows()) {
        throw Error("{}, offset {}: with --twin, each message must be one whole quote",
                    partition_.name(), offset);
      }
      if (std::cmp_less(offset, stored_number_)) return;
      numbers_.push_back(offset + 1);
    }
    quotes_.insert(quotes_.end(), quotes.begin(), quotes.end());
  }

  /// Until a message has given a quote the flags may be wrong, so the cursor stays where it is.
  void send() {
    if (is_sending_ && reader_.has_quotes()) {
      const std::span<const std::string> symbols = reader_.symbols();
      for (; symbols_ < symbols.size(); ++symbols_) feed_.symbol(symbols[symbols_]);
      ledger_.add_sent(quotes_.size(), is_live_);
      if (!is_twin() || !quotes_.empty())
        feed_.send_numbered(quotes_, numbers_, partition_.cursor());
      quotes_.clear();
      numbers_.clear();
    }
    is_sending_ = false;
  }

  const RelayOptions& options_;
  JointLedger& ledger_;
  kafka::Partition partition_;
  MessageReader reader_;
  std::vector<Quote> quotes_;
  std::vector<std::uint64_t> numbers_;
  std::size_t symbols_ = 0;
  std::uint64_t stored_number_ = 0;
  bool is_live_ = false;
  std::atomic<bool> is_sending_ = false;
  Feed feed_;
};

}  // namespace

void relay_topic(const Cluster& cluster, const RelayOptions& options, Ledger& ledger,
                 const std::stop_token& stop) {
  const auto topic = kafka::open_to_read(options.place);
  JointLedger joint{ledger};
  std::list<PartitionRelay> relays;
  std::vector<std::future<void>> ends;
  std::vector<std::jthread> threads;
  const auto grow_to = [&](std::int32_t count) {
    if (count > wire::kMaxLines) {
      throw Error("topic {} has {} partitions, and a log takes at most {} lines", topic->name(),
                  count, wire::kMaxLines);
    }
    std::list<PartitionRelay> added;
    for (std::int32_t number = std::ssize(relays); number < count; ++number) {
      added.emplace_back(cluster, options, *topic, number, joint);
    }
    // Every line is open before any sends, so no window closes on one partition's backlog alone.
    for (PartitionRelay& relay : added) relay.open();
    for (PartitionRelay& relay : added) {
      std::packaged_task<void(std::stop_token)> task{std::bind_front(&PartitionRelay::run, &relay)};
      ends.push_back(task.get_future());
      threads.emplace_back(std::move(task));
    }
    if (!added.empty()) spdlog::info("reading {} partitions of topic {}", count, topic->name());
    relays.splice(relays.end(), added);
  };

  grow_to(topic->count_partitions(10s));
  const auto has_ended = [](const auto& end) {
    return end.wait_for(0s) == std::future_status::ready;
  };
  for (int turn = 1; !stop.stop_requested() && std::ranges::none_of(ends, has_ended); ++turn) {
    std::this_thread::sleep_for(kCountPeriod / 10);
    std::int32_t count = 0;
    try {
      if (turn % 10 == 0) count = topic->count_partitions(kCountPeriod);
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());  // The partitions' lines say that they are missing.
    }
    grow_to(count);
  }
  for (std::jthread& thread : threads) thread.request_stop();
  for (auto& end : ends) end.get();
}

}  // namespace comove::feeding
