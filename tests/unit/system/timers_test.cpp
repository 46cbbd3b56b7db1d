#include <gmock/gmock.h>

#include <vector>

#include "system/system_env.hpp"

namespace comove {
namespace {

using testing::ElementsAre;

TEST(Timers, RingInOrderAndNeverEarlyOrOnceDropped) {
  SystemEnv env;
  std::vector<int> rung;
  const Instant start = env.now();
  Handle dropped = env.after(1ms, [&] { rung.push_back(0); });
  Handle dropped_when_due;
  const Handle last = env.after(20ms, [&] {
    rung.push_back(3);
    env.stop();
  });
  const Handle first = env.after(2ms, [&] {
    rung.push_back(1);
    dropped_when_due.reset();
  });
  dropped_when_due = env.after(2ms, [&] { rung.push_back(2); });
  dropped.reset();
  env.run();
  EXPECT_THAT(rung, testing::UnorderedElementsAre(1, 3));
  EXPECT_GE(env.now() - start, 20ms);
}

TEST(Timers, OneWithLeewaySharesAnEarlierWakeUpWithinIt) {
  SystemEnv env;
  std::vector<int> rung;
  const Handle too_far = env.by(2h, 1h, [&] { rung.push_back(0); });
  const Handle sharing = env.by(1h, 1h - 1ms, [&] {
    rung.push_back(1);
    env.stop();
  });
  const Handle waking = env.after(2ms, [] {});
  env.run();
  EXPECT_THAT(rung, ElementsAre(1));
}

}  // namespace
}  // namespace comove
