#include "roles/publisher/channel.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "screen/message.hpp"

namespace comove::publisher {
namespace {

using screen::Message;

/// A channel with a step of 10 s, whose results come on time.
class ChannelTest : public testing::Test {
 protected:
  void add(std::int64_t version, std::int64_t empty_until = 0, std::int64_t empty_after = 0) {
    wire::Result result;
    result.set_empty_after(empty_after);
    result.set_empty_until(empty_until);
    add(version, result);
  }

  void add(std::int64_t version, wire::Result result) {
    latest = to_version(version) + 40ms;
    result.set_version(version);
    result.set_follows(count(channel.newest()));
    result.set_decided_at_ns(count(latest));
    channel.add(result, {Instant{}, latest});
  }

  std::string drain(Channel::Cursor& cursor, int most = 1000) const {
    std::string out;
    for (; most > 0; --most) {
      const auto next = channel.next(cursor, latest);
      if (!next) break;
      const std::string text = next->text();
      const Message message = screen::decode(text);
      out +=
          message.type == Message::Type::kResult
              ? fmt::format("{}{}; ", count(message.to), message.late ? " late" : "")
              : fmt::format("{}-{} {}; ", count(message.from), count(message.to), message.reason);
    }
    return out;
  }

  Channel::Cursor join(std::optional<Version> after, Form form = Form::kWhole) const {
    Channel::Cursor cursor{.form = form, .covered = after};
    channel.join(cursor);
    return cursor;
  }

  Channel channel{10s};
  UnixNanos latest;
};

TEST_F(ChannelTest, AResultIsLeanOnlyForAScreenThatHoldsTheOneBefore) {
  const auto bases = [&](Channel::Cursor& cursor, bool lean = true) {
    std::string out;
    while (const auto next = channel.next(cursor, latest, lean)) {
      const std::string text = next->text();
      const Message message = screen::decode(text);
      if (message.type != Message::Type::kResult) continue;
      out += fmt::format("{} on {}; ", count(message.to), count(message.base.value_or(Version{})));
    }
    return out;
  };
  add(100);
  add(110);
  add(140, 130);
  Channel::Cursor resumed = join(to_version(100));
  Channel::Cursor plain = resumed;
  EXPECT_EQ(bases(resumed), "110 on 0; 140 on 110; ");
  EXPECT_EQ(bases(plain, false), "110 on 0; 140 on 0; ");
  for (int version = 150; version <= 400; version += 10) add(version);
  EXPECT_EQ(bases(resumed), "400 on 0; ") << "a slow reader has jumped";
  add(410);
  EXPECT_EQ(bases(resumed), "410 on 400; ");
}

TEST_F(ChannelTest, ANewScreenBeginsAtTheNewestAndAResumingOneWhereItLeftOff) {
  for (const int version : {100, 110, 120}) add(version);
  auto fresh = join({});
  auto unaligned = join(to_version(107));
  auto ahead = join(to_version(130));
  EXPECT_EQ(drain(fresh), "120; ");
  EXPECT_EQ(drain(unaligned), "110 late; 120; ");
  add(130);
  EXPECT_EQ(drain(ahead), "");
  add(140);
  EXPECT_EQ(drain(ahead), "140; ");
}

TEST_F(ChannelTest, GapsAreAnnouncedWithTheirCause) {
  add(100);
  auto cursor = join(to_version(100));
  add(200, 170);
  EXPECT_EQ(drain(cursor), "110-170 no quotes; 180-190 pipeline behind; 200; ");
  add(300, 290, 220);
  EXPECT_EQ(drain(cursor), "210-220 pipeline behind; 230-290 no quotes; 300; ");
}

TEST_F(ChannelTest, EverySilenceAndAbsenceInAGapIsNamed) {
  add(100);
  auto cursor = join(to_version(100));
  wire::Result result;
  for (const auto& [after, until, view] :
       {std::tuple{110, 130, ""}, {150, 190, ""}, {170, 220, "default"}}) {
    wire::Gap& gap = *result.add_gaps();
    gap.set_after(after);
    gap.set_until(until);
    gap.set_absent_view(view);
  }
  add(240, result);
  EXPECT_EQ(drain(cursor),
            "110-110 pipeline behind; 120-130 no quotes; 140-150 pipeline behind; 160-170 no "
            "quotes; 180-220 view not in force; 230-230 pipeline behind; 240; ");
}

TEST_F(ChannelTest, ResultsWithoutQuotesAreStaleAndThenOneSkipHoweverManyTheyAre) {
  add(100);
  auto cursor = join(to_version(100));
  wire::Result silent;
  silent.set_no_quotes(true);
  for (int version = 110; version < 2000; version += 10) add(version, silent);
  EXPECT_TRUE(channel.is_flowing({Instant{}, latest}, Form::kGroupsFirst));
  EXPECT_FALSE(channel.is_current({Instant{}, latest}));
  add(2000);
  EXPECT_EQ(drain(cursor), "110-1990 no quotes; 2000; ");
}

TEST_F(ChannelTest, ASlowReaderIsNotBlamedForASilence) {
  add(100);
  auto cursor = join(to_version(100));
  add(110);
  add(200, 190);
  for (int version = 210; version <= 400; version += 10) add(version);
  EXPECT_EQ(drain(cursor), "110-110 slow reader; 120-190 no quotes; 200-390 slow reader; 400; ");
}

TEST_F(ChannelTest, ResumingFromBeforeTheKeptResultsSkipsOnlyThose) {
  for (int version = 10; version <= 1000; version += 10) add(version);
  auto cursor = join(to_version(20));
  EXPECT_EQ(drain(cursor, 3), "30-360 not kept; 370 late; 380 late; ");
}

TEST_F(ChannelTest, ASlowReaderJumpsToTheNewest) {
  add(100);
  auto patient = join(to_version(100));
  auto slow = patient;
  for (std::uint64_t unread = 1; unread <= Channel::kMaxUnread; ++unread) add(100 + 10 * unread);
  EXPECT_EQ(drain(patient, 1), "110 late; ");
  add(270);
  EXPECT_EQ(drain(slow), "110-260 slow reader; 270; ");
}

TEST_F(ChannelTest, EveryVersionIsCoveredOnceWhateverThePace) {
  Random random{1};
  std::int64_t version = 1000;
  add(version);
  std::vector<std::pair<Channel::Cursor, Version>> screens;
  for (int turn = 0; turn < 2000; ++turn) {
    const std::int64_t jump = 10 * (random.below(5) == 0 ? 1 + random.below(9) : 1);
    add(version + jump, version + 10 * static_cast<std::int64_t>(random.below(jump / 10)));
    version += jump;
    if (turn % 40 == 0) {
      const std::int64_t after = random.below(version + 100);
      screens.emplace_back(join(to_version(after)), to_version(after / 10 * 10));
    }
    for (std::size_t index = 0; index < screens.size(); ++index) {
      auto& [cursor, covered] = screens[index];
      const auto next = random.below(index + 1) == 0 ? channel.next(cursor, latest) : std::nullopt;
      if (!next) continue;
      const Message message = screen::decode(next->text());
      ASSERT_EQ(message.from, covered + 10s);
      ASSERT_GE(message.to, message.from);
      covered = message.to;
    }
  }
}

}  // namespace
}  // namespace comove::publisher
