#include "client/outbox.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/random.hpp"
#include "client/feed_options.hpp"
#include "market/quote_codec.hpp"

namespace comove {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr UnixNanos kTime = to_time(1'773'153'300'000'000'000);

/// Reads an outbox as a gateway would. Each quote's bid is its number.
struct Connection {
  bool read(const Outbox& outbox) {
    const wire::Frame frame = outbox.next(position);
    if (!frame) return false;
    wire::Message message;
    EXPECT_TRUE(message.ParseFromString(frame->substr(wire::kFrameHeaderBytes)));
    last = message.feed().batch();
    if (last.forgets_symbols()) table.clear();
    table.insert(table.end(), last.new_symbols().begin(), last.new_symbols().end());
    EXPECT_LE(table.size(), kMaxLineSymbols);
    std::vector<Quote> quotes;
    from_columns(last.quotes(), table.size(), quotes);
    for (std::size_t i = 0; i < quotes.size(); ++i) {
      EXPECT_EQ(quotes[i].bid.nanos, last.first() + i);
      symbols.push_back(table[index(quotes[i].symbol)]);
    }
    if (!last.cursor().empty()) {
      EXPECT_EQ(last.cursor(), std::to_string(last.first() + quotes.size() - 1));
    }
    return true;
  }

  void drain(const Outbox& outbox) {
    while (read(outbox)) {
    }
  }

  Outbox::Position position;
  wire::Batch last;
  std::vector<std::string> table;
  std::vector<std::string> symbols;
};

void add(Outbox& outbox, std::span<const std::string> names, bool with_cursor) {
  std::vector<Quote> quotes;
  for (const std::string& name : names) {
    const Price number{static_cast<std::int64_t>(outbox.added() + quotes.size() + 1)};
    quotes.push_back({kTime, outbox.symbols().number(name), number, number});
  }
  outbox.add(quotes, with_cursor ? std::to_string(outbox.added() + quotes.size()) : "");
}

TEST(Outbox, SymbolsAndCursorsHoldThroughChurnAndNewConnections) {
  for (const bool with_cursors : {false, true}) {
    Random random(with_cursors ? 1 : 2);
    Outbox outbox;
    Connection connection;
    std::vector<std::string> sent;
    std::vector<std::string> stored;
    for (int round = 0; round < 120; ++round) {
      std::vector<std::string> names(round % 20 == 7 ? kMaxBatchQuotes : random.below(9000));
      for (std::string& name : names) {
        name = fmt::format("S{}", random.chance(0.3) ? random.below(50) : random());
      }
      add(outbox, names, with_cursors);
      sent.insert(sent.end(), names.begin(), names.end());
      if (random.chance(0.2)) outbox.forget_symbols();
      for (auto frames = random.below(8); frames > 0; --frames) connection.read(outbox);
      if (random.chance(0.3)) {
        stored.insert(stored.end(), connection.symbols.begin(), connection.symbols.end());
        outbox.acknowledge(stored.size());
      } else if (random.chance(0.7)) {
        continue;
      }
      connection = {};
    }
    outbox.end();
    connection.drain(outbox);
    stored.insert(stored.end(), connection.symbols.begin(), connection.symbols.end());
    EXPECT_TRUE(stored == sent) << stored.size() << " of " << sent.size();
    EXPECT_TRUE(connection.last.ends());
  }
}

TEST(Outbox, DefinesEachSymbolOfTheLargestMarketOnce) {
  std::vector<std::string> names(kMaxInstruments);
  for (std::size_t i = 0; i < names.size(); ++i) names[i] = fmt::format("S{}", i);
  Outbox outbox;
  for (int round = 0; round < 3; ++round) add(outbox, names, false);
  outbox.end();
  std::size_t defined = 0;
  for (Connection connection; connection.read(outbox);) {
    defined += connection.last.new_symbols_size();
  }
  EXPECT_EQ(defined, names.size());
}

TEST(Outbox, MarksFollowTheirQuotesAndAreToldToEveryConnection) {
  Outbox outbox;
  Connection first;
  add(outbox, std::vector<std::string>(3, "A"), true);
  EXPECT_FALSE(first.read(outbox));
  EXPECT_FALSE(outbox.is_drained(first.position));
  outbox.set_heartbeat(kTime);
  first.drain(outbox);
  EXPECT_EQ(first.last.quotes().bid_size(), 3);
  EXPECT_EQ(first.last.heartbeat_ns(), count(kTime));
  EXPECT_TRUE(outbox.is_drained(first.position));

  outbox.acknowledge(3);
  Connection second;
  second.drain(outbox);
  EXPECT_EQ(second.last.first(), 4U);
  EXPECT_EQ(second.last.heartbeat_ns(), count(kTime));
  EXPECT_EQ(second.last.cursor(), "3");
}

TEST(Outbox, ASendIsCheckedBeforeItIsTaken) {
  const auto check = [](std::int64_t time_ns, std::size_t quotes, std::size_t cursor_bytes) {
    return [=] {
      check_send({}, 1, std::vector(quotes, Quote{to_time(time_ns)}),
                 std::string(cursor_bytes, 'c'));
    };
  };
  EXPECT_NO_THROW(check(count(kTime), kMaxBatchQuotes, 4096)());
  EXPECT_THAT(check(count(kTime), kMaxBatchQuotes + 1, 1),
              ThrowsMessage<Error>(HasSubstr("fewer")));
  EXPECT_THAT(check(count(kTime), 1, 4097), ThrowsMessage<Error>(HasSubstr("4097 bytes")));
  for (const std::int64_t unit : {1'000, 1'000'000, 1'000'000'000}) {
    EXPECT_THAT(check(count(kTime) / unit, 1, 0), ThrowsMessage<Error>(HasSubstr("nanoseconds")));
  }
}

}  // namespace
}  // namespace comove
