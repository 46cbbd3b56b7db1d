/// A split that is stated is taken out however the file is laid out, and no other is.
#include <fmt/format.h>

#include "files/checks/split_table.hpp"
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
  }

  static Lines named(std::span<const ShareSplit> splits) {
    Lines lines;
    for (const auto& [symbol, time, shares, per, is_definite] : splits) {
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

  /// As a file and as a stream, the text has a split of A by 3:2 on that day.
  void expect_split(const std::string& text, const std::string& day = "03-06") {
    SCOPED_TRACE(text);
    EXPECT_THAT(splits_in(text), ElementsAre("A " + day + " 3:2"));
    EXPECT_THAT(followed(text), ElementsAre("A " + day + " 3:2"));
  }

  void give_table(std::string_view text) { options.splits = write("table.csv", text); }

  /// The input goes to a log whose last price of A is from that day of March.
  void give_log(unsigned day, double price) {
    options.has_sequel = true;
    options.earlier_prices = [=] {
      const UnixNanos time = std::chrono::sys_days{std::chrono::year{2024} / 3 / day};
      return StoredPrices{{{"A", {.last = {time, price}}}}, time - 100 * 24h};
    };
  }

  static std::string two_days(double before, double after, std::string_view ratio) {
    return fmt::format("date,symbol,close,split\n2024-03-05,A,{},\n2024-03-06,A,{},{}\n", before,
                       after, ratio);
  }
};

TEST_F(FileSplits, ATablesTimesInUtcAreDatedAsBarsAre) {
  options.splits = write("splits.csv", "symbol,date,ratio\nA,2025-04-01T15:00Z,2\n");
  EXPECT_THAT([&] { read_split_table(options); }, ThrowsMessage<Error>(HasSubstr("--zone")));
  options.zone = "Asia/Tokyo";
  EXPECT_THAT(named(read_split_table(options).splits), ElementsAre("A 04-02 2:1"));
  options.zone = "";
  options.next_day_from = 15;
  EXPECT_THAT(named(read_split_table(options).splits), ElementsAre("A 04-02 2:1"));
}

TEST_F(FileSplits, EveryTableOfAnArchiveCounts) {
  Members members{{"README", "Splits, as of 2025.\n"},
                  {"2024.csv", "symbol,date,ratio\nA,2024-04-01,2\n"},
                  {"symbol=B/part-0.csv", "date,ratio\n2025-05-01,3\n"}};
  options.splits = pack("splits.zip", members);
  EXPECT_THAT(named(read_split_table(options).splits), ElementsAre("A 04-01 2:1", "B 05-01 3:1"));
  members.emplace_back("odd.csv", "name,day,times\nC,2025-06-02,4\n");
  options.splits = pack("splits.zip", members);
  EXPECT_THAT([&] { read_split_table(options); }, ThrowsMessage<Error>(HasSubstr("odd.csv")));
}

TEST_F(FileSplits, AStatedOneCountsInEveryLayout) {
  expect_split("date,symbol,bid,ask,split\n2024-03-05,A,150,151,1\n2024-03-06,A,100,101,1.5\n");
  expect_split(
      "date,symbol,exchange,bid,ask,split\n2024-03-05,A,N,150,151,1\n2024-03-06,A,N,100,101,1.5\n");
  expect_split(
      "date,symbol,close,split\n2024-03-01,A,150,1\n2024-03-04,A,,1.5\n2024-03-05,A,,\n"
      "2024-03-06,A,100,1\n",
      "03-04");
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

TEST_F(FileSplits, ARatioIsNeverInverted) {
  for (const auto kind : {std::optional<PriceKind>{}, {PriceKind::kTraded}}) {
    options.prices = kind;
    EXPECT_THAT(error_in(two_days(120, 10, "0.083333")), HasSubstr("\"A\""));
    EXPECT_THAT(error_in(two_days(150, 100, "2:3")), HasSubstr("the other way"));
    EXPECT_THAT(error_in(two_days(100, 80, "4:5")), HasSubstr("the other way"));
  }
  give_table("symbol,date,ratio\nA,2024-03-06,3:2\n");
  expect_split(two_days(150, 100, "2:3"));
}

TEST(ParseRatio, OnlyARecurringDecimalIsCompleted) {
  const std::map<std::string, std::string> cases{
      {"0.083333", "1:12"}, {"0.6667", "2:3"},    {"0.6666", "2:3"},         {"1.3333", "4:3"},
      {"0.33", "33:100"},   {"1.046", "523:500"}, {"25.02", "1251:50"},      {"1.01", "101:100"},
      {"1.5:1", "3:2"},     {"200", "200:1"},     {"0.10000000149", "1:10"}, {"26", "26:1"}};
  for (const auto& [cell, ratio] : cases) {
    const ShareSplit split = parse_ratio(cell, '.').value_or(ShareSplit{});
    EXPECT_EQ(fmt::format("{}:{}", split.shares, split.per), ratio) << cell;
  }
}

TEST_F(FileSplits, PricesThatDoNotFollowItAreAdjusted) {
  EXPECT_THAT(splits_in(two_days(100, 104, "5:4")), IsEmpty());
  EXPECT_THAT(splits_in(two_days(100, 96, "4:5")), IsEmpty());
  EXPECT_THAT(splits_in(two_days(100, 68, "5:4")), ElementsAre("A 03-06 5:4"));
}

TEST_F(FileSplits, AMoveAgainstTheRatioMayMeanThatItIsUpsideDown) {
  for (const std::string& text :
       {two_days(100, 113, "5:4"), two_days(100, 76, "2:3"), two_days(100, 58, "2:3")}) {
    EXPECT_THAT(error_in(text), HasSubstr("--prices adjusted"));
  }
}

TEST_F(FileSplits, PricesThatShowNoKindNeedItStated) {
  for (const std::string& text : {two_days(100, 89, "5:4"), two_days(100, 96, "1.05")}) {
    options.prices.reset();
    EXPECT_THAT(error_in(text), HasSubstr("--prices traded or --prices adjusted"));
    options.prices = PriceKind::kTraded;
    EXPECT_EQ(splits_in(text).size(), 1);
    options.prices = PriceKind::kAdjusted;
    EXPECT_THAT(splits_in(text), IsEmpty());
  }
  options.prices.reset();
  EXPECT_THAT(
      splits_in("Date,Ticker,Close,Stock Splits\n2024-03-05,A,100,0\n2024-03-06,A,96,1.046\n"),
      IsEmpty());
}

TEST_F(FileSplits, OneSplitShowsTheKindOfAllThePrices) {
  const std::string small = two_days(100, 96, "1.05");
  EXPECT_THAT(splits_in(small + "2024-03-07,A,24,4\n"),
              ElementsAre("A 03-06 21:20", "A 03-07 4:1"));
  EXPECT_THAT(splits_in(small + "2024-03-07,A,97,4\n"), IsEmpty());
  EXPECT_THAT(error_in(two_days(150, 100, "1.5") + "2024-03-07,A,101,1.5\n"),
              HasSubstr("taken to be as traded"));
  EXPECT_THAT(error_in(two_days(150, 151, "1.5") + "2024-03-07,A,100,1.5\n"),
              HasSubstr("taken to be adjusted"));
}

TEST_F(FileSplits, TwoDatesAreTwoSplitsThoughARiseHidesTheSecond) {
  const std::string text = two_days(400, 200, "2") + "2024-03-07,A,150,2\n";
  EXPECT_THAT(splits_in(text), ElementsAre("A 03-06 2:1", "A 03-07 2:1"));
  EXPECT_EQ(followed(text), splits_in(text));
}

TEST_F(FileSplits, AJumpStopsWithTheRowThatWouldExplainIt) {
  for (const auto& [after, ratio] :
       std::map<double, std::string>{{52, "2:1"}, {10.4, "10:1"}, {8.3, "12:1"}, {2080, "1:20"}}) {
    for (const JumpRule rule : {JumpRule::kAsk, JumpRule::kRescale}) {
      options.jumps = rule;
      options.splits.clear();
      const std::string row = "A,2024-03-06," + ratio;
      EXPECT_THAT(error_in(two_days(100, after, "")), HasSubstr("add the row " + row + " "));
      give_table("symbol,date,ratio\n" + row);
      EXPECT_THAT(splits_in(two_days(100, after, "")), ElementsAre("A 03-06 " + ratio));
    }
  }
}

TEST_F(FileSplits, ARowOfTheTableThatIsSpeltOtherwiseIsNamed) {
  for (const std::string name : {"a", "A.US", "0A"}) {
    give_table("symbol,date,ratio\n" + name + ",2024-03-06,3:2\n");
    const auto file = open_quote_file(write("quotes.csv", two_days(150, 100, "")), options);
    EXPECT_THAT(to_string(file->report()), HasSubstr(name + R"(" do not count for "A")"));
  }
}

TEST_F(FileSplits, ARowOfTheTableWithNoRatioIsNamed) {
  for (const std::string ratio : {"", "NaN", "０"}) {
    give_table("symbol,date,ratio\nB,2024-03-06,2\nA,2024-03-06," + ratio + "\n");
    const auto file = open_quote_file(write("quotes.csv", two_days(150, 100, "")), options);
    EXPECT_THAT(to_string(file->report()), HasSubstr("count for nothing: 1, the first on line 3"));
  }
}

TEST_F(FileSplits, TheTableCanCallAJumpATrueMove) {
  give_table("symbol,date,ratio\nA,2024-03-06,1:1\n");
  EXPECT_THAT(splits_in(two_days(100, 20, "")), IsEmpty());
  EXPECT_THAT(splits_in(two_days(100, 20, "5")), IsEmpty());
  EXPECT_THAT(error_in(two_days(100, 20, "") + "2024-03-07,A,5,\n"), HasSubstr("jumps from 20"));
}

TEST_F(FileSplits, ATableIsReadAsVendorsAndSpreadsheetsWriteIt) {
  for (const char* table :
       {"ticker,execution_date,split_from,split_to\nA,2024-03-06,2,3\nB,2024-03-06,1,2\n",
        "symbol,declaredDate,exDate,ratio,toFactor,fromFactor\nA,2024-01-02,2024-03-06,0.67,3,2",
        "\xEF\xBB\xBFSplits\r\n\r\nSymbol;Date;Ratio\r\nA;06.03.2024;1,5\r\nA;20.03.2024;ND\r\n",
        ",Date,Ticker,Stock Splits\n0,2024-03-06 00:00:00-05:00,A,1.5\n1,2024-03-06,A,1.5\n",
        "symbol\tdate\tratio\nA\t2001-06-11\t4\nA\t2024-03-06\t3-for-2\nA\t2031-01-02\t2\n"}) {
    give_table(table);
    expect_split("date,symbol,close\n2024-03-05,A,150\n2024-03-06,A,100\n");
  }
}

TEST_F(FileSplits, ATableThatIsUnclearOrMisdatedIsRefused) {
  for (const auto& [rows, cause] : std::map<std::string, std::string>{
           {"A,03/06/2024,3:2", "--date-order"},
           {"A,2024-03-06,3:2\nA,2024-03-06,2:1", "table.csv:3: \"A\" has another ratio"},
           {"A,2024-03-06,soon", "table.csv:2: \"soon\" is not"},
           {"A,,3:2", "no date"},
           {"A,2024-03-07,3:2", "Correct its date"}}) {
    give_table("symbol,date,ratio\n" + rows);
    EXPECT_THAT(error_in(two_days(150, 100, "") + "2024-03-07,A,101,\n"), HasSubstr(cause));
  }
  give_table("A,2024-03-06,3:2");
  EXPECT_THAT(error_in(two_days(150, 100, "")), HasSubstr("needs the headings"));
}

TEST_F(FileSplits, ATablesDateStartsAtMidnightInTheZone) {
  options.step = 60s;
  options.zone = "Australia/Sydney";
  give_table("symbol,date,ratio\nA,2024-03-06,3:2\n");
  expect_split("time,symbol,bid,ask\n2024-03-05T04:59Z,A,150,151\n2024-03-05T23:00Z,A,100,101\n",
               "03-05");
}

TEST_F(FileSplits, OneThatAStreamStatesAfterItsPriceIsStillHandedOn) {
  const std::string text = two_days(150, 100, "") + "2024-03-07,A,101,\n2024-03-06,A,,1.5\n";
  EXPECT_THAT(splits_in(text), ElementsAre("A 03-06 3:2"));
  EXPECT_THAT([&] { followed(text); }, ThrowsMessage<Error>(HasSubstr("--prices traded")));
  options.prices = PriceKind::kTraded;
  expect_split(text);
}

TEST_F(FileSplits, OnlyTheCloseThatCountsCanJump) {
  options.repeats = RepeatRule::kLast;
  const std::string head = "date,symbol,close\n2024-03-04,A,100\n2024-03-04,B,50\n";
  const std::string corrected = head + "2024-03-05,A,10100\n2024-03-05,B,51\n2024-03-05,A,101\n";
  const std::string split = head + "2024-03-05,A,100\n2024-03-05,A,25\n2024-03-06,A,26\n";
  EXPECT_EQ(read_text(corrected).size(), 5);
  EXPECT_THAT(error_in(split), HasSubstr("A,2024-03-05,4:1"));
  EXPECT_THAT([&] { followed(split); }, ThrowsMessage<Error>(HasSubstr("A,2024-03-05,4:1")));
}

TEST_F(FileSplits, DailyPricesAreCheckedThoughOneDayCannotShowThatTheyAreDaily) {
  const std::string head = "timestamp,symbol,price\n";
  const std::string before = "2024-03-05T16:00-05:00,A,100\n";
  const std::string after = "2024-03-06T16:00-05:00,A,25\n";
  EXPECT_THAT([&] { followed(head + before + after); },
              ThrowsMessage<Error>(HasSubstr("A,2024-03-06,4:1")));
  give_log(5, 100);
  EXPECT_THAT(error_in(head + after), HasSubstr("its last price in the cluster"));
  // An odd print within a day does not end a live line of ticks.
  EXPECT_THAT(followed(head + before + "2024-03-05T16:01-05:00,A,1\n"), IsEmpty());
}

TEST_F(FileSplits, PricesThatAreMinutesApartAreCheckedOnRequest) {
  options.step = 3600s;
  options.jumps = JumpRule::kRescale;
  const std::string text = "time,symbol,price\n2024-03-05T20:00Z,A,100\n2024-03-06T15:00Z,A,25\n";
  EXPECT_THAT(error_in(text), HasSubstr("A,2024-03-06T15:00:00Z,4:1"));
  give_table("symbol,date,ratio\nA,2024-03-06T15:00:00Z,4:1");
  EXPECT_THAT(splits_in(text), ElementsAre("A 03-06 4:1"));
  options.bar_seconds = 3600;
  EXPECT_THAT(followed(text), ElementsAre("A 03-06 4:1"));
}

TEST_F(FileSplits, AllThatNoPriceFollowsAreKeptForTheNextInput) {
  options.has_sequel = true;
  options.prices = PriceKind::kTraded;
  const std::string text = two_days(150, 151, "") + "2024-03-07,A,,1.5\n2024-03-20,A,,0.5\n";
  EXPECT_THAT(splits_in(text), ElementsAre("A 03-07 3:2", "A 03-20 1:2"));
  EXPECT_EQ(followed(text), splits_in(text));
}

TEST_F(FileSplits, AdjustedPricesNeedTheLogsLastOneToShowWhetherItLacksASplit) {
  give_log(4, 150);
  const std::string head = "date,symbol,adj_close,split\n";
  const auto rest = [](double price, double ratio) {
    return fmt::format("2024-03-05,A,{0},1\n2024-03-06,A,{0},{1}\n", price, ratio);
  };
  for (const double price : {100, 120, 150}) {
    EXPECT_THAT(error_in(head + rest(price, 1.5)), HasSubstr("start them at 2024-03-04"));
    EXPECT_THAT(splits_in(head + "2024-03-04,A,100,1\n" + rest(price, 1.5)),
                ElementsAre("A 03-05 3:2"));
    EXPECT_THAT(splits_in(head + "2024-03-04,A,149,1\n" + rest(price, 1.5)), IsEmpty());
  }
  // The other reading of these would be a jump.
  EXPECT_THAT(splits_in(head + rest(38, 4)), ElementsAre("A 03-05 4:1"));
  EXPECT_THAT(splits_in(head + rest(152, 4)), IsEmpty());
  EXPECT_THAT(error_in(head + "2024-03-04,A,100,1\n" + rest(101, 1)),
              HasSubstr("A,2024-03-05,3:2"));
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
  for (const char* none : {"0.000000000000000000e+00", "0E-10", "-0.0", "\"0,0\"", "0:0", "1e+00",
                           "No split", "—", "ND", "n.d.", "#VALUE!", "---"}) {
    EXPECT_THAT(splits_in(two_days(150, 100, none)), IsEmpty()) << none;
  }
}

TEST_F(FileSplits, AStreamsStoredRowsSettleTheirOwnRatios) {
  give_log(7, 100);
  EXPECT_THAT(followed(two_days(100, 101, "2") + "2024-03-07,A,100,2\n2024-03-08,A,99,2\n"),
              IsEmpty());
}

TEST_F(FileSplits, EachVenuesFirstTickMayStateIt) {
  options.step = 1s;
  EXPECT_THAT(followed("ts,symbol,exchange,bid,ask,split\n2024-03-06T15:00:01Z,A,N,100,101,1.5\n"
                       "2024-03-06T15:00:02Z,A,Q,100,101,1.5\n"),
              IsEmpty());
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
