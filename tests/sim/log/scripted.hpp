#pragma once

#include <gtest/gtest.h>

#include <set>

#include "sim/log/log_cluster.hpp"

namespace comove::log {

using Message = wire::LogMessage;

/// Starts from a quiet cluster whose replicas all hold the same log, and ends by healing it.
class Scripted : public testing::TestWithParam<int> {
 protected:
  explicit Scripted(std::size_t replicas, Config config = {})
      : cluster(GetParam(), replicas, std::move(config)) {
    cluster.settle();
    EXPECT_TRUE(cluster.commits(20, 5s));
    cluster.load_period.reset();
    run_for(300ms);
    leader = cluster.settle();
    cluster.tamper = [this](std::size_t from, std::size_t to, Message& message) {
      if (message.has_append() && starved.contains(to)) message.mutable_append()->clear_entries();
      if (drop && drop(from, to, message)) message.Clear();
      return !hold || !hold(from, to, message);
    };
  }

  void TearDown() override {
    cluster.tamper = nullptr;
    cluster.network().heal();
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) {
      cluster.machine(rank).conditions = {};
      cluster.machine(rank).reboot();
    }
    cluster.load_period = 5ms;
    EXPECT_TRUE(cluster.commits(20, 10s));
    cluster.settle();
    EXPECT_TRUE(cluster.converges(10s));
    EXPECT_EQ(cluster.violation(), "");
  }

  void run_for(Duration duration) { cluster.world().run_for(duration); }
  bool await(const std::function<bool()>& done, Duration limit = 2s) {
    return cluster.world().run_until(done, limit);
  }
  bool opens(std::size_t rank, Duration limit) {
    return await([&] { return !cluster.status(rank).gated; }, limit);
  }
  std::size_t follower(std::size_t n) const { return (leader + 1 + n) % cluster.size(); }
  void stall(std::size_t rank, bool on) { cluster.machine(rank).conditions.lanes_stalled = on; }
  void separate(std::size_t a, std::size_t b) {
    cluster.network().cut(LogCluster::host(a), LogCluster::host(b));
    cluster.network().cut(LogCluster::host(b), LogCluster::host(a));
  }
  void restart_from(std::size_t rank, const sim::DiskImage& image) {
    cluster.replace_disk(rank, image);
    cluster.machine(rank).reboot();
  }

  /// Puts a new entry on the disk of `only` and no other, and then restarts `only` without it. No
  /// follower gets entries afterwards, and the leader's disk stays stalled if it was.
  void store_and_forget(std::size_t only) {
    const sim::DiskImage before = cluster.disk(only).durable_image();
    for (std::size_t rank = 0; rank < cluster.size(); ++rank) starved.insert(rank);
    starved.erase(only);
    entry = cluster.append(leader);
    run_for(30ms);
    ASSERT_NE(cluster.disk(only).durable_image(), before);
    starved.insert(only);
    restart_from(only, before);
  }

  LogCluster cluster;
  std::size_t leader = 0;
  Index entry = 0;
  /// These get heartbeats, but no entries.
  std::set<std::size_t> starved;
  std::function<bool(std::size_t from, std::size_t to, const Message&)> drop;
  std::function<bool(std::size_t from, std::size_t to, const Message&)> hold;
};

}  // namespace comove::log
