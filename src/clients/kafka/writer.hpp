#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "kafka/topic.hpp"

namespace comove::kafka {

/// Writes messages to a topic. Its calls throw Error once one cannot be stored.
class Writer {
 public:
  explicit Writer(const Place& place);

  const std::string& topic() const { return topic_.name(); }
  /// How many partitions the streams are spread over: at first, all.
  std::int32_t partitions() const { return partitions_; }
  /// Keeps each stream where an earlier writer had it, if the topic has grown since.
  void keep_to(std::int32_t partitions) { partitions_ = std::clamp(partitions, 1, partitions_); }

  /// Those of one `stream` go to one partition, and so keep their order.
  void write(std::string_view stream, std::string_view key, std::string_view value);

  /// Returns once the brokers have stored all that was written.
  void flush();

 private:
  Topic topic_;
  std::int32_t partitions_;
};

}  // namespace comove::kafka
