#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <stop_token>
#include <utility>
#include <vector>

#include "base/quote_source.hpp"
#include "client/feed.hpp"
#include "feeding/bookmark.hpp"
#include "feeding/line_prices.hpp"
#include "feeding/market_start.hpp"
#include "feeding/split_announcer.hpp"
#include "feeding/tally.hpp"
#include "feeding/torn_rows.hpp"
#include "files/read_report.hpp"

namespace comove::feeding {

enum class Pace {
  /// What is past goes at full speed, as history. The rest goes as it falls due on the wall clock,
  /// a millisecond at a time. The load is open-loop: a slow cluster does not slow the schedule, and
  /// shows as latency.
  kClock,
  /// All is history, and goes as fast as the cluster computes a result for every version.
  kResults,
  /// Quotes go as the source gives them, in any order of time. The line is live from the moment
  /// when the source first has to wait for more.
  kArrival,
};

enum class Bookmarks {
  kNone,
  kStore,   ///< Each batch is stored with a Bookmark as its cursor.
  kResume,  ///< That, and a source that starts with the very quotes of the bookmark goes on there.
};

/// Which of a source's quotes are sent, and when.
struct Schedule {
  /// Added to every time. A run that resumes another keeps that one's shift.
  std::chrono::seconds shift{};
  /// For a generated source, whose quotes are left out until it may begin.
  std::optional<MarketStart> market;
  Pace pace = Pace::kClock;
  Bookmarks bookmarks = Bookmarks::kNone;
  /// Anything besides the quotes that must be the same for a run to continue another.
  std::uint64_t playing = 0;
  /// As in QuoteFile. Either may be empty.
  std::function<std::span<const OpenRow>()> open_rows;
  std::function<Duration()> bar_delay;
  /// What the source's reader has found so far. May be empty.
  std::function<const ReadReport&()> report;
  /// Whether the source has held back rows for a later run, once it has ended. May be empty.
  std::function<bool()> is_unfinished;
  /// A quote that is no later than those of the line's other sources is an error.
  bool heeds_floor = false;
  /// Quotes up to this time are left out, and later ones are sent whatever the line's floor.
  std::optional<UnixNanos> after;
  /// Quotes up to the line's floor are left out.
  bool after_stored = false;
  /// The cluster's.
  std::chrono::seconds step{1};
  /// Sees each block that is read, before any shift. May be empty.
  std::function<void(std::span<const Quote>)> on_read;
  /// Sees the quotes of each send, shifted. May be empty.
  std::function<void(std::span<const Quote>)> on_send;
  /// As FeedOptions::twin.
  std::string twin;
  /// A twin's numbers for the block that was just read. If empty, it counts the source's quotes.
  std::function<std::span<const std::uint64_t>()> numbers;
};

/// Handlers that enter a feed's acknowledgements and refusals in `tally`.
FeedClient::Handlers handlers_for(Tally& tally);

/// Sends a source down a feed line.
class Pacer {
 public:
  /// `cluster` is dialled at once. `source` and `tally` must outlive this.
  Pacer(const Cluster& cluster, const std::string& line, QuoteSource& source, Schedule schedule,
        Tally& tally);

  /// Returns when the source has ended or a stop is requested, and all that was sent is settled.
  /// The line has then ended cleanly, unless a later run is to bring the rest of a window.
  /// Throws Error as Feed does, and at the first quote that may be stored already.
  void run(const std::stop_token& stop);

  /// With Pace::kArrival, the source calls this from next() for as long as it has nothing to give.
  /// Returns whether it should go on waiting. With `has_more`, the source is only held up.
  bool keep_waiting(bool has_more);

  /// As ReadOptions::is_passed. `number` is the one that a twin gives the row's first quote.
  bool is_passed(UnixNanos time, std::uint64_t number);

  /// How many quotes this run has left out, but for a twin's whose numbers its line has.
  std::uint64_t newly_left_out() const { return newly_left_out_; }

 private:
  FeedClient::Handlers handlers();
  std::span<const Quote> read();
  /// With `keeps`, the next block is added to the present one.
  void read_block(bool keeps);
  /// The quotes that are next, as the source stamps them. Empty at the end, or after a stop.
  std::span<const Quote> peek();
  /// The same, past any that are left out and up to the next such. Throws Error if the first may
  /// be stored already.
  std::span<const Quote> sendable();
  /// The first of those quotes' time, shifted.
  std::optional<UnixNanos> next_time();
  void number(std::size_t quotes);
  void take(std::span<const Quote> quotes);

  /// Settles where the source starts, and which of its times are sent. Returns how many quotes of
  /// earlier runs are not stored and cannot be sent again.
  std::uint64_t start();
  /// The line's bookmark, with all that it owes.
  std::optional<Bookmark> stored_bookmark();
  void open_keeper(Duration delay);
  /// Whether the source begins as the bookmark's did. If so, the keeper hashes as that did.
  bool opens_as(const Bookmark& stored);
  /// Takes over what an earlier run was told of this source, if it is the aside's.
  bool heed(const Aside& aside);
  void remember_input();
  /// Throws Error if the source may hold the rows that the line has, read as of later times.
  void refuse_if_moved(const Bookmark& stored);
  std::uint64_t resume(const Bookmark& stored, PlacedQuotes unstored);
  /// Passes the quotes that `stored` covers, and returns those of them that are not stored. Returns
  /// nothing if the source has other quotes there.
  std::optional<PlacedQuotes> skip_to(const Bookmark& stored);
  bool was_last_torn(const Bookmark& stored);
  void pass(std::uint64_t end, const Bookmark& stored, PlacedQuotes& unstored, TornRows& torn);
  /// The quotes that are next and have the time of the first, without waiting for any.
  std::span<const Quote> next_ties();
  void start_as_another(const Bookmark& stored);
  void set_limits(UnixNanos floor, UnixNanos after);
  UnixNanos line_floor();
  /// What the line has stored after that bookmark, which is its own.
  wire::Floor::SinceCursor since(const Bookmark& stored);
  [[noreturn]] void refuse_as_past(std::span<const Quote> quotes);
  void send_again(const PlacedQuotes& quotes);
  bool is_cut_off() const;
  /// Throws Error if they have left so many quotes that cannot be sent, or a split.
  void fail_for_earlier_runs(std::uint64_t lost) const;
  bool has_held_back() const;
  /// Whether the log lacks splits of the source for which no earlier run has failed.
  bool has_newly_missed_splits() const;
  /// Earlier runs' too, since a loop over files comes back to each.
  std::vector<std::uint32_t> missed_splits() const;
  /// Ends a run that has not brought the rest of what the line has had.
  void withdraw();
  std::uint64_t excused_late_quotes();
  Duration bar_delay() const { return schedule_.bar_delay ? schedule_.bar_delay() : 0s; }
  /// Throws Error if the source has shown another kind than the line's.
  void join_prices();
  std::string cursor() const;
  void store_left_out();
  void set_shift(std::chrono::seconds shift);

  /// Sends the start of sendable(). `due` is when live quotes should have gone.
  void send(std::span<const Quote> quotes, std::optional<UnixNanos> due);
  void hand_over(std::span<const Quote> quotes, std::span<const std::uint64_t> numbers,
                 std::uint64_t place, std::optional<UnixNanos> due);
  /// Sends some of those that are before `limit`, which the next must be.
  void send_before(UnixNanos limit, std::optional<UnixNanos> due);
  void send_history(UnixNanos limit);
  void catch_up();
  void send_by_clock();
  void send_on_arrival();
  void go_live();

  QuoteSource& source_;
  Schedule schedule_;
  Tally& tally_;
  SplitAnnouncer splits_;
  std::stop_token stop_;
  BookmarkKeeper keeper_;
  /// As in Bookmark.
  UnixNanos floor_ = UnixNanos::min();
  UnixNanos after_ = UnixNanos::min();
  /// The first block is read before it is known to be the bookmark's. Until then, the newest time
  /// that was called passed only because of the bookmark's `after`.
  std::optional<UnixNanos> presumed_passed_ = UnixNanos::min();
  /// While a bookmark is being checked: where in the block to go back to if it is another source's.
  /// The block then grows instead of being replaced.
  std::optional<std::pair<std::size_t, BookmarkKeeper>> way_back_;
  /// As in Bookmark.
  Unstored unstored_;
  /// What the line's cursor held when this run began, whatever its source.
  std::optional<Bookmark> inherited_;
  /// As in Bookmark.
  EarlierInputs inputs_;
  std::optional<LinePrices> prices_;  ///< Once the source has given a quote.
  std::size_t open_rows_ = 0;         ///< How many the keeper has been told of.
  /// Quotes or splits have been left out since the last cursor.
  bool has_left_out_ = false;
  /// What is no later than `after_` may be left out of a source that has gone on otherwise.
  bool may_start_as_another_ = false;
  /// While a bookmark is being checked, a source that runs dry after this many quotes has a row
  /// that is yet to get its line end.
  std::optional<std::uint64_t> open_after_;
  UnixNanos newest_;  ///< Of the quotes taken, before any shift.
  UnixNanos read_at_;
  /// The end of the first window that this run sends, if the line's last run ended in that window
  /// and so closed it, and how many quotes it has sent before that.
  UnixNanos first_close_;
  std::uint64_t before_first_close_ = 0;
  std::uint64_t newly_left_out_ = 0;
  bool has_noted_prices_ = false;
  bool is_resumed_ = false;
  bool has_sites_;
  UnixNanos not_before_ = UnixNanos::min();
  std::vector<Quote> block_;
  std::vector<std::uint64_t> numbers_;  ///< A twin has one for each quote of the block.
  std::uint64_t read_ = 0;
  std::size_t taken_ = 0;
  std::vector<Quote> shifted_;
  std::size_t symbols_named_ = 0;
  bool has_source_ended_ = false;
  bool is_skipping_ = false;
  bool is_live_ = false;
  std::atomic<bool> is_source_dry_ = false;  ///< The feed's thread reads it.
  Feed feed_;
};

}  // namespace comove::feeding
