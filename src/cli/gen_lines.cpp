#include "cli/gen_lines.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <thread>
#include <utility>

#include "client/feed.hpp"
#include "generator/courier.hpp"

namespace comove::cli {
namespace {

/// One producer, with the exchange and the network behind it.
class RelayedLine {
 public:
  RelayedLine(const Cluster& cluster, const std::string& name, const std::string& twin,
              const generator::Options& options, const feeding::MarketStart& market)
      : name_(name),
        is_twin_(!twin.empty()),
        market_(market),
        courier_(options),
        feed_(cluster, {.line = name, .history = true, .linger = 1ms, .twin = twin},
              handlers_for(tally_)) {}

  void wait_until_open() { not_before_ = market_.earliest(feed_); }

  void run(const std::stop_token& stop) {
    constexpr Duration kLongestSleep = 50ms;
    bool live = false;
    for (auto packet = courier_.next(); packet && !stop.stop_requested();) {
      const Duration wait = packet->arrives - feed_.now();
      if (wait <= 0s) {
        send(*packet, live);
        packet = courier_.next();
      } else if (live) {
        std::this_thread::sleep_for(std::min(wait, kLongestSleep));
      } else {
        spdlog::info("line {} is live, after {} quotes of history", name_, feed_.totals().sent);
        feed_.go_live();
        live = true;
      }
    }
    feed_.finish();
  }

  const feeding::Tally& tally() const { return tally_; }

 private:
  void send(generator::Courier::Packet& packet, bool live) {
    const auto is_early = [this](const Quote& quote) { return quote.time < not_before_; };
    std::vector<std::uint64_t> numbers(is_twin_ ? packet.quotes.size() : 0);
    std::iota(numbers.begin(), numbers.end(), std::exchange(made_, made_ + numbers.size()) + 1);
    if (std::ranges::all_of(packet.quotes, is_early)) return;
    // Twins begin at different times, and must agree on all that follows.
    if (is_twin_) not_before_ = UnixNanos::min();
    std::erase_if(packet.quotes, is_early);
    for (const std::string& symbol : courier_.symbols().subspan(symbols_named_)) {
      feed_.symbol(symbol);
      ++symbols_named_;
    }
    // The tally goes by this machine's clock.
    const UnixNanos due = std::chrono::system_clock::now() - (feed_.now() - packet.arrives);
    tally_.add_sent(packet.quotes.size(), live ? std::optional{due} : std::nullopt);
    feed_.send_numbered(packet.quotes, numbers);
    market_.note_sent(feed_);
  }

  std::string name_;
  bool is_twin_;
  std::uint64_t made_ = 0;
  feeding::MarketStart market_;
  UnixNanos not_before_;
  generator::Courier courier_;
  std::size_t symbols_named_ = 0;
  feeding::Tally tally_;
  Feed feed_;
};

}  // namespace

void send_lines(const SendFlags& flags, const Cluster& cluster, const generator::Options& options,
                const feeding::MarketStart& market) {
  std::deque<RelayedLine> lines;
  if (options.parts > 1 || options.lines() == 1) {
    lines.emplace_back(cluster, flags.line_name(), flags.twin, options, market);
  } else {
    generator::Options own = options;
    own.parts = options.lines();
    for (own.part = 0; own.part < own.parts; ++own.part) {
      const std::string stem = flags.line.empty() ? "part" : flags.line;
      lines.emplace_back(cluster, fmt::format("{}-{}", stem, own.part + 1), flags.twin, own,
                         market);
      own.on_planted = nullptr;  // The first line tells of all groups.
    }
  }

  std::vector<Sender> senders;
  for (RelayedLine& line : lines) {
    // Every line is open before any sends, so that the cluster waits for the history of each.
    line.wait_until_open();
    senders.push_back({line.tally(), [&line](const std::stop_token& stop) { line.run(stop); }});
  }
  run_senders(senders, flags.json);
}

}  // namespace comove::cli
