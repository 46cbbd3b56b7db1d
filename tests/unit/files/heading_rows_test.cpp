/// Of the rows above a table's data, the right one gives the symbols, or the user is asked.

#include <fmt/format.h>

#include "files/quote_stream.hpp"
#include "fixture.hpp"

namespace comove {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class HeadingRows : public FileTest {
 protected:
  static std::string table(std::string_view top, std::string_view prices = "100.5,50.5") {
    return fmt::format("{0}\n2025-03-10 10:00:01,{1}\n2025-03-10 10:00:02,{1}\n", top, prices);
  }

  /// Each symbol with its first bid. A stream that gets a byte at a time must give the same.
  Lines first_bids(const std::string& text) {
    Lines bids;
    for (const std::string& quote : read_text(text)) {
      if (quote.starts_with("1741600801 ")) bids.push_back(quote.substr(11, quote.rfind(' ') - 11));
    }
    QuoteStream stream{"quotes.csv", options};
    for (const char byte : text) stream.add({&byte, 1});
    stream.finish();
    EXPECT_EQ(stream.symbols().size(), bids.size());
    for (std::size_t i = 0; i < std::min(bids.size(), stream.symbols().size()); ++i) {
      EXPECT_THAT(bids[i], testing::StartsWith(stream.symbols()[i] + ' '));
    }
    return bids;
  }
};

TEST_F(HeadingRows, TickersAreTakenWhereverTheyStandAmongNamesSectorsAndUnits) {
  for (const char* top :
       {"Date,AAA,BBB\n,Apple Inc,Boeing Co\n,USD,EUR",
        "Date,AAA,BBB\n,USD,EUR\n,Apple,Boeing\n,Nasdaq,NYSE",
        "Date,AAA,BBB\n,APPLE INC,3M CO\n,USD,USD", "Date,AAA,BBB\n,US0378331005,US0970231058",
        "Date,AAA,BBB\nCurrency,ISK,THB", "Date,Apple,Boeing\n,AAA,BBB",
        "Date,Technology,\n,AAA,BBB", "Date,TECH,TECH\n,AAA,BBB", "Date,平安,万科\n,AAA,BBB",
        "Date,Apple Inc,Boeing Co\n,AAA,BBB\n,USD,EUR",
        "Date,APPLE INC,BOEING CO\n,AAA,BBB\n,USD,EUR", "Date,PX_LAST,PX_LAST\n,AAA,BBB\n,USD,EUR",
        "Date,US0378331005,US0970231058\n,AAA,BBB\n,USD,EUR",
        "Date,NASDAQ,NYSE\n,AAA,BBB\n,USD,EUR", ",AAA,BBB\nDate,Apple,Boeing",
        ",AAA,BBB\nDate,PX_LAST,PX_LAST", "Ticker,AAA,BBB\nDate,APPLE,BOEING",
        "Name,Apple,Boeing\nSymbol,AAA,BBB\nDate,,", "Source,FRED,\nDate,AAA,BBB"}) {
    EXPECT_THAT(first_bids(table(top)), ElementsAre("AAA 100.5", "BBB 50.5")) << top;
  }
  EXPECT_THAT(first_bids(table("Date,Toyota,Sony\n,7203,6758")),
              ElementsAre("7203 100.5", "6758 50.5"));
  EXPECT_THAT(first_bids(table("Date,AAPL US,KO US\n,Apple Inc,Coca Cola Co\n,USD,USD")),
              ElementsAre("AAPL US 100.5", "KO US 50.5"));
  EXPECT_THAT(first_bids(table("Date,EURUSD Curncy,CLA Comdty\n,Euro,Crude Oil\n,USD,USD")),
              ElementsAre("EURUSD Curncy 100.5", "CLA Comdty 50.5"));
  for (const char* top : {"Date,EUR,JPY\n,Euro,Yen", "Source,ECB,\nDate,EUR,JPY"}) {
    EXPECT_THAT(first_bids(table(top)), ElementsAre("EUR 100.5", "JPY 50.5")) << top;
  }
  EXPECT_THAT(first_bids(table("Date,Gold,Oil\n,USD,EUR")), ElementsAre("Gold 100.5", "Oil 50.5"));
}

TEST_F(HeadingRows, TwoRowsThatMayHoldTheSymbolsAreNamedAndTheFlagChooses) {
  for (const auto& [upper, lower] : Members{{"AAPL,CSCO", "APPLE,CISCO"},
                                            {"aapl,csco", "APPLE,CISCO"},
                                            {"Apple,Cisco", "aapl,csco"},
                                            {"TOYOTA,SONY", "TM US,SONY US"},
                                            {"Technology,Banks", "Apple,Citigroup"}}) {
    const std::string text = table(fmt::format("Date,{}\n,{}\n,USD,EUR", upper, lower));
    options.header_row.reset();
    EXPECT_THAT(error_in(text), AllOf(HasSubstr("--header-row 1"), HasSubstr("--header-row 2")));
    for (const std::uint64_t line : {1, 2}) {
      options.header_row = line;
      EXPECT_EQ(first_bids(text),
                first_bids(table((line == 1 ? "Date," + upper : "\nDate," + lower))));
    }
  }
}

TEST_F(HeadingRows, FieldsAndSymbolsAreReadWhateverTheirRowsAreCalled) {
  for (const char* top : {",Close,Close,Volume,Volume\nSymbol,AAA,BBB,AAA,BBB\nDate,,,,",
                          "Attributes,Close,Close,Open,Open\nSymbols,AAA,BBB,AAA,BBB\nDate,,,,",
                          "field,close,close,open,open\nname,AAA,BBB,AAA,BBB",
                          ",Close,,Volume,\nSymbol,AAA,BBB,AAA,BBB\nDate,,,,",
                          "Date,Close,Close,High,High\n,AAA,BBB,AAA,BBB",
                          ",bid,bid,ask,ask\nsymbol,AAA,BBB,AAA,BBB\nts,,,,"}) {
    EXPECT_THAT(first_bids(table(top, "100.5,50.5,101.5,51.5")),
                ElementsAre("AAA 100.5", "BBB 50.5"))
        << top;
  }
  for (const char* top : {",AAA,,BBB,\nDate,Open,Close,Open,Close",
                          ",AAA,,BBB,\nDate,PX_VOLUME,PX_LAST,PX_VOLUME,PX_LAST"}) {
    EXPECT_THAT(first_bids(table(top, "7,100.5,8,50.5")), ElementsAre("AAA 100.5", "BBB 50.5"))
        << top;
  }
  const std::string unknown =
      table(",qty,qty,kurs,kurs\nsymbol,AAA,BBB,AAA,BBB\nDate,,,,", "7,8,100.5,50.5");
  EXPECT_THAT(error_in(unknown), HasSubstr("--price-column"));
  options.price_column = "kurs";
  EXPECT_THAT(first_bids(unknown), ElementsAre("AAA 100.5", "BBB 50.5"));
}

TEST_F(HeadingRows, ATickerMayBeSpelledLikeTheTimesHeading) {
  for (const char* top : {",Close,Close\nSymbol,T,TS\nDate,,", "Sector,TECH,TECH\nTicker,T,TS",
                          "Index,T,TS", "Date,Telecom,Steel\n,T,TS"}) {
    EXPECT_THAT(first_bids(table(top)), ElementsAre("T 100.5", "TS 50.5")) << top;
  }
  for (const std::string symbol : {"AAA", "7203"}) {
    EXPECT_THAT(first_bids("Source,Exchange,\nSYM,TIME,LAST\n" + symbol + ",1741600801,7\n"),
                ElementsAre(symbol + " 7"));
  }
  EXPECT_THAT(first_bids("Source,Exchange,,\nSYM,TS,BID,ASK\nAAA,1741600801,7,7\n"),
              ElementsAre("AAA 7"));
}

TEST_F(HeadingRows, NoColumnOfPricesIsLeftOutUnsaid) {
  const std::string unnamed = table("Date,AAA,,CCC", "100.5,50.5,20.5");
  EXPECT_THAT(error_in(unnamed),
              AllOf(HasSubstr("column 3 holds numbers"), HasSubstr("--ignore-column")));
  EXPECT_THAT(error_in(table("Date,AAA,,CCC\n,Apple,Boeing,Cisco", "1.5,2.5,3.5")),
              HasSubstr("column 3 holds numbers"));
  EXPECT_THAT(error_in(table("Date,AAA,BBB\n,Close,Volume")), HasSubstr("\"BBB\" has no close"));
  EXPECT_THAT(error_in(table("Date,AAA,BBB\n,Apple,Boeing\n,Volume,Volume")),
              HasSubstr("--price-column"));
  EXPECT_THAT(error_in(table(",Close,Close,,Split\nTicker,AAA,BBB,,", "1.5,2.5,,1")),
              HasSubstr("5 cells under 3"));
  options.ignored_columns = {"3"};
  EXPECT_THAT(first_bids(unnamed), ElementsAre("AAA 100.5", "CCC 20.5"));
}

TEST_F(HeadingRows, RLeavesItsRowsNamesWithNoHeading) {
  for (const char* text :
       {"\"AAA\" \"BBB\"\n\"2025-03-10 10:00:01\" 100.5 50.5\n",
        "AAA,BBB\n2025-03-10 10:00:01,100.5,50.5\n",
        "\"Index\",\"AAA\",\"BBB\"\n2025-03-10 10:00:01,100.5,50.5\n",
        "time\tsymbol\tprice\n1\t1741600801\tAAA\t100.5\n2\t1741600801\tBBB\t50.5\n"}) {
    EXPECT_THAT(first_bids(text), ElementsAre("AAA 100.5", "BBB 50.5")) << text;
  }
  for (const char* text :
       {"AAA,BBB,T\n2025-03-10,1.5,2.5,\n", "Datum,AAA,BBB\n2025-03-10,1.5,2,5\n"}) {
    EXPECT_NE(error_in(text), "no error") << text;
  }
  EXPECT_THAT(error_in("time,symbol,price\n1741600801,AAA,100,5\n"), HasSubstr("4 cells under 3"));
}

TEST_F(HeadingRows, OneLetterHeadsTheSymbolsOnlyIfItsCellsAreSymbols) {
  for (const auto& [cell, symbol] : Members{{"100", "quotes"},
                                            {"ok", "quotes"},
                                            {"SELL", "quotes"},
                                            {"B", "quotes"},
                                            {"BTCUSDT", "BTCUSDT"}}) {
    EXPECT_THAT(read_text("t,price,s\n1741600801,7," + cell),
                ElementsAre("1741600801 " + symbol + " 7 7"));
  }
  EXPECT_THAT(read_text("t,S,price,s\n1741600801,AAA,7,100"), ElementsAre("1741600801 AAA 7 7"));
}

TEST_F(HeadingRows, AStreamStopsIfThoseCellsProveToBeSymbolsAfterAll) {
  QuoteStream stream{"quotes.csv", options};
  stream.add("t,price,s\n1741600801,7,B\n");
  EXPECT_THAT([&] { stream.add("1741600802,9,AAA\n"); },
              testing::ThrowsMessage<Error>(HasSubstr("--symbol-column \"s\"")));
}

}  // namespace
}  // namespace comove
