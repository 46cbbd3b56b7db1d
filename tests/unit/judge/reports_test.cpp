#include "roles/judge/reports.hpp"

#include <gtest/gtest.h>

#include "farm/messages.hpp"

namespace comove {
namespace {

class ReportsTest : public testing::Test {
 protected:
  void add(const std::string& relay, std::int64_t version, std::uint32_t searchers) {
    wire::Cliques message = pack_cliques("default", to_version(version), {});
    message.set_searchers(searchers);
    reports.add(relay, message);
  }

  /// Takes up all that is due, and moves on.
  std::uint32_t heard_before(std::int64_t version) {
    while (reports.next()) continue;
    return reports.move_to(to_version(version));
  }

  Metrics metrics;
  Reports reports{metrics};
};

TEST_F(ReportsTest, CountsEachRelayOnceAndOnlyOnTheGraphHeld) {
  reports.move_to(to_version(5));
  add("a", 4, 100);
  add("a", 6, 20);
  add("a", 5, 3);
  add("a", 5, 3);
  add("b", 5, 4);
  EXPECT_EQ(heard_before(6), 7);
  EXPECT_EQ(heard_before(7), 20);
  EXPECT_EQ(heard_before(8), 0);
}

TEST_F(ReportsTest, TellsOfEachReportOnceThoughTheJudgeHasMovedOn) {
  reports.move_to(to_version(5));
  add("a", 5, 3);
  reports.next();
  EXPECT_EQ(reports.take_news(), 3);
  add("b", 5, 4);
  add("a", 6, 3);
  heard_before(6);
  reports.next();
  EXPECT_EQ(reports.take_news(), 4);
  heard_before(7);
  EXPECT_EQ(reports.take_news(), 0);
}

TEST_F(ReportsTest, DoesNotCountAReportThatTheJudgeHadNoTimeFor) {
  reports.move_to(to_version(5));
  add("a", 5, 3);
  EXPECT_EQ(reports.move_to(to_version(6)), 0);
  EXPECT_EQ(heard_before(7), 0);
}

}  // namespace
}  // namespace comove
