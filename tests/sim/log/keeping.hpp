#pragma once

#include <gmock/gmock.h>

#include <limits>

#include "sim/log/log_cluster.hpp"

namespace comove::log {

/// A cluster that has sealed many segments, for tests of what becomes of them.
class Keeping : public testing::Test {
 protected:
  void start(std::size_t replicas, const std::function<void(Config&)>& adjust = {}) {
    cluster.emplace(1, replicas, LogCluster::small_config(), adjust);
    cluster->audit_share = 0.02;
    cluster->settle();
    ASSERT_TRUE(cluster->commits(500, 10s));
  }
  void TearDown() override { EXPECT_EQ(cluster->violation(), ""); }

  /// Replica 0 keeps everything, and the others few whole segments.
  static void one_keeps_all(Config& config) {
    if (config.rank > 0) config.retention.unmarked.max_bytes = 10'000;
  }
  static void thin(Config& config) { config.retention.unmarked.max_bytes = 10'000; }

  void run_for(Duration duration) { cluster->world().run_for(duration); }
  bool await(const std::function<bool()>& done, Duration limit = 10s) {
    return cluster->world().run_until(done, limit);
  }
  /// Stops the load, and lets the checkpoints catch up.
  void rest() {
    cluster->load_period.reset();
    run_for(1s);
  }
  void restart(std::size_t rank) {
    cluster->machine(rank).kill();
    cluster->machine(rank).reboot();
  }
  void wipe(std::size_t rank) {
    cluster->replace_disk(rank, {});
    cluster->machine(rank).reboot();
  }
  void give_the_lead_to(std::size_t rank) {
    while (cluster->settle() != rank) {
      cluster->machine(cluster->settle()).pause(1s);
      run_for(2s);
    }
  }
  bool is_ready(std::size_t rank) {
    const Status status = cluster->status(rank);
    return !status.gated && !status.catching_up && !status.copying_history &&
           status.disk_error.empty();
  }

  std::vector<std::string> files(std::size_t rank, std::string_view part) {
    std::vector<std::string> names = cluster->disk(rank).list();
    std::erase_if(names, [&](const auto& name) { return name.find(part) == std::string::npos; });
    return names;
  }
  std::string open_segment(std::size_t rank) { return files(rank, "-open").back(); }
  std::string content(std::size_t rank, const std::string& name) {
    return cluster->disk(rank).durable_image().at(name);
  }

  /// What an export would get from the replica: each entry's payload, or "lost".
  std::map<Index, std::string> exported(std::size_t rank) {
    std::map<Index, std::string> found;
    for (bool more = true; more;) {
      std::optional<ReadResult> result;
      const Handle read = cluster->log(rank).read(
          found.empty() ? 0 : found.rbegin()->first + 1, std::numeric_limits<Index>::max(), 5000,
          [&](ReadResult r) { result = std::move(r); }, ReplicatedLog::Losses::kReport);
      await([&] { return result.has_value(); });
      EXPECT_EQ(result.value().error, "");
      for (Record& record : result.value().records) {
        found[record.index] = record.is_lost ? "lost" : std::move(record.payload);
      }
      more = result.value().more;
    }
    return found;
  }

  std::optional<LogCluster> cluster;
};

}  // namespace comove::log
