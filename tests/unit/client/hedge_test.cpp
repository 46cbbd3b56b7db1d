#include "client/hedge.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace comove {
namespace {

/// A line that sends a batch each millisecond, to a leader that answers at most two in that time.
class HedgedLine : public testing::Test {
 protected:
  struct Outcome {
    Duration worst_wait{};
    int hedged_ms = 0;
  };

  /// A way's `latency` is how long its receipts take. The direct one may have none.
  Outcome run(Duration duration, std::optional<Duration> direct, Duration spare = 6ms) {
    Outcome outcome;
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      for (int i = 0; i < 2 && !batches_.empty() && batches_.front().answered <= now_; ++i) {
        outcome.worst_wait = std::max(outcome.worst_wait, now_ - batches_.front().at);
        hedge_.note_acknowledged(batches_.front().through, now_);
        batches_.pop_front();
      }
      const bool is_on = hedge_.is_on(now_);
      batches_.push_back({sent_ += batch_quotes, now_, direct ? now_ + *direct : Instant::max()});
      hedge_.note_sent(sent_, now_);
      if (!is_on) continue;
      ++outcome.hedged_ms;
      for (Batch& batch : batches_) batch.answered = std::min(batch.answered, now_ + spare);
    }
    return outcome;
  }

  std::uint64_t batch_quotes = 300;

 private:
  struct Batch {
    std::uint64_t through;
    Instant at;
    Instant answered;
  };

  Hedge hedge_;
  Instant now_{1h};
  std::uint64_t sent_ = 0;
  std::deque<Batch> batches_;
};

TEST_F(HedgedLine, SendsNothingTwiceWhileReceiptsComeAsUsual) {
  EXPECT_EQ(run(2s, 4ms).hedged_ms, 0);
}

TEST_F(HedgedLine, ALongStallDoesNotTeachItToWait) {
  for (const std::uint64_t quotes : {10, 300, 3000}) {
    batch_quotes = quotes;
    run(1s, 4ms);
    EXPECT_LE(run(2s, std::nullopt).worst_wait, 35ms) << quotes << " quotes a millisecond";
  }
}

TEST_F(HedgedLine, LearnsThatTheLeaderHasBecomeSlower) {
  run(1s, 4ms);
  EXPECT_GT(run(1s, 60ms, 62ms).hedged_ms, 0);
  EXPECT_EQ(run(1s, 60ms, 62ms).hedged_ms, 0);
}

TEST(Hedge, ABusyLineSendsNoCopiesForALeadersShortPauses) {
  Hedge hedge;
  Instant now{1h};
  std::uint64_t sent = 0;
  for (int ms = 1; ms <= 2000; ++ms, now += 1ms) {
    if (ms > 4 && ms % 500 < 488) hedge.note_acknowledged(sent - 9000, now);
    ASSERT_FALSE(hedge.is_on(now)) << ms;
    hedge.note_sent(sent += 3000, now);
  }
}

TEST(Hedge, SendsFewCopiesToAnOverloadedLogButStillNoticesAStall) {
  Hedge hedge;
  Instant now{1h};
  std::uint64_t sent = 0;
  int hedged_ms = 0;
  // Every 40 ms the log acknowledges half of what has been sent.
  for (int ms = 1; ms <= 4000; ++ms, now += 1ms) {
    if (ms % 40 == 0) hedge.note_acknowledged(sent / 2, now);
    hedged_ms += hedge.is_on(now) ? 1 : 0;
    hedge.note_sent(sent += 3000, now);
  }
  EXPECT_LT(hedged_ms, 200);
  EXPECT_TRUE(hedge.is_on(now + 4s));
}

}  // namespace
}  // namespace comove
