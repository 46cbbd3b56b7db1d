#include <gmock/gmock.h>

#include <cstdlib>
#include <sstream>

#include "base/error.hpp"
#include "files/quote_file.hpp"
#include "replay/export.hpp"
#include "replay/pipeline.hpp"
#include "replay/windows.hpp"
#include "unit/view/steps.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// A quote for each of 40 symbols in the middle of seconds 1000 to 1059 and 5000 to 5059.
class TwoSessions : public QuoteSource {
 public:
  TwoSessions() {
    for (std::size_t v = 0; v < 40; ++v) {
      symbols_.push_back(v == 0 ? "=1,2" : "S" + std::to_string(v));
      quotes_.push_back({{}, SymbolId(v), {100 * Price::kOne}, {100 * Price::kOne}});
    }
  }

  std::span<const Quote> next() override {
    if (second == 1060) second = 5000;
    if (second == 5060) return {};
    const Returns moves = random_returns(random_, quotes_.size(), 1000);
    for (Quote& quote : quotes_) {
      quote.time = to_version(second) + 500ms;
      quote.bid = quote.ask = Price{quote.bid.nanos + moves[index(quote.symbol)] * 10'000};
    }
    ++second;
    return quotes_;
  }

  std::span<const std::string> symbols() const override { return symbols_; }

  std::int64_t second = 1000;

 private:
  Random random_{1};
  std::vector<std::string> symbols_;
  std::vector<Quote> quotes_;
};

std::vector<wire::Result> replay(QuoteSource&& source, const wire::Settings& settings,
                                 const Selection& selection, std::uint32_t threads = 2) {
  std::vector<wire::Result> results;
  Pipeline pipeline({.threads = threads}, [&](const wire::Result& r) { results.push_back(r); });
  read_windows(source, settings, selection, [&](const WindowPtr& w) { pipeline.push(w); });
  pipeline.finish();
  return results;
}

Selection only(std::int64_t version) { return {to_version(version), to_version(version)}; }

wire::Settings short_window(Kind kind = {}) { return settings_for(kind, 30, 4000); }

TEST(Replay, GivesTheSameResultsOnAnyNumberOfThreads) {
  for (const Kind kind : kKinds) {
    const auto one = replay(TwoSessions(), short_window(kind), {}, 1);
    const auto five = replay(TwoSessions(), short_window(kind), {}, 5);
    ASSERT_EQ(one.size(), 120);
    EXPECT_GT(one.back().groups_size(), 0);
    EXPECT_TRUE(std::ranges::equal(one, five, {}, &wire::Result::SerializeAsString,
                                   &wire::Result::SerializeAsString));
  }
}

TEST(Replay, RangeHasTheDigestsOfTheWholeAndReadsNoFurther) {
  const auto whole = replay(TwoSessions(), short_window(), {});
  TwoSessions source;
  std::vector<wire::Result> part;
  Pipeline pipeline({}, [&](const wire::Result& result) { part.push_back(result); });
  read_windows(source, short_window(), {to_version(1040), to_version(1042)},
               [&](const WindowPtr& window) { pipeline.push(window); });
  pipeline.finish();
  ASSERT_EQ(part.size(), 3);
  for (const wire::Result& result : part) {
    EXPECT_EQ(result.digest(), whole[result.version() - 1001].digest());
  }
  EXPECT_LT(source.second, 1045);
}

TEST(Replay, AGreatEffortIsNotSpentOnTheVersionsThatLeadUpToTheFirst) {
  Random random(1);
  Steps steps{settings_for({}, 10, 1)};
  Tape tape;
  std::vector<wire::Result> results;
  // With that budget, the search of so dense a graph would never end.
  Pipeline pipeline({.budget = 1'000'000 * Round::kBudgetAlone, .from = Version::max()},
                    [&](const wire::Result& result) { results.push_back(result); });
  for (int t = 0; t < 12; ++t) {
    tape.push(steps.next(random_returns(random, 1000, 500)));
    pipeline.push(tape.windows().front());
  }
  pipeline.finish();
  ASSERT_EQ(results.size(), 12);
  EXPECT_GT(results.back().groups_size(), 0);
}

TEST(Replay, NightMakesNoGroup) {
  const wire::Result morning = replay(TwoSessions(), short_window(), only(5001)).at(0);
  EXPECT_EQ(morning.edges(), 0);
  EXPECT_TRUE(morning.warming_up());
}

TEST(Replay, EmptyVersionIsAnErrorThatNamesItsNeighbours) {
  EXPECT_THAT([] { replay(TwoSessions(), short_window(), only(3000)); },
              ThrowsMessage<Error>(AllOf(HasSubstr("1060"), HasSubstr("5001"))));
}

TEST(Replay, UnknownViewIsAnError) {
  EXPECT_THAT([] { replay(TwoSessions(), short_window(), {.view = "other"}); },
              ThrowsMessage<Error>(HasSubstr("no view named \"other\"")));
}

TEST(Replay, FailureToDeliverStopsThePipelineCleanly) {
  TwoSessions source;
  Pipeline pipeline({.threads = 3}, [](const wire::Result&) { throw Error("closed"); });
  const auto push = [&](const WindowPtr& window) { pipeline.push(window); };
  EXPECT_THROW(read_windows(source, short_window(), {}, push), Error);
}

TEST(Export, GraphAndCorrelationsAgreeWithTheResult) {
  const wire::Result result = replay(TwoSessions(), short_window(), only(1050)).at(0);
  TwoSessions source;
  read_windows(source, short_window(), only(1050), [&](const WindowPtr& window) {
    std::ostringstream graph;
    export_graph(graph, window);
    EXPECT_THAT(graph.str(), HasSubstr(fmt::format("p edge 40 {}\n", result.edges())));
    EXPECT_THAT(graph.str(), HasSubstr(fmt::format("c digest {:016x}\n", result.digest())));
    EXPECT_THAT(graph.str(), HasSubstr("c v 1 =1,2\n"));

    std::ostringstream strong;
    export_correlations(strong, *window, {}, 0.4);
    EXPECT_EQ(std::ranges::count(strong.str(), '\n'), 1 + result.edges());

    std::ostringstream pair;
    export_correlations(pair, *window, std::vector<std::string>{"S3", "=1,2"}, -1);
    EXPECT_THAT(pair.str(), testing::MatchesRegex("a,b,correlation\n\"'=1,2\",S3,0\\.[0-9]+\n"));
    EXPECT_THROW(export_correlations(pair, *window, std::vector<std::string>{"S99"}, -1), Error);
  });
}

class UsMinutes : public testing::Test {
 protected:
  void SetUp() override {
    if (std::getenv("COMOVE_DATA") == nullptr) GTEST_SKIP() << "COMOVE_DATA is not set";
  }

  static wire::Result at(std::int64_t version, Kind kind, std::uint32_t threshold_e4) {
    wire::Settings settings = settings_for(kind, 300, threshold_e4);
    settings.set_step_s(60);
    settings.set_min_moves(20);
    const std::filesystem::path data = std::getenv("COMOVE_DATA");
    const auto file = open_quote_file(data / "us_1min_2022/close_wide.csv.gz");
    return replay(std::move(*file), settings, only(version)).at(0);
  }
};

TEST_F(UsMinutes, GivesTheKnownEdgesAndLargestCliques) {
  const auto figures = [](const wire::Result& result) {
    return std::pair<int, int>(result.edges(), result.groups(0).members_size());
  };
  EXPECT_EQ(figures(at(1644438600, {}, 5000)), std::pair(2258, 20));
  EXPECT_EQ(figures(at(1644505200, {}, 7000)), std::pair(1826, 12));
  EXPECT_EQ(figures(at(1644611400, {}, 5000)), std::pair(116'912, 220));
}

TEST_F(UsMinutes, SellOffReadsAsSectorsOnceTheMarketIsRemoved) {
  const wire::Result result = at(1644611400, {.market_neutral = true}, 5000);
  // Several cliques of 18 tie, and only some of them have CVX.
  EXPECT_THAT(result.groups(0).members(), testing::IsSupersetOf({"COP", "EOG", "HAL"}));
  EXPECT_THAT(result.groups(1).members(), testing::IsSupersetOf({"AEP", "DUK", "ED"}));
  EXPECT_THAT(result.groups(2).members(), testing::IsSupersetOf({"BAC", "C", "JPM"}));
  EXPECT_EQ(result.groups(0).members_size(), 18);
}

}  // namespace
}  // namespace comove::test
