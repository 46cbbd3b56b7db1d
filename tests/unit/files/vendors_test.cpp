#include "files/read/file_name.hpp"
#include "unit/files/fixture.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Vendors = FileTest;

// 1739284200 is 2025-02-11 09:30:00 in New York.

TEST_F(Vendors, DailyTaqQuotes) {
  const auto path =
      write("SPLITS_US_ALL_BBO_B_20250211",
            "Time|Exchange|Symbol|Bid_Price|Bid_Size|Offer_Price|Offer_Size|Quote_Condition|"
            "Sequence_Number\n"
            "093000000000123|N|BRK B|470.1|1|470.3|2|R|7\n"
            "160000500000000|N|BRK B|0|0|470.3|2|R|8\n"
            "END|20250211|2||||||\n");
  EXPECT_THAT(read(path),
              ElementsAre("1739284200.000000123 BRK B 470.1 470.3", "1739307600.5 BRK B 0 470.3"));
  EXPECT_EQ(report.unusable[PriceFault::kNotPositive].quotes, 1);
  EXPECT_EQ(report.skipped[Skip::kNotData].count, 1);
  EXPECT_THAT(to_string(report), HasSubstr("best bid and offer over the venues"));
}

TEST_F(Vendors, DailyTaqPrefersTheNationalBest) {
  const auto path = write("EQY_US_ALL_NBBO_20250211",
                          "Time|Symbol|Bid_Price|Offer_Price|Sequence_Number|Best_Bid_Price|"
                          "Best_Offer_Price\n093000000000000|A|1|4|1|2|3\n");
  EXPECT_THAT(read(path), ElementsAre("1739284200 A 2 3"));
}

TEST_F(Vendors, WrdsJoinsRootAndSuffix) {
  EXPECT_THAT(read_text("DATE,TIME_M,EX,BID,BIDSIZ,ASK,ASKSIZ,SYM_ROOT,SYM_SUFFIX\n"
                        "2025-02-11,9:30:01.041571072,K,10,1,11,1,A,\n"
                        "20250211,9:30:00.5,K,20,1,21,1,BRK,B\n"),
              ElementsAre("1739284200.5 BRK.B 20 21", "1739284201.041571072 A 10 11"));
}

TEST_F(Vendors, DatabentoFixedPointAndPretty) {
  const std::string header = "ts_recv,ts_event,instrument_id,price,bid_px_00,ask_px_00,symbol\n";
  EXPECT_THAT(read_text(header + "1739284200000000000,18446744073709551615,5,1,100250000000,"
                                 "100500000000,ESH5\n"
                                 "1739284201000000000,1,5,1,9223372036854775807,1000000000,ESH5\n"),
              ElementsAre("1739284200 ESH5 100.25 100.5"));
  EXPECT_EQ(report.skipped[Skip::kNoPrice].count, 1);
  EXPECT_THAT(read_text(header + "2025-02-11T14:30:00.000000000Z,,5,,100.250000000,100.5,ESH5\n"
                                 "2025-02-11T14:30:01.000000000Z,,5,,,100.5,ESH5\n"),
              ElementsAre("1739284200 ESH5 100.25 100.5"));
}

TEST_F(Vendors, DatabentoWithoutSymbols) {
  EXPECT_THAT(read_text("ts_recv,instrument_id,bid_px_00,ask_px_00\n"
                        "1739284200000000000,42,250000000,260000000\n"),
              ElementsAre("1739284200 42 0.25 0.26"));
}

TEST_F(Vendors, PolygonQuotesAndBars) {
  options.step = 60s;
  EXPECT_THAT(read_text("ticker,ask_price,bid_price,conditions,participant_timestamp,"
                        "sip_timestamp,trf_timestamp\n"
                        "A,2.5,2.25,\"1,81\",1739284199000000000,1739284200000000000,0\n"),
              ElementsAre("1739284200 A 2.25 2.5"));
  EXPECT_THAT(read_text("ticker,volume,open,close,high,low,window_start,transactions\n"
                        "A,1.5,1,2,3,1,1739284260000000000,4\nB,1,5,6,7,5,1739284200000000000,4\n"),
              ElementsAre("1739284200 B 6 6", "1739284260 A 2 2"));
}

TEST_F(Vendors, Alpaca) {
  EXPECT_THAT(read_text("symbol,timestamp,bid_price,bid_size,ask_price,ask_size,conditions\n"
                        "A,2025-02-11 14:30:00.000059+00:00,159.52,1,158.65,1,\"['R', 'Y']\"\n"
                        "A,2025-02-11 14:30:01+00:00,158.6,1,158.65,1,[]\n"),
              ElementsAre("1739284200.000059 A 159.52 158.65", "1739284201 A 158.6 158.65"));
  EXPECT_THAT(read(write("SPY.csv", "t,ax,ap,as,bx,bp,bs\n2025-02-11T14:30:00Z,K,2,1,K,1,1\n")),
              ElementsAre("1739284200 SPY 1 2"));
}

TEST_F(Vendors, BinanceInAZip) {
  const auto path = pack("day.zip", {{"BTCUSDT-bookTicker-2025-02-11.csv",
                                      "update_id,best_bid_price,best_bid_qty,best_ask_price,"
                                      "best_ask_qty,transaction_time,event_time\n"
                                      "2,97000.10000000,1,97000.2,1,1739356200001,1739356200009\n"
                                      "1,96000.10000000,1,96000.2,1,1739284200000001,1\n"}});
  EXPECT_THAT(read(path), ElementsAre("1739284200.000001 BTCUSDT 96000.1 96000.2",
                                      "1739356200.001 BTCUSDT 97000.1 97000.2"));
}

TEST_F(Vendors, Tardis) {
  EXPECT_THAT(read_text("exchange,symbol,timestamp,local_timestamp,ask_amount,ask_price,bid_price,"
                        "bid_amount\nx,SHIB,1739284200000000,1739284200000900,1,1.6e-5,1.5e-5,1\n"
                        "x,SHIB,1739284201000000,1739284201000900,,,1.5e-5,1\n"),
              ElementsAre("1739284200 SHIB 0.000015 0.000016"));
}

TEST_F(Vendors, LobsterJoinsTwoFiles) {
  const Members pair = {
      {"AAPL_2025-02-11_34200000_57600000_orderbook_1.csv",
       "5859400,200,5853300,18\n9999999999,0,5853300,18\n5859100,1,5853400,2\n"},
      {"AAPL_2025-02-11_34200000_57600000_message_1.csv",
       "34200.004241176,1,1,18,5853300,1\n34200.5,3,2,1,5859400,-1\n34201,7,0,0,-1,-1\n"}};
  const auto expected =
      ElementsAre("1739284200.004241176 AAPL 585.33 585.94", "1739284201 AAPL 585.34 585.91");
  EXPECT_THAT(read(pack("sample.zip", pair)), expected);
  const auto book = write("day/" + pair[0].first, pair[0].second);
  const auto messages = write("day/" + pair[1].first, pair[1].second);
  EXPECT_THAT(read(folder / "day"), expected);
  EXPECT_THAT(read(messages), expected);
  EXPECT_THAT(error_of(book), HasSubstr("give its message file"));
  write("day/" + pair[0].first, "5859400,200,5853300,18\n");
  EXPECT_THAT(error_of(messages), HasSubstr("does not end where its message file does"));
}

TEST_F(Vendors, Kdb) {
  EXPECT_THAT(read_text("time,sym,bid,ask\n2025.02.11D14:30:00.427499000,A,1,2\n"
                        "2025.02.11D14:30:01.000000000,A,0n,0w\n"),
              ElementsAre("1739284200.427499 A 1 2"));
  const std::string dateless = "time,sym,bid,ask\n0D14:30:00.5,A,1,2\n14:30:01.427,A,1,2\n";
  EXPECT_THAT(error_in(dateless), HasSubstr("give --date"));
  options.date = "2025-02-11";
  EXPECT_THAT(read_text(dateless), ElementsAre("1739284200.5 A 1 2", "1739284201.427 A 1 2"));
}

TEST_F(Vendors, YfinanceInEitherOrder) {
  options.bar_seconds = 0;
  const std::string fields = "Price,Close,Close,High,Volume\n";
  const std::string tickers = "Ticker,AAPL,MSFT,AAPL,AAPL\n";
  const std::string rows =
      "Datetime,,,,\n2025-02-11 09:30:00-05:00,172.1999969482422,,173,9\n"
      "2025-02-11 09:31:00-05:00,,,,\n2025-02-12,1,2,3,4\n";
  options.zone = "UTC";
  const auto expected = ElementsAre("1739284200 AAPL 172.199996948 172.199996948",
                                    "1739318400 AAPL 1 1", "1739318400 MSFT 2 2");
  EXPECT_THAT(read_text(fields + tickers + rows), expected);
  EXPECT_THAT(read_text(tickers + fields + rows), expected);
}

TEST_F(Vendors, AFolderOfOneFileASymbol) {
  options.step = 60s;
  const std::string header = ",Open,High,Low,Close,Adj Close,Volume\n";
  write("all/BRK-B.csv", header + "2025-02-11 09:30:00-05:00,1,1,1,2,3,4\n");
  write("all/EMPTY.csv", header);
  write("all/M&M_2025-02-11_.csv", header + "2025-02-11 09:29:00-05:00,1,1,1,5,6,4\n");
  write("all/README.md", "Prices, by the minute.\n");
  write("all/.DS_Store", "\1\2");
  EXPECT_THAT(read(folder / "all"), ElementsAre("1739284140 M&M 6 6", "1739284200 BRK-B 3 3"));
  EXPECT_EQ(report.skipped[Skip::kFile].count, 1);
}

TEST_F(Vendors, AFileIsNamedForItsSymbol) {
  for (const std::string_view name :
       {"a/BAJAJ-AUTO.csv.gz", "BAJAJ-AUTO_2021-06-11_.csv", "BAJAJ-AUTO2021-06-11_.csv",
        "BAJAJ-AUTO.20210611.CSV", "2021-06-11_BAJAJ-AUTO.csv", "BAJAJ-AUTO (1).csv"}) {
    EXPECT_EQ(symbol_in_name(name), "BAJAJ-AUTO") << name;
  }
  EXPECT_EQ(symbol_in_name("XS20210611.csv"), "XS20210611");
}

TEST_F(Vendors, AFieldIsNoSymbol) {
  options.step = 24h;
  EXPECT_THAT(read(write("A.csv", "Date,PX_LAST\n2025-01-02,7\n")),
              ElementsAre(testing::EndsWith(" A 7 7")));
  EXPECT_THAT(read_text("observation_date,SP500\n2025-01-02,7\n"),
              ElementsAre(testing::EndsWith(" SP500 7 7")));
  EXPECT_THAT(error_in("Date,A,B,A_volume,B_volume\n2025-01-02,1,2,300,400\n"),
              HasSubstr(R"("A_volume" may be a field of "A")"));
}

TEST_F(Vendors, RealIndianTicks) {
  const char* data = std::getenv("COMOVE_DATA");
  if (data == nullptr) {
    GTEST_SKIP() << "COMOVE_DATA is not set";
  }
  options.zone = "Asia/Kolkata";
  const auto file = open_quote_file(std::filesystem::path{data} / "nse_ticks_2021", options);
  EXPECT_EQ(file->report().symbols, 50);
  EXPECT_GT(file->report().skipped.at(Skip::kDated1970).count, 0);
  EXPECT_GT(file->report().first, to_version(1'623'369'600));
}

}  // namespace
}  // namespace comove
