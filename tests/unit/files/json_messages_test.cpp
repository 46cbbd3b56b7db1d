#include <fmt/format.h>

#include "files/quote_stream.hpp"
#include "unit/files/fixture.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;
using JsonMessages = FileTest;

const std::string kQuote = R"({"ts":1739284200,"symbol":"A","bid":1.5,"ask":2})";

TEST_F(JsonMessages, AQuoteMayBeWrappedOrHaveExponents) {
  for (const std::string& text : std::vector<std::string>{
           "[" + kQuote + "]",
           R"({"ts":1.7392842E9,"symbol":"A","bid":0.15e+1,"ask":2})",
           R"({"time":1,"data":)" + kQuote + "}",
           "{}\n\xef\xbb\xbf" + kQuote,
       }) {
    EXPECT_THAT(read_text(text), ElementsAre("1739284200 A 1.5 2")) << text;
  }
}

TEST_F(JsonMessages, EachItemOfAListIsAQuoteAsVendorsSendThem) {
  options.row_order = RowOrder::kOldestFirst;  // One of the lists has a single time.
  const Lines quotes{"1739284200 A 1.5 2", "1739284201 B 3 4"};
  const Lines trades{"1739284200 A 1.5 1.5", "1739284201 B 3 3"};
  for (const auto& [text, wanted] : std::vector<std::pair<std::string, Lines>>{
           {R"([{"ev":"status","status":"auth_success"}]
[{"ev":"Q","sym":"A","bx":4,"bp":1.5,"bs":1,"ax":7,"ap":2,"c":0,"i":[1],"t":1739284200000},)"
            R"({"ev":"Q","sym":"B","bx":4,"bp":3,"bs":1,"ax":7,"ap":4,"t":1739284201000}])",
            quotes},
           {R"([{"T":"success","msg":"connected"}]
[{"T":"q","S":"A","bx":"U","bp":1.5,"ax":"Q","ap":2,"t":"2025-02-11T14:30:00Z","c":["R"]},)"
            R"({"T":"q","S":"B","bx":"U","bp":3,"ax":"Q","ap":4,"t":"2025-02-11T14:30:01Z"}])",
            quotes},
           {R"([{"T":"t","i":9,"S":"A","x":"D","p":1.5,"s":7,"t":"2025-02-11T14:30:00Z"},)"
            R"({"T":"t","i":10,"S":"B","x":"D","p":3,"s":7,"t":"2025-02-11T14:30:01Z"}])",
            trades},
           {R"({"type":"ping"}
{"data":[{"c":null,"p":1.5,"s":"A","t":1739284200000,"v":5},)"
            R"({"c":["1"],"p":3,"s":"B","t":1739284201000,"v":5}],"type":"trade"}
{"data":[],"type":"trade"})",
            trades},
           {R"({"timestamp":1739284209,"events":[{"symbol":"A","ticks":[{"t":1739284200,)"
            R"("price":1.5}]},{"ticks":[{"t":1739284201,"price":3}],"symbol":"B"}]})",
            trades},
           {R"({"ts":1739284200,"symbol":"A","trades":[{"price":3},{"price":1.5}]})",
            {"1739284200 A 3 3", "1739284200 A 1.5 1.5"}},
           {R"({"ts":1739284200,"symbol":"A","bids":[{"price":1.5},{"price":1}],)"
            R"("asks":[{"price":2},{"price":3}],"legs":[{"symbol":"C","price":9}]})",
            {quotes[0]}},
       }) {
    EXPECT_EQ(read_text(text), wanted) << text;
  }
}

TEST_F(JsonMessages, AFlagForOneItemIsForAll) {
  std::string text = R"({"data":[)";
  for (int item = 0; item < 20; ++item) {
    text +=
        fmt::format(R"({{"at":{},"coin":"A","px":2,"kind":"{}"}},)", 1739284200 + item, item % 2);
  }
  text.back() = ']';
  for (const std::string stem : {"data.0.", "data.", ""}) {
    options.time_column = stem + "at";
    options.symbol_column = stem + "coin";
    options.price_column = stem + "px";
    options.where = {stem + "kind=1"};
    EXPECT_THAT(read_text(text + "}"), SizeIs(10)) << stem;
  }
  options = {};
  options.time_column = "data.0.1";
  options.price_column = "data.0.0";
  EXPECT_THAT(read_text(R"({"symbol":"A","data":[[2,1739284200],[3,1739284201]]})"),
              ElementsAre("1739284200 A 2 2", "1739284201 A 3 3"));
}

TEST_F(JsonMessages, AFaultAfterListsIsNamedByItsLine) {
  const std::string three = fmt::format("[{0},{0},{0}]\n", kQuote);
  const std::string bad = R"({"ts":1739284200,"symbol":"A","bid":"1x","ask":2})";
  for (const std::string& fourth : {bad, fmt::format("[{0},{1},{0}]", kQuote, bad)}) {
    const std::string text = fmt::format("{0}[]\n{0}{1}\n{0}", three, fourth);
    EXPECT_THAT(error_in(text), HasSubstr("quotes.csv:4:"));
    QuoteStream stream{"pipe", options};
    stream.add(text);
    EXPECT_THAT([&] { stream.check(); }, testing::ThrowsMessage<Error>(HasSubstr("pipe:4:")));
  }
}

TEST_F(JsonMessages, TheFirstQuoteGivesTheColumnsWhateverComesBeforeIt) {
  const std::string beat = R"({"type":"HEARTBEAT","time":"2025-02-11T14:29:00Z"})";
  const std::string lone = R"({"ts":1739284199,"symbol":"A","ask":2})";
  const std::string next = "\n" + kQuote;
  for (const std::string& first : {beat, lone, std::string{R"({"symbol":"A","halted":true})"}}) {
    EXPECT_THAT(read_text(first + next), ElementsAre("1739284200 A 1.5 2")) << first;
    EXPECT_EQ(report.skipped[Skip::kNoPrice].count, 1U);
  }
  EXPECT_THAT(error_in(R"({"seq":1739284100,"symbol":"A","bid":1,"ask":2})" + next),
              HasSubstr(":1: found no time among the fields seq, symbol, bid, ask"));
  EXPECT_THAT(error_in(R"({"date":"2025-02-11","symbol":"A","bid":1,"ask":2})" + next),
              HasSubstr(R"(has the field "ts")"));
  EXPECT_THAT(error_in(beat + "\n" + R"({"ts":1739284200,"symbol":"A","px":2})"),
              HasSubstr(":2: found no price among the fields ts, symbol, px"));
}

TEST_F(JsonMessages, AQuoteInAnotherPlaceThanTheFirstIsReadOrRefused) {
  EXPECT_THAT(read_text(fmt::format("{{\"data\":{0}}}\n{{\"data\":[{0},{0}]}}", kQuote)),
              SizeIs(3));
  for (const std::string& text : {fmt::format("{0}\n{{\"data\":{0}}}", kQuote),
                                  fmt::format("{0}\n{{\"data\":[{0},{0}]}}", kQuote),
                                  fmt::format("{{\"data\":[{0}]}}\n{0}", kQuote)}) {
    EXPECT_THAT(error_in(text), HasSubstr("has its price at"));
  }
  const auto after_a_quote = [&](std::string_view fields) {
    return error_in(fmt::format("{}\n{{{},\"bid\":1,\"ask\":2}}", kQuote, fields));
  };
  EXPECT_THAT(after_a_quote(R"("ts":1739284200,"ticker":"B")"), HasSubstr("has its symbol at"));
  EXPECT_THAT(after_a_quote(R"("time":1739284200,"symbol":"B")"), HasSubstr("has its time at"));
  EXPECT_THAT(error_in(fmt::format("{{\"before\":{0},\"after\":{0}}}\n{0}", kQuote)),
              HasSubstr("before.bid"));
  EXPECT_THAT(error_in(fmt::format("{{\"A\":{0}}}\n{{\"B\":{0}}}", kQuote)),
              HasSubstr(R"(a second quote, at "B.bid")"));
}

TEST_F(JsonMessages, ATickersChangeIsNotItsPrice) {
  const std::string text = R"({"E":1739284200,"s":"XYZ","p":"0.5","c":"2","o":"1.5","h":3,"l":1})";
  options.time_column = "E";
  EXPECT_THAT(error_in(text), HasSubstr("found no price"));
  options.price_column = "c";
  options.bar_seconds = 0;
  EXPECT_THAT(read_text(text), ElementsAre("1739284200 XYZ 2 2"));
}

TEST_F(JsonMessages, OfTwoFieldsThatDifferByCaseAFlagChoosesOne) {
  EXPECT_THAT(read_text(R"({"data":[{"t":1739284200,"S":"Buy","s":"A","p":2}]})"),
              ElementsAre("1739284200 A 2 2"));
  const std::string text = R"({"data":[{"t":1739284200,"S":"X","s":"A","p":2}]})";
  EXPECT_THAT(error_in(text), HasSubstr("--symbol-column"));
  for (const char* flag : {"s", "data.s", "3"}) {
    options.symbol_column = flag;
    EXPECT_THAT(read_text(text), ElementsAre("1739284200 A 2 2")) << flag;
  }
}

TEST_F(JsonMessages, OfTwoFieldsWithOneNameTheLastCounts) {
  options.where = {"symbol=B"};
  EXPECT_THAT(read_text(R"({"ts":1739284200,"symbol":"A","symbol":"B","price":2})"),
              ElementsAre("1739284200 B 2 2"));
}

TEST_F(JsonMessages, DatabentosGiveWhatItsCsvDoes) {
  std::string text;
  for (const auto& [venue, bid, ask] : {std::tuple{39, 100, 102}, {40, 99, 101}}) {
    text += fmt::format(
        R"({{"ts_recv":"17392842{0}000000000","hd":{{"ts_event":"1739284200000000000",)"
        R"("publisher_id":{0}}},"action":"A","side":"B","price":"{1}000000000","levels":)"
        R"([{{"bid_px":"{1}000000000","ask_px":"{2}000000000"}}],"symbol":"A"}})"
        "\n",
        venue, bid, ask);
  }
  EXPECT_THAT(read_text(text), ElementsAre("1739284239 A 100 102", "1739284240 A 100 101"));
}

TEST_F(JsonMessages, AFormatThatIsNotReadIsNamed) {
  using namespace std::string_literals;
  for (const auto& [text, name] : std::vector<std::pair<std::string, std::string>>{
           {"20260310-14:35:00.000 : 8=FIX.4.4\0019=90\00135=W\001\n", "FIX messages"},
           {"8=FIXT.1.1|9=90|35=W|55=A|\n8=FIXT.1.1|9=90|35=W|55=B|\n", "FIX messages"},
           {"\0\x0CS\0\0\0\0\1\2\3\4\5\6O"s, "ITCH"},
           {"PAR1\x15\0\nt;price\n1739284200;1,234\n"s, "Parquet"},
           {"DBN\2\0\0"s, "DBN"},
           {"[\n  {\n    \"ts\": 1739284200\n  }\n]\n", "one JSON document"},
           {"[" + kQuote + std::string(17 << 20, ' ') + "]", "a line of JSON of over"},
           {"[[1739284200000,\"1.5\"]]\n", "JSON list of values"},
       }) {
    EXPECT_THAT(error_in(text), HasSubstr(name));
  }
}

}  // namespace
}  // namespace comove
