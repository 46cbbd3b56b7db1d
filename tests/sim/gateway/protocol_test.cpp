#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

/// A producer that writes the messages itself, beside an ordinary one that it must not harm.
class ProtocolTest : public testing::Test {
 protected:
  ProtocolTest() { rig.world.run_for(100ms); }

  void open(std::uint64_t run = 7) {
    wire::Message message;
    wire::OpenLine& request = *message.mutable_feed()->mutable_open();
    request.set_line("raw");
    request.set_run(run);
    request.set_term(term);
    dialer.send(message);
    message.mutable_feed()->mutable_batch()->add_new_symbols("RAW");
    dialer.send(message);
  }

  /// Sends the quotes numbered `first` to `last`, each with its number as its bid.
  void send(int first, int last, const std::function<void(wire::Batch&)>& spoil = {}) {
    std::vector<Quote> quotes;
    for (int i = first; i <= last; ++i) quotes.push_back({rig.world.true_time(), {}, {i}, {i}});
    wire::Message message;
    wire::Batch& batch = *message.mutable_feed()->mutable_batch();
    batch.set_first(first);
    *batch.mutable_quotes() = to_columns(quotes);
    if (spoil) spoil(batch);
    dialer.send(message);
    rig.world.run_for(100ms);
  }

  void receive(const wire::FeedMessage& message) {
    if (message.has_leadership()) term = message.leadership().term();
    if (message.has_receipt()) through = message.receipt().through();
    if (!message.receipt().cursor().empty()) cursor = message.receipt().cursor();
    if (!message.receipt().refusals().empty()) refusal = message.receipt().refusals(0).reason();
    if (message.notice().fatal()) fatal = message.notice().text();
  }

  Rig rig{1};
  Producer& neighbour = rig.produce("a", {});
  std::uint64_t term = 0;
  std::uint64_t through = 0;
  std::string fatal;
  std::string cursor;
  std::string refusal;
  Dialer dialer{rig.world.machine("a"),
                {{rig.leader(), 1}},
                rig.cluster.hello("raw", wire::Hello::FEED),
                {.on_message = [this](wire::Message& message) { receive(message.feed()); }}};
};

TEST_F(ProtocolTest, OverlappingBatchesAreStoredOnce) {
  open();
  send(1, 2);
  send(2, 3);
  send(1, 1);
  send(1, 4);
  EXPECT_EQ(through, 4U);
  auto bids = rig.read_log().bids;
  bids.erase(bids.upper_bound(100), bids.end());
  EXPECT_THAT(bids, ElementsAre(Pair(1, 1), Pair(2, 1), Pair(3, 1), Pair(4, 1)));
}

TEST_F(ProtocolTest, ALateCopyDoesNotMoveTheCursorBack) {
  const auto with = [](const char* text) {
    return [=](wire::Batch& batch) { batch.set_cursor(text); };
  };
  open();
  send(1, 1, with("1"));
  send(2, 1, with("2"));
  send(1, 1, with("1"));
  open(8);
  rig.world.run_for(100ms);
  EXPECT_EQ(cursor, "2");
}

TEST_F(ProtocolTest, NorDoesALateCursorThatCameWithNoQuote) {
  open();
  for (const std::uint64_t serial : {2, 1}) {
    send(1, 0, [&](wire::Batch& batch) {
      batch.set_cursor(std::to_string(serial));
      batch.set_cursor_serial(serial);
    });
  }
  open(8);
  rig.world.run_for(100ms);
  EXPECT_EQ(cursor, "2");
}

TEST_F(ProtocolTest, ABatchWithEveryOtherQuoteRefusedMakesASmallRecord) {
  open();
  send(1, 60'000, [](wire::Batch& batch) {
    auto& deltas = *batch.mutable_quotes()->mutable_time_delta();
    for (int i = 1; i < deltas.size(); ++i) deltas[i] = Duration{i % 2 == 1 ? 1h : -1h}.count();
  });
  EXPECT_EQ(through, 60'000U);
  const auto summary = rig.query<wire::Summary>(
      [](Archive& archive, auto each, auto done) { return archive.summary(each, done); });
  const auto records = rig.query<wire::Record>([&](Archive& archive, auto each, auto done) {
    return archive.records(summary.value()[0], each, done);
  });
  std::uint64_t refused = 0;
  for (const wire::Record& record : records.value()) {
    EXPECT_LE(record.quotes().refusals_size(), 64);
    for (const wire::RefusedQuotes& range : record.quotes().refusals()) {
      refused += range.last() - range.first() + 1 - range.stored();
    }
  }
  EXPECT_EQ(refused, 30'000U);
}

TEST_F(ProtocolTest, SymbolsThatTrailTheEndDoNoHarm) {
  open();
  send(1, 2, [](wire::Batch& batch) { batch.set_ends(true); });
  open();
  rig.world.run_for(100ms);
  EXPECT_EQ(fatal, "");
}

TEST_F(ProtocolTest, AWholeCopyIsNotUnpackedButItsSymbolsAndCursorCount) {
  open();
  send(1, 2);
  send(1, 2, [](wire::Batch& batch) {
    batch.mutable_quotes()->clear_bid();
    batch.add_new_symbols("SECOND");
    batch.set_cursor("two");
  });
  send(3, 3, [](wire::Batch& batch) { batch.mutable_quotes()->set_symbol(0, 1); });
  EXPECT_EQ(fatal, "");
  EXPECT_EQ(through, 3U);
  open(8);
  rig.world.run_for(100ms);
  EXPECT_EQ(cursor, "two");
}

TEST_F(ProtocolTest, ANewRunLearnsTheCursorOfTheLastBatchThatWasStored) {
  const auto at = [](const char* place) {
    return [place](wire::Batch& batch) { batch.set_cursor(place); };
  };
  open();
  send(1, 2, at("two"));
  send(3, 4, at("four"));
  send(1, 2, at("two"));
  send(9, 9, at("after a gap"));
  open(8);
  rig.world.run_for(100ms);
  EXPECT_EQ(cursor, "four");
  send(1, 0, at("no quotes"));
  open(9);
  rig.world.run_for(100ms);
  EXPECT_EQ(cursor, "no quotes");
}

TEST_F(ProtocolTest, AQuoteStampedInMillisecondsIsRefusedWithTheCause) {
  open();
  send(1, 1, [](wire::Batch& batch) {
    batch.mutable_quotes()->set_time_delta(0, batch.quotes().time_delta(0) / 1'000'000);
  });
  EXPECT_THAT(refusal, HasSubstr("looks like milliseconds"));
  rig.finish({&neighbour});
}

TEST_F(ProtocolTest, AMalformedBatchEndsOnlyItsOwnSessionAndStoresNothing) {
  const std::vector<std::pair<std::string, std::function<void(wire::Batch&)>>> cases{
      {"next of this run is 1", [](wire::Batch& batch) { batch.set_first(2); }},
      {"starts at quote 0", [](wire::Batch& batch) { batch.set_first(0); }},
      {"symbol number 1", [](wire::Batch& batch) { batch.mutable_quotes()->set_symbol(1, 1); }},
      {"not as many", [](wire::Batch& batch) { batch.mutable_quotes()->add_bid(1); }},
      {"limit is 4096", [](wire::Batch& batch) { batch.set_cursor(std::string(4097, 'x')); }},
      {"control characters", [](wire::Batch& batch) { batch.add_new_symbols("A\n"); }}};
  for (const auto& [reason, spoil] : cases) {
    open();
    send(1, 2, spoil);
    EXPECT_THAT(fatal, HasSubstr(reason));
  }
  rig.finish({&neighbour});
}

TEST_F(ProtocolTest, AFrameOfEmptyMessagesIsRefusedUnparsed) {
  const auto link = rig.world.machine("a").connect({rig.leader(), 1});
  std::string outcome;
  link->set_handlers({{}, [&](std::string_view reason) { outcome = reason; }});
  wire::Message message;
  *message.mutable_hello() = rig.cluster.hello("raw", wire::Hello::FEED);
  link->send(message);
  for (int i = 0; i < 10'000; ++i) message.mutable_archive()->mutable_page()->add_results();
  link->send(message);
  rig.world.run_for(100ms);
  EXPECT_THAT(outcome, HasSubstr("is not a Batch"));
  rig.finish({&neighbour});
}

TEST_F(ProtocolTest, ReadersThatDoNotReadShareOneBoundOnMemory) {
  for (int i = 0; i < 16'000; ++i) neighbour.send(rig.world.true_time(), fmt::format("{:64}", i));
  rig.world.run_for(100ms);
  // Each asks for about 25 MiB, which is within its own bound. Ten of them fill the shared one.
  std::vector<std::unique_ptr<Link>> readers;
  for (int i = 0; i < 11; ++i) {
    Link& link = *readers.emplace_back(rig.world.machine("a").connect({rig.leader(), 1}));
    link.set_paused(true);
    wire::Message message;
    *message.mutable_hello() = rig.cluster.hello("hoarder", wire::Hello::READ);
    link.send(message);
    wire::Query& query = *message.mutable_archive()->mutable_query();
    query.set_kind(wire::Query::RECORDS);
    query.set_from(2);
    query.set_to(1000);
    for (int id = 0; id < 25; ++id) {
      query.set_id(id);
      link.send(message);
      rig.world.run_for(1ms);
    }
  }
  std::string outcome;
  readers.back()->set_handlers({{}, [&](std::string_view reason) { outcome = reason; }});
  readers.back()->set_paused(false);
  rig.world.run_for(100ms);
  EXPECT_THAT(outcome, HasSubstr("asks for more than it reads"));
  rig.finish({&neighbour});
}

}  // namespace
}  // namespace comove
