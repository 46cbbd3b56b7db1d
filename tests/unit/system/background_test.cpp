#include <gmock/gmock.h>
#include <sched.h>

#include <atomic>
#include <latch>
#include <thread>
#include <vector>

#include "base/crew.hpp"
#include "system/system_env.hpp"

namespace comove {
namespace {

using Need = Background::Need;

/// Keeps this thread, and those that it starts, on one core.
class OneCore {
 public:
  OneCore() {
    ::sched_getaffinity(0, sizeof before_, &before_);
    cpu_set_t one{};
    CPU_SET(::sched_getcpu(), &one);
    ::sched_setaffinity(0, sizeof one, &one);
  }
  ~OneCore() { ::sched_setaffinity(0, sizeof before_, &before_); }
  OneCore(OneCore&&) = delete;

 private:
  cpu_set_t before_{};
};

TEST(Background, RunsEachLanesJobsInOrderAndEndsThemOnTheNodesThread) {
  SystemEnv env;
  const auto background = env.make_background("test", 3, Need::kTimely);
  std::array<std::vector<int>, 4> worked;
  std::vector<std::unique_ptr<Lane>> lanes;
  int left = 400;
  for (std::vector<int>& list : worked) {
    Lane& lane = *lanes.emplace_back(background->make_lane());
    for (int i = 0; i < 100; ++i) {
      lane.post([&list, i] { list.push_back(i); },
                [&, node = std::this_thread::get_id()] {
                  EXPECT_EQ(std::this_thread::get_id(), node);
                  if (--left == 0) env.stop();
                });
    }
  }
  env.run();
  for (const std::vector<int>& list : worked) {
    EXPECT_EQ(list.size(), 100);
    EXPECT_TRUE(std::ranges::is_sorted(list));
  }
}

TEST(Background, KeepsTheTasksOfAnyCrewInTheIdleClass) {
  SystemEnv env;
  Crew ordinary(2);
  const auto background = env.make_background("test", 2, Need::kSpareTimeOnly);
  const auto lane = background->make_lane();
  std::array<int, 2> classes{};
  std::latch both_here(2);
  lane->post(
      [&] {
        ordinary.for_each(2, [&](std::size_t i) {
          both_here.arrive_and_wait();
          classes[i] = ::sched_getscheduler(0);
        });
      },
      [&] { env.stop(); });
  env.run();
  EXPECT_THAT(classes, testing::Each(SCHED_IDLE));
}

TEST(Background, MovesToOrdinaryThreadsOnceItsCoreIsTaken) {
  const OneCore one_core;
  SystemEnv env;
  const auto background = env.make_background("test", 1, Need::kTimely);
  const auto lane = background->make_lane();
  std::jthread hog;
  int scheduling = SCHED_IDLE;
  std::function<void()> go_on = [&] {
    if (hog.joinable() && scheduling != SCHED_IDLE) return env.stop();
    lane->post([&] { scheduling = ::sched_getscheduler(0); }, go_on);
  };
  const Handle later = env.after(300ms, [&] {
    hog = std::jthread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
      }
    });
  });
  const Handle limit = env.after(60s, [&] { env.stop(); });
  go_on();
  env.run();
  EXPECT_EQ(scheduling, SCHED_BATCH);
}

TEST(Background, ADroppedLaneWaitsForItsJobAndEndsNone) {
  SystemEnv env;
  const auto background = env.make_background("test", 1, Need::kSpareTimeOnly);
  auto running = background->make_lane();
  auto queued = background->make_lane();
  std::latch has_begun(1);
  std::latch may_end(1);
  bool has_ended = false;
  const auto never = [] { ADD_FAILURE(); };
  running->post(
      [&] {
        has_begun.count_down();
        may_end.wait();
        has_ended = true;
      },
      never);
  running->post(never, never);
  queued->post(never, never);
  has_begun.wait();
  queued.reset();
  may_end.count_down();
  running.reset();
  EXPECT_TRUE(has_ended);
  const auto next = background->make_lane();
  next->post([] {}, [&] { env.stop(); });
  env.run();
}

}  // namespace
}  // namespace comove
