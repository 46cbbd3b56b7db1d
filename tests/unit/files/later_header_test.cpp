/// Files that were joined end to end are never read under the first one's headings if theirs
/// differ.

#include <fmt/format.h>

#include "files/quote_stream.hpp"
#include "fixture.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

const std::string kFirstRow = "2025-03-10 10:00:01,100.5,110.5\n";
const std::string kLaterRow = "2025-03-10 10:00:02,101.5,111.5\n";

class LaterHeader : public FileTest {
 protected:
  static std::string joined(const std::string& first, const std::string& later) {
    return first + "\n" + kFirstRow + later + "\n" + kLaterRow;
  }

  /// The quotes of a stream that gets the text a byte at a time.
  std::size_t count_trickled(std::string_view text) {
    QuoteStream stream{"quotes.csv", options};
    std::size_t quotes = 0;
    for (const char byte : text) quotes += stream.add({&byte, 1}).size();
    return quotes + stream.finish().size();
  }
};

TEST_F(LaterHeader, OtherColumnsAreRefusedInAFileAndInAStream) {
  const Members headers = {
      {"Date,AAA,BBB", "Date,CCC,DDD"},
      {"Date,AAA,BBB", "Date,BBB,AAA"},
      {"Date,AAA,BBB", "Date,AAA,BBB,CCC"},
      {"Date,AAA,BBB", "Date,CCC"},
      {"Date,AAA,BBB", "\ufeff\"Time\",CCC,DDD"},
      {"Date,AAA,BBB", ",CCC,DDD"},
      {"Date,AAA,BCPC", "Date,AAA,BCpC"},
      {"Date,平安,万科", "Date,万科,平安"},
      {"#Date,AAA,BBB", "#Date,CCC,DDD"},
      {",AAA,BBB", ",CCC,DDD"},
      {",7203,6758", ",9984,8306"},
      {",AAA,BBB", ",NA,RY"},
      {",AAA,BBB", ",RY,7203"},
      {",AAA,BBB", ",7203,6758"},
      {",AAA,BBB", ",DDD,EEE,700"},
      {",AAA,BBB", ",2Y,5Y,1.5Y"},
      {"Date,AAA,BBB", ",RY,TD,7203"},
      {"Price,Close,Close\nTicker,AAA,BBB", "Price,Close,Close\nTicker,NA,CCC"},
      {"Date,AAA,BBB", "Date,CCC,DDD\n,USD,EUR"},
      {"Price,Close,Close\nTicker,AAA,BBB\nDate,,", "Price,Close,Close\nTicker,CCC,DDD\nDate,,"},
      {",Close,Close\n,AAA,BBB", ",Open,Open\n,AAA,BBB"},
      {"ts,open,price", "ts,price,open"},
      {"ts,mid,last", "ts,last,mid"},
      {"ts,price,size", "ts,price,split"},
      {",open,price", ",price,open"}};
  for (const auto& [first, later] : headers) {
    for (const bool skips : {false, true}) {
      SCOPED_TRACE(later);
      options.skip_bad_rows = skips;
      EXPECT_THAT(error_in(joined(first, later)), HasSubstr("has other headings"));
      QuoteStream stream{"quotes.csv", options};
      const auto quotes = stream.add(joined(first, later));
      ASSERT_FALSE(quotes.empty());
      EXPECT_EQ(quotes.front().time, quotes.back().time);
      EXPECT_THAT([&] { stream.check(); },
                  testing::ThrowsMessage<Error>(HasSubstr("has other headings")));
    }
  }
}

TEST_F(LaterHeader, IsSeenAfterARowWithNoLineEndAndAmongUnwantedRows) {
  options.skip_bad_rows = true;
  EXPECT_THAT(error_in(joined("Date,AAA,BBB", "2025-03-10 10:00:02,1,2Date,CCC,DDD")),
              HasSubstr("has other headings"));
  options.where = {"symbol=A"};
  EXPECT_THAT(error_in("symbol,ts,open,price\nA,1741964400,1,2\n"
                       "symbol,ts,price,open\nA,1741964401,2,1\n"),
              HasSubstr("quotes.csv:3: the row \"symbol,ts,price,open\" has other headings"));
  EXPECT_THAT(error_in("symbol,ts,price\nA,1741964400,1\nts,symbol,price\n1741964401,A,2\n"),
              HasSubstr("has other headings"));
}

TEST_F(LaterHeader, TheSameHeadingsArePassedOverWithTheirTitlesAndUnits) {
  for (const std::string top :
       {"Date,AAA,BBB", "\ufeff\"Date\",AAA,BBB,", ",7203,6758", "Date,AAA,BBB\n,USD,EUR",
        ",Energy,Banks\nDate,AAA,BBB", "Price,Close,Close\nTicker,AAA,BBB\nDate,,"}) {
    options.bar_seconds = 0;
    EXPECT_EQ(read_text(joined(top, top)), read_text(joined(top, ""))) << top;
  }
}

TEST_F(LaterHeader, RowsThatChangeNoColumnAreStillSkipped) {
  options.skip_bad_rows = true;
  const Members rows = {
      {"Date,AAA,BBB", "Datetime,AAA,BBB"}, {"Date,AAA,BBB", ",AAA,BBB"},
      {"Date,AAA,BBB", ",ND,ND"},           {"Date,AAA,BBB", ",Source: a vendor,"},
      {"Date,AAA,BBB", "# time, in UTC"},   {"Date,AAA,BBB", "Date:,2025-03-10"},
      {",AAA,BBB", ",1.2%,-0.4%"},          {",AAA,BBB", ",(1.2),(3.4)"},
      {",AAA,BBB", ",#VALUE!,#REF!"},       {",AAA,BBB", ",Source:,Bloomberg"},
      {",AAA,BBB", ",Total,100"},           {",AAA,BBB", ",1.2M,3.4K"},
      {",AAA,BBB", "Date:,14 March 2025"},  {"Date,AAA,BBB", ",Closed,Good Friday"},
      {",AAA,BBB", ",Closed,Holiday"},      {"Date,AAA,BBB", ",MARKET CLOSED,GOOD FRIDAY"},
      {"ts,price,size", "oops,T,halted"}};
  for (const auto& [first, later] : rows) {
    EXPECT_EQ(read_text(joined(first, later)), read_text(joined(first, ""))) << later;
  }
  options.header = "ts,bid,ask";
  EXPECT_EQ(read_text(joined("Time,Buy,Sell", "Time,Buy,Sell")).size(), 2);
}

TEST_F(LaterHeader, RowsAboveAndBelowTheDataAreNoneAlsoInAnEqualJoin) {
  options.skip_bad_rows = true;
  options.bar_seconds = 0;
  options.shape = Shape::kWide;  // A stream asks for it, if its first row has only words.
  const std::string head = "Date,AAA,BBB\n";
  const Members ends = {{head + ",Apple Inc,3M Co\n", ""},
                        {head + ",US0378331005,US88579Y1010\n,USD,EUR\n", ""},
                        {",AAA,BBB\n,Apple Inc,3M Co\n", ""},
                        {"Time,UTC\n" + head, ""},
                        {head, ",BUY,SELL\n"},
                        {head, "Date:,14 March 2025\n"}};
  const auto expected = read_text(head + kFirstRow + kLaterRow);
  for (const auto& [top, foot] : ends) {
    for (const std::string& middle : {std::string{}, foot + top}) {
      const std::string text = fmt::format("{}{}{}{}{}", top, kFirstRow, middle, kLaterRow, foot);
      SCOPED_TRACE(text);
      EXPECT_EQ(read_text(text), expected);
      EXPECT_EQ(count_trickled(text), 4);
    }
  }
}

TEST_F(LaterHeader, IsRefusedThoughItsRowsArriveLater) {
  EXPECT_THAT([&] { count_trickled(joined(",AAA,BBB", ",CCC,DDD")); },
              testing::ThrowsMessage<Error>(HasSubstr("quotes.csv:3: the row \",CCC,DDD\" has")));
}

TEST_F(LaterHeader, ARowThatMayBeHeadingsIsPassedOverOnlyOnTheUsersWord) {
  const Members rows = {{",AAA,BBB", ",100,110"},         {",AAA,BBB", ",2502,3086"},
                        {",AAA,BBB", ",NA,2500"},         {",AAA,BBB", ",Apple Inc,Boeing Co"},
                        {"Date,7203,6758", ",2500,3100"}, {"ts,price,size", "Time,Last,Volume"}};
  for (const auto& [first, later] : rows) {
    options.is_one_table = false;
    EXPECT_THAT(error_in(joined(first, later)), HasSubstr("--one-table")) << later;
    options.is_one_table = true;
    EXPECT_EQ(read_text(joined(first, later)), read_text(joined(first, ""))) << later;
    EXPECT_EQ(count_trickled(joined(first, later)), count_trickled(joined(first, ""))) << later;
  }
}

TEST_F(LaterHeader, ASingleColumnsOtherSymbolIsSeen) {
  EXPECT_THAT(error_in(",AAA\n2025-03-10,1.5\n,BBB\n2025-03-11,1.6\n"),
              HasSubstr("has other headings"));
}

TEST_F(LaterHeader, CodesAreFarFromWholePrices) {
  EXPECT_THAT(error_in(",AAA,BBB\n2025-03-10 10:00:01,2500,3100\n,7203,6758\n"
                       "2025-03-10 10:00:02,2502,3102\n"),
              HasSubstr("has other headings"));
}

TEST_F(LaterHeader, SomeSymbolsMayLookLikeFiguresInAJoinOfEqualWidth) {
  for (const char* later : {",7203,6758,9984", ",DDD,EEE,700", ",2Y,5Y,1.5Y"}) {
    EXPECT_THAT(error_in(fmt::format(",AAA,BBB,CCC\n2025-03-10 10:00:01,2500,3100,900\n{}\n"
                                     "2025-03-10 10:00:02,2502,3102,901\n",
                                     later)),
                HasSubstr("has other headings"))
        << later;
  }
}

TEST_F(LaterHeader, UnderGivenNamesTheFilesOwnHeadingsMayNotChange) {
  options.skip_bad_rows = true;
  options.header = "ts,open,price";
  EXPECT_THAT(error_in(joined("Zeit,Erster,Kurs", "Zeit,Kurs,Erster")),
              HasSubstr("has other headings"));
  EXPECT_THAT(error_in(joined("", "ts,price,open")), HasSubstr("has other headings"));
  EXPECT_THAT(error_in(joined("Zeit,Erster,Kurs", "Zeit,Anfang,Letzter")),
              HasSubstr("has other headings"));
  EXPECT_EQ(read_text(joined("ts,price,open", "ts,price,open")).size(), 2);
  options.header = "Date,AAA,BBB";
  EXPECT_THAT(error_in(joined("Date,AAA,BBB", "Date,CCC,DDD")), HasSubstr("has other headings"));
  EXPECT_THAT(error_in(joined("", "Date,CCC,DDD")), HasSubstr("has other headings"));
}

}  // namespace
}  // namespace comove
