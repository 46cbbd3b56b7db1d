#include "feeding/pacer.hpp"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <thread>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "market/prices.hpp"

namespace comove::feeding {
namespace {

/// The most quotes in one send, and so under one bookmark.
constexpr std::size_t kSendQuotes = 8192;
/// The gateways refuse a quote that is further ahead of their clock.
constexpr Duration kMostAhead = 1s;
/// A followed source that has been quiet for a step and this long is not in the middle of a window.
constexpr Duration kAtRest = 5s;

UnixNanos now() { return std::chrono::system_clock::now(); }

/// As --after takes it.
std::string to_text(UnixNanos time) {
  return absl::FormatTime("%Y-%m-%d%ET%H:%M:%E*SZ", absl::FromUnixNanos(count(time)),
                          absl::UTCTimeZone());
}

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
      splits_(cluster.for_line(line), source),
      keeper_(schedule_.playing),
      refusals_(!schedule_.twin.empty()),
      has_sites_(!cluster.sites.empty()),
      feed_(cluster,
            {.line = line,
             .history = true,
             .linger = 1ms,
             .every_version = schedule_.pace == Pace::kResults,
             .any_time = true,
             .twin = schedule_.twin,
             .if_void = FeedOptions::IfVoid::kAdmit},
            handlers()) {
  set_shift(schedule_.shift);
}

FeedClient::Handlers Pacer::handlers() {
  FeedClient::Handlers handlers = handlers_for(ledger_);
  handlers.holds_quotes = [this] { return !is_source_dry_; };
  handlers.on_refused = [this, count = handlers.on_refused](const wire::RefusedQuotes& quotes) {
    refusals_.note_refused(quotes);
    count(quotes);
  };
  return handlers;
}

void Pacer::run(const std::stop_token& stop) {
  stop_ = stop;
  if (schedule_.market) not_before_ = schedule_.market->earliest(feed_);
  const bool has_bookmarks = !peek().empty() && schedule_.bookmarks != Bookmarks::kNone;
  const std::uint64_t lost = block_.empty() ? 0 : start();
  before_first_close_ = feed_.totals().sent;
  if (const auto next = next_time(); next && has_bookmarks) {
    const Version first = first_version(*next, {}, schedule_.step);
    if (first == first_version(feed_.stored_time(), {}, schedule_.step)) first_close_ = first;
  }
  const bool is_backfill =
      schedule_.pace == Pace::kResults && next_time().value_or(now()) < now() - 1min;
  switch (schedule_.pace) {
    case Pace::kClock:
      catch_up();
      send_by_clock();
      break;
    case Pace::kResults:
      send_history(UnixNanos::max());
      break;
    case Pace::kArrival:
      send_on_arrival();
      break;
  }
  feed_.flush();
  store_refusals();
  if (is_cut_off()) {
    feed_.flush();
    spdlog::info(
        "the line is left open for the rest: run this again, or end it with `comove retire`");
    return;
  }
  // To play a source again once it is over is to play it anew, with another shift.
  if (has_bookmarks && schedule_.pace == Pace::kClock) {
    feed_.send(std::span<const Quote>{}, to_cursor({}));
  }
  const std::uint64_t late = feed_.end().late;
  // Quotes of the present race the seals, and have been warned of.
  if (is_backfill && late > excused_late_quotes()) {
    throw Error(
        "{} quotes came after their versions were sealed, so those results lack them. They are "
        "stored, and count for the next version",
        fmt::group_digits(late));
  }
  if (lost != 0) {
    throw Error(
        "{} quotes that an earlier run sent may not be stored, and cannot be sent again by "
        "themselves",
        fmt::group_digits(lost));
  }
}

/// A line that goes on may be correcting what it sent, or completing its last window.
std::uint64_t Pacer::excused_late_quotes() {
  if (feed_.stored_cursor().empty()) return 0;
  const std::uint64_t sent = feed_.totals().sent;
  const bool is_correction = schedule_.after && *schedule_.after < line_floor();
  if (schedule_.bookmarks != Bookmarks::kResume || is_correction) return sent;
  // Another file that has nothing but that window changes no result of its own.
  return is_resumed_ || before_first_close_ < sent ? before_first_close_ : 0;
}

/// The end of a line would close a window whose other quotes the next run brings.
bool Pacer::is_cut_off() const {
  const bool has_bookmarks = schedule_.bookmarks != Bookmarks::kNone;
  if (!stop_.stop_requested()) return false;
  if (schedule_.pace != Pace::kArrival) return has_bookmarks && !has_source_ended_;
  const bool is_at_rest =
      is_source_dry_ && std::max(read_at_, newest_) + schedule_.step + kAtRest < now();
  return (has_bookmarks || !schedule_.twin.empty()) && !is_at_rest;
}

bool Pacer::keep_waiting() {
  // A source that runs dry before the bookmark is not the one that was sent, unless a twin sent it
  // from a copy that has grown sooner.
  if (is_skipping_) return !schedule_.twin.empty() && !stop_.stop_requested() && !feed_.has_ended();
  if (!is_live_) go_live();
  store_refusals();
  is_source_dry_ = true;
  return !stop_.stop_requested() && !feed_.has_ended();
}

std::span<const Quote> Pacer::read() try {
  const std::span<const Quote> quotes = source_.next();
  if (!quotes.empty()) {
    is_source_dry_ = false;
    read_at_ = now();
  }
  return quotes;
} catch (const Error&) {
  // A pipe cannot be read again, so what came before its bad row must not be dropped.
  feed_.flush();
  store_refusals();
  feed_.flush();
  throw;
}

std::span<const Quote> Pacer::peek() {
  // What has been read from a pipe cannot be read again.
  const bool has_rest = schedule_.pace == Pace::kArrival && taken_ < block_.size();
  if (stop_.stop_requested() && !has_rest) return {};
  while (taken_ == block_.size() && !has_source_ended_) {
    const std::span<const Quote> quotes = read();
    has_source_ended_ = quotes.empty();
    if (!way_back_) {
      block_.clear();
      taken_ = 0;
    }
    block_.insert(block_.end(), quotes.begin(), quotes.end());
    const auto is_early = [&](const Quote& quote) { return quote.time < not_before_; };
    const auto added = block_.begin() + static_cast<std::ptrdiff_t>(taken_);
    block_.erase(std::remove_if(added, block_.end(), is_early), block_.end());
    if (!schedule_.twin.empty()) number(quotes.size());
    if (schedule_.on_read) schedule_.on_read(std::span{block_}.subspan(taken_));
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

std::span<const Quote> Pacer::sendable() {
  const auto is_wanted = [&](const Quote& quote) { return quote.time > after_; };
  const auto is_past = [&](const Quote& quote) { return quote.time <= std::max(floor_, after_); };
  std::span<const Quote> quotes = peek();
  for (; !quotes.empty() && !is_wanted(quotes.front()); quotes = peek()) {
    quotes = {quotes.begin(), std::ranges::find_if(quotes, is_wanted)};
    if (schedule_.pace == Pace::kArrival && ledger_.left_out() == 0) {
      spdlog::warn("leaving out the quotes up to {}; --from-start sends all", to_text(after_));
    }
    ledger_.add_left_out(quotes.size());
    for (std::size_t i = taken_; i < taken_ + quotes.size(); ++i) {
      if (numbers_.empty() || numbers_[i] > feed_.stored_number()) ++newly_left_out_;
    }
    take(quotes);
  }
  if (!quotes.empty() && is_past(quotes.front())) refuse_as_past(quotes);
  // Other sources are in time order.
  if (schedule_.pace != Pace::kArrival) return quotes;
  return {quotes.begin(), std::ranges::find_if(quotes, is_past)};
}

std::optional<UnixNanos> Pacer::next_time() {
  const std::span<const Quote> quotes = sendable();
  if (quotes.empty()) return std::nullopt;
  return quotes.front().time + schedule_.shift;
}

void Pacer::take(std::span<const Quote> quotes) {
  invariant(quotes.data() == block_.data() + taken_, "quotes are taken in the source's order");
  taken_ += quotes.size();
  if (!quotes.empty()) newest_ = std::max(newest_, quotes.back().time);
  if (schedule_.bookmarks != Bookmarks::kNone) keeper_.advance(quotes, source_.symbols());
}

std::uint64_t Pacer::start() {
  if (schedule_.bookmarks != Bookmarks::kNone) {
    keeper_.open(block_, source_.symbols(), schedule_.pace != Pace::kArrival);
  }
  if (schedule_.after) {
    set_limits(UnixNanos::min(), *schedule_.after);
  } else if (schedule_.heeds_floor || schedule_.after_stored) {
    set_limits(line_floor(), UnixNanos::min());
  }
  if (schedule_.bookmarks != Bookmarks::kResume) return 0;
  const std::optional<Bookmark> stored = parse_bookmark(feed_.stored_cursor(), has_sites_);
  // Another time than that of the last run is a new instruction.
  if (!stored || !keeper_.opens_as(*stored) ||
      schedule_.after.value_or(stored->after) != stored->after) {
    return 0;
  }
  std::optional<std::vector<Quote>> unstored = skip_to(*stored);
  if (unstored) return resume(*stored, std::move(*unstored));
  start_as_another(*stored);
  return 0;
}

/// A source that is played as if it were now has no times of its own to compare.
UnixNanos Pacer::line_floor() {
  if (schedule_.pace == Pace::kClock) return UnixNanos::min();
  const std::int64_t floor_ns = feed_.stored_floor().time_ns();
  return floor_ns == 0 ? UnixNanos::min() : to_time(floor_ns);
}

void Pacer::set_limits(UnixNanos floor, UnixNanos after) {
  floor_ = floor;
  after_ = schedule_.after_stored ? std::max(floor, after) : after;
}

std::uint64_t Pacer::resume(const Bookmark& stored, std::vector<Quote> unstored) {
  way_back_.reset();
  is_resumed_ = true;
  set_shift(stored.shift);
  const wire::Floor::SinceCursor since = feed_.stored_floor().since_cursor();
  const bool has_others =
      since == wire::Floor::QUOTES || (since == wire::Floor::UNKNOWN && line_floor() > newest_);
  set_limits(has_others ? line_floor() : stored.floor, stored.after);
  ledger_.add_left_out(stored.left_out);

  const std::uint64_t passed = keeper_.bookmark().quotes;
  Unstored owed = stored.unstored;
  owed.remove(passed, stored.quotes);
  // Another source may have brought what was refused of this one.
  auto quote = unstored.begin();
  for (const auto& [first, end] : Unstored{owed}.places) {
    for (std::uint64_t place = first; place < end; ++place, ++quote) {
      if (quote->time > std::max(floor_, after_)) continue;
      if (quote->time > after_) refuse_as_past({quote, unstored.end()});
      owed.remove(place, place + 1);
      ledger_.add_left_out(1);
    }
  }
  std::erase_if(unstored, [&](const Quote& each) { return each.time <= after_; });

  const std::uint64_t done = passed - std::min(passed, owed.size() + ledger_.left_out());
  refusals_.inherit(owed);
  spdlog::info("resuming after the {} quotes that an earlier run stored; --from-start sends all",
               fmt::group_digits(done));
  ledger_.set_resumed_after(done);
  send_again(unstored);
  return owed.untraced;
}

std::optional<std::vector<Quote>> Pacer::skip_to(const Bookmark& stored) {
  std::vector<Quote> unstored;
  is_skipping_ = true;
  pass(stored.quotes - 1, stored, unstored);
  bool was_torn = false;
  if (stored.open_digest != 0 && !peek().empty()) {
    BookmarkKeeper ahead = keeper_;
    ahead.advance(peek().first(1), source_.symbols());
    was_torn = ahead.bookmark().open_digest == stored.open_digest &&
               ahead.bookmark().digest != stored.digest;
  }
  if (!was_torn) pass(stored.quotes, stored, unstored);
  is_skipping_ = false;
  if (was_torn) {
    spdlog::warn("the last row that an earlier run stored was not whole, so it is sent again");
  } else if (!keeper_.bookmark().covers_the_same(stored)) {
    return std::nullopt;
  }
  return unstored;
}

void Pacer::pass(std::uint64_t end, const Bookmark& stored, std::vector<Quote>& unstored) {
  // A twin whose copy differs from what its own run has stored has no way to go on.
  const bool may_go_back = schedule_.after_stored && feed_.stored_number() == 0;
  while (keeper_.bookmark().quotes < end) {
    const std::uint64_t place = keeper_.bookmark().quotes;
    std::span<const Quote> quotes = peek();
    if (quotes.empty()) break;
    quotes = quotes.first(std::min<std::uint64_t>(end - place, quotes.size()));
    for (const auto& [first, until] : stored.unstored.places) {
      for (auto i = std::max(first, place); i < std::min(until, place + quotes.size()); ++i) {
        unstored.push_back(quotes[i - place]);
      }
    }
    const UnixNanos newest = std::ranges::max(quotes, {}, &Quote::time).time;
    if (may_go_back && !way_back_ && newest > after_) way_back_.emplace(taken_, keeper_);
    newest_ = std::max(newest_, newest);
    take(quotes);
  }
}

/// The source began as the bookmark's did, and has gone on otherwise.
void Pacer::start_as_another(const Bookmark& stored) {
  if (stop_.stop_requested() && peek().empty()) return;
  const bool can_go_on = schedule_.after_stored && feed_.stored_number() == 0 &&
                         (schedule_.pace != Pace::kArrival || !has_source_ended_);
  if (!can_go_on) {
    const UnixNanos floor = line_floor();
    const bool has_floor = floor != UnixNanos::min() && feed_.stored_number() == 0;
    feed_.end();
    throw Error(
        "the line has had {} quotes of a file that began as this one does, but this one does not "
        "go on with the same quotes: it was edited, cut short, read with other flags or given rows "
        "out of time order. Nothing was sent; {}--from-start sends it all, as another file",
        fmt::group_digits(stored.quotes),
        has_floor ? fmt::format("--after {} sends only what is newer, and ", to_text(floor)) : "");
  }
  if (way_back_) std::tie(taken_, keeper_) = *std::exchange(way_back_, std::nullopt);
  ledger_.add_left_out(keeper_.bookmark().quotes);
}

/// `quotes` start with one that is no later than the floor.
void Pacer::refuse_as_past(std::span<const Quote> quotes) {
  feed_.flush();
  store_refusals();
  const bool has_sent = feed_.end().sent != 0;
  const bool counts_all = schedule_.pace != Pace::kArrival && quotes.data() == peek().data();
  std::uint64_t before = 0;
  std::uint64_t at = 0;
  while (!quotes.empty()) {
    for (const Quote& quote : quotes) {
      before += quote.time < floor_ ? 1 : 0;
      at += quote.time == floor_ ? 1 : 0;
    }
    if (!counts_all || quotes.back().time > floor_) break;
    take(quotes);
    quotes = peek();
  }
  throw Error(
      "the line has quotes from other input up to {}. Of these, {}{} lie before that time and {} "
      "at it, so they may be stored already. Nothing {}was sent; --after stored leaves them out, "
      "--after TIME sends what is later than TIME, and --from-start sends all",
      to_text(floor_), counts_all ? "" : "at least ", fmt::group_digits(before),
      fmt::group_digits(at), has_sent ? "more " : "");
}

/// They are those of the bookmark's unstored places, in order.
void Pacer::send_again(std::span<const Quote> quotes) {
  const Unstored owed = refusals_.unstored();
  for (const auto& [first, end] : owed.places) {
    for (std::uint64_t place = first; place < end && !stop_.stop_requested();) {
      const std::size_t size = std::min<std::uint64_t>(end - place, kSendQuotes);
      hand_over(quotes.first(size), {}, place, std::nullopt);
      quotes = quotes.subspan(size);
      place += size;
    }
  }
}

std::string Pacer::cursor(Unstored unstored) const {
  if (schedule_.bookmarks == Bookmarks::kNone) return "";
  Bookmark bookmark = keeper_.bookmark();
  bookmark.shift = schedule_.shift;
  bookmark.floor = floor_;
  bookmark.after = after_;
  bookmark.left_out = ledger_.left_out();
  bookmark.unstored = std::move(unstored);
  if (!schedule_.has_open_row || !schedule_.has_open_row()) bookmark.open_digest = 0;
  return to_cursor(bookmark);
}

void Pacer::store_refusals() {
  const std::uint64_t refused = ledger_.refused();
  if (std::exchange(refusals_stored_, refused) == refused) return;
  feed_.send(std::span<const Quote>{}, cursor(refusals_.unstored()));
}

void Pacer::set_shift(std::chrono::seconds shift) {
  schedule_.shift = shift;
  ledger_.set_shift(shift);
}

void Pacer::send(std::span<const Quote> quotes, std::optional<UnixNanos> due) {
  std::span<const std::uint64_t> numbers = numbers_;
  if (!numbers.empty()) numbers = numbers.subspan(taken_, quotes.size());
  const std::uint64_t place = keeper_.bookmark().quotes;
  if (!quotes.empty() && quotes.front().time < first_close_) {
    before_first_close_ += std::ranges::count_if(
        quotes, [&](const Quote& quote) { return quote.time < first_close_; });
  }
  take(quotes);
  hand_over(quotes, numbers, place, due);
  if (schedule_.market) schedule_.market->note_sent(feed_);
}

void Pacer::hand_over(std::span<const Quote> quotes, std::span<const std::uint64_t> numbers,
                      std::uint64_t place, std::optional<UnixNanos> due) {
  splits_.announce_before(quotes, schedule_.shift);
  shifted_.assign(quotes.begin(), quotes.end());
  for (Quote& quote : shifted_) quote.time += schedule_.shift;
  if (schedule_.on_send) schedule_.on_send(shifted_);
  ledger_.add_sent(quotes.size(), due);
  if (schedule_.bookmarks == Bookmarks::kNone) return feed_.send_numbered(shifted_, numbers);

  const UnixNanos clock = now();
  const auto is_ahead = [&](const Quote& quote) { return quote.time > clock + lead_ + kMostAhead; };
  const auto doubtful = schedule_.twin.empty() ? std::ranges::count_if(shifted_, is_ahead) : 0;
  if (doubtful != 0) feed_.flush();
  const std::uint64_t refused = ledger_.refused();
  refusals_.note_sent(place, quotes.size());
  Unstored unstored = refusals_.unstored();
  // A run may be killed before it hears whether these are refused or its own clock is slow. The
  // next must then neither call them stored nor send them again.
  unstored.untraced += doubtful;
  feed_.send_numbered(shifted_, numbers, cursor(unstored));
  if (doubtful == 0) return;

  feed_.flush();
  feed_.send(std::span<const Quote>{}, cursor(refusals_.unstored()));
  if (ledger_.refused() == refused) {
    lead_ = std::max(lead_, std::ranges::max(shifted_, {}, &Quote::time).time - now());
  }
}

void Pacer::send_before(UnixNanos limit, std::optional<UnixNanos> due) {
  const std::span<const Quote> next = sendable();
  const auto is_before = [&](const Quote& quote) { return quote.time + schedule_.shift < limit; };
  if (next.empty()) return;
  auto end = std::ranges::partition_point(next, is_before);
  // A bookmark between two times holds for a source that has each time's quotes in another order.
  if (schedule_.pace == Pace::kResults && next.size() == kSendQuotes &&
      next.front().time < next.back().time) {
    end = std::min(end, std::ranges::lower_bound(next, next.back().time, {}, &Quote::time));
  }
  send({next.begin(), end}, due);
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
  for (auto quotes = sendable(); !quotes.empty(); quotes = sendable()) {
    send(quotes, is_live_ ? std::optional{now()} : std::nullopt);
  }
}

void Pacer::go_live() {
  spdlog::info("live, after {} quotes of history", feed_.totals().sent);
  feed_.go_live();
  is_live_ = true;
}

}  // namespace comove::feeding
