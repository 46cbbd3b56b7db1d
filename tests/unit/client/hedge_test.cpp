#include "client/hedge.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>

namespace comove {
namespace {

/// A line that sends a batch each millisecond, to a leader that answers at most two in that time.
class HedgedLine : public testing::Test {
 protected:
  struct Outcome {
    Duration worst_wait{};
    int hedged_ms = 0;
    int questions = 0;
  };
  static constexpr Duration kStalled = 1h;

  /// `direct` and `spare` are the ways' round trips. A receipt takes `commit` on top.
  Outcome run(Duration duration, Duration direct, Duration spare = 3ms) {
    Outcome outcome;
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      if (!is_paused(now_)) hear(outcome);
      batches_.push_back({sent_ += batch_quotes, now_, now_ + direct + commit});
      hedge_.note_sent(sent_, now_);
      if (hedge_.take_question(now_)) {
        ++outcome.questions;
        answers_.emplace(now_ + direct, false);
        answers_.emplace(now_ + spare, true);
      }
      if (!hedge_.is_on()) continue;
      ++outcome.hedged_ms;
      for (Batch& batch : batches_)
        batch.answered = std::min(batch.answered, now_ + spare + commit);
    }
    return outcome;
  }

  /// The direct way delivers what it has held.
  void end_stall() { answers_.emplace(now_, false); }

  std::uint64_t batch_quotes = 300;
  Duration commit = 3ms;
  std::function<bool(Instant)> is_paused = [](Instant) { return false; };

 private:
  struct Batch {
    std::uint64_t through;
    Instant at;
    Instant answered;
  };

  void hear(Outcome& outcome) {
    for (int i = 0; i < 2 && !batches_.empty() && batches_.front().answered <= now_; ++i) {
      outcome.worst_wait = std::max(outcome.worst_wait, now_ - batches_.front().at);
      hedge_.note_acknowledged(batches_.front().through, now_);
      batches_.pop_front();
    }
    while (!answers_.empty() && answers_.begin()->first <= now_) {
      const bool by_spare = answers_.extract(answers_.begin()).mapped();
      by_spare ? hedge_.note_spare_answer() : hedge_.start_afresh(now_);
    }
  }

  Hedge hedge_;
  Instant now_{1h};
  std::uint64_t sent_ = 0;
  std::deque<Batch> batches_;
  std::multimap<Instant, bool> answers_;
};

TEST_F(HedgedLine, AsksNothingWhileReceiptsComeAsUsual) { EXPECT_EQ(run(2s, 1ms).questions, 0); }

TEST_F(HedgedLine, ALongStallDoesNotTeachItToWait) {
  for (const std::uint64_t quotes : {10, 300, 3000}) {
    batch_quotes = quotes;
    run(1s, 1ms);
    EXPECT_LE(run(2s, kStalled).worst_wait, 25ms) << quotes << " quotes a millisecond";
    end_stall();
    EXPECT_EQ(run(1s, 1ms).hedged_ms, 0);
  }
}

TEST_F(HedgedLine, SendsNoCopiesToALogThatHasBecomeSlower) {
  run(1s, 1ms);
  commit = 60ms;
  EXPECT_EQ(run(1s, 1ms).hedged_ms, 0);
  EXPECT_EQ(run(1s, 1ms).questions, 0);
}

TEST_F(HedgedLine, SendsNoCopiesWhenBothWaysHaveBecomeSlow) {
  run(1s, 1ms);
  const Outcome first = run(1s, 60ms, 62ms);
  EXPECT_GT(first.questions, 0);
  EXPECT_EQ(first.hedged_ms, 0);
  const Outcome second = run(1s, 60ms, 62ms);
  EXPECT_EQ(second.questions, 0);
  EXPECT_EQ(second.hedged_ms, 0);
}

TEST_F(HedgedLine, SendsNoCopiesForALeadersPauses) {
  is_paused = [](Instant now) { return now.time_since_epoch() % 200ms < 60ms; };
  for (const std::uint64_t quotes : {10, 300, 3000}) {
    batch_quotes = quotes;
    const Outcome outcome = run(2s, 1ms);
    EXPECT_GT(outcome.questions, 0);
    EXPECT_EQ(outcome.hedged_ms, 0) << quotes << " quotes a millisecond";
  }
}

TEST_F(HedgedLine, SendsNoCopiesIfTheSpareWayWinsOnlyOnce) {
  run(1s, 1ms);
  commit = 60ms;
  EXPECT_EQ(run(1s, 5ms).hedged_ms, 0);
}

TEST(Hedge, SendsFewCopiesToAnOverloadedLogButStillNoticesAStall) {
  Hedge hedge;
  Instant now{1h};
  std::uint64_t sent = 0;
  // The worst case: a question by the main way waits behind the backlog, and the spare has none.
  std::deque<std::uint64_t> asked_behind;
  const auto is_hedging = [&] {
    if (hedge.take_question(now)) {
      asked_behind.push_back(sent);
      hedge.note_spare_answer();
    }
    return hedge.is_on();
  };
  int hedged_ms = 0;
  // Every 40 ms the log acknowledges half of what has been sent.
  for (int ms = 1; ms <= 4000; ++ms, now += 1ms) {
    if (ms % 40 == 0) {
      hedge.note_acknowledged(sent / 2, now);
      for (; !asked_behind.empty() && asked_behind.front() <= sent / 2; asked_behind.pop_front()) {
        hedge.start_afresh(now);
      }
    }
    hedged_ms += is_hedging() ? 1 : 0;
    hedge.note_sent(sent += 3000, now);
  }
  EXPECT_LT(hedged_ms, 200);
  EXPECT_FALSE(hedge.is_on());
  for (const Instant end = now + 1s; now < end; now += 1ms) is_hedging();
  EXPECT_TRUE(hedge.is_on());
}

TEST(Hedge, LetsAnOverloadedLogReadItsBacklogButStillNoticesAStall) {
  Hedge hedge;
  Instant now{1h};
  std::uint64_t sent = 0;
  while (sent < 1'200'000) hedge.note_sent(sent += 3000, now);
  hedge.start_afresh(now);
  for (int ms = 1; ms <= 4000; ++ms, now += 1ms) {
    if (ms % 80 == 0) hedge.note_acknowledged(sent - 1'200'000, now);
    hedge.note_sent(sent += 3000, now);
    ASSERT_FALSE(hedge.take_question(now)) << ms;
  }
  EXPECT_TRUE(hedge.take_question(now + 1s));
}

}  // namespace
}  // namespace comove
