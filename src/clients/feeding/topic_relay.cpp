#include "feeding/topic_relay.hpp"

#include <spdlog/spdlog.h>

#include <future>
#include <list>
#include <thread>
#include <utility>

#include "base/error.hpp"
#include "feeding/partition_relay.hpp"
#include "wire/settings.hpp"

namespace comove::feeding {
namespace {

/// How often the topic's partitions are counted.
constexpr Duration kCountPeriod = 1s;

}  // namespace

std::string RelayOptions::line_of(std::int32_t partition) const {
  return fmt::format("{}-{}", line.empty() ? place.topic() : line, partition);
}

void relay_topic(const Cluster& cluster, const RelayOptions& options, Tally& tally,
                 const std::stop_token& stop) {
  kafka::Consumer topic{options.place};
  JointRun joint{.tally = JointTally{tally}, .spread = {topic.name(), options.skips_lost}};
  UnixNanos after = UnixNanos::min();
  std::list<PartitionRelay> relays;
  std::vector<std::future<void>> ends;
  std::vector<std::jthread> threads;
  const auto grow_to = [&](std::int32_t count) {
    if (count > wire::kMaxLines) {
      throw Error("topic {} has {} partitions, and a log takes at most {} lines", topic.name(),
                  count, wire::kMaxLines);
    }
    std::list<PartitionRelay> added;
    for (std::int32_t number = std::ssize(relays); number < count; ++number) {
      added.emplace_back(cluster, options, topic, number, joint);
      joint.spread.add_partition();
    }
    // Every line is open before any sends, so no window closes on one partition's backlog alone.
    for (PartitionRelay& relay : added) after = std::max(after, relay.open());
    for (PartitionRelay& relay : added) relay.start(after);
    for (PartitionRelay& relay : added) {
      std::packaged_task<void(std::stop_token)> task{std::bind_front(&PartitionRelay::run, &relay)};
      ends.push_back(task.get_future());
      threads.emplace_back(std::move(task));
    }
    if (!added.empty()) spdlog::info("reading {} partitions of topic {}", count, topic.name());
    relays.splice(relays.end(), added);
  };

  grow_to(topic.count_partitions(10s));
  const auto has_ended = [](const auto& end) {
    return end.wait_for(0s) == std::future_status::ready;
  };
  for (int turn = 1; !stop.stop_requested() && std::ranges::none_of(ends, has_ended); ++turn) {
    std::this_thread::sleep_for(kCountPeriod / 10);
    std::int32_t count = 0;
    try {
      if (turn % 10 == 0) count = topic.count_partitions(kCountPeriod);
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());  // The partitions' lines say that they are missing.
    }
    grow_to(count);
  }
  for (std::jthread& thread : threads) thread.request_stop();
  for (auto& end : ends) end.get();
}

}  // namespace comove::feeding
