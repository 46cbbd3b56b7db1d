// The traces that every subscriber passes. See tests/traces/README.md.
#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <filesystem>
#include <fstream>
#include <iterator>

#include "screen/merger.hpp"
#include "screen/rotation.hpp"

namespace comove::screen {
namespace {

namespace json = boost::json;

json::array take(Merger& merger, const json::object& step) {
  const Instant now{1h + step.at("at").as_int64() * 1ms};
  const std::size_t link = step.contains("link") ? step.at("link").as_int64() : 0;
  const json::value& action = step.at("do");
  json::array shown;
  if (action == "dial") merger.dialing(link, now);
  if (action == "close") merger.closed(link);
  if (action == "probe") {
    EXPECT_TRUE(merger.take_probe(link, now));
  }
  if (action == "advise") {
    EXPECT_EQ(merger.may_leave(link, now), step.at("leaves").as_bool()) << step;
  }
  if (action == "review") {
    EXPECT_EQ(merger.misses_graphs(link), step.at("leaves").as_bool()) << step;
  }
  if (action == "weigh") {
    EXPECT_EQ(merger.should_move(link, now), step.at("leaves").as_bool()) << step;
  }
  if (action == "receive") {
    const std::string text = json::serialize(step.at("message"));
    for (const Message& message : merger.receive(link, decode(text), now)) {
      shown.push_back(json::parse(encode(message)));
    }
  }
  if (action == "receive" || action == "check") {
    if (const auto stale = merger.check(now)) shown.push_back(json::parse(encode(*stale)));
  }
  return shown;
}

void play(const json::object& trace) {
  std::optional<Version> after;
  if (trace.contains("after")) after = to_version(trace.at("after").as_int64());
  Merger merger{trace.at("step").as_int64() * 1s, 2, Instant{1h}, after,
                trace.at("view").as_string().c_str()};
  for (const json::value& step : trace.at("steps").as_array()) {
    const json::array shown = take(merger, step.as_object());
    const json::array expected =
        step.as_object().contains("show") ? step.at("show").as_array() : json::array();
    ASSERT_EQ(shown.size(), expected.size()) << step << " gave " << shown;
    for (std::size_t index = 0; index < shown.size(); ++index) {
      for (const auto& field : expected[index].as_object()) {
        EXPECT_EQ(shown[index].at(field.key()), field.value()) << step;
      }
    }
    if (const json::value* wanted = step.as_object().if_contains("graphs_after")) {
      EXPECT_EQ(count(merger.graphs_covered().value_or(Version{})),
                wanted->is_null() ? 0 : wanted->as_int64());
    }
  }
}

TEST(Merger, PassesTheSharedTraces) {
  int played = 0;
  for (const auto& entry : std::filesystem::directory_iterator{COMOVE_TRACES}) {
    if (entry.path().extension() != ".json") continue;
    SCOPED_TRACE(entry.path().string());
    std::ifstream file{entry.path()};
    play(json::parse(std::string{std::istreambuf_iterator<char>{file}, {}}).as_object());
    ++played;
  }
  EXPECT_GT(played, 0);
}

TEST(Rotation, FollowsAdviceAsInTheSharedCases) {
  std::ifstream file{COMOVE_TRACES "/moves/cases.json"};
  const json::value cases = json::parse(std::string{std::istreambuf_iterator<char>{file}, {}});
  for (const json::value& each : cases.as_array()) {
    const auto zones = json::value_to<std::vector<std::string>>(each.at("zones"));
    const auto ranks = [&](const char* name) {
      return json::value_to<std::vector<std::size_t>>(each.at(name));
    };
    const auto next =
        advised_publisher(zones, each.at("own").as_int64(), ranks("taken"), ranks("advised"));
    EXPECT_EQ(next ? json::value(*next) : json::value(), each.at("goes_to")) << each;
  }
}

}  // namespace
}  // namespace comove::screen
