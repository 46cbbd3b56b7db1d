#include "roles/gateway/state/price_keeper.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "base/error.hpp"
#include "system/system_env.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

class BookkeeperTest : public testing::Test {
 protected:
  BookkeeperTest() {
    wire::Record start;
    start.set_format(wire::kFirstActiveFormat);
    *start.mutable_settings() = wire::default_settings();
    keeper.stepper().apply(start);
    keeper.use_lane(env);
  }

  /// Queues work that adds a symbol, which is named by its turn.
  void add_symbol(std::size_t quotes) {
    keeper.queue(quotes, [name = std::to_string(queued++)](LogStepper& stepper) {
      stepper.book().symbols().intern(name);
    });
  }

  SystemEnv env;
  PriceKeeper keeper;
  std::size_t queued = 0;
};

TEST_F(BookkeeperTest, WhoeverLooksSeesAllWorkInOrderAndACopySeesNoLaterWork) {
  for (int round = 0; round < 200; ++round) {
    for (int i = 0; i < 20; ++i) add_symbol(PriceKeeper::kQuotesWorthWaking / 4);
    const PriceKeeper copy = keeper;
    add_symbol(PriceKeeper::kQuotesWorthWaking);
    ASSERT_EQ(copy.stepper().book().symbols().size(), queued - 1);
    env.post([&] { env.stop(); });
    env.run();
  }
  const auto names = keeper.stepper().book().symbols().names();
  ASSERT_EQ(names.size(), queued);
  for (std::size_t i = 0; i < queued; ++i) ASSERT_EQ(names[i], std::to_string(i));
}

TEST_F(BookkeeperTest, TheQueueIsBounded) {
  std::atomic<std::size_t> done = 0;
  for (std::size_t i = 1; i <= 40; ++i) {
    keeper.queue(PriceKeeper::kMaxQueuedQuotes / 4, [&](LogStepper&) {
      std::this_thread::sleep_for(1ms);
      ++done;
    });
    EXPECT_LE(i - done, 5U);
  }
  keeper.stepper();
}

TEST_F(BookkeeperTest, AnErrorOnTheLaneStopsTheLoopAndAllLaterWork) {
  keeper.queue(PriceKeeper::kQuotesWorthWaking, [](LogStepper&) { throw Error("a wrong seal"); });
  const auto throws = testing::ThrowsMessage<Error>(testing::StrEq("a wrong seal"));
  EXPECT_THAT([&] { env.run(); }, throws);
  EXPECT_THAT([&] { keeper.queue(1, [](LogStepper&) { ADD_FAILURE(); }); }, throws);
  EXPECT_THAT([&] { keeper.stepper(); }, throws);
}

}  // namespace
}  // namespace comove
