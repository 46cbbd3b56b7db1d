#include "kafka/consumer.hpp"

#include <algorithm>
#include <memory>

#include "base/error.hpp"

namespace comove::kafka {
namespace {

constexpr Duration kPatience = 30s;

/// A fetch must arrive whole within socket.timeout.ms, a minute. One of 4 MB does at 0.6 Mbit/s.
Topic::Properties defaults() {
  return {{"fetch.max.bytes", "4000000"},
          {"fetch.wait.max.ms", "10"},
          {"fetch.error.backoff.ms", "100"},
          {"fetch.queue.backoff.ms", "10"}};
}

/// message.max.bytes limits only a consumer's requests, yet may not exceed fetch.max.bytes.
Topic::Properties fixed() {
  return {{"check.crcs", "true"},          {"enable.partition.eof", "true"},
          {"auto.offset.reset", "error"},  {"enable.auto.commit", "false"},
          {"message.max.bytes", "100000"}, {"enable.auto.offset.store", "false"}};
}

}  // namespace

Consumer::Consumer(const Place& place)
    : fetching_(place, RD_KAFKA_CONSUMER, defaults(), fixed()),
      asking_(place, RD_KAFKA_CONSUMER, defaults(), fixed()) {}

std::int32_t Consumer::count_partitions(Duration patience) {
  if (asking_.find_leaders(patience) != leaders_) {
    // Left alone, it would wait a minute for a leader that hangs, and five for a new partition.
    // Each try waits longer, so that in the end one outlasts the fetch before it.
    fetching_patience_ = std::max(patience, std::min(2 * fetching_patience_, 2 * kPatience));
    leaders_ = fetching_.find_leaders(fetching_patience_);
  }
  fetching_patience_ = {};
  return static_cast<std::int32_t>(leaders_.size());
}

std::optional<Consumer::Ends> Consumer::ask_for_ends(std::int32_t partition,
                                                     Duration patience) const {
  Ends ends;
  const auto error = rd_kafka_query_watermark_offsets(asking_.client(), name().c_str(), partition,
                                                      &ends.oldest, &ends.next, to_ms(patience));
  return error == 0 ? std::optional{ends} : std::nullopt;
}

std::int64_t Consumer::offset_after(std::int32_t partition, UnixNanos time) const {
  const std::unique_ptr<rd_kafka_topic_partition_list_t,
                        decltype(&rd_kafka_topic_partition_list_destroy)>
      list{rd_kafka_topic_partition_list_new(1), rd_kafka_topic_partition_list_destroy};
  auto& found = *rd_kafka_topic_partition_list_add(list.get(), name().c_str(), partition);
  found.offset = std::max<std::int64_t>(time.time_since_epoch() / 1ms + 1, 0);
  // The end is asked for first, so that a message which comes meanwhile is not passed over.
  const auto ends = ask_for_ends(partition, kPatience);
  const auto error = rd_kafka_offsets_for_times(asking_.client(), list.get(), to_ms(kPatience));
  if (!ends || error != 0 || found.err != 0) {
    throw Error("topic {}, partition {}: its broker does not say where that time is", name(),
                partition);
  }
  return found.offset < 0 ? ends->next : found.offset;
}

}  // namespace comove::kafka
