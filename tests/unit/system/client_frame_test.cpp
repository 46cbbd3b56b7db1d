#include "wire/client_frame.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "wire/frame.hpp"

namespace comove::wire {
namespace {

std::string field(int number, const std::string& content) {
  std::string bytes(1, static_cast<char>(number << 3 | 2));
  std::size_t size = content.size();
  for (; size >= 0x80; size >>= 7) bytes += static_cast<char>(size | 0x80);
  return bytes + static_cast<char>(size) + content;
}

std::string times(std::size_t count, const std::string& bytes) {
  std::string all;
  while (count-- > 0) all += bytes;
  return all;
}

std::string batch(const std::string& content) { return field(6, field(2, content)); }

Batch parse(const std::string& bytes) {
  check_client_frame(bytes);
  Message message;
  EXPECT_TRUE(message.ParseFromString(bytes));
  return message.feed().batch();
}

TEST(ClientFrame, TheLargestBatchPassesHoweverItIsEncoded) {
  const std::string symbols = times(kMaxBatchQuotes, field(2, "BRK.B"));
  const std::string longest = times(9, "\xff") + "\x01";
  std::string packed;
  std::string unpacked;
  for (int column = 1; column <= 4; ++column) {
    packed += field(column, times(kMaxBatchQuotes, longest));
    unpacked += times(kMaxBatchQuotes, static_cast<char>(column << 3) + longest);
  }
  const std::string unknown = field(15, "from a later version");
  const std::array encodings{batch(symbols + field(3, packed)),
                             batch(field(3, unpacked) + symbols + unknown) + unknown,
                             batch(symbols) + batch(field(3, packed))};
  for (const std::string& bytes : encodings) {
    const Batch parsed = parse(bytes);
    EXPECT_EQ(parsed.new_symbols_size(), kMaxBatchQuotes);
    EXPECT_EQ(parsed.quotes().spread_size(), kMaxBatchQuotes);
  }
}

TEST(ClientFrame, AFrameThatWouldBeSlowToParseIsRefused) {
  constexpr std::size_t kMany = 1'000'000;
  const std::vector<std::pair<std::string, std::string>> cases{
      {"empty results", field(8, field(6, times(kMany, field(6, ""))))},
      {"fewer, before a batch", field(8, field(6, times(5000, field(6, "")))) + batch("")},
      {"empty refusals", field(6, field(4, times(kMany, field(4, ""))))},
      {"empty symbols", batch(times(kMany, field(2, "")))},
      {"one kind after another", times(kMany, field(1, "") + field(5, ""))},
      {"a long column", batch(field(3, field(2, times(kMany, "\x01"))))},
      {"unknown numbers", batch(times(kMany, "\x78\x01"))},
      {"a group", batch("\x7b" + times(kMany, "\x78\x01") + "\x7c")},
      {"cut short", batch(times(5000, field(2, ""))).substr(0, 9000)}};
  for (const auto& [name, bytes] : cases) EXPECT_THROW(check_client_frame(bytes), Error) << name;
}

}  // namespace
}  // namespace comove::wire
