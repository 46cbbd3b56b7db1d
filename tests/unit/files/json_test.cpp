#include <fmt/format.h>

#include "files/quote_stream.hpp"
#include "unit/files/fixture.hpp"

namespace comove {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;
using JsonLines = FileTest;

const std::string kQuote = R"({"ts":1739284200,"symbol":"A","bid":1.5,"ask":2})";

TEST_F(JsonLines, OtherWaysToWriteAMessageGiveTheSameQuote) {
  for (
      const std::string& text : std::vector<std::string>{
          kQuote,
          "\xef\xbb\xbf" + kQuote + "\r\n\r\n",
          "\n  " + kQuote + " \n",
          R"({"Ask": "2.0", "Bid": 15e-1, "ticker": "\u0041", "time": "2025-02-11T14:30:00Z"})",
          R"({"ts":1739284200000000000,"symbol":"A","bid":1.5,"ask":2,"note":"a,\"b\"\n","x":[{}]})",
          R"({"ts":1739284200,"symbol":"A","bid":1.5,"ask":2,"size":NaN,"flags":null})",
          R"(2025-02-11T14:30:00.000Z {"symbol":"A","bid":1.5,"ask":2})",
      }) {
    EXPECT_THAT(read_text(text), ElementsAre("1739284200 A 1.5 2")) << text;
  }
}

TEST_F(JsonLines, FlagsNameNestedFieldsAndLeaveOutOtherKinds) {
  options.time_column = "data.E";
  options.symbol_column = "data.s";
  options.bid_column = "data.b.0.0";
  options.ask_column = "data.a";
  options.where = {"stream=*@book"};
  const std::string other = R"({"stream":"a@trade","data":{"E":1739284200001,"s":"A","a":7}})";
  const std::string book =
      R"({"stream":"a@book","data":{"E":1739284200123,"s":"A","b":[["1.5","9"]],"A":8,"a":"2"}})";
  std::string text;
  while (text.size() < (3 << 20)) text += other + "\n";
  EXPECT_THAT(read_text(text + "{}\n" + book), ElementsAre("1739284200.123 A 1.5 2"));
  EXPECT_EQ(report.skipped[Skip::kUnwanted].count, text.size() / (other.size() + 1) + 1);
}

TEST_F(JsonLines, ABadMessageIsNamedByItsLineOrSkipped) {
  for (const std::string& bad : std::vector<std::string>{
           "{", "oops", kQuote + kQuote, kQuote + "}", R"({"ts":1739284200 "symbol":"A"})",
           R"({"ts":1739284200,"symbol":"A","bid":"1x","ask":2})", "{\"symbol\":\"\xff\"}",
           "{\"a\":" + std::string(100'000, '[')}) {
    const std::string text = fmt::format("{0}\n\n{1}\n{0}\n", kQuote, bad);
    options.skip_bad_rows = false;
    EXPECT_THAT(error_in(text), HasSubstr("quotes.csv:3:")) << bad.substr(0, 100);
    options.skip_bad_rows = true;
    EXPECT_THAT(read_text(text), SizeIs(2));
    EXPECT_EQ(report.skipped[Skip::kBadRow].count, 1U);
  }
}

TEST_F(JsonLines, ASideThatTheFirstMessageLacksIsNotPassedOver) {
  const std::string text = R"({"ts":1739284199,"symbol":"A","price":1.7})" + ("\n" + kQuote);
  options.skip_bad_rows = true;
  EXPECT_THAT(error_in(text), AllOf(HasSubstr(":2:"), HasSubstr("\"bid\""), HasSubstr("--where")));
  options.where = {"bid=*"};
  EXPECT_THAT(read_text(text), ElementsAre("1739284200 A 1.5 2"));
}

TEST_F(JsonLines, AMessageThatIsStillBeingWrittenIsLeftOutWhereverItIsCut) {
  options.may_be_unfinished = true;
  for (std::size_t size = 1; size <= kQuote.size(); ++size) {
    const bool is_whole = size == kQuote.size();
    EXPECT_THAT(read_text(kQuote + "\n" + kQuote.substr(0, size)), SizeIs(is_whole ? 2 : 1));
    EXPECT_EQ(report.skipped.contains(Skip::kUnfinished), !is_whole);
  }
}

TEST_F(JsonLines, AMessageThatIsStillBeingWrittenHoldsBackTheLaterRowsOfOtherFiles) {
  options.may_be_unfinished = true;
  write("day/b.jsonl", R"({"ts":1739284300,"symbol":"B","bid":1.5,"ask":2})");
  write("day/a.jsonl", kQuote + "\n" + kQuote.substr(0, 20));
  read(folder / "day");
  EXPECT_EQ(report.unfinished_at, UnixNanos{1739284200s});
  write("day/a.jsonl", kQuote.substr(0, 20));
  read(folder / "day");
  EXPECT_EQ(report.unfinished_at, UnixNanos::min());
}

TEST_F(JsonLines, ADescriptionInAFolderIsNoFileOfQuotes) {
  write("day/a.jsonl", kQuote);
  write("day/metadata.json", R"({"date":"2025-02-11","files":1})");
  write("day/notes.txt", "{\n \"date\": \"2025-02-11\"\n}\n");
  EXPECT_THAT(read(folder / "day"), ElementsAre("1739284200 A 1.5 2"));
}

TEST_F(JsonLines, AStreamGivesTheQuotesBeforeABadMessageHoweverItIsCut) {
  options.where = {"symbol=A"};
  std::string text;
  for (int other = 0; other < 100; ++other) text += "{}\n";
  text += fmt::format("{0}\n{0}\n{{\n{0}\n", kQuote);
  for (const std::size_t piece : {1U, 7U, 10'000U}) {
    QuoteStream stream{"pipe", options};
    std::size_t quotes = 0;
    const auto read_all = [&] {
      for (std::size_t at = 0; at < text.size(); at += piece) {
        quotes += stream.add(text.substr(at, piece)).size();
      }
      stream.check();
    };
    EXPECT_THAT(read_all, testing::ThrowsMessage<Error>(HasSubstr("pipe:103:")));
    EXPECT_EQ(quotes, 2U);
  }
}

}  // namespace
}  // namespace comove
