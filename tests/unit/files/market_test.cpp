// Venues, sides, bars, ids and order: what a row means for a symbol's price.

#include <zstd.h>

#include <algorithm>

#include "files/lists/table.hpp"
#include "files/quote_stream.hpp"
#include "unit/files/fixture.hpp"

namespace comove {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using Market = FileTest;

const std::string kVenues = "ts,symbol,exchange,bid,ask\n";
const std::string kSides = "ts,symbol,bid,ask\n";

TEST_F(Market, AVenueStandsUntilItWithdraws) {
  const std::string text = kVenues +
                           "1739284200,A,N,10,13\n1739284201,A,M,11,14\n1739284201,B,M,5,6\n"
                           "1739284202,A,M,0,12\n1739284203,A,M,,\n";
  EXPECT_THAT(read_text(text),
              ElementsAre("1739284200 A 10 13", "1739284201 A 11 13", "1739284201 B 5 6",
                          "1739284202 A 10 12", "1739284203 A 10 13"));
  options.venue_column = "none";
  EXPECT_EQ(read_text(text)[1], "1739284201 A 11 14");
}

TEST_F(Market, AVenueStandsUntilItsSymbolIsSilentForANight) {
  EXPECT_THAT(read_text(kVenues + "1739280000,A,N,10,13\n1739290000,A,M,9,14\n"
                                  "1739300000,A,M,8,14\n1739314400,A,M,7,14\n"),
              ElementsAre("1739280000 A 10 13", "1739290000 A 10 13", "1739300000 A 10 13",
                          "1739314400 A 7 14"));
}

TEST_F(Market, VenuesInSeparateFilesAreJoined) {
  write("all/n.csv", kVenues + "1739284200,A,N,10,13\n1739284202,A,N,9,12\n");
  write("all/m.csv", kVenues + "1739284201,A,M,11,14\n");
  EXPECT_THAT(read(folder / "all"),
              ElementsAre("1739284200 A 10 13", "1739284201 A 11 13", "1739284202 A 11 12"));
}

TEST_F(Market, ACrossedMarketKeepsItsMiddleUntilTheOlderQuoteIsStale) {
  EXPECT_THAT(
      read_text(kVenues + "1739284200,A,N,10,11\n1739284200.5,A,M,12,13\n1739284202,A,M,12,13\n"),
      ElementsAre("1739284200 A 10 11", "1739284200.5 A 11 12", "1739284202 A 12 13"));
}

TEST_F(Market, AVenueThatCrossesItselfIsLeftOut) {
  EXPECT_THAT(
      read_text(kVenues + "1739284200,A,N,10,13\n1739284200,A,M,12,11\n1739284200,A,N,10,14\n"),
      ElementsAre("1739284200 A 10 13", "1739284200 A 12 11", "1739284200 A 10 14"));
}

TEST_F(Market, TheExchangeOfOneSideIsNoVenueAndNoSideLastsANight) {
  EXPECT_THAT(read_text(kVenues + "1739284200,A,P,10,0\n1739284200,A,Q,0,13\n1739284201,A,Q,9,0\n"
                                  "1739370600,A,Q,8,0\n1739370601,A,Q,0,9\n"),
              ElementsAre("1739284200 A 10 13", "1739284201 A 9 13", "1739370601 A 8 9"));
}

TEST_F(Market, SidesThatAreOftenMissingNeedTheFlag) {
  std::string text = kSides;
  for (int i = 0; i < 50; ++i) {
    text +=
        "1739284200,A,10,13\n1739284200,A,10,13\n1739284200,A,10,13\n1739284200,A,11,\n1739284200,"
        "A,,12\n";
  }
  EXPECT_THAT(error_in(text),
              HasSubstr("100 rows have a bid or an ask alone; give --missing-side"));
  options.missing_side = MissingSide::kUnchanged;
  EXPECT_EQ(read_text(text).back(), "1739284200 A 11 12");
  options.missing_side = MissingSide::kWithdrawn;
  EXPECT_EQ(read_text(text).size(), 150);
}

TEST_F(Market, AnOrderBookIsRefusedAndTradesAreNot) {
  for (const std::string_view text : {
           "symbol,timestamp,is_snapshot,side,price,amount\nA,1739284200,false,bid,9,5\n",
           "ts_recv,action,side,price,size,order_id,symbol\n1739284200,A,B,9,5,77,A\n",
           "ts,symbol,side,price,size\n1739284200,A,ask,9,5\n",
           "ts,symbol,side,price,size\n1739284200,A,A,9,0\n",
           "ts,symbol,order_id,side,price\n1739284200,A,77,buy,9\n",
           "ts,symbol,level,bid,ask\n1739284200,A,1,9,10\n1739284200,A,2,8,11\n",
       }) {
    EXPECT_THAT(error_in(text), HasSubstr("of an order book")) << text;
  }
  for (const std::string_view text : {
           "ts,symbol,id,side,price\n1739284200,A,7,buy,9\n",
           "ts_recv,action,side,depth,price,symbol\n1739284200,T,A,0,9,A\n",
       }) {
    EXPECT_THAT(read_text(text), ElementsAre("1739284200 A 9 9")) << text;
  }
}

TEST_F(Market, AReversedFileKeepsItsTiesAcrossBlocks) {
  std::string text = "ts,symbol,price\n";
  Lines expected;
  for (int row = 300'000; row > 0; --row) {
    text += fmt::format("{},A,{}\n", 1'739'284'200 + row / 7, row);
    expected.push_back(fmt::format("{0} A {1} {1}", 1'739'284'200 + row / 7, row));
  }
  std::ranges::reverse(expected);
  options.memory_mib = 1;
  EXPECT_TRUE(read_text(text) == expected);
}

TEST_F(Market, ASkippedRowOfAWideTableGivesNoQuote) {
  options.skip_bad_rows = true;
  EXPECT_THAT(read_text("ts,A,B\n1739284200,1,2\n1739284201,3,4x\n"),
              ElementsAre("1739284200 A 1 1", "1739284200 B 2 2"));
}

TEST_F(Market, SymbolsMayContainTheWordsOfFields) {
  for (const std::string header : {"A_close,B_close,C_close", "OPEN,LOW,AAPL",
                                   "Lowes,OpenText,Alaska", "MASKUSDT,HIGHUSDT,FLOW"}) {
    EXPECT_EQ(read_text("Date," + header + "\n2025-02-11,1,2,3\n").size(), 3) << header;
  }
}

TEST_F(Market, ClocksRowNumbersAndLevelsAreNotSymbols) {
  for (const std::string_view text :
       {"Date,Time,A\n20250211,143000,1\n", "id,ts,A\n7,1739284200,1\n",
        "Unnamed: 0,ts,A\n7,1739284200,1\n",
        "ts,symbol,bid1,ask1,bid2,ask2\n1739284200,A,1,1,0.5,2\n"}) {
    EXPECT_THAT(read_text(text), ElementsAre("1739284200 A 1 1")) << text;
  }
  EXPECT_THAT(error_in("ts,bid2,ask2\n1739284200,1,2\n"), HasSubstr("may be fields"));
}

TEST_F(Market, NumbersThatTellInstrumentsApartAreAskedAbout) {
  const std::string rows = "\n2025-02-11,7,1\n2025-02-11,8,2\n2025-02-12,7,3\n2025-02-12,8,4\n";
  for (const std::string header : {"date,code,close", "date,code,kurs"}) {
    options = {};
    EXPECT_THAT(error_in(header + rows), HasSubstr("--symbol-column \"code\"")) << header;
    options = {{.symbol_column = "code", .price_column = "3"}};
    EXPECT_EQ(read_text(header + rows).back(), "1739318400 8 4 4");
  }
}

TEST_F(Market, ATwoLevelTableGivesEachSymbolsAdjustedClose) {
  EXPECT_THAT(
      read_text("Price,Adj Close,Adj Close,Close,Close\nTicker,A,B,A,B\n2025-02-11,1,,4,2\n"),
      ElementsAre("1739232000 A 1 1", "1739232000 B 2 2"));
}

TEST_F(Market, ADailyBarKeepsItsDateInAnyZoneAndWithALastBarOfTheMoment) {
  write(
      "all/A.csv",
      "Date,Close\n2025-02-11 00:00+09:00,1\n2025-02-12 00:00+09:00,2\n2025-02-13 08:00+09:00,3\n");
  write("all/B.csv", "Date,Close\n2025-02-11,4\n2025-02-12,5\n");
  options.zone = "Asia/Kolkata";
  EXPECT_THAT(read(folder / "all"),
              ElementsAre("1739232000 A 1 1", "1739232000 B 4 4", "1739318400 A 2 2",
                          "1739318400 B 5 5", "1739433600 A 3 3"));
}

TEST_F(Market, AThinlyTradedSymbolsBarsAreAsLongAsTheOthers) {
  write("all/A.csv",
        "ts,close\n1739284200,1\n1739284260,2\n1739284320,3\n1739284380,4\n1739284440,5\n");
  write("all/B.csv", "ts,close\n1739284200,6\n1739284500,7\n1739284800,8\n");
  options.step = 60s;
  EXPECT_EQ(read(folder / "all")[1], "1739284200 B 6 6");
  options.step = 1s;
  EXPECT_EQ(read(folder / "all")[1], "1739284259.999999999 B 6 6");
}

TEST_F(Market, ADateInAnotherFileSettlesTheOrder) {
  write("all/A.csv", "Date,Close\n02/11/2025,1\n");
  EXPECT_THAT(error_of(folder / "all"), AllOf(HasSubstr("A.csv:2: "), HasSubstr("--date-order")));
  options.skip_bad_rows = true;
  EXPECT_THAT(error_of(folder / "all"), HasSubstr("--date-order"));
  write("all/B.csv", "Date,Close\n02/13/2025,2\n");
  EXPECT_THAT(read(folder / "all"), ElementsAre("1739232000 A 1 1", "1739404800 B 2 2"));
}

TEST_F(Market, SkippingIsNotAdvisedWhereManyRowsAreBad) {
  options.date_order = DateOrder::kDayFirst;
  EXPECT_THAT(error_in("Date,A\n03/12/2025,1\n03/13/2025,1\n03/14/2025,1\n"),
              AllOf(HasSubstr("does not have its day first"), Not(HasSubstr("--skip-bad-rows"))));
}

TEST_F(Market, ASpreadsheetsFractionOfADayLandsOnItsSecond) {
  EXPECT_THAT(read_text("DateTime,A\n45699.60417,1\n45699.6048611111,2\n"),
              ElementsAre("1739284200 A 1 1", "1739284260 A 2 2"));
}

TEST_F(Market, AnInstrumentIdHoldsForOneDay) {
  const Members files = {
      {"data.csv",
       "ts_recv,ts_event,instrument_id,bid_px_00,ask_px_00\n1739284200,0,7,1.0,2.0\n1739370600,0,7,"
       "3.0,4.0\n"},
      {"symbology.csv", "raw_symbol,instrument_id,date\nA,7,2025-02-11\nB,7,2025-02-12\n"}};
  const auto data = write("job/data.csv", files[0].second);
  EXPECT_THAT(error_of(data), HasSubstr("give the folder that also holds symbology.csv"));
  write("job/symbology.csv", files[1].second);
  const auto expected = ElementsAre("1739284200 A 1 2", "1739370600 B 3 4");
  EXPECT_THAT(read(folder / "job"), expected);
  EXPECT_THAT(read(pack("job.zip", files)), expected);
  options.symbol_column = "instrument_id";
  EXPECT_THAT(read(data), ElementsAre("1739284200 7 1 2", "1739370600 7 3 4"));
}

TEST_F(Market, SymbolsAreNotLimitedToThoseOfOneGraph) {
  std::string text = "ts,symbol,price\n";
  for (int i = 0; i < 100'000; ++i) text += fmt::format("1739284200,S{},1\n", i);
  EXPECT_EQ(read_text(text).size(), 100'000);
}

TEST_F(Market, ZstdMayHaveALongWindow) {
  const std::string text = kSides + "1739284200,A,1,2\n";
  std::string packed(1000, '\0');
  ZSTD_CCtx* context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_windowLog, 28);
  ZSTD_inBuffer in{text.data(), text.size(), 0};
  ZSTD_outBuffer out{packed.data(), packed.size(), 0};
  // Two calls hide the size, so that the frame asks for the whole window.
  ZSTD_compressStream2(context, &out, &in, ZSTD_e_continue);
  ZSTD_compressStream2(context, &out, &in, ZSTD_e_end);
  ZSTD_freeCCtx(context);
  EXPECT_THAT(read(write("q.zst", packed.substr(0, out.pos))), ElementsAre("1739284200 A 1 2"));
}

TEST_F(Market, ABinaryFileIsNotTextWhateverItHolds) {
  using namespace std::string_literals;
  EXPECT_THAT(error_in("BIN1\x15\0\nt;price\n1739284200;1,234\n"s), HasSubstr("is not UTF-8 text"));
}

TEST_F(Market, ATableMayEndItsLinesWithCr) {
  const auto rows = parse_table("names", "symbol,name\rA,Alpha\r", {{{"symbol"}}, {{"name"}}});
  ASSERT_EQ(rows.size(), 1);
  EXPECT_THAT(rows[0].cells, ElementsAre("A", "Alpha"));
}

TEST_F(Market, AStreamGivesEachRowAtOnceHoweverItIsCut) {
  const std::string text =
      "Quotes\n" + kVenues + "1739284201,A,N,10,13\n1739284200,A,M,11,14\n1739284202,\"B\",M,5,6";
  for (std::size_t size = 1; size <= text.size(); ++size) {
    QuoteStream stream{"pipe", options};
    std::vector<std::int64_t> bids;
    for (std::size_t at = 0; at < text.size(); at += size) {
      for (const Quote& quote : stream.add(text.substr(at, size)))
        bids.push_back(quote.bid.nanos / Price::kOne);
      const auto lines = std::ranges::count(text.substr(0, at + size), '\n');
      ASSERT_EQ(std::ssize(bids), std::max<std::int64_t>(lines - 2, 0));
    }
    EXPECT_THAT(bids, ElementsAre(10, 11));
    EXPECT_EQ(stream.add("\n").size(), 1);
    EXPECT_TRUE(stream.finish().empty());
    EXPECT_THAT(stream.symbols(), ElementsAre("A", "B"));
  }
}

TEST_F(Market, AStreamStopsAtItsFirstRowThatHasTwoReadings) {
  const auto last_of = [&](const Lines& rows) -> std::string {
    QuoteStream stream{"pipe", options};
    try {
      stream.add("time,symbol,price\n");
      for (const std::string& time : rows) stream.add(time + ",A,7\n");
    } catch (const Error& error) {
      return error.what();
    }
    return "no error";
  };
  EXPECT_THAT(last_of({"2025021109"}), AllOf(HasSubstr("pipe:2: "), HasSubstr("--time-format")));
  EXPECT_EQ(last_of({"1704070999", "1704071000"}), "no error");
  EXPECT_THAT(last_of({"2024-11-03 01:59", "2024-11-03 01:00"}), HasSubstr("pipe:3: the clock"));
  options.step = 24h;
  EXPECT_THAT(last_of({"2025-03-21T15:00Z"}), AllOf(HasSubstr("pipe:2: "), HasSubstr("--zone")));
  EXPECT_EQ(last_of({"2025-03-21T14:59:59Z", "2025-03-21T15:00Z"}), "no error");
}

/// What stops a stream that is given one row at a time.
std::string error_in_stream(const std::string& header, int rows, const auto& row) try {
  QuoteStream stream{"pipe", {}};
  stream.add(header + "\n");
  for (int i = 0; i < rows; ++i) stream.add(fmt::format("{},{}\n", 1'739'284'200 + i, row(i)));
  return "no error";
} catch (const Error& error) {
  return error.what();
}

TEST_F(Market, AStreamIsStoppedWhileItRunsIfItsFirstBlockMixesSeries) {
  const auto mixed_from = [](int first) {
    return [=](int i) {
      const bool is_other = i >= first && i % 2 == 1;
      return fmt::format("A,{}.0{},{}", is_other ? 103 : 100, i % 7, is_other ? "perp" : "spot");
    };
  };
  const std::string header = "ts,symbol,price,market";
  EXPECT_THAT(error_in_stream(header, 40, mixed_from(0)), HasSubstr("--where \"market=spot\""));
  EXPECT_THAT(error_in_stream(header, 2'000, mixed_from(1'000)), HasSubstr("several series"));
  EXPECT_EQ(error_in_stream(header, 200'000, mixed_from(150'000)), "no error");
  EXPECT_THAT(error_in_stream("ts,AAA,No", 40, [](int i) { return fmt::format("7,{}", i + 1); }),
              HasSubstr("--ignore-column \"No\""));
}

}  // namespace
}  // namespace comove
