#include "feeding/message_reader.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/error.hpp"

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

ReadOptions skipping(std::string header = {}) {
  ReadOptions options;
  options.header = std::move(header);
  options.skip_bad_rows = true;
  return options;
}

TEST(MessageReader, PassesBinaryMessagesAndKeepsItsVenues) {
  for (const bool is_csv : {false, true}) {
    const auto row = [&](std::string_view venue, int bid) {
      return is_csv ? fmt::format("1700000000,A,{},{},110", venue, bid)
                    : message(0s, "A", venue, bid);
    };
    const ReadOptions options = skipping(is_csv ? "ts,symbol,exchange,bid,ask" : "");
    MessageReader steady{"topic", options};
    MessageReader restarted{"topic", options};
    steady.read(0, row("N", 100));
    restarted.lead_in(0, row("N", 100));
    std::mt19937 random{1};
    for (int offset = 1; offset < 2000; ++offset) {
      std::string junk(2 + random() % 60, '\0');
      for (char& byte : junk) byte = static_cast<char>(random());
      junk[0] = static_cast<char>(offset % 8);
      const std::uint64_t before = steady.skipped();
      ASSERT_TRUE(steady.read(offset, junk).empty());
      ASSERT_GT(steady.skipped(), before);
      restarted.lead_in(offset, junk);
    }
    for (MessageReader* reader : {&steady, &restarted}) {
      const auto quotes = reader->read(2000, row("M", 90));
      ASSERT_EQ(quotes.size(), 1);
      EXPECT_EQ(quotes[0].bid.nanos, 100'000'000'000);
    }
  }
}

TEST(MessageReader, KeepsItsVenuesPastABadMessageThatAnEarlierRunHasSkipped) {
  const std::string bad = R"({"ts":1700000000,"symbol":"A","exchange":"N","bid":"1x","ask":2})";
  MessageReader reader{"topic", {}};
  reader.lead_in(0, message(0s, "A", "N", 100));
  reader.lead_in(1, "{");
  reader.lead_in(2, bad);
  EXPECT_EQ(reader.read(3, message(1s, "A", "M", 90))[0].bid.nanos, 100'000'000'000);
  EXPECT_THROW(reader.read(4, bad), Error);
}

TEST(MessageReader, TakesNoTradeForTheEndOfItsVenuesQuote) {
  MessageReader reader{"topic", {}};
  reader.read(0, message(0s, "A", "N", 100));
  reader.read(1, message(1s, "A", "M", 90));
  EXPECT_TRUE(reader.read(2, R"({"ts":1700000002,"symbol":"A","exchange":"N","price":5})").empty());
  EXPECT_EQ(reader.read(3, message(3s, "A", "M", 91))[0].bid.nanos, 100'000'000'000);
}

TEST(MessageReader, CountsAPriceOutOfRange) {
  MessageReader reader{"topic", {}};
  reader.read(0, R"({"ts":1700000000,"symbol":"A","bid":1,"ask":2})");
  reader.read(1, R"({"ts":1700000000,"symbol":"A","bid":1,"ask":1e30})");
  reader.read(2, R"({"ts":1700000000,"symbol":"A","bid":1e-12,"ask":2})");
  EXPECT_EQ(reader.skipped(), 2);
}

TEST(MessageReader, TakesJsonOrCsvFromTheFirstQuote) {
  const std::string csv = "1700000000,A,1,2";
  const std::string json = R"({"ts":1700000000,"symbol":"A","bid":1,"ask":2})";
  for (const auto& [first, second] : {std::pair<std::string, std::string>{R"({"type":"hi"})", csv},
                                      {R"({"ts":1700000000})", csv},
                                      {"hello", json},
                                      {"1700000000,A,,", json}}) {
    MessageReader reader{"topic", skipping("ts,symbol,bid,ask")};
    EXPECT_TRUE(reader.read(0, first).empty());
    EXPECT_EQ(reader.read(1, second).size(), 1) << first;
  }
}

/// What it makes of the message: its quotes as text, or that it stops.
std::string outcome(MessageReader& reader, std::string_view text) try {
  std::string all;
  for (const Quote& quote : reader.read(1, text)) {
    all += fmt::format("{} {} {} {};", count(quote.time), reader.symbols()[index(quote.symbol)],
                       quote.bid.nanos, quote.ask.nanos);
  }
  return all;
} catch (const Error&) {
  return "stops";
}

TEST(MessageReader, ReadsByTheShapeOfAnEarlierRunWhateverMessageComesFirst) {
  const std::vector<std::string> messages{
      R"({"ts":1700000001,"symbol":"A","bid":1,"ask":2})",
      R"({"ts":1700000002,"symbol":"A","price":3})",
      R"({"ts":1700000003,"symbol":"A","price":4,"mid":5})",
      R"({"time":1700000004,"ticker":"B","price":6})",
      R"({"time":1700000005,"ts":1700000006,"ticker":"B","symbol":"C","price":7})",
      R"({"ts":1700000007,"symbol":"A","bid":8,"ask":9,"best_bid":10,"best_ask":11})",
      R"({"ts":1700000008,"symbol":"V","bid":12,"ask":13,"venue":"N"})",
      R"({"ts":1700000009,"data":[{"symbol":"D","bid":14,"ask":15}]})",
      R"({"ts":1700000010,"mid":16,"data":[{"symbol":"D","bid":17,"ask":18}]})",
      R"({"T":"q","S":"E","bp":19,"ap":20,"t":"2023-11-14T22:13:31Z"})",
      R"({"T":"t","S":"E","p":21,"s":100,"t":"2023-11-14T22:13:32Z"})"};
  for (const std::string& first : messages) {
    for (const std::string& next : messages) {
      MessageReader steady{"topic", {}};
      if (outcome(steady, first) == "stops") continue;
      MessageReader restarted{"topic", {}};
      restarted.go_on_from(steady.shape());
      const std::string wanted = outcome(steady, next);
      const std::string found = outcome(restarted, next);
      // One of quite another shape may be passed over with a warning where it stopped the first.
      if (wanted == "stops" && found.empty() && restarted.skipped() != 0) continue;
      EXPECT_EQ(found, wanted) << first << " then " << next;
    }
  }
}

TEST(MessageReader, LeavesAnEarlierShapeOnlyIfOtherConditionsChooseAnotherKind) {
  ReadOptions options;
  options.where = {"symbol=A"};
  for (const std::string_view prices : {R"("bid":4,"ask":4)", R"("price":4,"mid":5)"}) {
    MessageReader reader{"topic", options};
    reader.go_on_from(JsonShape{.fields = {"ts", "symbol", "price"}});
    EXPECT_EQ(outcome(reader, fmt::format(R"({{"ts":1700000000,"symbol":"A",{}}})", prices)),
              "1700000000000000000 A 4000000000 4000000000;");
  }
}

TEST(MessageReader, HeedsAFlagBeforeAnEarlierShape) {
  ReadOptions options;
  options.price_column = "mid";
  MessageReader reader{"topic", options};
  reader.go_on_from(JsonShape{.fields = {"ts", "symbol", "price"}});
  EXPECT_EQ(outcome(reader, R"({"ts":1700000000,"symbol":"A","price":4,"mid":5})"),
            "1700000000000000000 A 5000000000 5000000000;");
}

}  // namespace
}  // namespace comove::feeding
