#include "screen/lean.hpp"

#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <fstream>
#include <iterator>

#include "base/error.hpp"
#include "base/random.hpp"
#include "documents/documents.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"
#include "unit/groups/members.hpp"
#include "wire/result.hpp"

namespace comove::screen {
namespace {

namespace json = boost::json;

TEST(Lean, PassesTheSharedCases) {
  std::ifstream file{COMOVE_TRACES "/lean/cases.json"};
  const json::value cases = json::parse(std::string{std::istreambuf_iterator<char>{file}, {}});
  Expander shared;
  for (const json::value& each : cases.as_array()) {
    SCOPED_TRACE(each.at("name").as_string().c_str());
    LeanReader reader{shared};
    const json::value* whole = each.at("whole").as_array().begin();
    for (const json::value& sent : each.at("sent").as_array()) {
      const std::string text = compact(sent);
      if (whole->is_null()) {
        EXPECT_THROW(reader.read(text), Error);
      } else {
        EXPECT_EQ(encode(reader.read(text)), compact(*whole));
      }
      ++whole;
    }
  }
}

wire::Result random_result(std::int64_t version, Random& random) {
  wire::Result result;
  result.set_version(version);
  for (std::uint64_t id = 0; id < 5; ++id) {
    if (random.below(4) == 0) continue;
    wire::Group& group = *result.add_groups();
    group.set_id((id + version) % 5);
    group.set_mean_correlation(static_cast<double>(random.below(10'000)) / 1e4);
    // Beyond ten, these names are not in sorted order.
    for (std::uint64_t name = 0, names = random.below(20); name < names; ++name) {
      if (random.below(4) > 0) add_member(group, fmt::format("\"é{}", name));
    }
  }
  return result;
}

TEST(Lean, AnyChangeOfGroupsGivesTheVeryTextOfTheWholeResult) {
  Random random{1};
  Expander expander;
  LeanReader reader{expander};
  wire::Result base;
  for (std::int64_t version = 1; version < 500; ++version) {
    const wire::Result result = random_result(version, random);
    const std::string sent = result_head(to_version(version), 0s) +
                             documents::Fields{result, {}}.whole(wire::report_of(result)) +
                             documents::groups_key(to_version(base.version())) +
                             documents::listing_of(result).as_edits_of(documents::listing_of(base));
    ASSERT_EQ(encode(reader.read(sent)), documents::result_json(result)) << sent;
    base = result;
  }
}

TEST(Lean, ConnectionsShareOneExpansionOnlyWhileTheyAgree) {
  Expander expander;
  const auto whole = expander.expand({}, R"([{"id":1,"members":["A","B"]}]})");
  const auto longer = expander.expand({}, R"([{"id":1,"members":["A","B","C"]}]})");
  const auto other = expander.expand({}, R"([{"id":1,"members":["A","X"]}]})");
  const std::string_view edits = R"([{"id":1,"edits":[2]}]})";
  EXPECT_EQ(expander.expand(longer, edits), whole);
  EXPECT_EQ(expander.expand(other, edits), other);
}

}  // namespace
}  // namespace comove::screen
