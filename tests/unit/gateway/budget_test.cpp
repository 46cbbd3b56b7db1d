// Whatever a leader has logged applies, and fits a record and a checkpoint.
#include "roles/gateway/state/budget.hpp"

#include "base/error.hpp"
#include "unit/gateway/seal_bench.hpp"

namespace comove {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string long_name(char kind, int number) {
  return fmt::format("{}{:0{}}", kind, number, kMaxSymbolBytes - 1);
}

class Budget : public SealBench {
 protected:
  /// One quote in each of so many seconds, long ago.
  void store_thinly(const std::string& line, std::int64_t first, int seconds,
                    bool as_twin = false) {
    std::vector<Quote> quotes;
    quotes.reserve(seconds);
    const SymbolId symbol = ledger.intern(line);
    for (int i = 0; i < seconds; ++i) {
      quotes.push_back({kT - 10'000h + (first + i) * 1s, symbol, {1}, {1}});
    }
    wire::QuotesRecord record = batch(line);
    if (as_twin) {
      record.mutable_twin()->set_first(record.through() + 1);
      record.mutable_twin()->mutable_stored()->add_skipped(0);
      record.mutable_twin()->mutable_stored()->add_length(seconds);
    }
    record.set_through(record.through() + seconds);
    record.set_reached_ns(count(quotes.back().time));
    ledger.apply(record, quotes);
  }

  void apply_in_format(std::uint32_t format, const auto& write) {
    wire::Record record;
    record.set_format(format);
    write(record);
    ledger.apply(record);
  }

  void start(const std::string& line, std::uint32_t format, bool site = false, bool twin = false) {
    apply_in_format(format, [&](wire::Record& record) {
      record.mutable_run()->set_line(line);
      record.mutable_run()->set_run(++runs + 1);
      record.mutable_run()->set_site(site);
      record.mutable_run()->set_twin(twin);
      record.mutable_run()->set_keeps_cursors(format >= 4);
    });
  }
};

TEST_F(Budget, TheLeaderAndAReplicaAgreeOnALineThatALostSiteHasToo) {
  start("site.east", wire::kFirstActiveFormat, true);
  wire::QuotesRecord news = batch("site.east");
  news.mutable_site()->mutable_lines()->add_lines()->set_name("east");
  ledger.apply(news, {});
  start("east", wire::kFirstActiveFormat);
  Ledger replica = ledger;
  const std::vector<std::string> missing{"site.east"};
  for (int second = 1; second <= 3; ++second) {
    wire::Record record;
    record.set_format(wire::kFirstActiveFormat);
    *record.mutable_seal() = ledger.seal(kT + second * 1s, missing, kT + second * 1s);
    ASSERT_THAT(record.seal().missing_lines(), Contains("east"));
    replica.apply(record);
  }
  EXPECT_EQ(replica.find_line("east")->misses(), 0U);
  EXPECT_TRUE(replica.checkpoint() == ledger.checkpoint());
}

TEST_F(Budget, AnOlderLeadersBatchAppliesThoughItsReplicasHadDisplacedTheLine) {
  start("east", 3);
  wire::QuotesRecord last = batch("east");
  last.set_cursor("first");
  last.set_ends(true);
  ledger.apply(last, {});
  for (int i = 0; i < wire::kMaxLines + 1; ++i) start(std::to_string(i), 3);
  ASSERT_EQ(ledger.find_line("east"), nullptr);
  apply_in_format(3, [&](wire::Record& record) {
    const Quote quote{kT, SymbolId{0}, {1}, {1}};
    record.mutable_quotes()->set_line("east");
    record.mutable_quotes()->set_through(1);
    record.mutable_quotes()->add_new_symbols("A");
    record.mutable_quotes()->set_packed(pack_quotes({&quote, 1}));
  });
  EXPECT_EQ(ledger.book().open_prices(), 1U);
  EXPECT_EQ(Ledger(ledger.checkpoint()).find_line("east")->cursor(), "first");
}

TEST_F(Budget, OpenBytesCoverWhatThinTwinsOfASiteAddToACheckpointUntilItIsSealed) {
  apply_in_format(wire::kFirstActiveFormat, [](wire::Record& record) {
    *record.mutable_settings() = wire::default_settings();
    record.mutable_settings()->set_site("east");
  });
  const std::string line = long_name('L', 1);
  start(line, wire::kFirstActiveFormat, false, true);
  const std::size_t empty = ledger.checkpoint().size();
  store_thinly(line, 0, 2000, true);
  EXPECT_LT(ledger.checkpoint().size() - empty, ledger.open_bytes());
  EXPECT_EQ(Ledger(ledger.checkpoint()).open_bytes(), ledger.open_bytes());
  while (const auto version = ledger.book().first_open()) ledger.seal(*version, {}, kT);
  apply_in_format(wire::kFirstActiveFormat, [](wire::Record& record) {
    record.mutable_prices()->mutable_part()->set_version(count(kT));
    record.mutable_prices()->mutable_part()->set_closes(true);
  });
  EXPECT_LT(ledger.open_bytes(), 100U);
}

TEST_F(Budget, ACatalogThatFormat7LetGrowTooLargeIsNotCheckpointedUntilItShrinks) {
  const auto set_state = [&](std::size_t bytes) {
    wire::CatalogChange change;
    change.add_writes()->set_key("fired/a");
    change.mutable_writes(0)->set_value(std::string(bytes, 'x'));
    apply_in_format(7,
                    [&](wire::Record& record) { record.set_catalog(change.SerializeAsString()); });
  };
  ledger.set_weight(1024);
  set_state(log::kMaxCheckpointBytes / 1024);
  EXPECT_FALSE(ledger.fits_checkpoint());
  set_state(budget_of_all() / 1024);
  EXPECT_TRUE(ledger.fits_checkpoint());
}

TEST_F(Budget, ThinLinesThatBurstItAreSealedWithoutWaitingAndFitACheckpoint) {
  for (int line = 0; line < wire::kMaxLines; ++line)
    start(std::to_string(line), wire::kFirstActiveFormat);
  int lines = 0;
  for (; lines < wire::kMaxLines && !Sealer::is_bursting(ledger); ++lines) {
    store_thinly(std::to_string(lines), lines * std::int64_t{kMaxBatchQuotes}, kMaxBatchQuotes);
  }
  EXPECT_LT(lines, wire::kMaxLines);
  EXPECT_TRUE(sealer.decide(ledger, instant(), kT).seal.has_value());
  EXPECT_TRUE(ledger.fits_checkpoint());
}

TEST(SealBudget, HoldsWhenAllLoseTheirSlotsAsOthersResume) {
  wire::Settings settings = wire::default_settings();
  settings.set_window(100);
  settings.set_min_moves(2);
  PriceTable book(settings);
  Version version = kT;
  const auto seal = [&](std::string_view kinds) {
    const Price price{1 + (version - kT).count() % 3 * Price::kOne};
    for (const char kind : kinds) {
      for (int i = 0; i < 98'000; ++i) {
        const Quote quote{version, book.symbols().intern(long_name(kind, i)), price, price};
        book.add({&quote, 1});
      }
    }
    wire::Record record;
    *record.mutable_seal() = book.seal(version += 1s, 0, record.mutable_trail());
    return record;
  };
  for (const char* kinds : {"R", "H", "H", "H", "H"}) seal(kinds);
  settings.set_min_moves(50);
  book.set_settings(settings);
  const wire::Record record = seal("HR");
  EXPECT_GT(record.seal().gaps_left_out(), 38'000U);
  const std::size_t bytes = record.ByteSizeLong();
  EXPECT_GT(bytes, 19'000'000U);
  EXPECT_LT(bytes, budget::kSealBytes - budget::kLineReportsBytes);
}

class ResultBudget : public testing::Test {
 protected:
  void propose(const std::string& view, int version, std::size_t bytes, bool pending) {
    wire::Result result;
    result.set_view(view);
    result.set_version(version);
    result.set_graph_pending(pending);
    result.set_notice(std::string(bytes, 'x'));
    for (const wire::Record& record : book.records_for(result)) {
      if (record.has_result()) finals.push_back(record.result().version());
      book.apply(record);
    }
  }

  ResultTable book;
  std::vector<std::int64_t> finals;
};

TEST_F(ResultBudget, LargeResultsStopWaitingForTheirGraphsInOrder) {
  for (int version = 1; version <= 8; ++version) propose("a", version, 5 << 20, true);
  EXPECT_THAT(finals, testing::ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(book.view("a").early.size(), 3U);
  EXPECT_LT(book.bytes(), budget::kEarlyBytesPerView + (6 << 20));
}

TEST_F(ResultBudget, NoViewIsAddedWhileThoseThatWereRemovedFillIt) {
  for (const char* view : {"a", "b", "c", "d", "e"}) propose(view, 1, 15 << 20, false);
  const wire::Settings present = wire::default_settings();
  wire::Settings proposed = present;
  EXPECT_NO_THROW(book.require_room(present, proposed));
  proposed.add_views()->set_name("f");
  EXPECT_THAT([&] { book.require_room(present, proposed); },
              ThrowsMessage<Error>(HasSubstr("views that were removed")));
  proposed.mutable_views()->rbegin()->set_name("a");
  EXPECT_NO_THROW(book.require_room(present, proposed));
}

}  // namespace
}  // namespace comove
