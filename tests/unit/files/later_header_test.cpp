/// Files that were joined end to end are never read under the first one's headings if theirs
/// differ.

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
  const Members rows = {{"Date,AAA,BBB", "Datetime,AAA,BBB"},
                        {"Date,AAA,BBB", ",AAA,BBB"},
                        {"Date,AAA,BBB", ",ND,ND"},
                        {"Date,AAA,BBB", ",Source: a vendor,"},
                        {"Date,AAA,BBB", "# time, in UTC"},
                        {"Date,AAA,BBB", "Date:,2025-03-10"},
                        {",AAA,BBB", ",100,110"},
                        {"Date,7203,6758", ",2500,3100"},
                        {"ts,price,size", "Time,Last,Volume"},
                        {"ts,price,size", "oops,T,halted"}};
  for (const auto& [first, later] : rows) {
    EXPECT_EQ(read_text(joined(first, later)), read_text(joined(first, ""))) << later;
  }
  options.header = "ts,bid,ask";
  EXPECT_EQ(read_text(joined("Time,Buy,Sell", "Time,Buy,Sell")).size(), 2);
}

}  // namespace
}  // namespace comove
