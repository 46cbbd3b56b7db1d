#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/warning_tally.hpp"
#include "kafka/topic.hpp"

namespace comove::kafka {

/// A topic to read with Partitions.
std::unique_ptr<Topic> open_to_read(const Place& place);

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
/// and must be as it was.
class Partition {
 public:
  /// Returns whether it wants more at once.
  using OnMessage = std::function<bool(std::int64_t offset, std::string_view value)>;

  /// `topic` outlives this. With `skips_lost`, what Kafka cannot give is passed with a warning.
  Partition(const Topic& topic, std::int32_t number, bool skips_lost);
  ~Partition();

  /// Before the messages from `position` on, it hands over again those from `lead_in` on, as far as
  /// Kafka still has them. A negative `lead_in` means none.
  void start(Position position, std::int64_t lead_in);

  /// Hands over what has come, waiting a moment if nothing has. Throws Error, with the offsets, if
  /// messages are lost.
  void read(const OnMessage& on_message);

  /// After the last message for which `on_message` has returned.
  Position position() const;

  /// The first offset that Kafka has stamped later than `time`, or else its end.
  std::int64_t offset_after(UnixNanos time) const;

  /// Whether the broker has lately said that it has no more. Any thread may ask.
  bool is_drained() const { return Clock::now() < drained_until_.load(); }

  std::string name() const;

 private:
  using Clock = std::chrono::steady_clock;
  using Message = std::unique_ptr<rd_kafka_message_t, decltype(&rd_kafka_message_destroy)>;
  struct Ends {
    std::int64_t oldest = 0;
    std::int64_t next = 0;
  };

  std::optional<Ends> ask_for_ends(Duration patience) const;
  void fetch();
  void wait_idly();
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

  const Topic& topic_;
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
  /// When the newest message came, unless that was the last one again.
  Clock::time_point moved_at_ = Clock::time_point::max();
  WarningTally losses_;
  std::atomic<Clock::time_point> drained_until_;
};

}  // namespace comove::kafka
