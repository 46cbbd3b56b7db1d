#include "roles/gateway/budget.hpp"
#include "roles/gateway/stamps.hpp"
#include "unit/gateway/seal_bench.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

class LineTable : public SealBench {
 protected:
  void store_cursor(const std::string& line, const std::string& cursor) {
    wire::QuotesRecord record = batch(line);
    record.set_cursor(cursor);
    store(record);
  }
  bool has_room() const { return ledger.lines().has_room_for("new", ledger.settings()); }
};

TEST_F(LineTable, AFullTableMakesRoomOnlyInPlaceOfADeadLine) {
  for (int i = 0; i < wire::kMaxLines; ++i) open(std::to_string(i));
  EXPECT_FALSE(has_room());
  end("7");
  ASSERT_TRUE(has_room());
  open("new");
  EXPECT_EQ(ledger.find_line("7"), nullptr);
}

TEST_F(LineTable, ACursorOutlivesItsRunItsPlaceInTheTableAndACheckpoint) {
  open("a");
  store_cursor("a", "offset 17");
  quote("a", -1s);
  open("a");
  EXPECT_EQ(ledger.find_line("a")->cursor(), "offset 17");
  end("a");
  for (int i = 0; i < wire::kMaxLines; ++i) open(std::to_string(i));
  ASSERT_EQ(ledger.find_line("a"), nullptr);
  end("0");
  change_leader(now);
  open("a");
  EXPECT_EQ(ledger.find_line("a")->cursor(), "offset 17");
}

TEST_F(LineTable, NoCursorIsDroppedAndNewNamesAreRefusedAtTheirBound) {
  const std::string padding(4000, 'x');
  int lines = 0;
  for (; ledger.lines().has_room_for_cursor(std::to_string(lines)); ++lines) {
    ASSERT_LT(lines, 5000);
    open(std::to_string(lines));
    store_cursor(std::to_string(lines), std::to_string(lines) + padding);
    end(std::to_string(lines));
  }
  EXPECT_LT(ledger.checkpoint().size(), budget::kCursorsBytes + (2 << 20));
  change_leader(now);
  for (int line = 0; line < lines; line += 97) {
    const std::string name = std::to_string(line);
    ASSERT_TRUE(ledger.lines().has_room_for_cursor(name));
    open(name);
    EXPECT_EQ(ledger.find_line(name)->cursor(), name + padding);
    end(name);
  }
}

TEST_F(LineTable, DeclaredLinesTakeNoRoomFromOthersOrFromSites) {
  std::vector<std::string> declared;
  declared.reserve(wire::kMaxLines);
  for (int i = 0; i < wire::kMaxLines; ++i) declared.push_back(fmt::format("declared-{}", i));
  declare(declared);
  for (int i = 0; i < wire::kMaxLines; ++i) {
    ASSERT_TRUE(has_room());
    open(std::to_string(i));
  }
  EXPECT_FALSE(has_room());
  EXPECT_TRUE(ledger.lines().has_room_for_site("site.east"));
  EXPECT_EQ(ledger.lines().size(), 2U * wire::kMaxLines);
}

TEST_F(LineTable, LateQuotesOfALineThatThenEndsAreStillReported) {
  start_two_lines();
  quote("b", -2s);
  end("b");
  beat_at(1005ms, "a", 1005ms);
  beat_at(2005ms, "a", 2005ms);
  ASSERT_EQ(step(1).lines_size(), 2);
  EXPECT_EQ(step(1).lines(1).late_quotes(), 1U);
  EXPECT_EQ(step(2).lines_size(), 1);
}

TEST_F(LineTable, ACursorThatACheckpointDoesNotDateIsAsOldAsTheLinesLastBatch) {
  open("file", true);
  quote("file", -1h);
  wire::LedgerState state;
  ledger.lines().save(state);
  state.mutable_lines(0)->set_cursor("row 1");
  EXPECT_EQ(to_time(Lines(state).cursor_of("file").at_ns), kT + now);
}

TEST_F(LineTable, ALineThatIsTakenOverDoesNotCloseItsLastWindow) {
  open("a");
  beat_at(5ms, "a", 5ms);
  quote("a", -1ms);
  run_until(400ms);
  quote("a", 400ms);
  run_until(4s);
  open("a", true);
  wire::QuotesRecord moved = batch("a");
  moved.set_ends(true);
  moved.set_moved(true);
  store(moved);
  run_until(20s);
  EXPECT_EQ(ledger.sealed(), kT);
}

TEST_F(LineTable, QuotesThatMoveNoPriceDoNotEndASilence) {
  start_two_lines();
  for (Duration time = 1005ms; time < 13s; time += 1s) {
    run_until(time);
    quote("a", time);
    quote("b", time, Price{0});
    beat("a", time);
    beat("b", time);
  }
  EXPECT_FALSE(step(12).lines(0).silent());
  EXPECT_TRUE(step(12).lines(1).silent());
}

TEST_F(LineTable, TheLagOfALineThatHasStoppedGrowsThoughNothingIsSealed) {
  start_two_lines();
  EXPECT_EQ(ledger.lines().reports(kT + 900ms, kT, ledger.settings()).at(0).lag_ms(), 0);
  EXPECT_EQ(ledger.lines().reports(kT + 60s, kT, ledger.settings()).at(0).lag_ms(), 59'000);
}

TEST(Stamps, ATimeInAnotherUnitIsRefusedWithThatUnitsName) {
  for (const auto& [per_second, unit] : {std::pair{1, "like seconds"},
                                         {1000, "like milliseconds"},
                                         {1'000'000, "like microseconds"}}) {
    const UnixNanos stamp = to_time(count(kT) * per_second);
    EXPECT_FALSE(is_plausible(stamp, kT));
    EXPECT_THAT(why_implausible(stamp, kT), HasSubstr(unit));
  }
  EXPECT_TRUE(is_plausible(kT - 50 * 365 * 24h, kT));
}

}  // namespace
}  // namespace comove
