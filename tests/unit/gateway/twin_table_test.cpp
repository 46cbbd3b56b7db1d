// The numbers of twins' runs, at their bounds.

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/error.hpp"
#include "base/random.hpp"
#include "market/quote_codec.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "roles/gateway/twins/twin_way.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(NumberSet, AgreesWithAPlainSetWhereverItIsFilled) {
  Random random{1};
  NumberSet set{1};
  std::set<std::uint64_t> plain;
  for (std::uint64_t round = 0; round < 600; ++round) {
    const std::uint64_t from = 1 + (round % 2 == 0 ? round * 500 : random.below(round * 500));
    std::vector<NumberRange> added;
    for (std::uint64_t number = from; number < from + random.below(200'000); ++number) {
      if (random.chance(0.2) && plain.insert(number).second) append(added, {number, number});
    }
    set.add(added);
    if (round % 150 == 100) set.forget_oldest();
    if (round % 7 == 0) set = NumberSet{set.state()};

    const std::uint64_t first = std::max(set.known_from(), random.below(round * 500 + 1));
    const std::uint64_t last = first + random.below(20'000);
    std::set<std::uint64_t> found;
    for (const NumberRange& range : set.overlapping({first, last})) {
      for (auto n = std::max(range.first, first); n <= std::min(range.last, last); ++n) {
        found.insert(n);
      }
    }
    ASSERT_TRUE(found == std::set(plain.lower_bound(first), plain.upper_bound(last))) << round;
  }
  EXPECT_GT(set.known_from(), 1U);
  EXPECT_GT(set.state().blocks_size(), 10);
}

TEST(TwinPrints, AgreeWithAPlainMapAndLeaveTheirCopiesAlone) {
  Random random{1};
  TwinPrints prints;
  std::map<std::uint64_t, std::uint32_t> plain;
  constexpr std::uint64_t kNumbers = 60'000;
  const auto contents = [](const TwinPrints& of) {
    std::map<std::uint64_t, std::uint32_t> found;
    for (std::uint64_t number = 0; number < 2 * kNumbers; ++number) {
      if (const auto rest = of.from(number); !rest.empty()) found[number] = rest.front().hash;
    }
    return found;
  };
  for (int round = 0; round < 20; ++round) {
    const TwinPrints copy = prints;
    const auto before = plain;
    std::vector<Print> added;
    const std::uint64_t from = random.below(kNumbers);
    const std::uint64_t until = from + random.below(kNumbers);
    for (std::uint64_t number = from; number < until; ++number) {
      const auto hash = static_cast<std::uint32_t>(random.below(1 << 30));
      if (random.chance(0.2) && plain.emplace(number, hash).second) added.push_back({number, hash});
    }
    prints.add(added);
    ASSERT_TRUE(contents(prints) == plain && contents(copy) == before) << round;
  }
  wire::TwinRunState state;
  prints.save(state);
  EXPECT_TRUE(contents(TwinPrints{state}) == plain);
  EXPECT_EQ(prints.size(), plain.size());
}

class TwinLedger : public testing::Test {
 protected:
  static constexpr UnixNanos kTime = to_time(1'700'000'000'000'000'000);

  TwinLedger() {
    apply([](wire::Record& record) { *record.mutable_settings() = wire::default_settings(); });
  }

  void apply(const auto& write) {
    wire::Record record;
    record.set_format(wire::kFirstActiveFormat);
    write(record);
    ledger.apply(record);
  }

  void open(std::uint64_t run, bool twin = true, std::uint64_t through = 0) {
    apply([&](wire::Record& record) {
      record.mutable_run()->set_line("a");
      record.mutable_run()->set_run(run);
      record.mutable_run()->set_twin(twin);
      record.mutable_run()->set_through(through);
    });
  }

  static wire::Step seal(Ledger& sealing, Version version) {
    return sealing.seal(version, {}, kTime);
  }

  /// A batch that speaks for the numbers from `first` on.
  void store(std::uint64_t first, const std::vector<NumberRange>& ranges, UnixNanos time = kTime) {
    apply([&](wire::Record& record) {
      wire::QuotesRecord& quotes = *record.mutable_quotes();
      quotes.set_line("a");
      quotes.set_through(std::max(run().through(), ranges.back().last));
      quotes.set_reached_ns(count(time));
      std::vector<Quote> stored;
      for (const NumberRange& range : ranges) {
        stored.resize(stored.size() + range.last - range.first + 1, {time});
      }
      quotes.set_packed(pack_quotes(stored));
      if (ledger.book().symbols().size() == 0) quotes.add_new_symbols("S");
      quotes.mutable_twin()->set_first(first);
      quotes.mutable_twin()->set_last(ranges.back().last);
      *quotes.mutable_twin()->mutable_stored() = to_wire(ranges, first);
    });
  }

  const TwinRun& run() const { return *ledger.twins().find("a", ledger.find_line("a")->run()); }

  /// What becomes of one quote: "new", "copy", or the reason for its refusal.
  std::string offer(std::uint64_t number, UnixNanos time = kTime) const {
    wire::OpenLine request;
    request.set_run(1);
    TwinWay way{std::make_shared<TwinGroup>(), request, run().through(), {}};
    wire::Batch batch;
    batch.set_first(number);
    batch.mutable_quotes()->add_symbol(0);
    std::vector<Quote> quotes{{time}};
    const std::vector<std::string> names{"S"};
    EXPECT_TRUE(way.admit(*ledger.find_line("a"), run(), batch, names, quotes, {}, kTime + 24h));
    if (!quotes.empty()) return "new";
    way.owe_receipt(run());
    wire::Receipt receipt;
    return way.settle(run(), receipt) ? receipt.refusals(0).reason() : "copy";
  }

  Ledger ledger;
};

TEST_F(TwinLedger, PastItsRoomATwinIsRefusedButCanStillFillAHole) {
  open(1);
  store(1, {{1, 10}});
  store(20, {{20, 30}});
  Random random{1};
  std::uint64_t number = 30;
  for (int batch = 0; batch < 600; ++batch) {
    std::vector<NumberRange> ranges;
    while (ranges.size() < 4096) {
      number += 2 + random.below(10'000);
      ranges.push_back({number, number});
    }
    store(run().through() + 1, ranges);
  }
  const auto size_without_prints = [&] {
    wire::TwinBookState state;
    ledger.twins().save(state);
    for (wire::TwinRunState& run : *state.mutable_runs()) run.clear_prints();
    return state.ByteSizeLong();
  };
  EXPECT_LT(size_without_prints(), TwinTable::kMaxPresentBytes * 21 / 20);
  ledger = Ledger(ledger.checkpoint());
  EXPECT_THAT(offer(5), HasSubstr("no longer knows"));
  EXPECT_THAT(offer(31), HasSubstr("no longer knows"));
  EXPECT_EQ(offer(15), "new");
  store(15, {{15, 15}});
  EXPECT_THAT(offer(15), HasSubstr("no longer knows"));
  EXPECT_EQ(offer(number), "copy");
  EXPECT_EQ(offer(number - 1), "new");

  open(2);
  EXPECT_LT(size_without_prints(), TwinTable::kMaxPastBytes * 21 / 20);
}

TEST_F(TwinLedger, ACopyIsComparedOrElseRefused) {
  constexpr std::uint64_t kLast = TwinTable::kSavedPrints + TwinTable::kOlderPrints + (1 << 16);
  open(1);
  for (std::uint64_t first = 1; first < kLast; first += 1 << 16) {
    store(first, {{first, first + (1 << 16) - 1}});
  }
  const std::uint64_t older = kLast - TwinTable::kSavedPrints - 1;
  EXPECT_THAT(offer(1), HasSubstr("too long ago to compare"));
  EXPECT_EQ(offer(older), "copy");
  EXPECT_THROW(offer(older, kTime - 1ns), Error);

  const std::string checkpoint = ledger.checkpoint();
  EXPECT_LT(checkpoint.size(), 5 * TwinTable::kSavedPrints);
  Ledger running = std::exchange(ledger, Ledger(checkpoint));
  EXPECT_THAT(offer(older), HasSubstr("too long ago to compare"));
  EXPECT_EQ(offer(older + 2 * TwinPrints::kBlockPrints), "copy");
  EXPECT_THROW(offer(kLast, kTime - 1ns), Error);

  store(kLast + 1, {{kLast + 1, kLast + 5000}});
  std::swap(ledger, running);
  store(kLast + 1, {{kLast + 1, kLast + 5000}});
  EXPECT_TRUE(ledger.checkpoint() == running.checkpoint());
}

TEST_F(TwinLedger, ACheckpointWithoutPrintsVouchesForNoCopy) {
  open(1);
  store(1, {{1, 10}});
  wire::LedgerState state;
  state.ParseFromString(ledger.checkpoint());
  state.mutable_twins()->mutable_runs(0)->clear_prints();
  ledger = Ledger(state.SerializeAsString());
  store(11, {{11, 20}});
  EXPECT_THAT(offer(10), HasSubstr("too long ago to compare"));
  EXPECT_EQ(offer(11), "copy");
}

TEST_F(TwinLedger, AHoleThatIsGivenUpIsStillNamedAndCanStillBeFilled) {
  open(1);
  for (std::uint64_t i = 0; i <= TwinRun::kMaxHoles + 1; ++i) {
    store(2 * i + 1, {{2 * i + 1, 2 * i + 1}}, kTime + i * 1s);
  }
  store(3, {{4, 4}});
  store(5, {{run().through() + 1, run().through() + 1}});
  ledger = Ledger(ledger.checkpoint());
  EXPECT_THAT(run().state().holes(), IsEmpty());
  EXPECT_EQ(ledger.twins().holes(kTime + 1s, UnixNanos::max(), {}).size(), 1U);
  EXPECT_THAT(ledger.twins().holes(kTime + 2s, UnixNanos::max(), {}), IsEmpty());
  EXPECT_EQ(offer(2), "new");
}

TEST_F(TwinLedger, OnlyNumbersBetweenTwoThatWereSentAreAHole) {
  open(1);
  store(400, {{400, 500}});
  EXPECT_THAT(seal(ledger, Version{1'700'000'001s}).missing_lines(), IsEmpty());
  store(50, {{50, 100}});
  EXPECT_THAT(seal(ledger, Version{1'700'000'002s}).missing_lines(), ElementsAre("a"));
  EXPECT_EQ(ledger.find_line("a")->misses(), 0U);
  store(101, {{101, 399}});
  EXPECT_THAT(seal(ledger, Version{1'700'000'003s}).missing_lines(), IsEmpty());
}

TEST_F(TwinLedger, AHoleIsNoMissOnAFollowerWhateverElseTheStepNames) {
  open(1);
  store(1, {{1, 1}});
  store(3, {{3, 3}});
  Ledger ahead(ledger.checkpoint());
  wire::Step step = seal(ahead, Version{1'700'000'001s});
  step.add_missing_lines("of-a-site");
  EXPECT_THAT(step.missing_lines(), ElementsAre("a", "of-a-site"));
  apply([&](wire::Record& record) { *record.mutable_seal() = step; });
  EXPECT_EQ(ledger.find_line("a")->misses(), 0U);
}

TEST_F(TwinLedger, QuotesOfAForgottenRunAreRefusedAndNotStoredAgain) {
  for (std::uint64_t id = 1; id <= TwinTable::kMaxRuns + 1; ++id) {
    open(id);
    store(1, {{1, 1}}, kTime + id * 1s);
  }
  EXPECT_EQ(ledger.twins().find("a", 1), nullptr);
  open(1);
  EXPECT_THAT(offer(1, kTime + 1s), HasSubstr("forgotten"));
  EXPECT_EQ(offer(1, kTime + 2s), "new");
}

TEST_F(TwinLedger, ARunOfFormatThreeGoesOnAndVouchesForNoEarlierNumber) {
  open(1, false);
  apply([](wire::Record& record) {
    record.mutable_quotes()->set_line("a");
    record.mutable_quotes()->set_through(100);
    record.mutable_quotes()->set_reached_ns(count(kTime));
  });
  open(1, true, 100);
  EXPECT_THAT(ledger.find_line("a")->fenced_runs(), IsEmpty());
  EXPECT_THAT(offer(100), HasSubstr("no longer knows"));
  EXPECT_EQ(offer(101), "new");
}

}  // namespace
}  // namespace comove
