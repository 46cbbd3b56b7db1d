#include "crowd/tally.hpp"

#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "screen/lean.hpp"

namespace comove::crowd {
namespace {

using screen::Message;

constexpr Span kSpan{to_version(100), to_version(149)};

void add_result(Tally& tally, std::int64_t second, Duration latency) {
  const Version version = to_version(second);
  tally.add_shown({.type = Message::Type::kResult, .from = version, .to = version},
                  version + latency);
}

TEST(Tally, WindowsThatNeverCameAreInfinitelyLate) {
  Tally first{kSpan};
  Tally second{kSpan};
  for (int version = 90; version < 160; ++version) add_result(first, version, 10ms);
  for (int version = 100; version < 148; ++version) add_result(second, version, 30ms);
  second.add_shown(
      {.type = Message::Type::kSkipped, .from = to_version(149), .to = to_version(170)},
      to_version(171));
  first.merge(second);

  const auto report = boost::json::parse(first.to_json(2, 0s));
  EXPECT_EQ(report.at("expected"), 100);
  EXPECT_EQ(report.at("results"), 98);
  EXPECT_EQ(report.at("skipped"), 1);
  EXPECT_EQ(report.at("missing"), 1);
  EXPECT_EQ(report.at("latency_ms").at("p50"), 10);
  EXPECT_EQ(report.at("latency_ms").at("p90"), 30);
  EXPECT_TRUE(report.at("latency_ms").at("p99").is_null());
}

TEST(Tally, AResultThatIsReadLateIsLateWhateverItSays) {
  Tally tally{kSpan};
  add_result(tally, 100, 2s);
  add_result(tally, 101, 2001ms);
  EXPECT_EQ(boost::json::parse(tally.to_json(1, 0s)).at("late"), 1);
}

TEST(Tally, CountsVersionsWhoseGroupsDifferBetweenThreads) {
  Tally first{kSpan};
  Tally second{kSpan};
  const auto hash_of = [](const std::string& rest) {
    const std::string text =
        R"({"type":"result","version":1,"late":false,"age_ms":0,"view":"a",)" + rest;
    screen::Expander expander;
    return screen::LeanReader{expander}.read(text).groups_hash;
  };
  first.add_groups(to_version(100), hash_of(R"("edges":1,"groups":[{"members":["A"]}]})"));
  second.add_groups(to_version(100), hash_of(R"("edges":2,"groups":[{"members":["A"]}]})"));
  first.add_groups(to_version(101), hash_of(R"("edges":1,"groups":[{"members":["A"]}]})"));
  second.add_groups(to_version(101), hash_of(R"("edges":1,"groups":[{"members":["B"]}]})"));
  first.merge(second);
  EXPECT_EQ(boost::json::parse(first.to_json(2, 0s)).at("disagreements"), 1);
}

TEST(Tally, TimesGroupsAndWholeResultsApart) {
  Tally tally{{to_version(100), to_version(101)}};
  for (const Version version : {to_version(100), to_version(101)}) {
    Message message{.type = Message::Type::kResult, .from = version, .to = version};
    message.graph_pending = true;
    tally.add_shown(message, version + 20ms);
    message.type = Message::Type::kGraph;
    message.graph_missing = version == to_version(101);
    tally.add_shown(message, version + 90ms);
  }
  tally.add_closed();
  const auto report = boost::json::parse(tally.to_json(1, 0s));
  EXPECT_EQ(report.at("latency_ms").at("worst"), 20);
  EXPECT_EQ(report.at("whole_latency_ms").at("p50"), 90);
  EXPECT_TRUE(report.at("whole_latency_ms").at("worst").is_null());
  EXPECT_EQ(report.at("graphs_missing"), 1);
  EXPECT_EQ(report.at("failed_dials"), 1);
  EXPECT_EQ(report.at("disconnects"), 0);
}

}  // namespace
}  // namespace comove::crowd
