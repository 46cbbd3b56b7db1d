#include "feeding/topic_cursor.hpp"

#include <gtest/gtest.h>

namespace comove::feeding {
namespace {

constexpr const char* kOf080 = "8 7 4000000000 5 6 9 3 2 77 1 -1 1700000000000000000";

TEST(TopicCursor, ReadsThatOfRelease080AndWritesItAlike) {
  const auto cursor = parse_topic_cursor(kOf080);
  ASSERT_TRUE(cursor);
  EXPECT_EQ(cursor->read, (TopicCursor::Point{{8, 7, 4'000'000'000}, 5, 6}));
  EXPECT_EQ(to_string(*cursor), kOf080);
}

TEST(TopicCursor, KeepsFieldsOfAnyName) {
  TopicCursor cursor = *parse_topic_cursor(kOf080);
  cursor.is_untried = true;
  cursor.shape = JsonShape{"a {b\n.0.", {"a {b\n.0.bid", "\"é"}, {"kind=quote"}};
  EXPECT_EQ(parse_topic_cursor(to_string(cursor)), cursor);
}

TEST(TopicCursor, RefusesOtherText) {
  for (const std::string text : {"-1", "1 x", "1 2 3", "file/2 x", "gen/1 5", "1 {"}) {
    EXPECT_FALSE(parse_topic_cursor(text)) << text;
  }
  EXPECT_FALSE(parse_topic_cursor(kOf080 + std::string{R"( {"later":1})"}));
}

}  // namespace
}  // namespace comove::feeding
