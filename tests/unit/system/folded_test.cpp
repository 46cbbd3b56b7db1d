#include "wire/folded.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "wire/long_columns.hpp"
#include "wire/varints.hpp"

namespace comove::wire {
namespace {

Result draw_result(Random& random) {
  Result result;
  result.set_view("default");
  result.set_version(7);
  result.set_decided_at_ns(9);
  result.add_missing_lines("a");
  const auto fill = [&](auto& group) {
    for (auto left = random.below(80); left > 0; --left) group.add_members(std::to_string(left));
  };
  for (auto left = random.below(5); left > 0; --left) fill(*result.add_groups());
  for (auto left = random.below(3); left > 0; --left) fill(*result.add_lapsed());
  for (auto left = random.below(3); left > 0; --left) result.add_watched();
  for (auto left = random.below(3); left > 0; --left) result.add_events();
  return result;
}

std::string unfolded(const Result& result) {
  Result whole;
  EXPECT_TRUE(whole.ParseFromString(result.SerializeAsString()));
  return whole.SerializeAsString();
}

TEST(FoldedResults, HaveNoGroupsToCopyAndParseAsTheWholeResult) {
  Random random(1);
  for (int round = 0; round < 500; ++round) {
    Result whole = draw_result(random);
    Result folded = whole;
    fold(folded);
    ASSERT_EQ(folded.groups_size() + folded.lapsed_size() + folded.watched_size(), 0);
    Result copy = folded;
    copy.set_digest(5);
    whole.set_digest(5);
    ASSERT_EQ(unfolded(copy), whole.SerializeAsString());
    ASSERT_EQ(copy.ByteSizeLong(), whole.ByteSizeLong());
  }
}

// Replicas must save the same checkpoints, whether a result came from one or from either kind of
// record.
TEST(FoldedResults, AreTheSameBytesByEveryWay) {
  Random random(2);
  for (int round = 0; round < 500; ++round) {
    Record record;
    Result& logged = *record.mutable_early_result() = draw_result(random);
    Result expected = logged;
    fold(expected);
    if (random.chance(0.5)) fold(logged);
    Record parsed;
    ASSERT_TRUE(parse(record.SerializeAsString(), parsed));
    fold(*parsed.mutable_early_result());
    ASSERT_EQ(parsed.early_result().SerializeAsString(), expected.SerializeAsString());
    Result direct;
    ASSERT_TRUE(parse_folded(logged.SerializeAsString(), direct));
    ASSERT_EQ(direct.SerializeAsString(), expected.SerializeAsString());
  }
}

TEST(FoldedResults, ComeOutOfAFrameAndUnfoldAsTheyWereSent) {
  Random random(3);
  int folded = 0;
  for (int round = 0; round < 500; ++round) {
    Message sent;
    const Result& whole = *sent.mutable_archive()->mutable_result() = draw_result(random);
    Message heard;
    ASSERT_TRUE(parse(sent.SerializeAsString(), heard));
    Result& result = *heard.mutable_archive()->mutable_result();
    folded += result.groups_size() < whole.groups_size() ? 1 : 0;
    ASSERT_TRUE(unfold(result));
    ASSERT_EQ(result.groups_size(), whole.groups_size());
    ASSERT_EQ(result.SerializeAsString(), whole.SerializeAsString());
  }
  EXPECT_GT(folded, 100);
}

TEST(FoldedResults, WithAMalformedGroupDoNotUnfold) {
  std::string bytes;
  append_field(Result::kGroupsFieldNumber, "\xff", bytes);
  Result result;
  ASSERT_TRUE(parse_folded(bytes, result));
  EXPECT_FALSE(unfold(result));
}

TEST(FoldedResults, ThatAreCutShortDoNotParse) {
  Result result;
  result.add_groups()->add_members("AAPL");
  const std::string bytes = result.SerializeAsString();
  for (std::size_t size = 1; size < bytes.size(); ++size) {
    Result parsed;
    EXPECT_FALSE(parse_folded(bytes.substr(0, size), parsed)) << size;
  }
}

}  // namespace
}  // namespace comove::wire
