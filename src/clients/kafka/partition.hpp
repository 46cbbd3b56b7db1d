#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/warning_tally.hpp"
#include "kafka/consumer.hpp"

namespace comove::kafka {

/// How far a partition has been read.
struct Position {
  /// The next offset to read. Negative for the oldest, whichever that is.
  std::int64_t next = RD_KAFKA_OFFSET_BEGINNING;
  /// The last message that was read, or -1. Transactions leave offsets between it and `next`.
  std::int64_t last = -1;
  std::uint32_t checksum = 0;  ///< Of that message.

  bool operator==(const Position&) const = default;
};

/// Reads one partition in order, and misses no message without saying so. It joins no group, and
/// commits nothing to Kafka.
///
/// Offsets are used again when a topic is made anew or loses its end. Neither can happen without a
/// pause in the messages. So at the start and after each pause, the last message is fetched again,
/// and must be as it was. A queue of fetched messages would hide a pause, so while there is one the
/// broker is asked for its end instead.
class Partition {
 public:
  /// Returns whether it wants more at once.
  using OnMessage = std::function<bool(std::int64_t offset, std::string_view value)>;

  /// `topic` outlives this. With `skips_lost`, what Kafka cannot give is passed with a warning.
  Partition(const Consumer& topic, std::int32_t number, bool skips_lost);
  ~Partition();

  /// Before the messages from `position` on, it hands over again those from `lead_in` on, as far as
  /// Kafka still has them. A negative `lead_in` means none.
  void start(Position position, std::int64_t lead_in);

  /// Hands over what has come, waiting a moment if nothing has. Throws Error, with the offsets, if
  /// messages are lost.
  void read(const OnMessage& on_message);

  /// After the last message for which `on_message` has returned.
  Position position() const;

  /// In place of read(), for a caller that is waiting. Without it the wait counts as a pause.
  void keep_watch();

  /// Whether more messages are known to be on their way, or nothing is known yet. It is false once
  /// the broker has been silent for long.
  bool has_backlog() const;

  /// Whether the broker has lately said that it has no more. Any thread may ask.
  bool is_drained() const { return Clock::now() < drained_until_.load(); }

  std::string name() const;

 private:
  using Clock = std::chrono::steady_clock;
  using Message = std::unique_ptr<rd_kafka_message_t, decltype(&rd_kafka_message_destroy)>;

  rd_kafka_topic_t* handle() const { return topic_.fetching().handle(); }
  void fetch();
  void note_silence();
  bool take(Message message, const OnMessage& on_message);
  bool take_earlier(const rd_kafka_message_t& message, const OnMessage& on_message);
  void take_error(const rd_kafka_message_t& error);
  void advance_to(std::int64_t offset);
  void recover_from_range();
  void pass_damage(const rd_kafka_message_t& error);
  void miss_last();
  void forget_last();
  void lose(const std::string& what);
  [[noreturn]] void refuse_as_other() const;

  const Consumer& topic_;
  const std::int32_t number_;
  const bool skips_lost_;
  /// Its checksum is out of date while there is `last_`.
  Position position_;
  Message last_{nullptr, rd_kafka_message_destroy};
  std::int32_t leader_epoch_ = -1;
  std::int64_t lead_in_ = -1;
  bool is_fetching_ = false;
  /// The last message has been asked for again, and has yet to come.
  bool is_checking_ = false;
  bool has_paused_ = false;
  /// A fetch has found the log to end before `position_`.
  bool is_short_ = false;
  /// When the broker last showed that the log goes on, and where it then ended.
  Clock::time_point heard_at_ = Clock::now();
  std::int64_t end_ = -1;
  /// When librdkafka's queue was last seen to be empty.
  Clock::time_point emptied_at_;
  WarningTally losses_;
  WarningTally troubles_;
  std::atomic<Clock::time_point> drained_until_;
};

}  // namespace comove::kafka
