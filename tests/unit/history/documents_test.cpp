#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "base/error.hpp"
#include "documents/shared_since.hpp"
#include "history/csv.hpp"
#include "history/detail.hpp"
#include "unit/groups/members.hpp"
#include "view/tape.hpp"
#include "wire/settings.hpp"

namespace comove::history {
namespace {

using testing::HasSubstr;

TEST(Csv, TextThatASpreadsheetWouldRunIsDefused) {
  wire::Result result;
  result.set_view("raw");
  result.set_version(1644438600);
  wire::Group& group = *result.add_groups();
  group.set_id(7);
  group.set_return_bp(-1.5);
  for (const char* member : {"=1+1", "A,\"B\"", "XOM"}) add_member(group, member);
  group.add_quiet("XOM");
  const std::string csv =
      results_csv({&result, 1}, parse_names("Ticker;Name;GICS Sector\nXOM;-Exxon, Inc.;Energy\n"));

  EXPECT_TRUE(csv.starts_with("\xEF\xBB\xBFversion,"));
  EXPECT_THAT(csv,
              HasSubstr("1644438600,2022-02-09T20:30:00Z,raw,1,7,0,3,0.0000,-1.50,\"'=1+1\","));
  EXPECT_THAT(csv, HasSubstr(R"(,"A,""B""",,,false)"));
  EXPECT_THAT(csv, HasSubstr(R"(,XOM,"'-Exxon, Inc.",Energy,true)"));
}

TEST(Csv, ASymbolThatASpreadsheetWouldConvertStaysText) {
  const auto cell_of = [](const char* symbol) {
    wire::Result result;
    result.add_groups()->add_members(symbol);
    const std::string csv = results_csv({&result, 1}, {});
    const std::size_t start = csv.find("0.00,") + 5;
    return csv.substr(start, csv.find(",,,false") - start);
  };
  for (const char* symbol : {"0700", "1E5", "1.10", "MAR1", "3-4", "TRUE", "123456789012", "-1"}) {
    EXPECT_EQ(cell_of(symbol), std::string{"\"'"} + symbol + '"');
  }
  for (const char* symbol : {"7203", "0700.HK", "MAR", "E", "3M", "S001", "E5"}) {
    EXPECT_EQ(cell_of(symbol), symbol);
  }
}

TEST(Names, ATableWithoutSymbolsIsAnError) {
  EXPECT_THROW(parse_names("name,sector\nExxon,Energy\n"), Error);
  EXPECT_TRUE(parse_names("").empty());
}

/// Every instrument zigzags by 1 bp while rising 1 bp a step, the odd ones against the even ones.
Tape zigzag(int instruments, int steps, wire::Group& everyone) {
  Tape tape;
  for (int version = 1; version <= steps; ++version) {
    wire::Step step;
    step.set_version(10'000 + version);
    step.set_previous(version > 1 ? 10'000 + version - 1 : 0);
    *step.mutable_settings() = wire::default_settings();
    step.mutable_settings()->set_window(steps);
    for (int index = 0; index < instruments; ++index) {
      step.add_returns((version + index) % 2 == 0 ? 2000 : 0);
      if (version == 1) {
        step.add_new_symbols(fmt::format("S{:03}", index));
        add_member(everyone, step.new_symbols(index));
      }
    }
    tape.push(step);
  }
  return tape;
}

boost::json::value describe(Tape& tape, const wire::Group& group, std::size_t limit) {
  wire::Result result;
  result.set_view("default");
  *result.add_groups() = group;
  return boost::json::parse(detail_json(Scene{tape, result}, group.id(), limit));
}

TEST(Detail, GivesPathsAndCorrelations) {
  wire::Group group;
  Tape tape = zigzag(3, 20, group);
  const auto detail = describe(tape, group, kDefaultShownMembers);
  EXPECT_EQ(detail.at("correlations"), boost::json::parse("[[1,-1,1],[-1,1,-1],[1,-1,1]]"));
  EXPECT_EQ(detail.at("times").at(0), 10'000);
  EXPECT_EQ(detail.at("times").at(20), 10'020);
  EXPECT_EQ(detail.at("paths_bp").at(1).at(0), 0);
  EXPECT_EQ(detail.at("paths_bp").at(1).at(1), 2);
  EXPECT_EQ(detail.at("paths_bp").at(1).at(20), 20.02);
}

TEST(Detail, TheGroupsPathIsOfAllMembersAndNotOfTheSample) {
  wire::Group group;
  Tape tape = zigzag(4, 20, group);
  const auto detail = describe(tape, group, 1);
  EXPECT_NE(detail.at("paths_bp").at(0).at(1), 1);
  EXPECT_EQ(detail.at("mean_path_bp").at(1), 1);
  EXPECT_EQ(detail.at("mean_path_bp").at(20), 20.02);
}

TEST(Detail, TheSampleHasTheMemberThatIsAskedFor) {
  wire::Group group;
  Tape tape = zigzag(20, 20, group);
  wire::Result result;
  result.set_view("default");
  *result.add_groups() = group;
  const Scene scene{tape, result};
  for (const std::string& member : names_of(group)) {
    const auto detail = boost::json::parse(detail_json(scene, group.id(), 1, member));
    EXPECT_EQ(detail.at("shown"), boost::json::array{member});
  }
  EXPECT_EQ(detail_json(scene, group.id(), 5, "no member"), detail_json(scene, group.id(), 5));
  const std::vector<std::size_t> keep{3, 11, 1000};
  const auto kept = boost::json::parse(detail_json(scene, group.id(), 2, {}, keep)).at("shown");
  EXPECT_TRUE(std::ranges::is_permutation(kept.as_array(),
                                          boost::json::array{group.members(3), group.members(11)}));
}

TEST(Detail, IsBoundedForALargeGroupAndALongWindow) {
  wire::Group group;
  Tape tape = zigzag(550, 1000, group);
  const auto detail = describe(tape, group, 10);
  EXPECT_EQ(detail.at("members").as_array().size(), 550);
  EXPECT_EQ(detail.at("correlations").as_array().size(), 10);
  EXPECT_LE(detail.at("times").as_array().size(), kMaxPathSteps + 1);
  EXPECT_EQ(detail.at("paths_bp").at(0).as_array().back(), 1051.71);
}

TEST(Detail, TheSampleStaysWhenOtherMembersLeave) {
  wire::Group group;
  Tape tape = zigzag(550, 20, group);
  const auto shown = [&] { return describe(tape, group, 10).at("shown"); };
  const boost::json::array before = shown().as_array();
  wire::Group everyone = std::exchange(group, {});
  for (int index = 0; index < wire::size_of(everyone); ++index) {
    const boost::json::value member(names_of(everyone)[index]);
    if (index % 2 == 0 || std::ranges::count(before, member) > 0) {
      add_member(group, names_of(everyone)[index]);
    }
  }
  EXPECT_EQ(shown(), before);
}

TEST(SharedSince, LeavesOutTheEventsOfEarlierListings) {
  const std::string early = R"({"kind":"broke_up","listed_at":9,"sample":["A\"},","{"]})";
  const std::string late = R"({"kind":"formed","listed_at":10,"sample":["B"]})";
  const auto shown = [](const std::string& events) {
    return documents::with_groups_since(R"({"events":[)" + events + "]}", to_version(10));
  };
  EXPECT_EQ(shown(late), std::nullopt);
  EXPECT_EQ(shown(early + "," + early), R"({"events":[]})");
  EXPECT_EQ(shown(early + "," + late + "," + early + "," + early), R"({"events":[)" + late + "]}");
}

}  // namespace
}  // namespace comove::history
