#include "feeding/pacer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <thread>
#include <utility>

#include "base/error.hpp"

namespace comove::feeding {
namespace {

/// The most quotes in one send, and so under one bookmark.
constexpr std::size_t kSendQuotes = 8192;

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
      schedule_(std::move(schedule)),
      ledger_(ledger),
      keeper_(schedule_.playing),
      feed_(cluster,
            {.line = line,
             .history = true,
             .linger = 1ms,
             .every_version = schedule_.pace == Pace::kResults,
             .any_time = true,
             .twin = schedule_.twin},
            handlers()) {
  set_shift(schedule_.shift);
}

FeedClient::Handlers Pacer::handlers() {
  FeedClient::Handlers handlers = handlers_for(ledger_);
  handlers.holds_quotes = [this] { return !is_source_dry_; };
  return handlers;
}

void Pacer::run(const std::stop_token& stop) {
  stop_ = stop;
  if (const auto quotes = peek(); schedule_.bookmarks != Bookmarks::kNone && !quotes.empty()) {
    keeper_.open(quotes.front(), source_.symbols());
    if (schedule_.bookmarks == Bookmarks::kResume) resume();
  }
  switch (schedule_.pace) {
    case Pace::kClock:
      catch_up();
      send_by_clock();
      // To play a source again once it is over is to play it anew, with another shift.
      if (schedule_.bookmarks != Bookmarks::kNone && has_source_ended_) {
        feed_.send(std::span<const Quote>{}, to_cursor({}));
      }
      break;
    case Pace::kResults:
      send_history(UnixNanos::max());
      break;
    case Pace::kArrival:
      send_on_arrival();
      break;
  }
  feed_.end();
}

bool Pacer::keep_waiting() {
  // A source that runs dry before the bookmark is not the one that was sent, unless a twin sent it
  // from a copy that has grown sooner.
  if (is_skipping_) return !schedule_.twin.empty() && !stop_.stop_requested() && !feed_.has_ended();
  if (!is_live_) go_live();
  is_source_dry_ = true;
  return !stop_.stop_requested() && !feed_.has_ended();
}

std::span<const Quote> Pacer::read() try {
  const std::span<const Quote> quotes = source_.next();
  is_source_dry_ = false;
  return quotes;
} catch (const Error&) {
  // A pipe cannot be read again, so what came before its bad row must not be dropped.
  feed_.flush();
  throw;
}

std::span<const Quote> Pacer::peek() {
  if (stop_.stop_requested()) return {};
  while (taken_ == block_.size() && !has_source_ended_) {
    const std::span<const Quote> quotes = read();
    has_source_ended_ = quotes.empty();
    block_.assign(quotes.begin(), quotes.end());
    std::erase_if(block_, [&](const Quote& quote) { return quote.time < schedule_.not_before; });
    if (!schedule_.twin.empty()) number(quotes.size());
    taken_ = 0;
    if (schedule_.on_read) schedule_.on_read(block_);
    for (const std::string& name : source_.symbols().subspan(symbols_named_)) {
      invariant(index(feed_.symbol(name)) == symbols_named_++, "a source's symbols are distinct");
    }
  }
  return std::span{block_}.subspan(taken_, std::min(kSendQuotes, block_.size() - taken_));
}

/// A block of that many was read. Any that it has lost for being too early were its first.
void Pacer::number(std::size_t quotes) {
  read_ += quotes;
  numbers_.resize(block_.size());
  if (schedule_.numbers) {
    std::ranges::copy(schedule_.numbers().last(block_.size()), numbers_.begin());
  } else {
    std::iota(numbers_.begin(), numbers_.end(), read_ - block_.size() + 1);
  }
}

std::optional<UnixNanos> Pacer::next_time() {
  const std::span<const Quote> quotes = peek();
  if (quotes.empty()) return std::nullopt;
  return quotes.front().time + schedule_.shift;
}

void Pacer::take(std::span<const Quote> quotes) {
  invariant(quotes.data() == block_.data() + taken_, "quotes are taken in the source's order");
  taken_ += quotes.size();
  if (schedule_.bookmarks != Bookmarks::kNone) keeper_.advance(quotes, source_.symbols());
}

void Pacer::resume() {
  const std::optional<Bookmark> stored = parse_bookmark(feed_.stored_cursor());
  if (!stored || stored->quotes == 0) return;
  if (stored->opening != keeper_.bookmark().opening) {
    spdlog::info("the line last carried other quotes, so these are sent from the start");
    return;
  }
  set_shift(stored->shift);
  skip_to(*stored);
  if (stop_.stop_requested()) return;
  spdlog::info("resuming after the {} quotes that an earlier run stored; --from-start sends all",
               fmt::group_digits(stored->quotes));
  ledger_.set_resumed_after(stored->quotes);
}

void Pacer::skip_to(const Bookmark& stored) {
  is_skipping_ = true;
  for (std::uint64_t left = stored.quotes; left > 0;) {
    std::span<const Quote> quotes = peek();
    if (quotes.empty()) break;
    quotes = quotes.first(std::min<std::uint64_t>(left, quotes.size()));
    left -= quotes.size();
    take(quotes);
  }
  is_skipping_ = false;
  if (stop_.stop_requested()) return;
  if (keeper_.bookmark() != stored) {
    feed_.end();
    throw Error(
        "the line has stored {} quotes of a file that began as this one does, but this one does "
        "not go on with the same quotes: it was edited, cut short, read with other flags or given "
        "rows out of time order. Nothing was sent; --from-start sends it all, as another file",
        fmt::group_digits(stored.quotes));
  }
}

void Pacer::set_shift(std::chrono::seconds shift) {
  schedule_.shift = shift;
  keeper_.set_shift(shift);
  ledger_.set_shift(shift);
}

void Pacer::send(std::span<const Quote> quotes, std::optional<UnixNanos> due) {
  std::span<const std::uint64_t> numbers = numbers_;
  if (!numbers.empty()) numbers = numbers.subspan(taken_, quotes.size());
  take(quotes);
  shifted_.assign(quotes.begin(), quotes.end());
  for (Quote& quote : shifted_) quote.time += schedule_.shift;
  ledger_.add_sent(quotes.size(), due);
  const bool has_bookmark = schedule_.bookmarks != Bookmarks::kNone;
  feed_.send_numbered(shifted_, numbers, has_bookmark ? to_cursor(keeper_.bookmark()) : "");
}

void Pacer::send_before(UnixNanos limit, std::optional<UnixNanos> due) {
  const std::span<const Quote> next = peek();
  const auto is_before = [&](const Quote& quote) { return quote.time + schedule_.shift < limit; };
  if (!next.empty()) send({next.begin(), std::ranges::partition_point(next, is_before)}, due);
}

void Pacer::send_history(UnixNanos limit) {
  for (auto next = next_time(); next && *next < limit; next = next_time()) {
    send_before(limit, std::nullopt);
  }
}

/// More falls due while history is being stored. Each round sends that, and so is shorter than the
/// last, unless the cluster cannot keep up; then the latency that follows says so.
void Pacer::catch_up() {
  constexpr int kMaxRounds = 6;
  constexpr Duration kCaughtUp = 10ms;
  for (int round = 0; round < kMaxRounds; ++round) {
    const UnixNanos limit = now();
    send_history(limit);
    feed_.flush();
    if (now() - limit < kCaughtUp) break;
  }
  send_history(now());
}

void Pacer::send_by_clock() {
  constexpr Duration kLongestSleep = 50ms;
  for (auto next = next_time(); next; next = next_time()) {
    // Heartbeats come from the feed's thread, and must not overtake this one if it is held up.
    feed_.expect(*next);
    if (!is_live_) go_live();
    const UnixNanos limit = std::chrono::floor<std::chrono::milliseconds>(*next) + 1ms;
    if (const Duration wait = limit - now(); wait > 0ns) {
      std::this_thread::sleep_for(std::min(wait, kLongestSleep));
    }
    if (limit > now()) continue;
    send_before(limit, next);
    if (taken_ == block_.size() && source_.complete_until() + schedule_.shift >= limit) {
      feed_.expect(limit);
    }
  }
}

void Pacer::send_on_arrival() {
  for (auto quotes = peek(); !quotes.empty(); quotes = peek()) {
    send(quotes, is_live_ ? std::optional{now()} : std::nullopt);
  }
}

void Pacer::go_live() {
  spdlog::info("live, after {} quotes of history", feed_.totals().sent);
  feed_.go_live();
  is_live_ = true;
}

}  // namespace comove::feeding
