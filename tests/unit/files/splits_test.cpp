/// A split that a file states or shows is taken out, or refused, however the file is laid out.
#include <fmt/format.h>

#include "files/quote_stream.hpp"
#include "fixture.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class FileSplits : public FileTest {
 protected:
  FileSplits() {
    options.step = 24h;
    options.takes_splits = true;
    options.jumps = JumpRule::kRescale;
  }

  static Lines named(std::span<const ShareSplit> splits) {
    Lines lines;
    for (const auto& [symbol, time, shares, per] : splits) {
      lines.push_back(fmt::format("{} {} {}:{}", symbol, in_utc(time).substr(5, 5), shares, per));
    }
    return lines;
  }

  Lines splits_in(std::string_view text) {
    return named(open_quote_file(write("quotes.csv", text), options)->splits());
  }

  Lines followed(std::string_view text) const {
    QuoteStream stream{"pipe", options};
    stream.add(text);
    stream.finish();
    return named(stream.splits());
  }

  /// As a file and as a stream, the text has a split of A by 3:2 on 6 March.
  void expect_split(const std::string& text) {
    SCOPED_TRACE(text);
    options.jumps = JumpRule::kRescale;
    EXPECT_THAT(splits_in(text), ElementsAre("A 03-06 3:2"));
    EXPECT_THAT(followed(text), ElementsAre("A 03-06 3:2"));
    options.jumps = JumpRule::kAsk;
    EXPECT_THAT(error_in(text), HasSubstr("\"A\" splits here"));
    EXPECT_THAT([&] { followed(text); }, ThrowsMessage<Error>(HasSubstr("\"A\" splits here")));
  }

  static std::string two_days(double before, double after, std::string_view ratio) {
    return fmt::format("date,symbol,close,split\n2024-03-05,A,{},\n2024-03-06,A,{},{}\n", before,
                       after, ratio);
  }
};

TEST_F(FileSplits, AStatedOneCountsInEveryLayout) {
  expect_split("date,symbol,bid,ask,split\n2024-03-05,A,150,151,1\n2024-03-06,A,100,101,1.5\n");
  expect_split(
      "date,symbol,exchange,bid,ask,split\n2024-03-05,A,N,150,151,1\n2024-03-06,A,N,100,101,1.5\n");
  expect_split(
      "date,symbol,close,split\n2024-03-01,A,150,1\n2024-03-04,A,,1.5\n2024-03-05,A,,\n"
      "2024-03-06,A,100,1\n");
  expect_split(
      "Price,Close,Close,Stock Splits,Stock Splits\nTicker,B,A,A,B\nDate,,,,\n"
      "2024-03-05,30,150,0,0\n2024-03-06,20,100,1.5,0\n");
  expect_split(
      "Price,Close,Split Ratio\nTicker,A,A\nDate,,\n2024-03-05,150,1\n2024-03-06,100,1.5\n");
}

TEST_F(FileSplits, AStatedOneCountsUnderEveryFlagThatLeavesItsPrices) {
  options.missing_side = MissingSide::kUnchanged;
  expect_split("date,symbol,bid,ask,split\n2024-03-05,A,150,151,1\n2024-03-06,A,100,,1.5\n");
  options.price_column = "close";
  expect_split(two_days(150, 100, "1.5"));
  options.ignored_columns = {"split"};
  EXPECT_EQ(read_text(two_days(150, 100, "1.5")).size(), 2);
}

TEST_F(FileSplits, ARatioIsReadOrNamed) {
  for (const char* ratio : {"3:2", "3/2", "3-for-2", "3 for 2", "03:02", "\"1,5\""}) {
    expect_split(two_days(150, 100, ratio));
  }
  options.skip_bad_rows = true;
  for (const std::string cell : {"02-Mar", "3:02:00", "yes", "-1.5", "3:0"}) {
    EXPECT_THAT(error_in(two_days(150, 100, cell)), HasSubstr("quotes.csv:3: under \"split\": \"" +
                                                              cell + "\" is not a split's ratio"));
  }
  for (const char* none : {"0.0", "1.000", "NaN", "False", "test"}) {
    EXPECT_EQ(read_text(two_days(150, 100, none)).size(), 2);
  }
}

TEST_F(FileSplits, APriceThatGoesTheOtherWayDoesNotFollowTheRatio) {
  EXPECT_THAT(splits_in(two_days(100, 113, "5:4")), IsEmpty());
  EXPECT_THAT(splits_in(two_days(100, 87, "4:5")), IsEmpty());
  EXPECT_THAT(error_in(two_days(150, 100, "2:3")), HasSubstr("goes the other way"));
  EXPECT_THAT(splits_in(two_days(120, 10, "0.083333")), ElementsAre("A 03-06 12:1"));
}

TEST_F(FileSplits, ALargeMoveOnItsDayDoesNotHideIt) {
  EXPECT_THAT(splits_in(two_days(100, 68, "5:4")), ElementsAre("A 03-06 5:4"));
}

TEST_F(FileSplits, AStreamRefusesOneThatComesAfterItsPrice) {
  const std::string text = two_days(150, 100, "") + "2024-03-06,A,,1.5\n";
  EXPECT_THAT(splits_in(text), ElementsAre("A 03-06 3:2"));
  EXPECT_THAT([&] { followed(text); }, ThrowsMessage<Error>(HasSubstr("comes after the price")));
}

TEST_F(FileSplits, OnlyTheCloseThatCountsCanJump) {
  const std::string head = "date,symbol,close\n2024-03-04,A,100\n2024-03-04,B,50\n";
  const std::string corrected = head + "2024-03-05,A,10100\n2024-03-05,B,51\n2024-03-05,A,101\n";
  const std::string split = head + "2024-03-05,A,100\n2024-03-05,A,25\n2024-03-06,A,26\n";
  options.repeats = RepeatRule::kLast;
  EXPECT_THAT(splits_in(corrected), IsEmpty());
  EXPECT_THAT(splits_in(split), ElementsAre("A 03-05 4:1"));
  EXPECT_THAT(followed(split), ElementsAre("A 03-05 4:1"));
  EXPECT_THAT([&] { followed(corrected); }, ThrowsMessage<Error>(HasSubstr("taken for a split")));
  options.jumps = JumpRule::kAsk;
  EXPECT_EQ(read_text(corrected).size(), 5);
}

TEST_F(FileSplits, DailyPricesAreCheckedThoughOneDayCannotShowThatTheyAreDaily) {
  const std::string head = "timestamp,symbol,price\n";
  const std::string before = "2024-03-05T16:00-05:00,A,100\n";
  const std::string after = "2024-03-06T16:00-05:00,A,25\n";
  EXPECT_THAT(followed(head + before + after), ElementsAre("A 03-06 4:1"));
  options.earlier_prices = [] {
    const UnixNanos time = std::chrono::sys_days{std::chrono::year{2024} / 3 / 5};
    return std::map<std::string, StoredSymbol>{{"A", {.last = {time, 100}}}};
  };
  EXPECT_THAT(splits_in(head + after), ElementsAre("A 03-06 4:1"));
  options.jumps = JumpRule::kAsk;
  EXPECT_THAT(error_in(head + after), HasSubstr("its last price in the cluster"));
  // An odd print within a day does not end a live line of ticks.
  EXPECT_THAT(followed(head + before + "2024-03-05T16:01-05:00,A,1\n"), IsEmpty());
}

TEST_F(FileSplits, PricesThatAreMinutesApartAreRescaledOnRequest) {
  options.step = 3600s;
  const std::string text = "time,symbol,price\n2024-03-05T20:00Z,A,100\n2024-03-06T15:00Z,A,25\n";
  EXPECT_THAT(splits_in(text), ElementsAre("A 03-06 4:1"));
  options.bar_seconds = 3600;
  EXPECT_THAT(followed(text), ElementsAre("A 03-06 4:1"));
}

TEST_F(FileSplits, AStreamRefusesOneThatComesSeveralPricesLate) {
  const std::string rest = "2024-03-07,A,101,\n2024-03-06,A,,1.5\n";
  EXPECT_THAT([&] { followed(two_days(150, 100, "") + rest); },
              ThrowsMessage<Error>(HasSubstr("comes after the price")));
  EXPECT_THAT(followed(two_days(150, 100, "1.5") + rest), ElementsAre("A 03-06 3:2"));
}

TEST_F(FileSplits, AllThatNoPriceFollowsAreKeptForTheNextInput) {
  options.has_sequel = true;
  const std::string text = two_days(150, 151, "") + "2024-03-07,A,,1.5\n2024-03-20,A,,0.5\n";
  EXPECT_THAT(splits_in(text), ElementsAre("A 03-07 3:2", "A 03-20 1:2"));
  EXPECT_EQ(followed(text), splits_in(text));
}

TEST_F(FileSplits, AHeadingThatDeniesAdjustingIsNotOneOfAdjustedPrices) {
  const auto under = [&](const std::string& heading) {
    options.price_column = heading;
    return splits_in("date,symbol," + heading +
                     ",split\n2024-03-05,A,150,\n2024-03-06,A,100,1.5\n");
  };
  for (const char* raw : {"closeunadj", "Unadjusted Close", "Close (not adjusted)", "non_adj_px"}) {
    EXPECT_THAT(under(raw), ElementsAre("A 03-06 3:2")) << raw;
  }
  for (const char* adjusted : {"Adj Open", "closeadj", "Split-adjusted close"}) {
    EXPECT_THAT(under(adjusted), IsEmpty()) << adjusted;
  }
}

TEST_F(FileSplits, NoneMayBeWrittenInManyWays) {
  for (const char* none :
       {"0.000000000000000000e+00", "0E-10", "-0.0", "\"0,0\"", "0:0", "1e+00", "No split", "—"}) {
    EXPECT_THAT(splits_in(two_days(150, 100, none)), IsEmpty()) << none;
  }
}

TEST_F(FileSplits, AnUnstatedOneHasItsUsualRatioUnlessAnotherFitsFarBetter) {
  EXPECT_THAT(splits_in(two_days(100, 10.4, "")), ElementsAre("A 03-06 10:1"));
  EXPECT_THAT(splits_in(two_days(100, 54, "")), ElementsAre("A 03-06 2:1"));
  EXPECT_THAT(splits_in(two_days(10, 208, "")), ElementsAre("A 03-06 1:20"));
  EXPECT_THAT(error_in(two_days(100, 10.8, "")), HasSubstr("by 10 or by 9;"));
  EXPECT_THAT(error_in(two_days(110, 10, "")), HasSubstr("by 10 or by 11;"));
  EXPECT_THAT(splits_in(two_days(100, 10.8, "10")), ElementsAre("A 03-06 10:1"));
}

TEST_F(FileSplits, AStreamRefusesALateOneWhateverCameSince) {
  for (const char* rest :
       {"2024-05-07,A,101,\n2024-03-06,A,,1.5\n", "2024-03-07,A,50,2\n2024-03-06,A,,1.5\n",
        "2024-03-07,A,101,\n2024-03-06,A,100,1.5\n"}) {
    EXPECT_THAT([&] { followed(two_days(150, 100, "") + rest); },
                ThrowsMessage<Error>(HasSubstr("comes after the price")));
  }
}

TEST_F(FileSplits, OneThatSeveralVenuesShowIsFoundOnce) {
  options.step = 1s;
  EXPECT_THAT(splits_in("ts,symbol,exchange,bid,ask,split\n2024-03-05T15:00:01Z,A,N,150,151,1\n"
                        "2024-03-05T15:00:02Z,A,Q,150,151,1\n2024-03-06T15:00:01Z,A,N,100,101,1.5\n"
                        "2024-03-06T15:00:02Z,A,Q,100,101,1\n"),
              ElementsAre("A 03-06 3:2"));
}

}  // namespace
}  // namespace comove
