#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "kafka/topic.hpp"

namespace comove::kafka {

/// A topic to read with Partitions.
std::unique_ptr<Topic> open_to_read(const Place& place);

/// Reads one partition in order, from a cursor on. It joins no group, and commits nothing to Kafka.
///
/// A cursor is the next offset and the CRC-32 of the message before it, in decimal with a space
/// between. The checksum tells a topic that was made anew from the one that was read.
class Partition {
 public:
  using OnMessage = std::function<void(std::int64_t offset, std::string_view value)>;

  /// `topic` outlives this. With `skips_deleted`, what Kafka has deleted is passed over.
  Partition(const Topic& topic, std::int32_t number, bool skips_deleted);
  ~Partition();

  /// With no cursor it starts at the first message that Kafka stamped later than `after`, or else
  /// at the oldest.
  void start(const std::string& cursor, std::optional<UnixNanos> after);

  /// Hands over what has come, waiting a moment if nothing has. Throws Error if messages from the
  /// cursor on are gone.
  void read(const OnMessage& on_message);

  /// After the last message for which `on_message` has returned. Empty before the first.
  std::string cursor() const;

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
  std::int64_t offset_after(UnixNanos time) const;
  void fetch_from(std::int64_t offset);
  void take(Message message, const OnMessage& on_message);
  void recover_from_range();
  [[noreturn]] void refuse_as_other() const;

  const Topic& topic_;
  const std::int32_t number_;
  const bool skips_deleted_;
  bool is_fetching_ = false;
  /// The next message to hand over. Negative while it is the oldest, whichever that is.
  std::int64_t next_ = RD_KAFKA_OFFSET_BEGINNING;
  std::optional<std::uint32_t> stored_checksum_;
  Message last_{nullptr, rd_kafka_message_destroy};
  std::atomic<Clock::time_point> drained_until_;
};

}  // namespace comove::kafka
