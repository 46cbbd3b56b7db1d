#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "kafka/topic.hpp"

namespace comove::kafka {

/// A topic to read with Partitions. It has one set of connections to fetch by, and one to ask by.
///
/// A broker answers a connection's requests in order, and librdkafka hangs up if one is overdue.
/// So a short request behind a long fetch would have that thrown away.
class Consumer {
 public:
  struct Ends {
    std::int64_t oldest = 0;
    std::int64_t next = 0;
  };

  explicit Consumer(const Place& place);

  const std::string& name() const { return asking_.name(); }
  const Topic& fetching() const { return fetching_; }

  /// Also has the fetches follow partitions that are new or have moved. Throws Error if no broker
  /// answers, or there is no such topic. Unlike the rest, it is for one thread.
  std::int32_t count_partitions(Duration patience);

  std::optional<bool> is_compacted() const { return asking_.is_compacted(); }
  std::optional<Ends> ask_for_ends(std::int32_t partition, Duration patience) const;
  /// The first offset that Kafka has stamped later than `time`, or else the partition's end.
  std::int64_t offset_after(std::int32_t partition, UnixNanos time) const;

 private:
  Topic fetching_;
  Topic asking_;
  /// As `fetching_` knows them.
  std::vector<std::string> leaders_;
  Duration fetching_patience_{};
};

}  // namespace comove::kafka
