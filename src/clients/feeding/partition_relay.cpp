#include "feeding/partition_relay.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "feeding/log_prices.hpp"
#include "market/quote_codec.hpp"

namespace comove::feeding {
namespace {

/// How much later than its message a quote may be stamped, by another clock.
constexpr Duration kClockSkew = 1min;

ReadOptions compared_with_log(ReadOptions options, const Cluster& cluster,
                              const std::string& line) {
  compare_with_log(options, cluster, line);
  return options;
}

}  // namespace

void JointTally::add_sent(std::uint64_t quotes, bool is_live) {
  tally_.add_sent(
      quotes, is_live ? std::optional<UnixNanos>{std::chrono::system_clock::now()} : std::nullopt);
}

void JointTally::add_acked(std::uint64_t quotes) {
  const std::lock_guard lock(mutex_);
  tally_.add_acked(acked_ += quotes, std::chrono::system_clock::now());
}

PartitionRelay::PartitionRelay(const Cluster& cluster, const RelayOptions& options,
                               const kafka::Consumer& topic, std::int32_t number, JointRun& joint)
    : options_(options),
      joint_(joint),
      topic_(topic),
      number_(number),
      line_(options.line_of(number)),
      partition_(topic, number, options.skips_lost),
      reader_(partition_.name(), compared_with_log(options.read, cluster, line_)),
      splits_(cluster.for_line(line_), reader_),
      feed_(cluster,
            {.line = line_, .history = true, .linger = 1ms, .any_time = true, .twin = options.twin},
            handlers()) {}

FeedClient::Handlers PartitionRelay::handlers() {
  return {.on_acked =
              [this](std::uint64_t through) {
                const std::lock_guard lock(mutex_);
                joint_.tally.add_acked(through - std::exchange(acked_, through));
              },
          .on_refused =
              [this](const wire::RefusedQuotes& quotes) {
                const std::lock_guard lock(mutex_);
                joint_.tally.add_refused(quotes.last() - quotes.first() + 1 - quotes.stored());
                refused_.push_back(quotes);
              },
          .holds_quotes = [this] { return is_sending_ || !partition_.is_drained(); }};
}

UnixNanos PartitionRelay::open() {
  prices_.emplace(feed_);
  const std::string text{before_prices(feed_.stored_cursor())};
  const auto stored = text.empty() ? TopicCursor{.is_untried = true} : parse_topic_cursor(text);
  if (!stored) {
    throw Error(
        "{}: line {} was fed from something else than Kafka, or by a later release. Give another "
        "--line, and --after with the time up to which the log has the topic's quotes",
        partition_.name(), line_);
  }
  cursor_ = *stored;
  if (!cursor_.is_untried) reader_.go_on_from(cursor_.shape);
  return cursor_.after;
}

void PartitionRelay::start(UnixNanos after) {
  const bool has_cursor = cursor_.read.position.next >= 0;
  after = options_.after.value_or(has_cursor ? cursor_.after : after);
  const bool has_other_after = std::exchange(cursor_.after, after) != after;
  if (has_other_after && cursor_.is_untried) {
    cursor_.settled = cursor_.read = {{topic_.offset_after(number_, after - kClockSkew)}};
  }
  is_cursor_due_ = has_other_after || !has_cursor;
  continues_ = cursor_.through != 0;
  if (continues_) owed_ = from_wire(feed_.first_receipt().owed(), 1);
  if (!owed_.empty() && options_.read.skip_bad_rows) {
    spdlog::warn("{}: skipped the quotes that an earlier run had refused, from offset {} on",
                 partition_.name(), cursor_.settled.position.next);
    owed_.clear();
  }
  if (!owed_.empty()) earlier_end_ = std::exchange(cursor_.read, cursor_.settled);
  if (is_twin()) {
    cursor_.through = owed_.empty() ? feed_.resume() : feed_.stored_number();
  }
  first_offset_ = cursor_.read.position.next;
  place_ = cursor_.read.place;
  lead_in_ = cursor_.read.lead_in;
  partition_.start(cursor_.read.position, lead_in_);
  send();
}

void PartitionRelay::run(const std::stop_token& stop) {
  std::exception_ptr fault;
  // One read follows the stop, so that the cursor passes the markers that have come by then.
  for (bool is_last = false; !is_last && !fault && !refusal_ && !feed_.has_ended();) {
    is_last = stop.stop_requested();
    held_ = quotes_.size();
    try {
      partition_.read(std::bind_front(&PartitionRelay::take, this));
      if (earlier_end_ && partition_.position().next >= earlier_end_->position.next) {
        end_second_reading();
      }
    } catch (const Error&) {
      fault = std::current_exception();
    }
    try {
      if (!wait_for_others(stop)) break;
      if (joint_.spread.must_read_on(number_)) continue;
    } catch (const Error&) {
      fault = std::current_exception();
      break;
    }
    send();
    settle();
    if (partition_.is_drained() && !std::exchange(is_live_, true)) feed_.go_live();
  }
  feed_.flush();
  settle();
  if (reader_.skipped() != 0)
    spdlog::warn("{}: {} skipped in all", partition_.name(), reader_.skipped());
  if (refusal_)
    throw Error("{}; the next run sends them again, or give --skip-bad-rows", *refusal_);
  if (fault) std::rethrow_exception(fault);
}

/// False if the run is stopped first.
bool PartitionRelay::wait_for_others(const std::stop_token& stop) {
  const std::vector<JoinedRow> rows = reader_.take_joined_rows();
  joint_.spread.note(number_, rows, partition_.has_backlog());
  while (!rows.empty() && !joint_.spread.wait_for_others(number_, 100ms)) {
    if (stop.stop_requested()) return false;
    partition_.keep_watch();
  }
  return true;
}

bool PartitionRelay::take(std::int64_t offset, std::string_view value) {
  if (offset < first_offset_) {
    reader_.lead_in(offset, value);
    return true;
  }
  if (earlier_end_ && offset >= earlier_end_->position.next) end_second_reading();
  is_sending_.store(true, std::memory_order_relaxed);
  if (cursor_.read.position.next < 0) cursor_.read.position.next = offset;
  const std::span<const Quote> quotes = reader_.read(offset, value);
  if (!quotes.empty()) prices_->join(reader_.prices());
  if (!quotes.empty() && !std::exchange(has_quotes_, true)) {
    cursor_.is_untried = false;
    cursor_.shape = reader_.shape();
    joint_.has_quotes = true;
  }
  if (is_twin() && !quotes.empty() && (quotes.size() > 1 || reader_.joins_rows())) {
    throw Error("{}, offset {}: with --twin, each message must be one whole quote",
                partition_.name(), offset);
  }
  for (const Quote& quote : quotes) {
    if (quote.time <= cursor_.after) continue;
    place_ = is_twin() ? offset + 1 : place_ + 1;
    if (place_ <= cursor_.through && !is_owed(place_)) continue;
    quotes_.push_back(quote);
    origins_.push_back({place_, offset});
  }
  holds_rows_ = reader_.holds_rows();
  if (!quotes.empty()) lead_in_ = std::max(lead_in_, reader_.lead_in_offset());
  return quotes_.size() - held_ < kMaxBatchQuotes / 2;
}

bool PartitionRelay::is_owed(std::uint64_t place) const {
  const auto range = std::ranges::lower_bound(owed_, place, {}, &NumberRange::last);
  return range != owed_.end() && range->first <= place;
}

/// The places mean the same quotes only if the messages give as many as they did.
void PartitionRelay::end_second_reading() {
  if (!is_twin() && place_ != earlier_end_->place) {
    throw Error(
        "{}: some quotes of offsets {} to {} were refused, and those messages now give other "
        "quotes; give the flags of the earlier run, or --skip-bad-rows to go on without them",
        partition_.name(), first_offset_, earlier_end_->position.next - 1);
  }
  earlier_end_.reset();
}

/// Until a message has given a quote the flags may be wrong, so the cursor passes none that was
/// skipped. Another partition's quote will do, for one that has nothing but heartbeats.
bool PartitionRelay::may_move() const {
  if (holds_rows_) return false;
  if (reader_.has_quotes()) return true;
  return joint_.has_quotes && partition_.is_drained() && !reader_.has_rows() &&
         !reader_.may_have_skipped_quote();
}

void PartitionRelay::send() {
  // The first fetch shows where an empty partition stands.
  if (cursor_.read.position.next < 0) cursor_.read.position.next = partition_.position().next;
  if (earlier_end_ || cursor_.read.position.next < 0) return;
  const Point read = may_move() ? Point{partition_.position(), place_, lead_in_} : cursor_.read;
  if (!quotes_.empty()) {
    splits_.announce_before(quotes_, 0s);
    const std::span<const std::string> symbols = reader_.symbols();
    for (; symbols_ < symbols.size(); ++symbols_) feed_.symbol(symbols[symbols_]);
    sent_.push_back({sent_count_ + 1, cursor_.read, origins_});
    sent_count_ += quotes_.size();
    joint_.tally.add_sent(quotes_.size(), is_live_);
  }
  std::size_t begin = 0;
  for (std::size_t end = 1; end < quotes_.size(); ++end) {
    const bool follows = is_twin() || origins_[end].place == origins_[end - 1].place + 1;
    if (follows && end - begin < kMaxBatchQuotes) continue;
    send_part(std::exchange(begin, end), end, cursor_.read);
  }
  if (std::exchange(is_cursor_due_, false) || !quotes_.empty() || read != cursor_.read)
    send_part(begin, quotes_.size(), read);
  quotes_.clear();
  origins_.clear();
  is_sending_ = holds_rows_;
}

void PartitionRelay::send_part(std::size_t begin, std::size_t end, const Point& read) {
  const auto origins = std::span{origins_}.subspan(begin, end - begin);
  std::vector<std::uint64_t> numbers;
  if (is_twin()) std::ranges::transform(origins, std::back_inserter(numbers), &Origin::place);
  cursor_.read = read;
  cursor_.settled = sent_.empty() ? read : sent_.front().from;
  if (!origins.empty()) cursor_.through = std::max(cursor_.through, origins.back().place);
  const Placing placing{.first = origins.empty() ? 0 : origins.front().place,
                        .through = cursor_.through,
                        .continues = continues_};
  // A cursor with no placing has the log forget what is owed.
  feed_.send_numbered(std::span{quotes_}.subspan(begin, end - begin), numbers,
                      to_string(cursor_) + prices_note(prices_->kind()),
                      options_.read.skip_bad_rows ? std::nullopt : std::optional{placing});
}

/// Tells of what was refused, and forgets what is stored.
void PartitionRelay::settle() {
  const std::lock_guard lock(mutex_);
  for (const wire::RefusedQuotes& quotes : std::exchange(refused_, {})) {
    const std::string text =
        fmt::format("{}: the cluster has refused quotes of offsets {} to {}: {}", partition_.name(),
                    offset_of(quotes.first()), offset_of(quotes.last()), quotes.reason());
    if (!options_.read.skip_bad_rows && !refusal_) {
      refusal_ = text;
    } else if (refusals_.add()) {
      spdlog::warn("{}", text);
    }
  }
  while (!refusal_ && !sent_.empty() &&
         sent_.front().first + sent_.front().origins.size() <= acked_ + 1) {
    sent_.pop_front();
  }
}

std::int64_t PartitionRelay::offset_of(std::uint64_t number) const {
  const auto after = std::ranges::upper_bound(sent_, number, {}, &Sent::first);
  if (after == sent_.begin()) return first_offset_;
  const Sent& sent = *std::prev(after);
  return sent.origins[std::min(number - sent.first, sent.origins.size() - 1)].offset;
}

}  // namespace comove::feeding
