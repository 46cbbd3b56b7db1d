#include "roles/gateway/state/gap_table.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/time.hpp"

namespace comove {
namespace {

class GapTableTest : public testing::Test {
 protected:
  /// The book is saved and loaded at each step, as a checkpoint might do.
  void seal(std::int64_t version, const std::vector<std::string>& views = {"a"}) {
    wire::Step step;
    step.set_version(version);
    step.set_previous(std::exchange(previous, version));
    step.mutable_settings()->set_step_s(10);
    step.set_no_quotes(is_silent);
    for (const std::string& name : views) step.mutable_settings()->add_views()->set_name(name);
    book.add(step, losses);
    book = GapTable{book.state()};
  }

  std::string gaps(const std::string& view, std::int64_t follows, std::int64_t version) const {
    wire::Result result;
    result.set_view(view);
    result.set_follows(follows);
    result.set_version(version);
    book.explain(result);
    std::string out;
    for (const wire::Gap& gap : result.gaps()) {
      out += fmt::format("{}({},{}] ", gap.lost() ? "lost" : gap.absent_view(), gap.after(),
                         gap.until());
    }
    return out;
  }

  GapTable book;
  std::int64_t previous = 0;
  bool is_silent = false;
  std::vector<wire::LineHole> losses;
};

TEST_F(GapTableTest, NamesEverySilenceBetweenTwoResults) {
  for (const int version : {100, 110, 150, 160, 200, 250}) seal(version);
  EXPECT_EQ(gaps("a", 0, 110), "(0,90] ");
  EXPECT_EQ(gaps("a", 100, 200), "(110,140] (160,190] ");
  EXPECT_EQ(gaps("a", 150, 160), "");
}

TEST_F(GapTableTest, ASilenceInWhichASitesPricesAreLostIsSaidToBe) {
  losses.emplace_back().set_from_ns(count(UnixNanos{to_version(150)}));
  losses.back().set_until_ns(count(UnixNanos{to_version(200)}));
  for (const int version : {100, 150, 200, 250}) seal(version);
  EXPECT_EQ(gaps("a", 100, 250), "(100,140] lost(150,190] (200,240] ");
}

TEST_F(GapTableTest, CountsStepsWithNoQuotesAsOneSilence) {
  seal(100);
  is_silent = true;
  for (const int version : {110, 120, 150, 160}) seal(version);
  EXPECT_EQ(gaps("a", 100, 150), "(100,160] ");
  is_silent = false;
  for (const int version : {170, 180}) seal(version);
  EXPECT_EQ(gaps("a", 100, 180), "(100,160] ");
  EXPECT_EQ(gaps("a", 160, 180), "");
}

TEST_F(GapTableTest, NamesEachAbsenceToItsOwnView) {
  seal(100);
  seal(110, {"b", "a"});
  seal(120, {"a"});
  seal(130, {"a"});
  seal(140, {"a", "b"});
  EXPECT_EQ(gaps("b", 0, 110), "(0,90] b(0,100] ");
  EXPECT_EQ(gaps("b", 110, 140), "b(110,130] ");
  EXPECT_EQ(gaps("a", 100, 140), "");
}

TEST_F(GapTableTest, IsBounded) {
  for (int step = 1; step < GapTable::kMaxGaps + 10; ++step) {
    wire::Step next;
    next.set_version(2 * step);
    next.set_previous(2 * step - 2);
    next.mutable_settings()->set_step_s(1);
    book.add(next);
  }
  EXPECT_EQ(book.state().gaps_size(), GapTable::kMaxGaps);
}

}  // namespace
}  // namespace comove
