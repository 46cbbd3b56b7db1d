#include "feeding/pacer.hpp"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <thread>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "files/read/time_text.hpp"
#include "market/number_ranges.hpp"
#include "market/prices.hpp"

namespace comove::feeding {
namespace {

/// The most quotes in one send, and so under one bookmark.
constexpr std::size_t kSendQuotes = 8192;
/// A followed source that has been quiet for a step and this long is not in the middle of a window.
constexpr Duration kAtRest = 5s;

UnixNanos now() { return std::chrono::system_clock::now(); }

/// As --after takes it.
std::string to_text(UnixNanos time) {
  return absl::FormatTime("%Y-%m-%d%ET%H:%M:%E*SZ", absl::FromUnixNanos(count(time)),
                          absl::UTCTimeZone());
}

}  // namespace

FeedClient::Handlers handlers_for(Tally& tally) {
  return {.on_acked = [&tally](std::uint64_t through) { tally.add_acked(through, now()); },
          .on_refused =
              [&tally](const wire::RefusedQuotes& quotes) {
                if (tally.refused() == 0) {
                  spdlog::warn("quotes are being refused: {}", quotes.reason());
                }
                tally.add_refused(quotes.last() - quotes.first() + 1 - quotes.stored());
              }};
}

Pacer::Pacer(const Cluster& cluster, const std::string& line, QuoteSource& source,
             Schedule schedule, Tally& tally)
    : source_(source),
      schedule_(std::move(schedule)),
      tally_(tally),
      splits_(cluster.for_line(line), source),
      keeper_(schedule_.playing),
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
  FeedClient::Handlers handlers = handlers_for(tally_);
  handlers.holds_quotes = [this] { return !is_source_dry_; };
  return handlers;
}

void Pacer::run(const std::stop_token& stop) {
  stop_ = stop;
  if (schedule_.market) not_before_ = schedule_.market->earliest(feed_);
  const bool has_bookmarks = !peek().empty() && schedule_.bookmarks != Bookmarks::kNone;
  const std::uint64_t lost = block_.empty() ? 0 : start();
  if (std::exchange(presumed_passed_, std::nullopt) > after_) {
    withdraw();
    throw Error("nothing was sent, since some rows are in an hour that comes twice, {}",
                kUnclearHour);
  }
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
  // A source that is played as if it were now has no sequel.
  if (has_source_ended_ && !has_held_back() && schedule_.pace != Pace::kClock) {
    splits_.announce_rest(schedule_.shift);
  }
  const bool has_begun = is_resumed_ || feed_.totals().sent != 0;
  has_left_out_ |= has_newly_missed_splits();
  if (!is_cut_off()) store_left_out();
  feed_.flush();
  if (is_cut_off() || (has_begun && has_held_back())) {
    spdlog::info(
        "the line is left open for the rest: run this again, or end it with `comove retire`");
    return fail_for_earlier_runs(lost);
  }
  if (!has_begun) {
    withdraw();
    return fail_for_earlier_runs(lost);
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
  fail_for_earlier_runs(lost);
}

void Pacer::fail_for_earlier_runs(std::uint64_t lost) const {
  if (lost != 0) {
    throw Error(
        "{} quotes that an earlier run sent may not be stored, and cannot be sent again by "
        "themselves",
        fmt::group_digits(lost));
  }
  if (has_newly_missed_splits()) {
    throw Error(
        "the quotes are stored, but a split came too late, and counts as a move in every window "
        "that holds it. Later runs only warn of it");
  }
}

bool Pacer::has_held_back() const {
  return has_source_ended_ && schedule_.is_unfinished && schedule_.is_unfinished();
}

bool Pacer::has_newly_missed_splits() const {
  return std::ranges::any_of(splits_.missed(), [&](std::uint32_t hash) {
    return !inherited_ || std::ranges::count(inherited_->missed_splits, hash) == 0;
  });
}

std::vector<std::uint32_t> Pacer::missed_splits() const {
  std::vector<std::uint32_t> all{splits_.missed().begin(), splits_.missed().end()};
  if (!inherited_) return all;
  for (const std::uint32_t hash : inherited_->missed_splits) {
    if (all.size() < Bookmark::kMaxMissedSplits && std::ranges::count(all, hash) == 0) {
      all.push_back(hash);
    }
  }
  return all;
}

/// A line that goes on may be correcting what it sent, or completing its last window.
std::uint64_t Pacer::excused_late_quotes() {
  if (before_prices(feed_.stored_cursor()).empty()) return 0;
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

void Pacer::withdraw() {
  if (feed_.flush().sent == 0 && !feed_.stored_floor().is_left_open()) feed_.end();
}

bool Pacer::keep_waiting(bool has_more) {
  // A source that runs dry before the bookmark is not the one that was sent, unless a twin sent it
  // from a copy that has grown sooner.
  if (is_skipping_) {
    return (has_more || !schedule_.twin.empty() || open_after_ == keeper_.bookmark().quotes) &&
           !stop_.stop_requested() && !feed_.has_ended();
  }
  if (!is_live_) go_live();
  store_left_out();
  is_source_dry_ = !has_more;
  return !stop_.stop_requested() && !feed_.has_ended();
}

bool Pacer::is_passed(UnixNanos time, std::uint64_t number) {
  // A twin's floor is that from before its name.
  if (!schedule_.twin.empty() && number <= feed_.stored_number()) return true;
  if (schedule_.after) return time <= *schedule_.after;
  if (!schedule_.heeds_floor) return false;
  if (time <= after_ || count(time) <= feed_.stored_floor().time_ns()) return true;
  if (!presumed_passed_ || schedule_.bookmarks != Bookmarks::kResume) return false;
  const std::optional<Bookmark> stored = parse_bookmark(feed_.stored_cursor());
  if (!stored || time > stored->after) return false;
  presumed_passed_ = std::max(*presumed_passed_, time);
  return true;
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
  throw;
}

void Pacer::read_block(bool keeps) {
  const std::span<const Quote> quotes = read();
  has_source_ended_ = quotes.empty();
  if (!keeps) {
    block_.clear();
    taken_ = 0;
  }
  const std::ptrdiff_t kept = std::ssize(block_);
  block_.insert(block_.end(), quotes.begin(), quotes.end());
  const auto is_early = [&](const Quote& quote) { return quote.time < not_before_; };
  block_.erase(std::remove_if(block_.begin() + kept, block_.end(), is_early), block_.end());
  if (!schedule_.twin.empty()) number(quotes.size());
  if (schedule_.on_read) schedule_.on_read(std::span{block_}.subspan(kept));
  for (const std::string& name : source_.symbols().subspan(symbols_named_)) {
    invariant(index(feed_.symbol(name)) == symbols_named_++, "a source's symbols are distinct");
  }
}

std::span<const Quote> Pacer::peek() {
  // What has been read from a pipe cannot be read again.
  const bool has_rest = schedule_.pace == Pace::kArrival && taken_ < block_.size();
  if (stop_.stop_requested() && !has_rest) return {};
  while (taken_ == block_.size() && !has_source_ended_) read_block(way_back_.has_value());
  return std::span{block_}.subspan(taken_, std::min(kSendQuotes, block_.size() - taken_));
}

std::span<const Quote> Pacer::next_ties() {
  if (schedule_.pace != Pace::kArrival) {
    peek();
    while (taken_ < block_.size() && block_.back().time == block_[taken_].time &&
           !has_source_ended_) {
      read_block(true);
    }
  }
  const std::span<const Quote> rest = std::span{block_}.subspan(taken_);
  const auto is_tie = [&](const Quote& quote) { return quote.time == rest.front().time; };
  return {rest.begin(), std::ranges::find_if_not(rest, is_tie)};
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
    if (schedule_.pace == Pace::kArrival && tally_.left_out() == 0) {
      spdlog::warn("leaving out the quotes up to {}; --from-start sends all", to_text(after_));
    }
    tally_.add_left_out(quotes.size());
    has_left_out_ = true;
    const std::uint64_t whole_through = feed_.first_receipt().whole_through();
    for (std::size_t i = taken_; i < taken_ + quotes.size(); ++i) {
      if (numbers_.empty() || numbers_[i] > whole_through) ++newly_left_out_;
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
  if (schedule_.bookmarks == Bookmarks::kNone) return;
  if (schedule_.open_rows) {
    for (const OpenRow& row : schedule_.open_rows().subspan(open_rows_)) {
      keeper_.expect_open(row.symbol, row.time + bar_delay());
      ++open_rows_;
    }
  }
  keeper_.advance(quotes, source_.symbols());
}

std::uint64_t Pacer::start() {
  if (schedule_.bookmarks != Bookmarks::kNone) {
    if (!feed_.first_receipt().has_owed()) {
      withdraw();
      throw Error(
          "the gateways are of an earlier release, and keep no track of the quotes that "
          "they refuse; upgrade them first. Nothing was sent");
    }
    open_keeper(bar_delay());
    inherited_ = parse_bookmark(feed_.stored_cursor());
    remember_input();
  }
  prices_.emplace(feed_);
  try {
    join_prices();
  } catch (const Error&) {
    withdraw();
    throw;
  }
  if (schedule_.after) {
    set_limits(UnixNanos::min(), *schedule_.after);
  } else if (schedule_.heeds_floor || schedule_.after_stored) {
    set_limits(line_floor(), UnixNanos::min());
  }
  if (schedule_.bookmarks != Bookmarks::kResume) return 0;
  const std::optional<Bookmark> stored = stored_bookmark();
  if (!stored) return 0;
  may_start_as_another_ = schedule_.after_stored;
  const bool is_told =
      schedule_.after || (stored->aside && !schedule_.after_stored && heed(*stored->aside));
  if (!is_told && !opens_as(*stored)) refuse_if_moved(*stored);
  // Another time than that of the last run is a new instruction.
  if (!opens_as(*stored) || schedule_.after.value_or(stored->after) != stored->after) {
    if (const std::uint64_t owed = stored->unstored.size(); owed != 0) {
      spdlog::warn("{} quotes of the line's last input are not stored, and this run leaves them so",
                   fmt::group_digits(owed));
    }
    return 0;
  }
  // A twin whose copy differs from what its own run has stored has no way to go on.
  may_start_as_another_ &= feed_.stored_number() == 0;
  std::optional<PlacedQuotes> unstored = skip_to(*stored);
  if (unstored) return resume(*stored, std::move(*unstored));
  start_as_another(*stored);
  return 0;
}

std::optional<Bookmark> Pacer::stored_bookmark() {
  std::optional<Bookmark> stored = parse_bookmark(feed_.stored_cursor(), has_sites_);
  if (!stored) return stored;
  const std::uint64_t counted = stored->unstored.size();
  for (const auto [first, last] : from_wire(feed_.first_receipt().owed(), 1)) {
    stored->unstored.add(first - 1, std::min(last, stored->quotes));
  }
  if (!stored->delay) {  // The log has traced what release 0.6.0 only counted.
    std::uint64_t& untraced = stored->unstored.untraced;
    untraced -= std::min(untraced, stored->unstored.size() - counted);
  }
  return stored;
}

void Pacer::open_keeper(Duration delay) {
  keeper_.open(block_, source_.symbols(), schedule_.pace != Pace::kArrival, bar_delay(), delay);
}

bool Pacer::opens_as(const Bookmark& stored) {
  for (const Duration delay : {stored.delay.value_or(bar_delay()), stored.delay.value_or(0s)}) {
    open_keeper(delay);
    if (keeper_.opens_as(stored)) return true;
  }
  open_keeper(bar_delay());
  return false;
}

bool Pacer::heed(const Aside& aside) {
  open_keeper(aside.delay);
  if (keeper_.bookmark().opening != aside.opening || schedule_.pace == Pace::kClock) return false;
  const bool has_others = feed_.stored_floor().since_cursor() != wire::Floor::NOTHING;
  set_limits(has_others ? line_floor() : aside.floor, aside.after);
  may_start_as_another_ = true;
  return true;
}

void Pacer::remember_input() {
  // Each batch has them, and those of a followed file are small.
  constexpr std::size_t kMostKept = 31;
  const auto row = schedule_.report ? schedule_.report().first_row : std::nullopt;
  if (!row || schedule_.pace == Pace::kClock) return;
  if (inherited_) inputs_ = inherited_->inputs;
  inputs_.add(*row, block_, source_.symbols(), schedule_.pace == Pace::kArrival ? 1 : kMostKept);
}

void Pacer::refuse_if_moved(const Bookmark& stored) {
  const UnixNanos floor = line_floor();
  const auto own = schedule_.report ? schedule_.report().first_row : std::nullopt;
  if (!own || floor == UnixNanos::min()) return;
  Duration moved = stored.inputs.moved_by(*own, block_, source_.symbols())
                       .value_or(stored.moved_by(*own, source_.symbols()));
  if (!stored.first_row) {
    // Release 0.8.0 was not given the zone, or it applied that to Spark's times, which need none.
    const Duration shift = own->clock == FirstRow::kOwnZone ? own->offset : -own->offset;
    open_keeper(stored.delay.value_or(0s) - shift);
    if (keeper_.opens_as(stored)) moved = shift;
  }
  if (moved <= 0s || block_.front().time - moved > floor) return;
  withdraw();
  throw Error(
      "the line has quotes up to {}, whose times were read with other flags, such as --zone or "
      "--date, or by an earlier release. "
      "As read now they would reach {}, so this input's rows may be stored already. Nothing was "
      "sent; --after {} sends what is newer, and --from-start sends all",
      to_text(floor), to_text(floor + moved), to_text(floor + moved));
}

/// A source that is played as if it were now has no times of its own to compare. Bars may be stored
/// at their start, from a file that had too few to show their length, unless the line's newest
/// quotes are bars that were moved as these are.
UnixNanos Pacer::line_floor() {
  if (schedule_.pace == Pace::kClock) return UnixNanos::min();
  const std::int64_t floor_ns = feed_.stored_floor().time_ns();
  if (floor_ns == 0) return UnixNanos::min();
  const bool is_bars_end = inherited_ && inherited_->delay == bar_delay() && bar_delay() != 0s &&
                           inherited_->left_out < inherited_->quotes &&
                           since(*inherited_) == wire::Floor::NOTHING;
  return is_bars_end ? std::max(to_time(floor_ns), inherited_->floor)
                     : to_time(floor_ns) + bar_delay();
}

wire::Floor::SinceCursor Pacer::since(const Bookmark& stored) {
  const wire::Floor::SinceCursor own = feed_.stored_floor().since_cursor();
  return own == wire::Floor::NOTHING && stored.aside ? stored.aside->since_bookmark : own;
}

void Pacer::set_limits(UnixNanos floor, UnixNanos after) {
  floor_ = floor;
  after_ = schedule_.after_stored ? std::max(floor, after) : after;
}

std::uint64_t Pacer::resume(const Bookmark& stored, PlacedQuotes unstored) {
  way_back_.reset();
  is_resumed_ = true;
  set_shift(stored.shift);
  const bool has_others =
      since(stored) == wire::Floor::QUOTES ||
      (since(stored) == wire::Floor::UNKNOWN && line_floor() > newest_ + bar_delay());
  set_limits(has_others ? line_floor() : stored.floor, stored.after);
  tally_.add_left_out(stored.left_out);

  // Another source may have brought what was refused of this one.
  std::erase_if(unstored, [&](const auto& owed) { return owed.second.time <= stored.after; });
  tally_.add_left_out(
      std::erase_if(unstored, [&](const auto& owed) { return owed.second.time <= after_; }));
  std::vector<Quote> past;
  for (const auto& [place, quote] : unstored) {
    if (quote.time <= floor_) past.push_back(quote);
  }
  if (!past.empty()) refuse_as_past(past);

  // Each cursor lists those that are yet to be sent, unless the log does.
  for (const auto& [place, quote] : unstored) unstored_.add(place, place + 1);
  for (const auto [first, last] : from_wire(feed_.first_receipt().owed(), 1)) {
    if (stored.delay) unstored_.remove(first - 1, last);
  }
  unstored_.untraced = stored.unstored.untraced;

  const std::uint64_t passed = keeper_.bookmark().quotes;
  const std::uint64_t done =
      passed - std::min(passed, unstored.size() + unstored_.untraced + tally_.left_out());
  spdlog::info("resuming after the {} quotes that an earlier run stored; --from-start sends all",
               fmt::group_digits(done));
  if (keeper_.bookmark().delay != bar_delay()) {
    spdlog::warn(
        "an earlier run took these bars to have another length, and its quotes keep the times that "
        "it gave them; --bar-seconds states the length");
  }
  tally_.set_resumed_after(done);
  send_again(unstored);
  return unstored_.untraced;
}

std::optional<PlacedQuotes> Pacer::skip_to(const Bookmark& stored) {
  PlacedQuotes unstored;
  TornRows torn{stored};
  if (stored.open_digest != 0 || !stored.open.empty()) open_after_ = stored.quotes - 1;
  is_skipping_ = true;
  pass(stored.quotes - 1, stored, unstored, torn);
  const bool stops_short = was_last_torn(stored);
  if (!stops_short) pass(stored.quotes, stored, unstored, torn);
  is_skipping_ = false;
  if (!stops_short) {
    if (keeper_.bookmark().covers_the_same(stored)) return unstored;
    if (stored.open.empty()) return std::nullopt;
    // A whole row may only have been pushed back, by one that another file has gained.
    for (const Quote& quote : next_ties()) {
      torn.see(keeper_.describe(quote, stored.quotes, source_.symbols()), quote);
    }
    std::optional<PlacedQuotes> whole = torn.completions(keeper_.bookmark());
    if (!whole) return std::nullopt;
    unstored.merge(*whole);
  }
  spdlog::warn("a last row that an earlier run stored was not whole, so it is sent again");
  return unstored;
}

void Pacer::pass(std::uint64_t end, const Bookmark& stored, PlacedQuotes& unstored,
                 TornRows& torn) {
  auto owed = stored.unstored.places.begin();
  while (keeper_.bookmark().quotes < end) {
    std::span<const Quote> quotes = peek();
    if (quotes.empty()) break;
    std::uint64_t place = keeper_.bookmark().quotes;
    quotes = quotes.first(std::min<std::uint64_t>(end - place, quotes.size()));
    for (const Quote& quote : quotes) {
      while (owed != stored.unstored.places.end() && owed->second <= place) ++owed;
      if (owed != stored.unstored.places.end() && owed->first <= place) {
        unstored.emplace_hint(unstored.end(), place, quote);
      }
      if (torn.concerns(keeper_.hashed_time(quote))) {
        torn.see(keeper_.describe(quote, place, source_.symbols()), quote);
      }
      ++place;
    }
    const UnixNanos newest = std::ranges::max(quotes, {}, &Quote::time).time;
    if (may_start_as_another_ && !way_back_ && newest > after_) way_back_.emplace(taken_, keeper_);
    newest_ = std::max(newest_, newest);
    take(quotes);
  }
}

/// The source began as the bookmark's did, and has gone on otherwise.
void Pacer::start_as_another(const Bookmark& stored) {
  if (stop_.stop_requested() && peek().empty()) return;
  if (has_held_back() && keeper_.bookmark().quotes < stored.quotes) return;
  const bool can_go_on =
      may_start_as_another_ && (schedule_.pace != Pace::kArrival || !has_source_ended_);
  if (!can_go_on) {
    const UnixNanos floor = line_floor();
    const bool has_floor = floor != UnixNanos::min() && feed_.stored_number() == 0;
    withdraw();
    throw Error(
        "the line has had {} quotes of a file that began as this one does, but this one does not "
        "go on with the same quotes: it was edited, cut short, read with other flags or given rows "
        "out of time order. Nothing was sent; {}--from-start sends it all, as another file",
        fmt::group_digits(stored.quotes),
        has_floor ? fmt::format("--after {} sends only what is newer, and ", to_text(floor)) : "");
  }
  if (way_back_) std::tie(taken_, keeper_) = *std::exchange(way_back_, std::nullopt);
  open_rows_ = 0;
  tally_.add_left_out(keeper_.bookmark().quotes);
  has_left_out_ = keeper_.bookmark().quotes != 0;
}

/// `quotes` start with one that is no later than the floor.
void Pacer::refuse_as_past(std::span<const Quote> quotes) {
  withdraw();
  const bool has_sent = feed_.totals().sent != 0;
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

void Pacer::send_again(const PlacedQuotes& quotes) {
  std::vector<Quote> stretch;
  std::vector<std::uint64_t> numbers;
  for (auto next = quotes.begin(); next != quotes.end() && !stop_.stop_requested();) {
    const std::uint64_t first = next->first;
    stretch.clear();
    numbers.clear();
    do {
      stretch.push_back(next->second);
      if (!schedule_.twin.empty()) numbers.push_back(next->first + 1);
      ++next;
    } while (next != quotes.end() && next->first == first + stretch.size() &&
             stretch.size() < kSendQuotes);
    unstored_.remove(first, first + stretch.size());
    hand_over(stretch, numbers, first, std::nullopt);
  }
}

void Pacer::join_prices() {
  if (prices_ && schedule_.report) prices_->join(schedule_.report().prices);
}

std::string Pacer::cursor() const {
  Bookmark bookmark = keeper_.bookmark();
  bookmark.shift = schedule_.shift;
  bookmark.floor = floor_;
  bookmark.after = after_;
  bookmark.left_out = tally_.left_out();
  bookmark.unstored = unstored_;
  bookmark.missed_splits = missed_splits();
  bookmark.prices = prices_ ? prices_->kind() : std::nullopt;
  if (schedule_.report) bookmark.first_row = schedule_.report().first_row;
  bookmark.inputs = inputs_;
  return to_cursor(bookmark);
}

/// So that --after holds for later runs. A file of which nothing is sent leaves another's bookmark
/// in place, since a loop over files may be on its way back to that one.
void Pacer::store_left_out() {
  if (!std::exchange(has_left_out_, false) || schedule_.bookmarks == Bookmarks::kNone) return;
  const Bookmark& own = keeper_.bookmark();
  const std::optional<Bookmark> stored = parse_bookmark(feed_.stored_cursor());
  if (!stored || is_resumed_ || feed_.totals().sent != 0 || schedule_.pace == Pace::kArrival ||
      (schedule_.after && keeper_.opens_as(*stored))) {
    return feed_.send_numbered({}, {}, cursor(), Placing{0, own.quotes, is_resumed_});
  }
  Aside aside{own.opening, own.delay.value_or(0s), floor_, after_,
              feed_.stored_floor().since_cursor()};
  if (aside.since_bookmark == wire::Floor::NOTHING && stored->aside) {
    aside.since_bookmark = stored->aside->since_bookmark;
  }
  feed_.send_numbered({}, {},
                      with_aside(with_missed(feed_.stored_cursor(), missed_splits()), aside),
                      Placing{0, stored->quotes, true});
}

void Pacer::set_shift(std::chrono::seconds shift) {
  schedule_.shift = shift;
  tally_.set_shift(shift);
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
  // A stream may show its kind at any row.
  join_prices();
  if (schedule_.bookmarks == Bookmarks::kNone && prices_ && prices_->kind() &&
      !std::exchange(has_noted_prices_, true) && feed_.stored_cursor().empty()) {
    feed_.send(std::span<const Quote>{}, prices_note(prices_->kind()));
  }
  splits_.announce_before(quotes, schedule_.shift);
  shifted_.assign(quotes.begin(), quotes.end());
  for (Quote& quote : shifted_) quote.time += schedule_.shift;
  if (schedule_.on_send) schedule_.on_send(shifted_);
  tally_.add_sent(quotes.size(), due);
  if (schedule_.bookmarks == Bookmarks::kNone) return feed_.send_numbered(shifted_, numbers);
  has_left_out_ = false;
  feed_.send_numbered(shifted_, numbers, cursor(),
                      Placing{place + 1, keeper_.bookmark().quotes, is_resumed_});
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
    const UnixNanos limit = feed_.now();
    send_history(limit);
    feed_.flush();
    if (feed_.now() - limit < kCaughtUp) break;
  }
  send_history(feed_.now());
}

void Pacer::send_by_clock() {
  constexpr Duration kLongestSleep = 50ms;
  for (auto next = next_time(); next; next = next_time()) {
    // Heartbeats come from the feed's thread, and must not overtake this one if it is held up.
    feed_.expect(*next);
    if (!is_live_) go_live();
    const UnixNanos limit = std::chrono::floor<std::chrono::milliseconds>(*next) + 1ms;
    if (const Duration wait = limit - feed_.now(); wait > 0ns) {
      std::this_thread::sleep_for(std::min(wait, kLongestSleep));
    }
    const UnixNanos time = feed_.now();
    if (limit > time) continue;
    send_before(limit, now() - (time - *next));  // The tally goes by this machine's clock.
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
