#include "kafka/partition.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <boost/crc.hpp>
#include <utility>

#include "base/error.hpp"

namespace comove::kafka {
namespace {

constexpr Duration kPatience = 30s;
constexpr Duration kLongestWait = 100ms;
/// A broker's word that it has no more holds this long, and is asked for again halfway.
constexpr Duration kDrainedFor = 1s;
constexpr int kMostAtOnce = 2048;

std::string_view value_of(const rd_kafka_message_t& message) {
  return {static_cast<const char*>(message.payload), message.len};
}

std::uint32_t checksum_of(const rd_kafka_message_t& message) {
  boost::crc_32_type crc;
  crc.process_bytes(message.payload, message.len);
  return crc.checksum();
}

}  // namespace

std::unique_ptr<Topic> open_to_read(const Place& place) {
  // librdkafka pauses for a second when its queue is full, so that must hold a second's messages.
  const Topic::Properties defaults{{"fetch.wait.max.ms", "10"},
                                   {"fetch.error.backoff.ms", "100"},
                                   {"queued.min.messages", "1000000"}};
  const Topic::Properties fixed{{"enable.partition.eof", "true"},
                                {"auto.offset.reset", "error"},
                                {"enable.auto.commit", "false"},
                                {"enable.auto.offset.store", "false"}};
  return std::make_unique<Topic>(place, RD_KAFKA_CONSUMER, defaults, fixed);
}

Partition::Partition(const Topic& topic, std::int32_t number, bool skips_deleted)
    : topic_(topic), number_(number), skips_deleted_(skips_deleted) {}

Partition::~Partition() {
  if (is_fetching_) rd_kafka_consume_stop(topic_.handle(), number_);
}

std::string Partition::name() const {
  return fmt::format("topic {}, partition {}", topic_.name(), number_);
}

void Partition::start(const std::string& cursor, std::optional<UnixNanos> after) {
  if (cursor.empty()) {
    if (after) next_ = offset_after(*after);
    return fetch_from(next_);
  }
  const std::pair<std::string, std::string> parts = absl::StrSplit(cursor, ' ');
  if (!absl::SimpleAtoi(parts.first, &next_) || next_ < 1 ||
      (!parts.second.empty() && !absl::SimpleAtoi(parts.second, &stored_checksum_.emplace()))) {
    throw Error("{}: its line was fed from something else than Kafka; give another --line", name());
  }
  fetch_from(next_ - 1);
}

void Partition::fetch_from(std::int64_t offset) {
  if (std::exchange(is_fetching_, false)) rd_kafka_consume_stop(topic_.handle(), number_);
  if (rd_kafka_consume_start(topic_.handle(), number_, offset) != 0) {
    throw Error("{}: {}", name(), rd_kafka_err2str(rd_kafka_last_error()));
  }
  is_fetching_ = true;
}

void Partition::read(const OnMessage& on_message) {
  for (int count = 0; count < kMostAtOnce; ++count) {
    const int wait_ms = count == 0 ? to_ms(kLongestWait) : 0;
    Message message{rd_kafka_consume(topic_.handle(), number_, wait_ms), rd_kafka_message_destroy};
    if (message) {
      take(std::move(message), on_message);
      continue;
    }
    if (count == 0 && drained_until_.load() < Clock::now() + kDrainedFor / 2) {
      const auto asked = Clock::now();
      const auto ends = ask_for_ends(kDrainedFor / 2);
      if (ends && ends->next == next_) drained_until_ = asked + kDrainedFor;
    }
    return;
  }
}

void Partition::take(Message message, const OnMessage& on_message) {
  if (message->err == RD_KAFKA_RESP_ERR__PARTITION_EOF) {
    if (message->offset < next_) refuse_as_other();
    next_ = message->offset;
    drained_until_ = Clock::now() + kDrainedFor;
  } else if (message->err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET) {
    recover_from_range();
  } else if (message->err != 0) {
    throw Error("{}: {}", name(), rd_kafka_message_errstr(message.get()));
  } else if (message->offset >= next_) {
    drained_until_ = Clock::time_point{};
    on_message(message->offset, value_of(*message));
    next_ = message->offset + 1;
    stored_checksum_.reset();
    last_ = std::move(message);
  } else if (message->offset + 1 == next_ && stored_checksum_ &&
             stored_checksum_ != checksum_of(*message)) {
    refuse_as_other();
  }
}

/// It may be only the message before the cursor that is gone.
void Partition::recover_from_range() {
  if (const auto ends = ask_for_ends(kDrainedFor); ends && next_ >= 0) {
    if (ends->next < next_) refuse_as_other();
    if (ends->oldest > next_) {
      const std::string loss =
          fmt::format("{}: Kafka has deleted offsets {} to {}, which were not read", name(), next_,
                      ends->oldest - 1);
      if (!skips_deleted_) throw Error("{}; to go on without them, give --skip-deleted", loss);
      spdlog::warn("{}", loss);
      next_ = ends->oldest;
    }
  }
  fetch_from(next_);
}

void Partition::refuse_as_other() const {
  throw Error(
      "{} is not as it was when it was read up to offset {}. If the topic was made anew or has "
      "lost "
      "its end, retire its lines and give another --line",
      name(), next_);
}

std::string Partition::cursor() const {
  return last_ ? fmt::format("{} {}", last_->offset + 1, checksum_of(*last_)) : "";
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
  found.offset = time.time_since_epoch() / 1ms + 1;
  // The end is asked for first, so that a message which comes meanwhile is not passed over.
  const auto ends = ask_for_ends(kPatience);
  const auto error = rd_kafka_offsets_for_times(topic_.client(), list.get(), to_ms(kPatience));
  if (!ends || error != 0 || found.err != 0) {
    throw Error("{}: its broker does not say where that time is", name());
  }
  return found.offset < 0 ? ends->next : found.offset;
}

}  // namespace comove::kafka
