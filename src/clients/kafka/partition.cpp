#include "kafka/partition.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/crc.hpp>
#include <utility>

#include "base/error.hpp"

namespace comove::kafka {
namespace {

constexpr Duration kPatience = 30s;
constexpr Duration kLongestWait = 100ms;
/// A broker's word that it has no more holds this long, and is asked for again halfway.
constexpr Duration kDrainedFor = 1s;
/// A broker that has not been heard for this long may have another log.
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

/// The relay of release 0.7.0 left the stamp out.
bool has_checksum(const rd_kafka_message_t& message, std::uint32_t checksum) {
  boost::crc_32_type crc;
  crc.process_bytes(message.payload, message.len);
  return checksum == checksum_of(message) || checksum == crc.checksum();
}

/// librdkafka tells of these, and tries again by itself.
bool may_pass(rd_kafka_resp_err_t error) {
  static constexpr std::array kPassing{RD_KAFKA_RESP_ERR_UNKNOWN,
                                       RD_KAFKA_RESP_ERR_LEADER_NOT_AVAILABLE,
                                       RD_KAFKA_RESP_ERR_NOT_LEADER_FOR_PARTITION,
                                       RD_KAFKA_RESP_ERR_REQUEST_TIMED_OUT,
                                       RD_KAFKA_RESP_ERR_BROKER_NOT_AVAILABLE,
                                       RD_KAFKA_RESP_ERR_REPLICA_NOT_AVAILABLE,
                                       RD_KAFKA_RESP_ERR_NETWORK_EXCEPTION,
                                       RD_KAFKA_RESP_ERR_KAFKA_STORAGE_ERROR,
                                       RD_KAFKA_RESP_ERR_FENCED_LEADER_EPOCH,
                                       RD_KAFKA_RESP_ERR_UNKNOWN_LEADER_EPOCH,
                                       RD_KAFKA_RESP_ERR_OFFSET_NOT_AVAILABLE,
                                       RD_KAFKA_RESP_ERR_THROTTLING_QUOTA_EXCEEDED,
                                       RD_KAFKA_RESP_ERR__TRANSPORT,
                                       RD_KAFKA_RESP_ERR__TIMED_OUT,
                                       RD_KAFKA_RESP_ERR__TIMED_OUT_QUEUE};
  return std::ranges::count(kPassing, error) != 0;
}

}  // namespace

Partition::Partition(const Consumer& topic, std::int32_t number, bool skips_lost)
    : topic_(topic), number_(number), skips_lost_(skips_lost) {}

Partition::~Partition() {
  if (is_fetching_) rd_kafka_consume_stop(handle(), number_);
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
  if (std::exchange(is_fetching_, false)) rd_kafka_consume_stop(handle(), number_);
  if (rd_kafka_consume_start(handle(), number_, offset) != 0) {
    throw Error("{}: {}", name(), rd_kafka_err2str(rd_kafka_last_error()));
  }
  is_fetching_ = true;
  emptied_at_ = Clock::now();
}

void Partition::read(const OnMessage& on_message) {
  keep_watch();
  for (int count = 0; count < kMostAtOnce; ++count) {
    const int wait_ms = count == 0 ? to_ms(kLongestWait) : 0;
    Message message{rd_kafka_consume(handle(), number_, wait_ms), rd_kafka_message_destroy};
    note_silence();
    // The last message of the queue is a fresh one.
    if (!message) emptied_at_ = Clock::now();
    if (!message && count > 0) heard_at_ = emptied_at_;
    if (!message || !take(std::move(message), on_message)) break;
  }
}

void Partition::keep_watch() {
  const auto now = Clock::now();
  if (heard_at_ >= now - kStall / 4 || drained_until_.load() >= now + kDrainedFor / 2) return;
  const auto ends = topic_.ask_for_ends(number_, kStall / 2);
  note_silence();
  if (!ends) return;
  if (ends->next < position_.next && is_short_) refuse_as_other();
  has_paused_ |= ends->next < std::exchange(end_, ends->next);
  heard_at_ = Clock::now();
  if (ends->next == position_.next && !is_checking_) drained_until_ = now + kDrainedFor;
}

void Partition::note_silence() { has_paused_ |= heard_at_ < Clock::now() - kStall; }

bool Partition::has_backlog() const {
  if (is_drained() || heard_at_ < Clock::now() - kPatience) return false;
  std::int64_t oldest = -1;
  std::int64_t fetched_end = -1;
  rd_kafka_get_watermark_offsets(topic_.fetching().client(), topic_.name().c_str(), number_,
                                 &oldest, &fetched_end);
  return lead_in_ >= 0 || fetched_end < 0 || position_.next < std::max(fetched_end, end_);
}

bool Partition::take(Message message, const OnMessage& on_message) {
  if (message->err != 0) {
    take_error(*message);
    return true;
  }
  drained_until_ = Clock::time_point{};
  is_short_ = false;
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
    if (!has_checksum(message, position().checksum)) refuse_as_other();
    is_checking_ = false;
    // If it has waited in the queue, what follows it may be from a later log.
    has_paused_ = emptied_at_ < Clock::now() - kStall;
    lead_in_ = -1;
    heard_at_ = Clock::now();
  }
  return !is_lead_in || on_message(message.offset, value_of(message));
}

void Partition::take_error(const rd_kafka_message_t& error) {
  if (error.err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET) return recover_from_range();
  if (error.err == RD_KAFKA_RESP_ERR__BAD_MSG) return pass_damage(error);
  if (may_pass(error.err)) {
    has_paused_ = true;
    if (troubles_.add())
      spdlog::warn("{}: {}; trying again", name(), rd_kafka_message_errstr(&error));
    return;
  }
  if (error.err != RD_KAFKA_RESP_ERR__PARTITION_EOF) {
    throw Error("{}: {}", name(), rd_kafka_message_errstr(&error));
  }
  // A new leader may not yet know its true end. If the log is shorter, keep_watch() hears of it.
  is_short_ = error.offset < position_.next;
  if (is_short_) return;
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
  if (const auto ends = topic_.ask_for_ends(number_, kStall); ends && position_.next >= 0) {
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

}  // namespace comove::kafka
