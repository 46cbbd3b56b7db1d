#pragma once

#include <librdkafka/rdkafka.h>

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"

namespace comove::kafka {

static_assert(RD_KAFKA_VERSION >= 0x020b0000, "before 2.11, librdkafka cannot sign in to Kafka 4");

inline constexpr std::string_view kScheme = "kafka://";

/// Where a topic is.
struct Place {
  /// kafka://BROKERS/TOPIC
  std::string url;
  /// A file of librdkafka's properties, or empty.
  std::string properties;

  /// Throws Error if the URL has another form.
  std::string topic() const;
};

/// A connection to the brokers of one topic. Any thread may use it.
class Topic {
 public:
  using Properties = std::map<std::string, std::string>;

  /// The user's file overrides `defaults`, and `fixed` overrides that.
  Topic(const Place& place, rd_kafka_type_t type, const Properties& defaults,
        const Properties& fixed);

  const std::string& name() const { return name_; }
  rd_kafka_t* client() const { return client_.get(); }
  rd_kafka_topic_t* handle() const { return handle_.get(); }

  /// The address of each partition's leader, or empty text. Throws Error if no broker answers
  /// within `patience`, or there is no such topic.
  std::vector<std::string> find_leaders(Duration patience) const;

  /// Asks the brokers once. Nothing, with a warning, if they do not say.
  std::optional<bool> is_compacted() const;

  /// What last went wrong with a broker, for a message to the user.
  std::string trouble() const;
  /// Why a message that was written will never be stored, if one will not.
  std::string undelivered() const;

 private:
  std::string ask_for_setting(const char* name) const;
  static void note_log(const rd_kafka_t* client, int level, const char* kind, const char* text);
  static void note_delivery(rd_kafka_t* client, const rd_kafka_message_t* message, void* topic);

  std::string name_;
  std::string brokers_;
  mutable std::once_flag has_asked_;
  mutable std::optional<bool> is_compacted_;
  mutable std::mutex mutex_;
  std::string trouble_;
  std::string undelivered_;
  std::unique_ptr<rd_kafka_t, decltype(&rd_kafka_destroy)> client_{nullptr, rd_kafka_destroy};
  std::unique_ptr<rd_kafka_topic_t, decltype(&rd_kafka_topic_destroy)> handle_{
      nullptr, rd_kafka_topic_destroy};
};

inline int to_ms(Duration time) { return static_cast<int>(time / 1ms); }

}  // namespace comove::kafka
