#pragma once

#include <cstdint>
#include <string_view>

#include "kafka/topic.hpp"

namespace comove::kafka {

/// Writes messages to a topic. Its calls throw Error once one cannot be stored.
class Writer {
 public:
  explicit Writer(const Place& place);

  /// Those of one `stream` go to one partition, and so keep their order.
  void write(std::string_view stream, std::string_view key, std::string_view value);

  /// Returns once the brokers have stored all that was written.
  void flush();

 private:
  Topic topic_;
  std::int32_t partitions_;
};

}  // namespace comove::kafka
