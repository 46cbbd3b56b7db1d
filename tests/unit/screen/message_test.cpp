#include "screen/message.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <cmath>

#include "base/error.hpp"
#include "base/random.hpp"
#include "documents/documents.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"
#include "screen/text.hpp"
#include "unit/groups/members.hpp"

namespace comove::screen {
namespace {

using documents::result_json;
using testing::HasSubstr;
using testing::Not;

using documents::result_body;

wire::Result example() {
  wire::Result result;
  result.set_view("default");
  result.set_version(1773153301);
  result.set_step_s(1);
  result.set_threshold_e4(4000);
  result.set_instruments(4000);
  result.set_edges(1087654);
  result.set_digest(0x0f2c41d07be8a355);
  result.set_searchers(500);
  wire::Group& group = *result.add_groups();
  group.set_id(17);
  group.set_since(1773153120);
  for (const char* member : {"APA", "COP", "CVX"}) add_member(group, member);
  group.set_mean_correlation(0.630004);
  group.set_return_bp(-41.2);
  return result;
}

TEST(Encode, AResultHasTheDocumentedForm) {
  EXPECT_EQ(result_head(to_version(1773153301), 40'100us) + result_body(example()),
            R"({"type":"result","version":1773153301,"late":false,"age_ms":41,"view":"default",)"
            R"("step":1,"threshold":0.4,"warming_up":false,"instruments":4000,"edges":1087654,)"
            R"("digest":"0f2c41d07be8a355","searchers":500,"missing_lines":[],"late_quotes":{},)"
            R"("lines":[],"silent_lines":[],"groups":[{"id":17,)"
            R"("since":1773153120,"members":["APA","COP","CVX"],"mean_correlation":0.63,)"
            R"("return_bp":-41.2,"quiet":[]}]})");
}

TEST(Encode, ANumberHasFifteenDigitsAtMostHoweverItIsWritten) {
  Random random{1};
  std::vector numbers{0.0, -0.0, 1e-4, 1e-5, 9999999999.9999, 1e10, 1e15, 0.1 + 0.2, 1e300};
  while (numbers.size() < 100'000) {
    const double number = (random.unit() - 0.5) * std::pow(10.0, random.below(14));
    const double short_one = rounded(number, static_cast<int>(random.below(6))).as_double();
    numbers.insert(numbers.end(), {number, short_one, std::nextafter(short_one, 1e99)});
  }
  for (const double number : numbers) ASSERT_EQ(compact(number), fmt::format("{:.15g}", number));
}

TEST(Encode, AResultNamesLateQuotesLagsAndSilentLines) {
  wire::Result result = example();
  wire::LineReport& arca = *result.add_lines();
  arca.set_name("arca");
  arca.set_lag_ms(1900);
  arca.set_late_quotes(12);
  result.add_lines()->set_name("nyse");
  result.mutable_lines(1)->set_silent(true);
  const std::string text = result_json(result);
  EXPECT_THAT(text, HasSubstr(R"("late_quotes":{"arca":12},"lines":[{"name":"arca","lag_ms":1900},)"
                              R"({"name":"nyse","lag_ms":0}],"silent_lines":["nyse"])"));
  EXPECT_THAT(to_text(decode(text)), HasSubstr("SILENT LINES: nyse  LATE QUOTES: arca 12"));
}

TEST(Decode, ReadsAResultHoweverItIsSpacedAndWhateverPrecedesItsGroups) {
  const Message message = decode(R"( { "view": "a", "x": {"groups": [1]}, "y": "groups", "z": [],
    "type": "result", "version": 5, "late": false, "age_ms": 7, "groups": [2] })");
  EXPECT_EQ(message.to, to_version(5));
  EXPECT_EQ(message.view, "a");
  EXPECT_EQ(message.groups, "[2] }");
}

TEST(Encode, LateBeginsJustAfterTwoSeconds) {
  EXPECT_THAT(result_head(to_version(1), 2s), HasSubstr(R"("late":false,"age_ms":2000)"));
  EXPECT_THAT(result_head(to_version(1), 2s + 1ns), HasSubstr(R"("late":true,"age_ms":2001)"));
}

TEST(Encode, AnySymbolAndAnyNumberGiveValidJson) {
  const std::string symbol = "\",\"groups\":\\\x1b[2J\n</script>é";
  wire::Result result = example();
  wire::set_members(*result.mutable_groups(0), std::vector<std::string>{symbol, "COP", "CVX"});
  result.mutable_groups(0)->set_mean_correlation(NAN);
  const std::string text = result_json(result);
  const auto group = boost::json::parse(text).at("groups").at(0);
  EXPECT_EQ(group.at("members").at(0).as_string(), symbol);
  EXPECT_TRUE(group.at("mean_correlation").is_null());
  EXPECT_THAT(to_text(decode(text)), Not(HasSubstr("\x1b")));
}

TEST(Decode, GivesBackWhatWasEncoded) {
  for (const std::string& text :
       {result_json(example()), skipped_json(to_version(5), to_version(7), "slow reader"),
        stale_json(to_version(9), "no quorum"), std::string{kHeartbeatJson},
        probe_answer_json(to_time(1'800'000'000'123'000'000))}) {
    EXPECT_EQ(encode(decode(text)), text);
  }
}

TEST(Decode, RejectsMalformedTextAndPassesOverNewTypes) {
  for (const char* text :
       {"", "[]", "{}", R"({"type":"result"})", R"({"type":"skipped","from":1})",
        R"({"type":"skipped","from":2,"to":1,"reason":""})",
        R"({"type":"stale","last_version":-1,"reason":""})",
        R"({"type":"result","version":9e99,"late":true,"age_ms":1,"view":"a"})"}) {
    EXPECT_THROW(decode(text), Error) << text;
  }
  EXPECT_EQ(decode(R"({"type":"novel"})").type, Message::Type::kHeartbeat);
}

TEST(Text, NamesEveryWarning) {
  wire::Result result = example();
  result.set_warming_up(true);
  result.set_searchers(0);
  result.add_missing_lines("nyse");
  const std::string message = result_head(to_version(result.version()), 3s) + result_body(result);
  EXPECT_THAT(to_text(decode(message)),
              testing::AllOf(HasSubstr("LATE  WARMING UP  NO SEARCHERS  MISSING LINES: nyse"),
                             HasSubstr("2026-03-10 14:35:01Z"), HasSubstr("APA COP CVX")));
}

}  // namespace
}  // namespace comove::screen
