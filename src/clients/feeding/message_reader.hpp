#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/quote_source.hpp"
#include "base/warning_tally.hpp"
#include "feeding/spread_check.hpp"
#include "files/quote_stream.hpp"
#include "files/read_report.hpp"

namespace comove::feeding {

/// Reads messages that each hold whole rows of JSON or CSV, with the checks of a followed file.
/// As a QuoteSource it only tells of its symbols and splits.
class MessageReader : public QuoteSource {
 public:
  MessageReader(std::string name, ReadOptions options)
      : name_(std::move(name)), options_(std::move(options)) {}

  /// Valid until the next call. Throws Error with the offset if the message is bad, unless bad rows
  /// are to be skipped.
  std::span<const Quote> read(std::int64_t offset, std::string_view message);

  /// Takes a message that an earlier run has dealt with, before any that is read().
  void lead_in(std::int64_t offset, std::string_view message);

  /// An earlier run has had quotes. So a first message that lacks a time or a price is passed over,
  /// as that run would have done, and JSON is read by that run's shape().
  void go_on_from(std::optional<JsonShape> shape) {
    trusts_flags_ = true;
    earlier_shape_ = std::move(shape);
  }

  /// The rows of venues or sides since the last call.
  std::vector<JoinedRow> take_joined_rows() { return std::exchange(joined_rows_, {}); }
  /// How many times it has passed over a message, or a part of one.
  std::uint64_t skipped() const { return skipped_.count(); }
  /// Whether one of those, before the first quote, might be a quote under other flags.
  bool may_have_skipped_quote() const { return may_have_skipped_quote_; }

  /// Whether any message has given a quote. The next six need that.
  bool has_quotes() const { return has_quotes_; }
  std::span<const std::string> symbols() const override { return stream_->symbols(); }
  std::span<const ShareSplit> splits() const override { return stream_->splits(); }
  bool joins_rows() const { return stream_->joins_rows(); }
  std::optional<PriceKind> prices() const { return stream_->report().prices; }
  /// Nothing while it is a guess.
  std::optional<JsonShape> shape() const;
  /// Where another reader must start, to read what follows the last message as this one will.
  std::int64_t lead_in_offset() const;
  bool holds_rows() const { return stream_ && stream_->holds_rows(); }
  /// Whether any message has given a quote, or a part of one.
  bool has_rows() const { return stream_ && (stream_->report().quotes != 0 || holds_rows()); }

 private:
  /// So many rows had been joined before the message at that offset.
  struct Mark {
    std::int64_t offset = 0;
    std::uint64_t rows = 0;
  };

  std::span<const Quote> next() override { return {}; }
  std::span<const Quote> parse(std::string_view message);
  /// Call it before each message is parsed.
  void note_offset(std::int64_t offset);
  void start(std::string_view message);
  void restart();
  bool guesses_price() const;
  /// Throws Error if the last message, which gave no quote, would give one by itself.
  void refuse_other_price() const;
  void account_for_rows(std::size_t quotes);
  void note_skipped(std::string_view why);

  std::string name_;
  ReadOptions options_;
  std::optional<QuoteStream> stream_;
  /// The one that is being read, as it came and as lines.
  std::string_view message_;
  std::string text_;
  /// Of the stream's first message, and its last.
  std::int64_t first_offset_ = 0;
  std::int64_t offset_ = 0;
  /// The first is no later than the oldest row that is still in force.
  std::deque<Mark> marks_;
  bool is_json_ = false;
  bool has_quotes_ = false;
  bool may_have_skipped_quote_ = false;
  bool trusts_flags_ = false;
  bool is_lead_in_ = false;
  std::optional<JsonShape> earlier_shape_;
  std::vector<JoinedRow> joined_rows_;
  /// What the stream had counted before this message.
  std::uint64_t lone_sides_ = 0;
  std::uint64_t out_of_range_ = 0;
  std::map<Skip, std::uint64_t> rows_skipped_;
  WarningTally skipped_;
};

}  // namespace comove::feeding
