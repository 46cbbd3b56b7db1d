#include "base/crew.hpp"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>

#include <atomic>
#include <latch>
#include <thread>

#include "base/error.hpp"
#include "base/niceness.hpp"

namespace comove {
namespace {

TEST(Crew, GivesWayWithTheThreadThatItWorksFor) {
  const auto niceness = [] { return ::getpriority(PRIO_PROCESS, 0); };
  const int usual = niceness();
  Crew crew(3);
  const auto expect_all_at = [&](int expected) {
    std::latch all_here(3);
    crew.for_each(3, [&](std::size_t) {
      all_here.arrive_and_wait();
      EXPECT_EQ(niceness(), std::min(expected, 19));
    });
  };
  std::jthread([&] {
    expect_all_at(usual);
    for (const int steps : {2, 2, 1}) give_way(steps);
    expect_all_at(usual + 2);
  }).join();
  EXPECT_EQ(niceness(), usual);
}

TEST(Crew, FollowsItsThreadIntoTheIdleClass) {
  const int usual = ::sched_getscheduler(0);
  Crew crew(2);
  std::jthread([&] {
    give_way(kIdleSteps);
    std::latch both_here(2);
    crew.for_each(2, [&](std::size_t) {
      both_here.arrive_and_wait();
      EXPECT_EQ(::sched_getscheduler(0), SCHED_IDLE);
    });
  }).join();
  EXPECT_EQ(::sched_getscheduler(0), usual);
}

TEST(Crew, RunsTasksSideBySide) {
  Crew crew(3);
  std::latch all_here(3);
  std::atomic<int> met = 0;
  crew.for_each(3, [&](std::size_t) {
    all_here.arrive_and_wait();
    ++met;
  });
  EXPECT_EQ(met, 3);
}

TEST(Crew, ServesSeveralThreadsAtOnce) {
  Crew crew(4);
  std::atomic<int> calls = 0;
  const auto use = [&] {
    for (int round = 0; round < 100; ++round) {
      crew.for_each(5, [&](std::size_t) { crew.for_each(3, [&](std::size_t) { ++calls; }); });
    }
  };
  std::thread other(use);
  use();
  other.join();
  EXPECT_EQ(calls, 2 * 100 * 15);
}

TEST(Crew, DoesEachTaskOnceEvenIfTasksUseIt) {
  Crew crew(4);
  std::vector<int> calls(900);
  crew.for_each(30, [&](std::size_t outer) {
    crew.for_each(30, [&](std::size_t inner) { ++calls[30 * outer + inner]; });
  });
  EXPECT_THAT(calls, testing::Each(1));
}

TEST(Crew, PassesOnAFailureAndGoesOnWorking) {
  Crew crew(2);
  EXPECT_THROW(crew.for_each(8, [](std::size_t) { throw Error("no"); }), Error);
  std::atomic<int> calls = 0;
  crew.for_each(8, [&](std::size_t) { ++calls; });
  EXPECT_EQ(calls, 8);
}

}  // namespace
}  // namespace comove
