/// What the first rows of a file lack is read as the rest is, or stops the job.
#include <fmt/format.h>

#include "fixture.hpp"

namespace comove {
namespace {

using testing::Contains;
using testing::EndsWith;
using testing::HasSubstr;

class LateColumns : public FileTest {
 protected:
  LateColumns() { options.bar_seconds = 0; }

  /// `early` and `late` follow each row's time. The first fill more than a block.
  static std::string table(std::string text, std::string_view early, std::string_view late) {
    for (int i = 0; i < 110'000; ++i) {
      text += fmt::format("{}.000,{}\n", 1'739'284'200 + 60 * i, i < 109'000 ? early : late);
    }
    return text;
  }
};

constexpr const char* kFields = "Price,Adj Close,Adj Close,Close,Close\nTicker,A,B,A,B\nDate,,,,\n";

TEST_F(LateColumns, ALateListingIsReadByItsAdjustedClose) {
  EXPECT_THAT(read_text(table(kFields, "10.5,,11.5,", "10.5,20,11.5,25")),
              Contains(EndsWith(" B 20 20")).Times(1000));
}

TEST_F(LateColumns, AdjustedClosesThatStartAfterTheClosesStopTheJob) {
  for (const std::string& text : {table(kFields, "10.5,,11.5,25", "10.5,20,11.5,25"),
                                  table(kFields, ",,11.5,25", "10.5,20,11.5,25"),
                                  table("time,symbol,close,adj_close\n", "A,25.5,", "A,25.5,20")}) {
    EXPECT_THAT(error_in(text), HasSubstr("start after the first rows"));
  }
}

TEST_F(LateColumns, SoDoesALateListingThatHasOnlyCloses) {
  EXPECT_THAT(error_in(table(kFields, "10.5,,11.5,", "10.5,,11.5,25")),
              HasSubstr(R"(of "B" start after the first rows)"));
}

TEST_F(LateColumns, SoDoesAFieldOfJsonThatWouldHaveBeenRead) {
  for (const char* field : {"split_ratio", "adj_close", "sym_suffix"}) {
    const std::string text = fmt::format(R"({{"ts":1739284200,"symbol":"A","close":30}}
{{"ts":1739370600,"symbol":"A","close":20,"{}":1.5}}
)",
                                         field);
    EXPECT_THAT(error_in(text), HasSubstr("which the first quote lacks")) << field;
  }
}

TEST_F(LateColumns, WholePricesUnderDatabentosHeadingsAreNoBillionths) {
  const std::string headings = "ts_recv,symbol,bid_px_00,ask_px_00\n1739284200,YM,";
  EXPECT_THAT(read_text(headings + "42000,42001\n"), Contains("1739284200 YM 42000 42001"));
  EXPECT_THAT(read_text(headings + "6700000,6700500\n"),
              Contains("1739284200 YM 0.0067 0.0067005"));
}

TEST_F(LateColumns, LevelsThatWereJoinedInOneHeadingAreNoSymbol) {
  EXPECT_THAT(error_in("Date,\"('Close', 'XOM')\"\n2025-03-10,100\n"), HasSubstr("levels"));
}

TEST_F(LateColumns, PricesThatMayBeIn32ndsNeedAChoice) {
  const std::string text = "ts,symbol,price\n1739284200,ES,5000.25\n1739284201,ZN,110'315\n";
  EXPECT_THAT(error_in(text), HasSubstr("32nds"));
  EXPECT_THAT(read_text(text + "1739284202,ZN,110'400\n"), Contains(EndsWith(" 110315")));
  options.decimal_mark = '.';
  EXPECT_THAT(read_text(text), Contains(EndsWith(" 110315")));
}

}  // namespace
}  // namespace comove
