#include "feeding/message_reader.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

namespace comove::feeding {
namespace {

std::string message(Duration time, std::string_view symbol, std::string_view venue, int bid) {
  return fmt::format(R"({{"ts":{},"symbol":"{}","exchange":"{}","bid":{},"ask":110}})",
                     1'700'000'000 + time / 1s, symbol, venue, bid);
}

/// A is silent while B's times run on, so far apart that any lead-in of a fixed length is passed.
TEST(MessageReader, GivesASilentSymbolTheSameQuoteAfterARestart) {
  for (const auto& [others_at, returns_at] : {std::pair{3h, 3h}, {6h, 6h}, {4h, 3h}}) {
    SCOPED_TRACE(others_at.count());
    const std::string first = message(0s, "A", "N", 100);
    const std::string other = message(others_at - 1s, "B", "N", 100);
    const std::string last_other = message(others_at, "B", "N", 100);
    std::map<std::int64_t, std::string> topic{{0, first}, {1, other}};
    for (int i = 1; i <= 5; ++i) topic[i * 100'000] = last_other;

    MessageReader steady{"topic", {}};
    for (const auto& [offset, text] : topic) steady.read(offset, text);
    EXPECT_EQ(steady.lead_in_offset() > 0, others_at == 6h);
    MessageReader restarted{"topic", {}};
    for (const auto& [offset, text] : topic) {
      if (offset >= steady.lead_in_offset()) restarted.lead_in(offset, text);
    }
    const std::string next = message(returns_at + 30min, "A", "M", 90);
    EXPECT_EQ(restarted.read(500'001, next)[0].bid, steady.read(500'001, next)[0].bid);
  }
}

}  // namespace
}  // namespace comove::feeding
