/// A path means the same in a folder and in an archive, and a folder KEY=VALUE is a column.
#include <fmt/format.h>

#include "files/quote_stream.hpp"
#include "files/read/file_name.hpp"
#include "fixture.hpp"

namespace comove {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

class Paths : public FileTest {
 protected:
  /// The same members as a folder, a zip and a tar.
  std::vector<std::filesystem::path> in_each_form(const Members& members) const {
    std::filesystem::remove_all(folder / "table");
    for (const auto& [name, text] : members) write("table/" + name, text);
    return {folder / "table", pack("table.zip", members), pack("table.tar.gz", members)};
  }
};

std::string ticks(int bid, int first = 0) {
  std::string text = "ts,bid,ask\n";
  for (int i = first; i < first + 3; ++i) {
    text += fmt::format("{},{},{}\n", 1'739'284'200 + i, bid, bid + 2);
  }
  return text;
}

TEST_F(Paths, HiddenAndUnfinishedFoldersAreLeftOut) {
  for (const auto& path : in_each_form({{"./A.csv", ticks(100)},
                                        {".old/B.csv", ticks(100)},
                                        {"_temporary/0/C.csv", ticks(100)}})) {
    EXPECT_THAT(read(path), AllOf(testing::SizeIs(3), Each(HasSubstr(" A ")))) << path;
  }
}

TEST_F(Paths, ATableWithALogOfItsOwnIsRefusedWholeOrInPart) {
  for (const char* log : {"_delta_log/0.json", ".hoodie/1.commit", "metadata/v1.metadata.json"}) {
    auto paths = in_each_form({{"data/day=1/A.csv", ticks(100)}, {log, "{}"}});
    paths.push_back(folder / "table/data/day=1");
    for (const auto& path : paths) EXPECT_THAT(error_of(path), HasSubstr("removed rows")) << path;
  }
}

TEST_F(Paths, AKeyThatHeadsSymbolsNamesThem) {
  const std::string message = R"({"ts":1739284200,"bid":7,"ask":9})"
                              "\n";
  for (const auto& path :
       in_each_form({{"symbol=BRK%2FB/2025-02-11.csv", ticks(100) + ticks(100, 3)},
                     {"SYMBOL=F/part-00000-c000.jsonl", message}})) {
    EXPECT_THAT(read(path), AllOf(testing::SizeIs(7), testing::Contains("1739284200 F 7 9"),
                                  testing::Contains("1739284205 BRK/B 100 102")));
  }
}

TEST_F(Paths, AFollowedFileHasItsFoldersToo) {
  QuoteStream stream{write("symbol=XOM/2025-02-11.csv", ""), options};
  EXPECT_EQ(stream.add(ticks(100)).size(), 3);
  EXPECT_THAT(stream.symbols(), ElementsAre("XOM"));
}

TEST_F(Paths, AnyOtherKeyIsAColumnOnceAFlagNamesIt) {
  write("table/board=main/asset=A/2025-02-11.csv", ticks(100));
  write("table/board=odd/asset=B/2025-02-11.csv", ticks(100));
  write("table/board=main/asset=C/0.jsonl", R"({"ts":1739284200,"bid":7,"ask":9})"
                                            "\n");
  EXPECT_THAT(error_of(folder / "table"), HasSubstr("--symbol-pattern 'asset=([^/]+)'"));
  options.symbol_column = "asset";
  options.where = {"board=main"};
  EXPECT_THAT(read(folder / "table"),
              AllOf(testing::SizeIs(4), Each(testing::Not(HasSubstr(" B ")))));
}

TEST_F(Paths, SoIsTheDate) {
  write("table/date=2025-02-11/part-0.csv", "symbol;close\nA;100\n");
  write("table/date=2025-02-12/part-0.csv", "symbol;close\nA;101\n");
  options.step = 24h;
  EXPECT_THAT(error_of(folder / "table"), HasSubstr(R"("date" if the folders have it)"));
  options.time_column = "date";
  EXPECT_THAT(read(folder / "table"), ElementsAre("1739232000 A 100 100", "1739318400 A 101 101"));
}

TEST_F(Paths, VenuesInFoldersAreJoined) {
  write("table/exchange=N/symbol=A/part-0.csv", ticks(100));
  write("table/exchange=Q/symbol=A/part-0.csv", ticks(101));
  EXPECT_EQ(read(folder / "table").back(), "1739284202 A 101 102");
}

TEST_F(Paths, AWideTableStaysWideBelowAVenue) {
  write("table/exchange=N/closes.csv", "ts,A,B\n1739284200,1,50\n");
  EXPECT_THAT(read(folder / "table"), ElementsAre("1739284200 A 1 1", "1739284200 B 50 50"));
}

TEST_F(Paths, FoldersThatHaveOneSymbolForTheSameTimeNeedAChoice) {
  for (const auto& path : in_each_form({{"market=future/symbol=A/part-0.csv", ticks(105, 1)},
                                        {"market=spot/symbol=A/part-0.csv", ticks(100)}})) {
    options.where = options.ignored_columns = {};
    EXPECT_THAT(error_of(path), HasSubstr(R"(--where "market=spot")"));
    options.ignored_columns = {"market"};
    EXPECT_EQ(read(path).size(), 6);
    options.where = {"market=spot"};
    EXPECT_EQ(read(path).size(), 3);
  }
}

TEST_F(Paths, TheyDoSoIfTheirFilesRepeatTheKey) {
  for (const std::string market : {"spot", "future"}) {
    write("table/market=" + market + "/0.csv",
          fmt::format("ts,symbol,price,market\n1739284200,A,{0},{1}\n1739284201,A,{0},{1}\n",
                      100 + market.size(), market));
  }
  EXPECT_THAT(error_of(folder / "table"), HasSubstr("their folders differ"));
}

TEST_F(Paths, FoldersOfTimesOrOfOtherSymbolsNeedNone) {
  write("table/sector=oil/date=1/symbol=A/part-0.csv", ticks(100));
  write("table/sector=oil/date=2/symbol=A/part-0.csv", ticks(101, 1));
  write("table/sector=gas/date=1/symbol=B/part-0.csv", ticks(100));
  EXPECT_EQ(read(folder / "table").size(), 9);
}

TEST_F(Paths, AKeyDoesNotHideTheSymbolsInNames) {
  EXPECT_THAT(error_of(write("instrument=spot/BTCUSDT.csv", ticks(100))),
              HasSubstr("and the file's name"));
  for (const char* file : {"instrument=spot/5.csv", "instrument=spot/btcusdt.csv",
                           "pair=SPOT/7203.csv", "symbol=index/^GSPC.csv"}) {
    EXPECT_THAT(error_of(write(file, ticks(100))), HasSubstr("and the file's name")) << file;
  }
  EXPECT_THAT(read(write("instrument=A/part-0.csv", ticks(100))), Each(HasSubstr(" A ")));
  write("small/symbol=spot/btc.csv", ticks(100));
  write("small/symbol=spot/eth.csv", ticks(7));
  EXPECT_THAT(error_of(folder / "small"), HasSubstr("their names differ"));
  EXPECT_THAT(read(write("symbol=A/quotes.csv", ticks(100))), Each(HasSubstr(" A ")));
  options.symbol_pattern = "([a-z]+).csv";
  EXPECT_THAT(read(folder / "small"), testing::Contains("1739284200 eth 7 9"));
}

TEST_F(Paths, AKeyDoesNotHideTheFilesOwnColumn) {
  EXPECT_THAT(read(write("symbol=BTC/exchange=us/q.csv",
                         "ts,pair,mic,bid,ask\n1739284200,BTCUSD,N,100,103\n"
                         "1739284201,BTCUSD,Q,99,102\n")),
              testing::Contains("1739284201 BTCUSD 100 102"));
  EXPECT_THAT(read(write("symbol=A/q.csv", "ts,instrument_id,price\n1739284200,7,100\n")),
              ElementsAre("1739284200 A 100 100"));
}

TEST_F(Paths, AWideTableStaysWideBelowASymbol) {
  EXPECT_THAT(read(write("symbol=SPY/members.csv", "ts,A,B\n1739284200,1,50\n")),
              ElementsAre("1739284200 A 1 1", "1739284200 B 50 50"));
}

TEST_F(Paths, HeadingsOfPricesInCapitalsAreNoTickersBelowASymbol) {
  EXPECT_THAT(read(write("symbol=A/part-0.csv", "TS,BP,AP\n1739284200,1,2\n")),
              ElementsAre("1739284200 A 1 2"));
  EXPECT_THAT(read(write("symbol=B/part-0.csv", "TIME,LAST,VOL\n1739284200,1,50\n")),
              ElementsAre("1739284200 B 1 1"));
}

TEST_F(Paths, TickersThatMayBePricesAreAskedAboutBelowASymbol) {
  for (const std::string pair : {"MID,IBM", "BP,AP"}) {
    const std::string table = "time,AAPL," + pair + ",XOM\n1739284200,230,34,35,110\n";
    EXPECT_THAT(error_of(write("instrument=equities/part-0.csv", table)), HasSubstr("--layout"));
  }
}

TEST_F(Paths, TradesOfVenuesAreOneSeriesUnlessTheirPricesLieApart) {
  const auto trades = [](int price) {
    return fmt::format("ts,symbol,price\n1739284200,A,{0}\n1739284202,A,{0}\n", price);
  };
  write("table/exchange=N/0.csv", trades(100));
  write("table/exchange=Q/0.csv", trades(101));
  EXPECT_EQ(read(folder / "table").size(), 4);
  write("table/exchange=T/0.csv", trades(15'000));
  EXPECT_THAT(error_of(folder / "table"), HasSubstr("their folders differ"));
}

TEST_F(Paths, OtherMetadataBesideAFolderIsNoLog) {
  write("metadata/vendor.metadata.json", "{}");
  EXPECT_EQ(read(write("days/A.csv", ticks(100)).parent_path()).size(), 3);
}

TEST(FileNames, NeitherAPieceNorAKeyIsASymbol) {
  for (const char* name :
       {"out/part-00000-8f2c1a70-aaaa-4bbb-8ccc-0123456789ab-c000.snappy.parquet", "part.3.parquet",
        "data_0.parquet", "00000001.parquet", "000001_0", "asset=XOM/2025-02-11.csv",
        "d5c39a73a04e4561852d28f7a803bc01-0.parquet", "symbol=XOM.csv", "date=2026-03-10.csv"}) {
    EXPECT_EQ(symbol_in_name(name), "") << name;
  }
  for (const auto& [name, symbol] : {std::pair{"EURUSD=X/2025-02-11.csv", "EURUSD=X"},
                                     {"GC=F.csv", "GC=F"},
                                     {"EUR=.csv", "EUR="},
                                     {"GC=F_2026-03-10.csv", "GC=F"},
                                     {"005930_20260310.csv", "005930"},
                                     {"000001.csv", "000001"},
                                     {"XOM.jsonl.gz", "XOM"}}) {
    EXPECT_EQ(symbol_in_name(name), symbol);
  }
}

}  // namespace
}  // namespace comove
