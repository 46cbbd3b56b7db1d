#include "client/feed.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <future>

#include "base/error.hpp"

namespace comove {
namespace {

/// Nothing listens on its port.
Cluster absent_cluster() {
  Cluster cluster;
  cluster.id = "absent";
  cluster.nodes.push_back(
      {.name = "gateway-1", .role = RoleKind::kGateway, .address = {"127.0.0.1", 1}});
  return cluster;
}

TEST(Feed, FailsInAForkedChild) {
  auto feed = std::make_unique<Feed>(absent_cluster(), FeedOptions{});
  const SymbolId symbol = feed->symbol("A");
  const pid_t child = fork();
  if (child == 0) {
    try {
      feed->send({.time = std::chrono::system_clock::now(), .symbol = symbol});
    } catch (const Error&) {
      feed.reset();
      _exit(0);
    }
    _exit(1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

TEST(FeedDeathTest, WaitsWithUnlimitedPatience) {
  const auto wait = [] {
    Feed feed{absent_cluster(), {}, {}, Duration::max()};
    const auto flushed = std::async(std::launch::async, [&] { feed.flush(); });
    _exit(flushed.wait_for(1s) == std::future_status::timeout ? 0 : 1);
  };
  EXPECT_EXIT(wait(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace comove
