#include "feeding/pacer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "market/prices.hpp"

namespace comove::feeding {
namespace {

/// The most quotes in one send, and so under one bookmark.
constexpr std::size_t kSendQuotes = 8192;
/// A live line stores its cursor every millisecond, so that remembers only a few other sources.
constexpr std::size_t kEarlierWhileLive = 3;
constexpr std::size_t kFilterBytesWhileLive = 128;
/// The gateways refuse a quote that is further ahead of their clock.
constexpr Duration kMostAhead = 1s;
/// A followed source that has been quiet for a step and this long is not in the middle of a window.
constexpr Duration kAtRest = 5s;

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
      refusals_(!schedule_.twin.empty()),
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
  const std::uint64_t lost = has_bookmarks ? resume() : 0;
  before_first_close_ = feed_.totals().sent;
  if (const auto next = next_time(); next && has_bookmarks) {
    const Version first = first_version(*next, {}, schedule_.step);
    if (first == first_version(feed_.stored_time(), {}, schedule_.step)) first_close_ = first;
  }
  const bool is_backfill =
      schedule_.pace == Pace::kResults && next_time().value_or(now()) < now() - 1min;
  if (schedule_.bookmarks == Bookmarks::kResume) refuse_repeats(is_backfill);
  switch (schedule_.pace) {
    case Pace::kClock:
      catch_up();
      send_by_clock();
      break;
    case Pace::kResults:
      if (schedule_.bookmarks == Bookmarks::kResume && schedule_.first_times.empty()) {
        send_around_others();
      } else {
        send_history(UnixNanos::max());
      }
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
    feed_.send(std::span<const Quote>{}, to_cursor({}, earlier_, forgotten_, carried_));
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
  if (schedule_.bookmarks != Bookmarks::kResume) return sent;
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
    block_.assign(quotes.begin(), quotes.end());
    std::erase_if(block_, [&](const Quote& quote) { return quote.time < not_before_; });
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
  if (!quotes.empty()) newest_ = std::max(newest_, quotes.back().time);
  if (schedule_.bookmarks != Bookmarks::kNone)
    keeper_.advance(as_written(quotes), source_.symbols());
}

std::span<const Quote> Pacer::as_written(std::span<const Quote> quotes) const {
  const auto written = schedule_.as_written ? schedule_.as_written() : std::span<const Quote>{};
  return written.empty() ? quotes : written.subspan(quotes.data() - block_.data(), quotes.size());
}

std::optional<Bookmark> Pacer::recall() {
  keeper_.open(as_written(block_), source_.symbols(), schedule_.pace != Pace::kArrival);
  const std::string cursor = feed_.stored_cursor();
  schedule_.losses += feed_.stored_losses();
  earlier_ = parse_bookmarks(cursor);
  forgotten_ = parse_forgotten(cursor);
  if (!earlier_.empty()) carried_ = Carried{cursor};
  // A pipe or another program has taken the line further, and has not said with which symbols.
  if (feed_.stored_time() > carried_.newest()) carried_.forget_symbols();
  std::optional<Bookmark> stored = keeper_.pick_from(earlier_);
  const bool seems_new =
      !stored && schedule_.bookmarks == Bookmarks::kResume && schedule_.shift == 0s;
  if (seems_new && schedule_.was_read_otherwise && !earlier_.empty() && earlier_[0].opened_s == 0) {
    feed_.end();
    throw Error(
        "an earlier release may have sent this table, with a column of row numbers or dates as an "
        "instrument. Nothing was sent; --layout wide goes on as it did, and --from-start sends it "
        "all, as another file");
  }
  if (seems_new && forgotten_.may_hold(keeper_.bookmark())) {
    feed_.end();
    throw Error(
        "the line seems to have carried this file, but has had too many others since to know how "
        "much of it is stored. Nothing was sent; --from-start sends it all");
  }
  std::erase_if(earlier_, [](const Bookmark& other) { return other.shift != 0s; });
  for (Bookmark& other : earlier_) {
    // Releases before 0.5 stored no such time, and files mostly come in order.
    if (other.opened_s == 0) other.opened_s = keeper_.bookmark().opened_s;
  }
  const bool is_live = schedule_.pace != Pace::kResults;
  for (; is_live && earlier_.size() > kEarlierWhileLive; earlier_.pop_back()) {
    forgotten_.add(earlier_.back());
  }
  forgotten_.resize(is_live ? kFilterBytesWhileLive : Forgotten::kFilterBytes);
  return stored;
}

std::uint64_t Pacer::resume() {
  const std::optional<Bookmark> stored = recall();
  if (schedule_.bookmarks != Bookmarks::kResume) return 0;
  if (!stored) {
    if (earlier_.empty()) return 0;
    spdlog::info("the line last carried other quotes, so these are sent from the start");
    return 0;
  }
  is_resumed_ = true;
  set_shift(stored->shift);
  const std::vector<Quote> unstored = skip_to(*stored);
  if (schedule_.pace == Pace::kResults) skip_joined();
  if (stop_.stop_requested()) return 0;
  Unstored owed = stored->unstored;
  owed.remove(keeper_.bookmark().quotes, stored->quotes);
  if (stored->losses < schedule_.losses) {
    spdlog::warn("the log has since lost entries; `comove export quotes` shows what is left");
    owed.untraced += keeper_.bookmark().quotes - std::min(keeper_.bookmark().quotes, owed.size());
  }
  refusals_.inherit(owed);
  const std::uint64_t done =
      keeper_.bookmark().quotes - std::min(keeper_.bookmark().quotes, owed.size());
  spdlog::info("resuming after the {} quotes that an earlier run stored; --from-start sends all",
               fmt::group_digits(done));
  ledger_.set_resumed_after(done);
  send_again(unstored);
  return owed.untraced;
}

/// Bookmarks know a source only by its start. A part of an earlier one, several joined, or one that
/// is now read otherwise, shows by lying in the line's past.
void Pacer::refuse_repeats(bool is_backfill) {
  const bool is_checked =
      schedule_.pace == Pace::kResults || (schedule_.pace == Pace::kArrival && !is_resumed_);
  if (!is_checked || !schedule_.may_be_stored || peek().empty()) return;
  const std::span<const Quote> rest = std::span{block_}.subspan(taken_);
  // A snapshot with a row for each venue or side looks like a series.
  const bool may_be_snapshot = schedule_.joins_rows && schedule_.joins_rows();
  if (may_be_snapshot && schedule_.pace == Pace::kArrival) return;
  const bool repeats_end = !is_resumed_ && !may_be_snapshot &&
                           carried_.is_repeated_by(as_written(rest), source_.symbols());
  const bool is_past =
      is_resumed_ ? runs_into_another(rest) : starts_in_the_past(rest, is_backfill);
  if (repeats_end || (is_past && has_carried_symbols(rest, is_backfill))) refuse_as_past();
}

void Pacer::refuse_as_past() {
  const bool has_sent = feed_.end().sent != 0;
  throw Error(
      "the line has carried other files past the time of the {} of these quotes, so they may be "
      "stored already, and would change no past window. Nothing {}was sent; feed only the newer "
      "files or rows, or give --from-start to send it all",
      is_resumed_ || has_sent ? "rest" : "first", has_sent ? "more " : "");
}

/// A new source may start with stragglers, and one of the present with many.
bool Pacer::starts_in_the_past(std::span<const Quote> rest, bool is_backfill) {
  const UnixNanos last = std::ranges::max(rest, {}, &Quote::time).time;
  if (!is_backfill) {
    // The line's own time runs on without quotes, but does not follow one that is far ahead.
    if (last >= std::min(carried_.newest(), feed_.stored_time())) return false;
    return schedule_.pace == Pace::kResults ? schedule_.last_time <= carried_.newest()
                                            : has_series(rest, carried_.newest());
  }
  // The line's own time follows its last run, which may have been an older file's.
  UnixNanos reached = std::max(feed_.stored_time(), carried_.newest());
  // Releases before 0.5 leave only their last file in the cursor.
  if (!earlier_.empty() && carried_.newest() == UnixNanos{}) {
    reached = std::max(reached, schedule_.sealed - 1ns);
  }
  return last <= reached || (rest.front().time < reached && rest[rest.size() / 2].time <= reached);
}

/// A source that was cut off may go on in the past, as far as the start of another.
bool Pacer::runs_into_another(std::span<const Quote> rest) const {
  const UnixNanos last = std::max(rest.back().time, schedule_.last_time);
  return std::ranges::any_of(earlier_, [&](const Bookmark& other) {
    const UnixNanos opened = to_version(other.opened_s);
    return rest.front().time < opened + 1s && opened <= last &&
           other.opened_s != keeper_.bookmark().opened_s;
  });
}

bool Pacer::has_carried_symbols(std::span<const Quote> rest, bool is_backfill) const {
  FirstTimes firsts = schedule_.first_times;
  // Symbols that were only in what was passed over may come again after this block.
  for (const std::string& symbol : source_.symbols()) firsts[symbol] = rest.back().time + 1ns;
  for (const Quote& quote : std::views::reverse(rest)) {
    firsts[source_.symbols()[index(quote.symbol)]] = quote.time;
  }
  // The filter knows no times, and files of the present may take turns with their symbols.
  const auto may_have = [&](const auto& first) { return carried_.may_have(first.first); };
  return schedule_.may_be_stored(firsts).value_or(is_backfill &&
                                                  std::ranges::any_of(firsts, may_have));
}

std::vector<Quote> Pacer::skip_to(const Bookmark& stored) {
  std::vector<Quote> unstored;
  const auto pass = [&](std::uint64_t end) {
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
      take(quotes);
    }
  };
  is_skipping_ = true;
  pass(stored.quotes - 1);
  bool was_torn = false;
  if (stored.open_digest != 0 && !peek().empty()) {
    BookmarkKeeper ahead = keeper_;
    ahead.advance(as_written(peek().first(1)), source_.symbols());
    was_torn = ahead.bookmark().open_digest == stored.open_digest &&
               ahead.bookmark().digest != stored.digest;
  }
  if (!was_torn) pass(stored.quotes);
  is_skipping_ = false;
  if (was_torn) {
    spdlog::warn("the last row that an earlier run stored was not whole, so it is sent again");
  } else {
    require_same(keeper_.bookmark(), stored, "this one");
  }
  return unstored;
}

/// A folder may go on with files that the line has carried one by one.
void Pacer::skip_joined() {
  while (!peek().empty()) {
    BookmarkKeeper part{schedule_.playing};
    part.open(as_written(std::span{block_}.subspan(taken_)), source_.symbols(), true);
    std::vector<Bookmark> others = earlier_;
    const std::optional<Bookmark> stored = part.pick_from(others);
    if (!stored || stored->unstored.size() != 0 || stored->losses < schedule_.losses) return;
    while (part.bookmark().quotes < stored->quotes && !peek().empty()) {
      const std::span<const Quote> quotes = peek();
      const std::size_t size = std::min(stored->quotes - part.bookmark().quotes, quotes.size());
      part.advance(as_written(quotes.first(size)), source_.symbols());
      take(quotes.first(size));
    }
    require_same(part.bookmark(), *stored, "a part of this one");
    // The file may have grown, and its own bookmark would not hear of what this run sends of it.
    earlier_ = std::move(others);
    forgotten_.add(*stored);
  }
}

void Pacer::require_same(const Bookmark& passed, const Bookmark& stored, std::string_view what) {
  if (stop_.stop_requested() || passed.covers_the_same(stored)) return;
  const bool has_sent = feed_.end().sent != 0;
  throw Error(
      "the line has stored {} quotes of a file that began as {} does, but this one does not go on "
      "with the same quotes: it was edited, cut short, read with other flags or given rows out of "
      "time order. Nothing {}was sent; --from-start sends it all, as another file",
      fmt::group_digits(stored.quotes), what, has_sent ? "more " : "");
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
  bookmark.losses = schedule_.losses;
  bookmark.unstored = std::move(unstored);
  if (!schedule_.has_open_row || !schedule_.has_open_row()) bookmark.open_digest = 0;
  return to_cursor(bookmark, earlier_, forgotten_, carried_);
}

void Pacer::store_refusals() {
  const std::uint64_t refused = ledger_.refused();
  if (std::exchange(refusals_stored_, refused) == refused) return;
  feed_.send(std::span<const Quote>{}, cursor(refusals_.unstored()));
}

void Pacer::set_shift(std::chrono::seconds shift) {
  schedule_.shift = shift;
  keeper_.set_shift(shift);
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
  if (schedule_.bookmarks != Bookmarks::kNone && schedule_.shift == 0s) {
    carried_.add(as_written(quotes), source_.symbols(), now() + lead_ + kMostAhead);
  }
  take(quotes);
  hand_over(quotes, numbers, place, due);
  if (schedule_.market) schedule_.market->note_sent(feed_);
}

void Pacer::hand_over(std::span<const Quote> quotes, std::span<const std::uint64_t> numbers,
                      std::uint64_t place, std::optional<UnixNanos> due) {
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
  const std::span<const Quote> next = peek();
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

/// A source that was not read beforehand shows only as it goes that it holds an earlier one.
void Pacer::send_around_others() {
  while (const std::optional<UnixNanos> next = next_time()) {
    const auto opening = keeper_.find_opening(as_written(peek()), source_.symbols(), earlier_);
    if (opening != next) {
      send_before(opening.value_or(UnixNanos::max()), std::nullopt);
      continue;
    }
    const std::uint64_t place = keeper_.bookmark().quotes;
    skip_joined();
    if (keeper_.bookmark().quotes == place && !stop_.stop_requested()) refuse_as_past();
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
