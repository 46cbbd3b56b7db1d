#include "files/lists/table.hpp"
#include "unit/files/fixture.hpp"

namespace comove {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using Forms = FileTest;

const std::string kHeader = "ts,symbol,bid,ask\n";

TEST_F(Forms, OtherWaysToSaveAFileGiveTheSameQuotes) {
  for (const std::string_view text : {
           "ts,symbol,bid,ask\n1739284200000000000,NA,1234.5,1235\n",
           "\xef\xbb\xbfTS,Symbol,BID,Ask\r\n1739284200000,NA,1234.5,1235",
           "ts,symbol,bid,ask\r1739284200,NA,1234.5,1235\r",
           "sep=;\nts;symbol;bid;ask\n1739284200;NA;1.234,5;1.235\n",
           "Ask Price\tBid Price\tTicker\tTime\n1235\t1234,5\tNA\t11.02.2025 14:30:00\n",
           "Quotes,,,\nDate:,2025-02-11\n,,,\nts,symbol,bid,ask\n\n1739284200,NA,1234.5,1235\n,,,",
           "\"ts\",\"symbol\",\"bid\",\"ask\"\n\"1739284200\",\"NA\",\"1,234.50\",\"1,235.00\"\n",
           "ts , symbol , bid , ask ,\n 1739284200 , NA , +1.2345E3 , 1235 ,\n",
           ",ts,symbol,bid,ask,note\n0,1739284200,NA,1234.5,1235,\"a \"\"b\"\",\nc\"\n",
           "# quotes\nts|symbol|bid|ask\n# open\nts|symbol|bid|ask\n1739284200|NA|1234.5|1235\n",
           "date,time,symbol,bid,ask\n\"Feb 11, 2025\",2:30 PM,NA,1234.5,1235\n",
           "ts,symbol,bid,ask\nms,,USD,USD\n1739284200000,NA,1234.5,1235\n1739284200000,B,#REF!,1",
           "time,symbol,bid,ask\n20250211143000,NA,1234.5,1235\n",
           "time,symbol,bid,ask\n11-Feb-2025 20:00:00 +0530,NA,1234.5,1235\n",
       }) {
    EXPECT_THAT(read_text(text), ElementsAre("1739284200 NA 1234.5 1235")) << text;
  }
}

TEST_F(Forms, MistakesAreNamedWithTheirLine) {
  const std::string start = kHeader + "1739284200,A,1.5,2\n\n";
  for (const auto& [row, cause] : std::vector<std::pair<std::string, std::string>>{
           {"1739284201,A,1x,2", "\"1x\" is not a price"},
           {"1739284201,A,1" + std::string(59, '\xe7') + ",2", R"(\xe7\xe7" is not a price)"},
           {"1739284201,A,1\u20ac\x1b,2", "\"1\u20ac\\x1b\" is not a price"},
           {"1739284201,A,\uff11.\uff15,2", "is not a price"},
           {"1739284201,A,1,5,2", "5 cells under 4 headings"},
           {"1739284201,A,\"1,5\",2", "decimal comma"},
           {"1739284201,A,1", "cut short"},
           {"1.73928E+18,A,1,2", "rounded"},
           {"45699.6,A,1,2", "spreadsheet's day numbers"},
           {"9739284201,A,1,2", "--time-unit"},
           {"2025-02-30 10:00,A,1,2", "is not a time"},
           {"01/02/2025 10:00,A,1,2", "--date-order"},
           {"1739284201,\xe9,1,2", "not UTF-8"},
           {"1739284201," + std::string(65, 'A') + ",1,2", "over 64 bytes"},
       }) {
    EXPECT_THAT(error_in(start + row), AllOf(HasSubstr("quotes.csv:4: "), HasSubstr(cause)));
  }
}

TEST_F(Forms, WhatHasTwoReadingsAsksForAFlag) {
  for (const auto& [text, flag] : std::vector<std::pair<std::string, std::string>>{
           {"ts;symbol;bid;ask\n1739284200;A;1,234;1,235\n", "--decimal"},
           {"ts;symbol;bid;ask\n1739284200;A;1.234;1.235\n", "--decimal"},
           {"Date,AAPL,MID\n2025-02-11,1,2\n", "--layout"},
           {"ts,symbol,bid,bid,ask\n1739284200,A,1,2,3\n", "--bid-column"},
           {"ts,symbol,bid,sell\n1739284200,A,1,2\n", "--ask-column"},
           {"ts,symbol,buy,sell\n1739284200,A,1,2\n", "--price-column"},
           {"ts,papier,bid,ask\n1739284200,A,1,2\n1739284200,B,1,2\n", "--symbol-column"},
           {"ts,papier,bid,ask\n1739284200,A,100,101\n1739284200,B,50,51\n", "--symbol-column"},
           {"ts,papier,price\n1739284200,A,100\n1739284201,B,100\n", "--symbol-column"},
           {"ts,papier,price\n1739284200,A,100\n1739284200,B,50\n1739284201,A,101\n"
            "1739284201,B,51\n1739284202,A,100\n1739284202,B,52\n",
            "--symbol-column"},
           {"zeit,symbol,bid,ask\n1739284200,A,1,2\n", "--time-column"},
           {"1739284200,A,1,2\n1739284201,A,1,2\n", "--header"},
           {kHeader + "2025-02-11 10:00Z,A,1,2\n2025-02-11 10:01,A,1,2\n", "--zone"},
           {std::string{"\xff\xfet\0s\0", 6}, "not UTF-8 text"},
           {"[{\"t\": 1},\n{\"t\": 2}]\n", "jq -c"},
           {kHeader, "holds no quotes"},
           {"", "holds no quotes"},
       }) {
    EXPECT_THAT(error_in(text), HasSubstr(flag)) << text;
  }
}

TEST_F(Forms, ColumnsCanBeGivenByNameOrNumber) {
  options = {
      {.time_column = "Zeit", .symbol_column = "2", .bid_column = "geld", .ask_column = "4"}};
  options.date_order = DateOrder::kDayFirst;
  options.max_spread_e4 = 3'000;
  EXPECT_THAT(read_text("Zeit;Papier;Geld;Brief\n11/02/25 14:30;A;1,5;2\n"),
              ElementsAre("1739284200 A 1.5 2"));
  options = {{.header = "time,symbol,price", .time_format = "%H%M %d %m %Y", .price_decimals = 2}};
  EXPECT_THAT(read_text("1430 11 02 2025,A,150\n"), ElementsAre("1739284200 A 1.5 1.5"));
}

TEST_F(Forms, SymbolsInAWideTableMayBeSpelledLikeHeadings) {
  EXPECT_THAT(read_text("Date,TS,BP,AP,T,LOW,600103\n2025-02-11 14:30,1,2,3,4,,6\n"),
              ElementsAre("1739284200 TS 1 1", "1739284200 BP 2 2", "1739284200 AP 3 3",
                          "1739284200 T 4 4", "1739284200 600103 6 6"));
}

TEST_F(Forms, ASymbolWithNoLatinLetterDoesNotMakeItsRowOneOfHeadings) {
  options.step = 24h;
  for (const std::string fields : {"close,split_ratio,adj_close", "open,high,close"}) {
    EXPECT_THAT(read_text("ticker,date," + fields + "\n平安,2025-03-10,1,1,1\n"),
                ElementsAre("1741564800 平安 1 1"));
  }
}

TEST_F(Forms, ZonelessTimesAreUtcAndTheReportSaysSo) {
  const std::string text = kHeader + "2025-02-11 09:30,A,1,2\n2025-07-11 09:30,A,1,2\n";
  EXPECT_THAT(read_text(text), ElementsAre("1739266200 A 1 2", "1752226200 A 1 2"));
  EXPECT_THAT(to_string(report), HasSubstr("read as UTC"));
  options.zone = "America/New_York";
  EXPECT_THAT(read_text(text), ElementsAre("1739284200 A 1 2", "1752240600 A 1 2"));
  EXPECT_THAT(error_in(kHeader + "2025-11-02 01:30,A,1,2\n"), HasSubstr("comes twice"));
  options.zone = "Mars/Olympus";
  EXPECT_THAT(error_in(text), HasSubstr("is not a zone"));
}

TEST_F(Forms, WhatIsLeftOutIsCounted) {
  options.skip_bad_rows = true;
  EXPECT_THAT(read_text(kHeader + "1970-01-01 05:30:00,A,1,2\n0,A,1,2\n,A,1,2\n"
                                  "2025-02-11 14:30,,1,2\n2025-02-11 14:30,A,NaN,2\noops\n"
                                  "2025-02-11 14:30,A,1,1e12\n2025-02-11 14:30,A,-1,1.0000000019\n"
                                  "2025-02-11 14:30,A,1,2\n"),
              ElementsAre("1739284200 A -1 1.000000001", "1739284200 A 1 2"));
  EXPECT_EQ(report.unusable[PriceFault::kHuge].quotes, 1);
  EXPECT_EQ(report.unusable[PriceFault::kNotPositive].quotes, 1);
  EXPECT_EQ(report.skipped[Skip::kDated1970].count, 2);
  for (const Skip why : {Skip::kNoTime, Skip::kNoSymbol, Skip::kNoPrice, Skip::kBadRow}) {
    EXPECT_EQ(report.skipped[why].count, 1);
  }
  EXPECT_THAT(report.skipped[Skip::kBadRow].first, HasSubstr("quotes.csv:7: "));
}

TEST_F(Forms, SymbolsThatLookAlikeStayApartAndAreNoted) {
  EXPECT_EQ(read_text(kHeader + "1739284200,ABC,1,2\n1739284200,abc,1,2\n").size(), 2);
  EXPECT_THAT(to_string(report), HasSubstr("\"ABC\" and \"abc\""));
}

TEST_F(Forms, AGivenUnitKeepsTimesNearTheEpoch) {
  options.time_unit_ns = 1;
  EXPECT_THAT(read_text(kHeader + "0,A,1,2\n1500000000,A,1,2\n"),
              ElementsAre("0 A 1 2", "1.5 A 1 2"));
  EXPECT_THAT(read_text("ts,A\n0,1\n"), ElementsAre("0 A 1 1"));
}

TEST_F(Forms, ACompactTimeNeedsNoSeconds) {
  EXPECT_THAT(read_text(kHeader + "202502111430,A,1,2\n"), ElementsAre("1739284200 A 1 2"));
  options.time_unit_ns = 1'000'000;
  EXPECT_THAT(read_text(kHeader + "202502111430,A,1,2\n"), ElementsAre("202502111.43 A 1 2"));
}

TEST_F(Forms, ANumericTimeOfDayIsNotTakenForThe1970s) {
  const std::string header = "date,time,symbol,price\n";
  const std::string from_midnight = header + "20250211,52200000,A,1\n";
  const std::string packed = header + "20250211,143000000,A,1\n";
  EXPECT_THAT(error_in(from_midnight), HasSubstr("does not fall on its date"));
  EXPECT_THAT(error_in(packed), HasSubstr("does not fall on its date"));
  EXPECT_THAT(error_of(write("A_2025-02-11.csv", "time,price\n52200000,1\n")),
              HasSubstr("does not fall on its date"));
  EXPECT_THAT(read_text(header + "1974-07-14,143000000,A,1\n"), ElementsAre("143000000 A 1 1"));
  options.time_unit_ns = 1'000'000;
  EXPECT_THAT(read_text(from_midnight), ElementsAre("1739284200 A 1 1"));
  EXPECT_THAT(error_in(packed), HasSubstr("does not fall on its date"));
}

TEST_F(Forms, ATableIsReadByItsHeadings) {
  const std::vector<TableColumn> columns = {
      {{"symbol", "ticker"}}, {{"name"}, false}, {{"gicssector"}, false}};
  const auto rows =
      parse_table("names", "Names\n\nGICS Sector;Ticker\nEnergy;\"A;B\"\n;\n Tech ;NA\n", columns);
  ASSERT_EQ(rows.size(), 2);
  EXPECT_THAT(rows[0].cells, ElementsAre("A;B", "", "Energy"));
  EXPECT_EQ(rows[1].line, 6);
  EXPECT_THROW(parse_table("names", "name\nA\n", columns), Error);
  EXPECT_THROW(parse_table("names", "symbol,name\nA,Alpha, Inc.\n", columns), Error);
}

}  // namespace
}  // namespace comove
