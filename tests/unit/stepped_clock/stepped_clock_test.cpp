// A Feed's time while its machine's wall clock is set. This program has a clock of its own.

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "client/feed.hpp"
#include "system/steady_now.hpp"
#include "system/system_env.hpp"
#include "unit/system/held_port.hpp"

namespace {

std::atomic<time_t> clock_error_s = 0;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME) time->tv_sec += clock_error_s;
  return status;
}

namespace comove {
namespace {

/// The leader's clock is a day ahead of this machine's, so a feed shows whether it has been told.
class SteppedClock : public testing::Test {
 protected:
  SteppedClock() {
    Cluster cluster;
    cluster.nodes.push_back({.name = "gateway-1", .address = {"127.0.0.1", port_.port()}});
    listener_ = env_.listen(cluster.nodes[0].address,
                            [this](std::unique_ptr<Link> caller) { accept(std::move(caller)); });
    leader_ = std::thread([this] { env_.run(); });
    feed.emplace(cluster, FeedOptions{.cluster_stamped = true});
    await_true_time();
  }

  ~SteppedClock() override {
    feed.reset();
    env_.post([this] { env_.stop(); });
    leader_.join();
    clock_error_s = 0;
  }

  bool has_true_time() {
    const UnixNanos time = feed->now();
    return std::chrono::abs(true_time() - time) < 10min;
  }

  void await_true_time() {
    while (!has_true_time()) std::this_thread::yield();
  }

  std::optional<Feed> feed;
  std::atomic<bool> tells_time = true;

 private:
  UnixNanos true_time() const { return start_ + (steady_now() - started_at_); }

  void accept(std::unique_ptr<Link> caller) {
    link_ = std::move(caller);
    link_->set_handlers({[this](wire::Message& message) { answer(message.feed()); }, [](auto) {}});
    wire::Message message;
    message.mutable_feed()->mutable_leadership()->set_leads(true);
    link_->send(message);
  }

  void answer(const wire::FeedMessage& request) {
    wire::Message message;
    if (request.has_open()) {
      message.mutable_feed()->mutable_receipt()->set_step_s(1);
      message.mutable_feed()->mutable_receipt()->set_tells_time(true);
    } else if (request.has_clock() && tells_time) {
      wire::ClockCheck& check = *message.mutable_feed()->mutable_clock() = request.clock();
      check.set_earliest_ns(count(true_time()));
      check.set_latest_ns(check.earliest_ns());
    } else {
      message.mutable_keepalive();
    }
    link_->send(message);
  }

  const UnixNanos start_ = std::chrono::system_clock::now() + 24h;
  const Instant started_at_ = steady_now();
  SystemEnv env_;
  HeldPort port_;
  std::unique_ptr<Link> link_;
  Handle listener_;
  std::thread leader_;
};

TEST_F(SteppedClock, AStepForwardIsNotTrustedUntilTheLeaderHasHadASecondToAnswer) {
  for (int step = 0; step < 3; ++step) {
    const Instant start = steady_now();
    clock_error_s += 3600;
    EXPECT_TRUE(has_true_time() || steady_now() - start >= 1s);
    await_true_time();
  }
}

TEST_F(SteppedClock, AStepBackIsUndoneWithoutALeader) {
  tells_time = false;
  clock_error_s -= 3600;
  EXPECT_TRUE(has_true_time());
}

}  // namespace
}  // namespace comove
