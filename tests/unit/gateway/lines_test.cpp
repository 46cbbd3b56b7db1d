#include "roles/gateway/ingest/stamps.hpp"
#include "roles/gateway/state/budget.hpp"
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

class LineFloor : public LineTable {
 protected:
  wire::Floor floor(const std::string& line) const {
    return ledger.lines().floor_of(line, ledger.sealed());
  }

  /// As a leader of format 5 does. open() starts a run as earlier ones did.
  void open_with_floor(const std::string& line) {
    wire::Record record;
    record.mutable_run()->set_line(line);
    record.mutable_run()->set_run(++runs);
    record.mutable_run()->set_keeps_cursors(true);
    *record.mutable_run()->mutable_floor() = floor(line);
    apply(record);
  }
};

TEST_F(LineFloor, FollowsQuotesOfAllRunsAndNoHeartbeat) {
  open_with_floor("a");
  quote("a", -5s);
  beat("a", -1s);
  open_with_floor("a");
  quote("a", -9s);
  EXPECT_EQ(to_time(floor("a").time_ns()), kT - 5s);
  quote("a", -3s);
  EXPECT_EQ(to_time(floor("a").time_ns()), kT - 3s);
  EXPECT_EQ(to_time(ledger.find_line("a")->earlier_floor().time_ns()), kT - 5s);
  EXPECT_EQ(floor("b").time_ns(), 0);
}

TEST_F(LineFloor, SaysWhetherQuotesCameAfterTheCursor) {
  open_with_floor("a");
  quote("a", -5s);
  store_cursor("a", "row 1");
  beat("a", -1s);
  EXPECT_EQ(floor("a").since_cursor(), wire::Floor::NOTHING);
  quote("a", -5s);
  open_with_floor("a");
  EXPECT_EQ(ledger.find_line("a")->earlier_floor().since_cursor(), wire::Floor::QUOTES);
  store_cursor("a", "row 3");
  EXPECT_EQ(ledger.find_line("a")->earlier_floor().since_cursor(), wire::Floor::NOTHING);
}

TEST_F(LineFloor, TellsOfAVoidCursorWhereverTheLineIsKeptUntilAnotherIsStored) {
  for (int line = 0; line < 400; ++line) {
    open_with_floor(std::to_string(line));
    if (line % 2 == 0) store_cursor(std::to_string(line), "row 1");
    end(std::to_string(line));
  }
  ASSERT_GT(ledger.lines().shelf().bytes(), 0U);
  wire::Record record;
  record.set_void_cursors(7);
  apply(record);
  change_leader(now);
  for (int line = 0; line < 400; ++line) {
    const std::string name = std::to_string(line);
    open_with_floor(name);
    EXPECT_EQ(floor(name).cursor_is_void(), line % 2 == 0) << line;
    store_cursor(name, "row 2");
    EXPECT_FALSE(floor(name).cursor_is_void());
    end(name);
  }
}

TEST_F(LineFloor, OfALineWithNoCursorOutlivesItsPlaceAndACheckpoint) {
  for (int line = 0; line < 400; ++line) {
    open_with_floor(std::to_string(line));
    quote(std::to_string(line), -1h + line * 1ms);
    end(std::to_string(line));
  }
  ASSERT_NE(ledger.lines().shelf().find("0"), nullptr);
  change_leader(now);
  for (int line = 0; line < 400; ++line) {
    ASSERT_EQ(to_time(floor(std::to_string(line)).time_ns()), kT - 1h + line * 1ms) << line;
  }
}

TEST_F(LineFloor, IsEstimatedForALineOfAnEarlierFormat) {
  open("a", true);
  quote("a", -1h);
  end("a");
  open("a", true);
  quote("a", -2h);
  EXPECT_FALSE(ledger.find_line("a")->has_floor());
  EXPECT_GE(to_time(floor("a").time_ns()), kT - 1h);
  EXPECT_EQ(floor("a").since_cursor(), wire::Floor::UNKNOWN);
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
