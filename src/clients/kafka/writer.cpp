#include "kafka/writer.hpp"

#include "base/error.hpp"

namespace comove::kafka {
namespace {

constexpr Duration kPatience = 60s;

}  // namespace

Writer::Writer(const Place& place)
    : topic_(place, RD_KAFKA_PRODUCER,
             {{"enable.idempotence", "true"},
              {"linger.ms", "0"},
              {"compression.type", "lz4"},
              {"message.max.bytes", "20000000"}},
             {}),
      partitions_(static_cast<std::int32_t>(topic_.find_leaders(10s).size())) {}

void Writer::write(std::string_view stream, std::string_view key, std::string_view value) {
  const std::int32_t partition = rd_kafka_msg_partitioner_murmur2(
      topic_.handle(), stream.data(), stream.size(), partitions_, nullptr, nullptr);
  while (rd_kafka_produce(topic_.handle(), partition, RD_KAFKA_MSG_F_COPY,
                          const_cast<char*>(value.data()), value.size(), key.data(), key.size(),
                          nullptr) != 0) {
    if (const auto error = rd_kafka_last_error(); error != RD_KAFKA_RESP_ERR__QUEUE_FULL) {
      throw Error("topic {}: {}", topic_.name(), rd_kafka_err2str(error));
    }
    flush();
  }
}

void Writer::flush() {
  if (rd_kafka_flush(topic_.client(), to_ms(kPatience)) != 0) {
    throw Error("topic {} has stored nothing for a minute: {}", topic_.name(), topic_.trouble());
  }
  if (const std::string why = topic_.undelivered(); !why.empty()) {
    throw Error("topic {} did not store a message: {}", topic_.name(), why);
  }
}

}  // namespace comove::kafka
