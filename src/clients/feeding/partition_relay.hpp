#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/warning_tally.hpp"
#include "client/feed.hpp"
#include "feeding/line_prices.hpp"
#include "feeding/message_reader.hpp"
#include "feeding/split_announcer.hpp"
#include "feeding/spread_check.hpp"
#include "feeding/topic_cursor.hpp"
#include "feeding/topic_relay.hpp"
#include "market/number_ranges.hpp"

namespace comove::feeding {

/// Counts the quotes of many lines as if they were one's.
class JointTally {
 public:
  explicit JointTally(Tally& tally) : tally_(tally) {}

  void add_sent(std::uint64_t quotes, bool is_live);
  void add_acked(std::uint64_t quotes);
  void add_refused(std::uint64_t quotes) { tally_.add_refused(quotes); }

 private:
  Tally& tally_;
  std::mutex mutex_;
  std::uint64_t acked_ = 0;
};

/// What the partitions of one run share.
struct JointRun {
  JointTally tally;
  SpreadCheck spread;
  /// Some message has given a quote, so the flags are right.
  std::atomic<bool> has_quotes = false;
};

/// Stores each message of one partition once, on a line of its own.
///
/// The log notes the places of the quotes that it refuses. A refusal ends the run, and the next one
/// goes back to the cursor's settled point, and sends those quotes again.
class PartitionRelay {
 public:
  /// All of these outlive it.
  PartitionRelay(const Cluster& cluster, const RelayOptions& options, const kafka::Consumer& topic,
                 std::int32_t number, JointRun& joint);

  /// Waits until the line is open, and returns the RelayOptions::after of its earlier runs.
  UnixNanos open();
  /// `after` is for a line that has no cursor, unless the options say otherwise.
  void start(UnixNanos after);
  void run(const std::stop_token& stop);

 private:
  using Point = TopicCursor::Point;
  /// A quote's place in the line, and the offset of the message that gave it.
  struct Origin {
    std::uint64_t place = 0;
    std::int64_t offset = 0;
  };
  /// Quotes that were sent together, and are not known to be stored.
  struct Sent {
    std::uint64_t first = 0;  ///< As the feed counts them.
    Point from;
    std::vector<Origin> origins;
  };

  bool is_twin() const { return !options_.twin.empty(); }
  FeedClient::Handlers handlers();
  bool take(std::int64_t offset, std::string_view value);
  bool is_owed(std::uint64_t place) const;
  void end_second_reading();
  bool wait_for_others(const std::stop_token& stop);
  bool may_move() const;
  void send();
  void send_part(std::size_t begin, std::size_t end, const Point& read);
  void settle();
  std::int64_t offset_of(std::uint64_t number) const;

  const RelayOptions& options_;
  JointRun& joint_;
  const kafka::Consumer& topic_;
  const std::int32_t number_;
  const std::string line_;
  kafka::Partition partition_;
  MessageReader reader_;
  SplitAnnouncer splits_;

  TopicCursor cursor_;
  /// It is to be sent, though it may not have moved.
  bool is_cursor_due_ = false;
  bool has_quotes_ = false;
  std::optional<LinePrices> prices_;
  /// Until the messages that earlier runs have sent are read again: where those ended.
  std::optional<Point> earlier_end_;
  bool continues_ = false;
  std::vector<NumberRange> owed_;
  /// Messages before this are only read to prepare the reader.
  std::int64_t first_offset_ = 0;
  std::uint64_t place_ = 0;
  std::int64_t lead_in_ = -1;
  bool holds_rows_ = false;
  bool is_live_ = false;
  std::size_t symbols_ = 0;

  std::vector<Quote> quotes_;  ///< Those that are yet to be sent.
  std::size_t held_ = 0;       ///< So many of them are from earlier reads.
  std::vector<Origin> origins_;
  std::uint64_t sent_count_ = 0;
  std::deque<Sent> sent_;
  WarningTally refusals_;
  std::optional<std::string> refusal_;

  /// The feed's own thread uses the rest.
  std::atomic<bool> is_sending_ = false;
  std::mutex mutex_;
  std::uint64_t acked_ = 0;
  std::vector<wire::RefusedQuotes> refused_;
  Feed feed_;
};

}  // namespace comove::feeding
