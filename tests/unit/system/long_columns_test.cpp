#include "wire/long_columns.hpp"

#include <gmock/gmock.h>
#include <google/protobuf/stubs/logging.h>
#include <hwy/targets.h>

#include "base/random.hpp"

namespace comove::wire {
namespace {

std::int64_t draw(Random& random, int bits) {
  return static_cast<std::int64_t>(random()) >> (63 - random.below(bits));
}

Step draw_step(Random& random) {
  Step step;
  step.set_version(5);
  step.set_quiet(std::string(random.below(400), 'q'));
  for (auto left = random.below(600); left > 0; --left) step.add_returns(draw(random, 32));
  return step;
}

TEST(Steps, AreWrittenInTheLibrarysBytes) {
  Random random(3);
  for (int round = 0; round < 300; ++round) {
    Record record;
    Step& step = *record.mutable_seal() = draw_step(random);
    if (random.chance(0.1)) step.Clear();
    if (random.chance(0.5)) step.mutable_settings()->set_window(300);
    if (random.chance(0.5)) step.set_factors_from(7);
    if (random.chance(0.5)) record.set_format(8);
    if (random.chance(0.5)) record.mutable_trail()->mutable_slots()->add_symbols("A");
    Message message;
    *message.mutable_archive()->mutable_ahead() = step;
    const std::string expected = record.SerializeAsString();
    ASSERT_EQ(*encode_step(ArchiveMessage::kAheadFieldNumber, step), *encode(message));
    ASSERT_EQ(serialize(record), expected);
    ASSERT_EQ(record.SerializeAsString(), expected);
  }
}

Message draw_message(Random& random) {
  Message message;
  if (random.chance(0.3)) {
    *message.mutable_archive()->mutable_step() = draw_step(random);
    return message;
  }
  Batch& batch = *message.mutable_feed()->mutable_batch();
  batch.set_first(random());
  batch.add_new_symbols("A");
  batch.set_cursor(std::string(random.below(400), 'c'));
  QuoteColumns& columns = *batch.mutable_quotes();
  columns.set_price_unit(10);
  const int bits = std::array{20, 28, 30, 64}[random.below(4)];
  for (auto left = random.below(600); left > 0; --left) {
    columns.add_symbol(draw(random, bits));
    columns.add_time_delta(draw(random, bits));
    columns.add_bid(draw(random, bits));
    columns.add_spread(draw(random, 4));
  }
  return message;
}

/// Returns whether the bytes parse.
bool expect_as_the_library(const std::string& bytes) {
  Message expected;
  Message parsed;
  const bool is_sound = expected.ParseFromString(bytes);
  EXPECT_EQ(parse(bytes, parsed), is_sound);
  EXPECT_TRUE(!is_sound || parsed.SerializeAsString() == expected.SerializeAsString());
  return is_sound;
}

TEST(LongColumns, TheLibraryReadsABatchAsItWasEncoded) {
  Random random(3);
  for (int round = 0; round < 1000; ++round) {
    Message message = draw_message(random);
    if (!message.has_feed()) continue;
    message.mutable_feed()->mutable_batch()->mutable_quotes()->add_number_step(2);
    const Frame frame = encode_batch(message.feed().batch());
    Message parsed;
    ASSERT_TRUE(parsed.ParseFromString(frame->substr(kFrameHeaderBytes)));
    ASSERT_EQ(parsed.SerializeAsString(), message.SerializeAsString());
    ASSERT_EQ(frame->substr(0, kFrameHeaderBytes), encode(message)->substr(0, kFrameHeaderBytes));
  }
}

TEST(LongColumns, EveryInstructionSetAgreesWithTheLibrary) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    Random random(4);
    for (int round = 0; round < 300; ++round) {
      Message message = draw_message(random);
      const std::string bytes = message.SerializeAsString();
      EXPECT_TRUE(expect_as_the_library(bytes));
      if (!message.has_feed()) continue;
      EXPECT_TRUE(
          message.ParseFromString(encode_batch(message.feed().batch())->substr(kFrameHeaderBytes)));
      EXPECT_EQ(message.SerializeAsString(), bytes);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(LongColumns, MessagesParseAsInTheLibraryAlsoWhenJoined) {
  Random random(1);
  for (int round = 0; round < 1000; ++round) {
    std::string bytes = draw_message(random).SerializeAsString();
    while (random.chance(0.4)) bytes += draw_message(random).SerializeAsString();
    ASSERT_TRUE(expect_as_the_library(bytes));
  }
}

TEST(LongColumns, DamagedMessagesParseAsInTheLibraryOrNotAtAll) {
  const google::protobuf::LogSilencer silencer;
  Random random(2);
  int sound = 0;
  constexpr int kRounds = 5000;
  for (int round = 0; round < kRounds; ++round) {
    std::string bytes = draw_message(random).SerializeAsString();
    const std::size_t at = random.below(random.chance(0.5) ? bytes.size() : 8);
    const std::size_t length = std::min<std::size_t>(1 + random.below(12), bytes.size() - at);
    bytes.replace(at, length, length, static_cast<char>(random()));
    sound += expect_as_the_library(bytes) ? 1 : 0;
  }
  EXPECT_THAT(sound, testing::AllOf(testing::Gt(kRounds / 10), testing::Lt(kRounds * 9 / 10)));
}

}  // namespace
}  // namespace comove::wire
