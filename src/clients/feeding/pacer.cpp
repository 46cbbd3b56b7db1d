#include "feeding/pacer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/error.hpp"

namespace comove::feeding {
namespace {

UnixNanos now() { return std::chrono::system_clock::now(); }

}  // namespace

FeedClient::Handlers handlers_for(Ledger& ledger) {
  return {.on_acked = [&ledger](std::uint64_t through) { ledger.add_acked(through, now()); },
          .on_refused =
              [&ledger](const wire::RefusedQuotes& quotes) {
                if (ledger.refused() == 0) {
                  spdlog::warn("quotes are being refused: {}", quotes.reason());
                }
                ledger.add_refused(quotes.last() - quotes.first() + 1 - quotes.stored());
              }};
}

Pacer::Pacer(const Cluster& cluster, const std::string& line, QuoteSource& source,
             Schedule schedule, Ledger& ledger)
    : source_(source),
      schedule_(schedule),
      ledger_(ledger),
      feed_(cluster, {.line = line, .history = true, .linger = 1ms}, handlers_for(ledger)) {
  ledger_.set_shift(schedule_.shift);
}

void Pacer::run(const std::stop_token& stop) {
  if (schedule_.live) {
    catch_up(stop);
    send_live(stop);
  } else {
    send_history(UnixNanos::max(), stop);
  }
  feed_.finish();
}

std::span<const Quote> Pacer::peek() {
  while (taken_ == block_.size() && !ended_) {
    const std::span<const Quote> quotes = source_.next();
    ended_ = quotes.empty();
    block_.clear();
    taken_ = 0;
    for (Quote quote : quotes) {
      quote.time += schedule_.shift;
      if (quote.time >= schedule_.not_before) {
        block_.push_back(quote);
      }
    }
    for (const std::string& name : source_.symbols().subspan(symbols_named_)) {
      invariant(index(feed_.symbol(name)) == symbols_named_++, "a source's symbols are distinct");
    }
  }
  return std::span{block_}.subspan(taken_);
}

void Pacer::send_before(UnixNanos limit, bool live) {
  const std::span<const Quote> next = peek();
  const std::span quotes{next.begin(), std::ranges::lower_bound(next, limit, {}, &Quote::time)};
  ledger_.add_sent(quotes.size(), live ? std::optional{quotes.front().time} : std::nullopt);
  feed_.send(quotes);
  taken_ += quotes.size();
}

void Pacer::send_history(UnixNanos limit, const std::stop_token& stop) {
  while (!stop.stop_requested() && !peek().empty() && peek().front().time < limit) {
    send_before(limit, false);
  }
}

/// More falls due while history is being stored. Each round sends that, and so is shorter than the
/// last, unless the cluster cannot keep up; then the latency that follows says so.
void Pacer::catch_up(const std::stop_token& stop) {
  constexpr int kMaxRounds = 6;
  constexpr Duration kCaughtUp = 10ms;
  for (int round = 0; round < kMaxRounds; ++round) {
    const UnixNanos limit = now();
    send_history(limit, stop);
    feed_.flush();
    if (now() - limit < kCaughtUp) {
      break;
    }
  }
  send_history(now(), stop);
}

void Pacer::send_live(const std::stop_token& stop) {
  constexpr Duration kLongestSleep = 50ms;
  if (stop.stop_requested() || peek().empty()) {
    return;
  }
  spdlog::info("live, after {} quotes of history", feed_.totals().sent);
  // Heartbeats come from the feed's thread, and must not overtake this one if it is held up.
  feed_.expect(peek().front().time);
  feed_.go_live();
  while (!stop.stop_requested() && !peek().empty()) {
    const UnixNanos limit =
        std::chrono::floor<std::chrono::milliseconds>(peek().front().time) + 1ms;
    if (const Duration wait = limit - now(); wait > 0ns) {
      std::this_thread::sleep_for(std::min(wait, kLongestSleep));
    } else {
      send_before(limit, true);
      if (!peek().empty()) feed_.expect(peek().front().time);
    }
  }
}

}  // namespace comove::feeding
