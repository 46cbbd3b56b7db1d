#include "kafka/partition.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <utility>

#include "base/error.hpp"

namespace comove::kafka {
namespace {

constexpr Duration kPatience = 30s;
constexpr Duration kLongestWait = 100ms;
/// A broker's word that it has no more holds this long, and is asked for again halfway.
constexpr Duration kDrainedFor = 1s;
/// A wait this long is a pause, although the broker has not said that it has no more.
constexpr Duration kStall = 1s;
constexpr int kMostAtOnce = 2048;

std::string_view value_of(const rd_kafka_message_t& message) {
  return {static_cast<const char*>(message.payload), message.len};
}

/// Heartbeats may all be alike but for their stamps.
std::uint32_t checksum_of(const rd_kafka_message_t& message) {
  const std::int64_t stamp_ms = rd_kafka_message_timestamp(&message, nullptr);
  boost::crc_32_type crc;
  crc.process_bytes(&stamp_ms, sizeof stamp_ms);
  crc.process_bytes(message.payload, message.len);
  return crc.checksum();
}

}  // namespace

std::unique_ptr<Topic> open_to_read(const Place& place) {
  const Topic::Properties defaults{{"fetch.wait.max.ms", "10"},
                                   {"fetch.error.backoff.ms", "100"},
                                   {"fetch.queue.backoff.ms", "10"}};
  const Topic::Properties fixed{{"check.crcs", "true"},
                                {"enable.partition.eof", "true"},
                                {"auto.offset.reset", "error"},
                                {"enable.auto.commit", "false"},
                                {"enable.auto.offset.store", "false"}};
  return std::make_unique<Topic>(place, RD_KAFKA_CONSUMER, defaults, fixed);
}

Partition::Partition(const Topic& topic, std::int32_t number, bool skips_lost)
    : topic_(topic), number_(number), skips_lost_(skips_lost) {}

Partition::~Partition() {
  if (is_fetching_) rd_kafka_consume_stop(topic_.handle(), number_);
}

std::string Partition::name() const {
  return fmt::format("topic {}, partition {}", topic_.name(), number_);
}

void Partition::start(Position position, std::int64_t lead_in) {
  position_ = position;
  lead_in_ = lead_in <= position.last ? lead_in : -1;
  fetch();
}

Position Partition::position() const {
  return {position_.next, position_.last, last_ ? checksum_of(*last_) : position_.checksum};
}

void Partition::fetch() {
  is_checking_ = position_.last >= 0;
  std::int64_t offset = is_checking_ ? position_.last : position_.next;
  if (lead_in_ >= 0) offset = lead_in_;
  if (std::exchange(is_fetching_, false)) rd_kafka_consume_stop(topic_.handle(), number_);
  if (rd_kafka_consume_start(topic_.handle(), number_, offset) != 0) {
    throw Error("{}: {}", name(), rd_kafka_err2str(rd_kafka_last_error()));
  }
  is_fetching_ = true;
}

void Partition::read(const OnMessage& on_message) {
  const std::int64_t next = position_.next;
  for (int count = 0; count < kMostAtOnce; ++count) {
    const int wait_ms = count == 0 ? to_ms(kLongestWait) : 0;
    Message message{rd_kafka_consume(topic_.handle(), number_, wait_ms), rd_kafka_message_destroy};
    if (!message && count == 0) wait_idly();
    if (!message || !take(std::move(message), on_message)) break;
  }
  if (position_.next != next) moved_at_ = Clock::now();
}

void Partition::wait_idly() {
  const auto now = Clock::now();
  has_paused_ |= moved_at_ < now - kStall;
  if (drained_until_.load() >= now + kDrainedFor / 2) return;
  const auto ends = ask_for_ends(kDrainedFor / 2);
  if (ends && ends->next < position_.next) refuse_as_other();
  if (ends && ends->next == position_.next && !is_checking_) drained_until_ = now + kDrainedFor;
}

bool Partition::take(Message message, const OnMessage& on_message) {
  if (message->err != 0) {
    take_error(*message);
    return true;
  }
  drained_until_ = Clock::time_point{};
  const std::int32_t epoch = rd_kafka_message_leader_epoch(message.get());
  if (is_checking_) {
    if (message->offset <= position_.last) return take_earlier(*message, on_message);
    miss_last();
  }
  if (message->offset < position_.next) refuse_as_other();
  const bool has_new_leader = std::exchange(leader_epoch_, epoch) != epoch && last_;
  if ((has_paused_ || has_new_leader) && position_.last >= 0) {
    fetch();
    return true;
  }
  has_paused_ = false;
  advance_to(message->offset);
  const bool wants_more = on_message(message->offset, value_of(*message));
  position_.last = message->offset;
  position_.next = message->offset + 1;
  last_ = std::move(message);
  return wants_more;
}

bool Partition::take_earlier(const rd_kafka_message_t& message, const OnMessage& on_message) {
  const bool is_lead_in = lead_in_ >= 0;
  if (is_lead_in) lead_in_ = message.offset + 1;
  if (message.offset == position_.last) {
    if (checksum_of(message) != position().checksum) refuse_as_other();
    is_checking_ = has_paused_ = false;
    lead_in_ = -1;
    moved_at_ = Clock::time_point::max();
  }
  return !is_lead_in || on_message(message.offset, value_of(message));
}

void Partition::take_error(const rd_kafka_message_t& error) {
  if (error.err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET) return recover_from_range();
  if (error.err == RD_KAFKA_RESP_ERR__BAD_MSG) return pass_damage(error);
  if (error.err != RD_KAFKA_RESP_ERR__PARTITION_EOF) {
    throw Error("{}: {}", name(), rd_kafka_message_errstr(&error));
  }
  // A new leader may not yet know its true end. If the log is shorter, wait_idly() hears of it.
  if (error.offset < position_.next) return;
  if (is_checking_) miss_last();
  advance_to(error.offset);
  has_paused_ = true;
  drained_until_ = Clock::now() + kDrainedFor;
}

/// Transactions leave gaps, for their markers and for what they abort. So does compaction.
void Partition::advance_to(std::int64_t offset) {
  if (position_.next >= 0 && offset > position_.next && topic_.is_compacted() == true) {
    lose(
        fmt::format("Kafka has no offsets {} to {}, which were not read, and it compacts the topic",
                    position_.next, offset - 1));
  }
  position_.next = offset;
}

void Partition::recover_from_range() {
  if (const auto ends = ask_for_ends(kDrainedFor); ends && position_.next >= 0) {
    // With no last message to check, the broker's word that the log was too short must do.
    const bool was_short = position_.last < 0 && ends->oldest <= position_.next;
    if (ends->next < position_.next || was_short) refuse_as_other();
    if (lead_in_ >= 0 && lead_in_ < std::min(ends->oldest, position_.last)) {
      spdlog::warn(
          "{}: Kafka has deleted offsets {} to {}, so any side or venue's quote that only they "
          "told is forgotten",
          name(), lead_in_, std::min(ends->oldest, position_.last) - 1);
    }
    if (lead_in_ >= 0) lead_in_ = std::max(lead_in_, ends->oldest);
    if (ends->oldest > position_.last) forget_last();
    if (ends->oldest > position_.next) {
      lose(fmt::format("Kafka has deleted offsets {} to {}, which were not read", position_.next,
                       ends->oldest - 1));
      position_.next = ends->oldest;
    }
  }
  fetch();
}

/// The error does not say how many messages the batch has, so they are passed one at a time.
void Partition::pass_damage(const rd_kafka_message_t& error) {
  if (!is_checking_ || error.offset > position_.last) {
    const std::int64_t offset = std::max(position_.next, error.offset);
    lose(fmt::format("offset {} is in a damaged batch: {}", offset,
                     rd_kafka_message_errstr(&error)));
    position_.next = offset + 1;
  }
  forget_last();
  fetch();
}

void Partition::miss_last() {
  const std::optional<bool> is_compacted = topic_.is_compacted();
  if (is_compacted == false) refuse_as_other();
  if (!is_compacted) {
    lose(
        fmt::format("offset {} is gone since it was read, so the topic was compacted or made anew, "
                    "and messages from offset {} on may be lost",
                    position_.last, position_.next));
  }
  forget_last();
}

void Partition::forget_last() {
  position_ = {position_.next};
  last_.reset();
  lead_in_ = -1;
  is_checking_ = false;
}

void Partition::lose(const std::string& what) {
  if (!skips_lost_) throw Error("{}: {}; to go on without them, give --skip-lost", name(), what);
  if (losses_.add()) {
    spdlog::warn("{}: {} (loss {} of this run)", name(), what, losses_.count());
  }
}

void Partition::refuse_as_other() const {
  throw Error(
      "{}: the offsets before {} are not as they were read, so the topic was made anew or has lost "
      "its end. To read what it has now, retire its lines, and give another --line and --after",
      name(), position_.next);
}

std::optional<Partition::Ends> Partition::ask_for_ends(Duration patience) const {
  Ends ends;
  const auto error = rd_kafka_query_watermark_offsets(
      topic_.client(), topic_.name().c_str(), number_, &ends.oldest, &ends.next, to_ms(patience));
  return error == 0 ? std::optional{ends} : std::nullopt;
}

std::int64_t Partition::offset_after(UnixNanos time) const {
  const std::unique_ptr<rd_kafka_topic_partition_list_t,
                        decltype(&rd_kafka_topic_partition_list_destroy)>
      list{rd_kafka_topic_partition_list_new(1), rd_kafka_topic_partition_list_destroy};
  auto& found = *rd_kafka_topic_partition_list_add(list.get(), topic_.name().c_str(), number_);
  found.offset = std::max<std::int64_t>(time.time_since_epoch() / 1ms + 1, 0);
  // The end is asked for first, so that a message which comes meanwhile is not passed over.
  const auto ends = ask_for_ends(kPatience);
  const auto error = rd_kafka_offsets_for_times(topic_.client(), list.get(), to_ms(kPatience));
  if (!ends || error != 0 || found.err != 0) {
    throw Error("{}: its broker does not say where that time is", name());
  }
  return found.offset < 0 ? ends->next : found.offset;
}

}  // namespace comove::kafka
