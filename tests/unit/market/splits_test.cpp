#include <gmock/gmock.h>

#include "base/error.hpp"
#include "market/price_table.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Version kT = to_version(1'700'000'000);

class SplitsTest : public testing::Test {
 protected:
  static wire::Settings settings() {
    wire::Settings settings = wire::default_settings();
    settings.set_min_moves(1);
    settings.set_window(20);
    return settings;
  }

  void announce(UnixNanos time, std::string_view ratio, bool replaces = false) {
    wire::Split split = to_wire(parse_split("A", time, ratio));
    split.set_replaces(replaces);
    split.set_is_definite(are_definite);
    book.add(split);
  }

  /// Every step also goes through a checkpoint.
  wire::Step step_to(UnixNanos time, std::int64_t price, std::string_view symbol = "A") {
    wire::BookState state;
    book.save(state);
    book = PriceTable(state);
    const Price both{price * Price::kOne};
    const Quote quote{time, book.symbols().intern(symbol), both, both};
    book.add({&quote, 1});
    return book.seal(*book.first_open());
  }

  PriceTable book{settings()};
  /// False as before format 7.
  bool are_definite = false;
};

class DefiniteSplits : public SplitsTest {
 protected:
  DefiniteSplits() { are_definite = true; }
};

TEST_F(DefiniteSplits, TwoDatesAreTwoWhateverThePricesDo) {
  step_to(kT - 2s, 396);
  step_to(kT - 1s, 400);
  for (const int days : {0, 1, 2, 3}) announce(kT + days * 24h, "2:1");
  EXPECT_THAT(step_to(kT, 200).returns(), ElementsAre(step_return(200, 200)));
  EXPECT_THAT(step_to(kT + 24h, 150).gap_returns(), ElementsAre(step_return(100, 150)));
  EXPECT_THAT(step_to(kT + 72h, 40).gap_returns(), ElementsAre(step_return(150, 160)));
}

TEST_F(DefiniteSplits, TimesWithinADayAreOneSplit) {
  step_to(kT, 400);
  announce(kT + 1s, "2:1");
  announce(kT + 2s, "2:1");
  EXPECT_THAT(step_to(kT + 1s, 202).returns(), ElementsAre(step_return(200, 202)));
  announce(kT + 23h, "2:1");
  announce(kT + 3s, "2:1", true);
  EXPECT_THAT(step_to(kT + 3s, 101).returns(), ElementsAre(step_return(202, 101)));
  EXPECT_EQ(book.splits().between("A", 0, count(UnixNanos{kT + 48h})).size(), 1);
}

TEST_F(DefiniteSplits, ACorrectionMovesOneThatHasNotCounted) {
  step_to(kT, 400);
  announce(kT + 1s, "2:1");
  announce(kT + 2s, "2:1", true);
  EXPECT_THAT(step_to(kT + 1s, 402).returns(), ElementsAre(step_return(400, 402)));
  EXPECT_THAT(step_to(kT + 2s, 200).returns(), ElementsAre(step_return(201, 200)));
}

TEST_F(SplitsTest, OnlyTheReturnAcrossASplitIsRestated) {
  announce(kT + 2s, "4:1");
  step_to(kT, 396);
  EXPECT_THAT(step_to(kT + 2s - 1ns, 400).returns(), ElementsAre(step_return(396, 400)));
  EXPECT_THAT(step_to(kT + 2s, 101).returns(), ElementsAre(step_return(100, 101)));
  EXPECT_THAT(step_to(kT + 3s, 102).returns(), ElementsAre(step_return(101, 102)));
}

TEST_F(SplitsTest, OneThatIsAnnouncedAgainAtAnyTimeCountsOnce) {
  step_to(kT, 10);
  for (const Duration after : {1s, 1s, 2s}) announce(kT + after, "1:10");
  EXPECT_THAT(step_to(kT + 2s, 101).returns(), ElementsAre(step_return(100, 101)));
}

TEST_F(SplitsTest, SoDoesOneThatAThinnerLineFindsLaterUnlessThePricesJumpAgain) {
  step_to(kT, 400);
  for (const Duration after : {1s, 2s, 3s}) announce(kT + after, "2:1");
  EXPECT_THAT(step_to(kT + 1s, 202).returns(), ElementsAre(step_return(200, 202)));
  EXPECT_THAT(step_to(kT + 2s, 200).returns(), ElementsAre(step_return(202, 200)));
  EXPECT_THAT(step_to(kT + 3s, 101).returns(), ElementsAre(step_return(100, 101)));
}

TEST_F(SplitsTest, ASmallOneLongAfterTheLastCountsThoughAMoveHidesIt) {
  announce(kT - 40 * 24h, "21:20");
  step_to(kT, 105);
  announce(kT + 1s, "21:20");
  EXPECT_THAT(step_to(kT + 1s, 104).returns(), ElementsAre(step_return(100, 104)));
}

TEST_F(SplitsTest, ALargeOneLongAfterItsLikeCountsOnlyIfThePricesJumpAgain) {
  announce(kT - 400 * 24h, "2:1");
  step_to(kT, 200);
  for (const Duration after : {1s, 2s}) announce(kT + after, "2:1");
  EXPECT_THAT(step_to(kT + 1s, 202).returns(), ElementsAre(step_return(200, 202)));
  EXPECT_THAT(step_to(kT + 2s, 100).returns(), ElementsAre(step_return(101, 100)));
}

TEST_F(SplitsTest, AChangeOfUnitAndItsReturnCancel) {
  step_to(kT, 100);
  announce(kT + 1100ms, "1:100");
  announce(kT + 1200ms, "100:1");
  EXPECT_THAT(step_to(kT + 1200ms, 101).returns(), ElementsAre(step_return(100, 101)));
}

TEST_F(SplitsTest, OnlyACorrectionReplacesOneAndOnlyInTime) {
  step_to(kT, 400);
  announce(kT + 1s, "2:1");
  announce(kT + 1s, "4:1", true);
  announce(kT + 1s, "5:1");
  EXPECT_THAT(step_to(kT + 1s, 101).returns(), ElementsAre(step_return(100, 101)));
  announce(kT + 1s, "1:1", true);
  EXPECT_TRUE(book.is_late(to_wire(parse_split("A", kT + 1s, "1:1"))));
  EXPECT_EQ(book.splits().between("A", 0, count(UnixNanos{kT + 1h})).at(0).shares(), 4);
}

TEST_F(SplitsTest, TheGapOfAListedOrForgottenSymbolIsRestated) {
  step_to(kT, 800);
  announce(kT + 5s, "2:1");
  EXPECT_THAT(step_to(kT + 15s, 404).gap_returns(), ElementsAre(step_return(400, 404)));
  step_to(kT + 1h, 7, "B");
  step_to(kT + 2h, 7, "B");
  ASSERT_EQ(book.listings().all().size(), 1);
  EXPECT_TRUE(book.is_late(to_wire(parse_split("A", kT + 15s, "4:1"))));
  announce(kT + 1min, "4:1");
  EXPECT_THAT(step_to(kT + 3h, 102).gap_returns(), ElementsAre(step_return(101, 102)));
}

TEST_F(SplitsTest, ASplitIsDueWithTheFirstPriceAfterIt) {
  announce(kT + 1s, "4:1");
  const auto due_with = [&](UnixNanos time) {
    const Quote quote{time, book.symbols().intern("A"), {100}, {100}};
    book.add({&quote, 1});
    const std::vector<wire::Split> due = book.splits_due(*book.first_open());
    book.seal(*book.first_open());
    return due;
  };
  EXPECT_THAT(due_with(kT), IsEmpty());
  EXPECT_EQ(due_with(kT + 1s).size(), 1);
  EXPECT_THAT(due_with(kT + 2s), IsEmpty());
}

TEST(ParseSplit, RefusesWhatIsNoRatio) {
  for (const char* ratio : {"4", "1.5:1", "0:1", "4:-1", "4:1:1", "", "1:10000000000000"}) {
    EXPECT_THROW(parse_split("A", kT, ratio), Error) << ratio;
  }
}

}  // namespace
}  // namespace comove
