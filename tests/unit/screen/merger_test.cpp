#include "screen/merger.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.hpp"

namespace comove::screen {
namespace {

using Type = Message::Type;

/// Our monotonic clock when cluster time is `second` and `extra`. The two have nothing in common.
Instant at(std::int64_t second, Duration extra = 0s) {
  return Instant{777h + std::chrono::seconds{second} + extra};
}

Message result(std::int64_t version, Duration age = 40ms) {
  return {
      .type = Type::kResult, .from = to_version(version), .to = to_version(version), .age = age};
}

Message skipped(std::int64_t from, std::int64_t to) {
  return {.type = Type::kSkipped, .from = to_version(from), .to = to_version(to)};
}

Message stale() { return {.type = Type::kStale, .reason = "no quorum"}; }

std::string brief(const std::vector<Message>& messages) {
  std::string out;
  for (const Message& message : messages) {
    out +=
        fmt::format("{} {}-{};", to_string(message.type), count(message.from), count(message.to));
  }
  return out;
}

class MergerTest : public testing::Test {
 protected:
  MergerTest() {
    merger.dialing(0, at(100));
    merger.dialing(1, at(100));
  }

  void learn_time() {
    ASSERT_TRUE(merger.take_probe(0, at(100)));
    merger.receive(0, {.time = to_version(100) + 1ms}, at(100, 2ms));
  }

  Merger merger{1s, 2, at(100)};
};

TEST_F(MergerTest, TheStreamsStepOutranksTheFiles) {
  for (const std::int64_t version : {100, 105}) {
    Message message = result(version);
    message.step = 5s;
    EXPECT_EQ(merger.receive(0, message, at(version)).size(), 1);
    merger.receive(0, {}, at(version + 2));
    EXPECT_FALSE(merger.check(at(version + 4)));
  }
}

TEST_F(MergerTest, AGraphIsGivenUpOnceEveryPublisherHasPassedOverIt) {
  for (const std::int64_t version : {100, 101, 102}) {
    Message groups = result(version);
    groups.graph_pending = true;
    merger.receive(0, groups, at(100));
  }
  std::string buffer;
  const auto graph = [&](std::size_t link, std::int64_t version) {
    buffer = std::to_string(version);
    const Message message{.type = Type::kGraph,
                          .from = to_version(version),
                          .to = to_version(version),
                          .head = buffer};
    return merger.receive(link, message, at(100));
  };
  EXPECT_EQ(brief(graph(1, 102)), "");
  const std::vector<Message> shown = graph(0, 101);
  EXPECT_EQ(brief(shown), "graph 100-100;graph 101-101;graph 102-102;");
  EXPECT_EQ(shown.at(2).head, "102");
  EXPECT_EQ(encode(shown.at(0)), R"({"type":"graph","version":100,"not_kept":true})");
}

TEST_F(MergerTest, TakesEachVersionFromWhicheverLinkIsFirst) {
  learn_time();
  EXPECT_EQ(brief(merger.receive(0, result(100), at(100, 40ms))), "result 100-100;");
  EXPECT_EQ(brief(merger.receive(1, result(100), at(100, 41ms))), "");
  EXPECT_EQ(brief(merger.receive(1, result(101), at(101, 40ms))), "result 101-101;");
  EXPECT_EQ(brief(merger.receive(0, skipped(101, 102), at(102))), "skipped 102-102;");
  EXPECT_EQ(merger.covered(), to_version(102));
}

TEST_F(MergerTest, AnnouncesTheGapBetweenTwoPublishersFirstResults) {
  merger.receive(0, result(97), at(100, 1ms));
  EXPECT_EQ(brief(merger.receive(1, result(100), at(100, 40ms))), "skipped 98-99;result 100-100;");
}

TEST_F(MergerTest, AResultThatLayInABufferIsLateAndDoesNotEndStaleness) {
  learn_time();
  const auto shown = merger.receive(0, result(101), at(106));
  ASSERT_EQ(brief(shown), "result 101-101;stale 101-101;");
  EXPECT_TRUE(shown[0].late);
  EXPECT_EQ(shown[0].age, 5001ms);
}

TEST_F(MergerTest, BeforeAnyProbeIsAnsweredAgeCountsFromTheDial) {
  EXPECT_TRUE(merger.receive(0, result(100), at(103)).at(0).late);
}

TEST_F(MergerTest, OneSlowAnswerDoesNotMakeFreshResultsLate) {
  learn_time();
  ASSERT_TRUE(merger.take_probe(0, at(105)));
  merger.receive(0, {.time = to_version(110)}, at(110));
  EXPECT_EQ(merger.receive(0, result(110), at(110, 40ms)).at(0).age, 41ms);
}

TEST_F(MergerTest, GoesStaleOnItsOwnTimerOnce) {
  learn_time();
  merger.receive(0, result(100, 41ms), at(100, 40ms));
  EXPECT_FALSE(merger.check(at(102, 40ms)));
  EXPECT_EQ(merger.check(at(102, 41ms))->reason, "no new version");
  EXPECT_FALSE(merger.check(at(103)));
  EXPECT_TRUE(merger.is_silent(0, at(104)));
}

TEST_F(MergerTest, OurOwnPauseIsNotBlamedOnTheClusterButItsLaterSilenceIs) {
  learn_time();
  merger.receive(0, result(100), at(100, 40ms));
  merger.note_pause(at(115));
  EXPECT_EQ(merger.check(at(115))->reason, "held up");
  EXPECT_EQ(merger.receive(0, result(101), at(115)).at(1).reason, "held up");
  EXPECT_EQ(merger.check(at(119))->reason, "no publisher");
}

TEST_F(MergerTest, OneStalePublisherIsLeftWhileTheOtherServes) {
  learn_time();
  merger.receive(1, result(100), at(100, 40ms));
  merger.receive(0, result(101), at(101, 40ms));
  EXPECT_EQ(brief(merger.receive(1, stale(), at(102, 50ms))), "");
  EXPECT_TRUE(merger.should_move(1, at(102, 50ms)));
  EXPECT_FALSE(merger.should_move(0, at(102, 50ms)));
}

TEST_F(MergerTest, AnAttemptThatTimesOutGivesTheNextMoreTime) {
  ASSERT_TRUE(merger.is_silent(0, at(104)));
  merger.dialing(0, at(104));
  EXPECT_FALSE(merger.is_silent(0, at(110)));
  merger.receive(0, result(110), at(110));
  EXPECT_TRUE(merger.is_silent(0, at(114)));
}

TEST(Merger, WithALongStepSilenceOrARefusalIsNoticedWithinSeconds) {
  for (const bool refusal : {false, true}) {
    Merger merger{60s, 1, at(120)};
    merger.dialing(0, at(120));
    merger.receive(0, result(120), at(120, 40ms));
    EXPECT_EQ(
        refusal ? merger.receive(0, stale(), at(123)).at(0).reason : merger.check(at(124))->reason,
        refusal ? "no quorum" : "no publisher");
  }
}

TEST(Merger, AnyInterleavingOfTwoStreamsCoversEachVersionOnce) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random{seed};
    Merger merger{5s, 2, at(0), to_version(12)};
    std::array<std::int64_t, 2> next{15, 15};
    Version covered = to_version(10);
    for (int turn = 0; turn < 100; ++turn) {
      const std::size_t link = random.below(2);
      const std::int64_t last = next[link] + 5 * static_cast<std::int64_t>(random.below(3));
      const Message sent = last == next[link] ? result(last) : skipped(next[link], last);
      next[link] = last + 5;
      for (const Message& shown : merger.receive(link, sent, at(0))) {
        if (shown.type != Type::kStale) {
          ASSERT_EQ(shown.from, covered + 5s) << "seed " << seed;
          covered = shown.to;
        }
      }
    }
    EXPECT_EQ(count(covered) + 5, std::max(next[0], next[1]));
  }
}

}  // namespace
}  // namespace comove::screen
