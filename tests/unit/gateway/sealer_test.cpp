#include "roles/gateway/sealer.hpp"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "wire/settings.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Version kT = to_version(1'700'000'000);

/// Drives a ledger and a sealer as the leader does. Times are offsets from kT, and a seal reads
/// "VERSION at MILLISECONDS", followed by the missing lines.
class SealerTest : public testing::Test {
 protected:
  SealerTest() { declare({}); }

  void apply(wire::Record record) {
    record.set_format(kRecordFormat);
    ledger.apply(record);
    poll();
  }

  void declare(const std::vector<std::string>& lines) {
    wire::Record record;
    *record.mutable_settings() = wire::default_settings();
    record.mutable_settings()->mutable_lines()->Add(lines.begin(), lines.end());
    apply(record);
  }

  void open(const std::string& line, bool history = false) {
    wire::Record record;
    record.mutable_run()->set_line(line);
    record.mutable_run()->set_run(++runs);
    record.mutable_run()->set_history(history);
    apply(record);
  }

  void send(const std::string& line, Duration stamp, bool has_quote, bool ends = false) {
    wire::QuotesRecord record;
    record.set_line(line);
    record.set_reached_ns(count(kT + stamp));
    record.set_ends(ends);
    const Quote quote{kT + stamp, ledger.intern("A"), {1}, {1}};
    ledger.apply(record, {&quote, has_quote ? 1U : 0U});
    poll();
  }
  void quote(const std::string& line, Duration stamp) { send(line, stamp, true); }
  void beat(const std::string& line, Duration stamp) { send(line, stamp, false); }

  void poll() {
    Sealer::Decision decision;
    while ((decision = sealer.decide(ledger, Instant{1h + now}, kT + now)).seal) {
      const auto& [version, missing] = *decision.seal;
      seals.push_back(fmt::format("{} at {}{}{}", (version - kT).count(), to_millis(now),
                                  missing.empty() ? "" : " ", fmt::join(missing, " ")));
      ledger.seal(version, missing, kT + now);
    }
    wake = decision.wait ? now + *decision.wait : Duration::max();
  }

  void run_until(Duration time) {
    while (wake <= time) {
      now = wake;
      poll();
    }
    now = time;
  }

  /// Lines a and b, both live, with version 0 sealed.
  void start_two_lines() {
    open("a");
    open("b");
    quote("a", -1ms);
    run_until(5ms);
    beat("a", 5ms);
    beat("b", 5ms);
    ASSERT_THAT(std::exchange(seals, {}), ElementsAre("0 at 5"));
  }

  void beat_at(Duration time, const std::string& line, Duration stamp) {
    run_until(time);
    beat(line, stamp);
  }

  Duration now = -500ms;
  Duration wake = Duration::max();
  std::uint64_t runs = 0;
  Ledger ledger;
  Sealer sealer{Instant{}};
  std::vector<std::string> seals;
};

TEST_F(SealerTest, AVersionWaitsForEveryLineToPassItsGrace) {
  start_two_lines();
  beat_at(1005ms, "a", 1005ms);
  beat_at(1010ms, "b", 1005ms - 1ns);
  beat_at(1100ms, "b", 1005ms);
  EXPECT_THAT(seals, ElementsAre("1 at 1100"));
}

TEST_F(SealerTest, NothingIsSealedBeforeTheFirstQuoteOrWhileNoLinePasses) {
  open("a");
  beat_at(5ms, "a", 5ms);
  quote("a", 6ms);
  run_until(60s);
  EXPECT_THAT(seals, IsEmpty());
}

TEST_F(SealerTest, ADeadLineIsWaitedForTwiceAndNamedUntilItIsBack) {
  start_two_lines();
  for (const Duration time : {1005ms, 2005ms, 3005ms}) beat_at(time, "a", time);
  beat_at(3006ms, "b", 3005ms);
  beat_at(4005ms, "a", 4005ms);
  beat_at(4006ms, "b", 4005ms);
  EXPECT_THAT(seals, ElementsAre("1 at 1255 b", "2 at 2255 b", "3 at 3005 b", "4 at 4006"));
}

TEST_F(SealerTest, ALineThatKeepsLaggingStopsCostingTime) {
  start_two_lines();
  for (const Duration time : {1005ms, 2005ms, 3005ms, 4005ms}) {
    beat_at(time, "a", time);
    beat_at(time + 400ms, "b", time);
  }
  EXPECT_THAT(seals, ElementsAre("1 at 1255 b", "2 at 2255 b", "3 at 3005 b", "4 at 4005 b"));
}

TEST_F(SealerTest, AFastClockNeitherSealsEarlyNorShutsOutTheOthers) {
  start_two_lines();
  beat_at(200ms, "a", 1100ms);
  beat_at(1005ms, "b", 1005ms);
  beat_at(1200ms, "a", 2100ms);
  beat_at(1200ms, "b", 2100ms);
  run_until(3s);
  EXPECT_THAT(seals, ElementsAre("1 at 1005", "2 at 2000"));
}

TEST_F(SealerTest, AnEndedLinePassesOneVersionAndLeaves) {
  start_two_lines();
  send("a", 300ms, true, true);
  beat_at(1005ms, "b", 1005ms);
  beat_at(2005ms, "b", 2005ms);
  send("b", 2005ms, false, true);
  run_until(10s);
  EXPECT_THAT(seals, ElementsAre("1 at 1005", "2 at 2005", "3 at 3000"));
}

TEST_F(SealerTest, ASilenceIsSealedAsOneRange) {
  start_two_lines();
  beat_at(60'005ms, "a", 60'005ms);
  beat("b", 60'005ms);
  EXPECT_THAT(seals, ElementsAre("59 at 60005", "60 at 60005"));
}

TEST_F(SealerTest, ANewLeaderWaitsAfresh) {
  start_two_lines();
  beat_at(1005ms, "a", 1005ms);
  now = 1400ms;
  sealer = Sealer(Instant{1h + now});
  poll();
  run_until(2s);
  EXPECT_THAT(seals, ElementsAre("1 at 1650 b"));
}

TEST_F(SealerTest, ALongResendAfterAnOutageIsNotSealedOut) {
  start_two_lines();
  now = 3s;
  sealer = Sealer(Instant{1h + now});
  quote("a", 500ms);
  beat("a", 1005ms);
  for (int i = 1; i <= 6; ++i) beat_at(3s + i * 200ms, "b", i * 200ms);
  EXPECT_THAT(seals, ElementsAre("1 at 4200"));
}

TEST_F(SealerTest, HistoryIsWaitedForWhileItMakesProgress) {
  open("live");
  open("past", true);
  quote("live", -500ms);
  beat_at(5ms, "live", 5ms);
  run_until(3s);
  quote("past", -300s);
  run_until(6s);
  quote("past", -200s);
  run_until(20s);
  EXPECT_THAT(seals, ElementsAre("-299 at 6000", "-199 at 11000 past", "0 at 11000 past"));
}

TEST_F(SealerTest, HistoryWaitsForADeclaredLineToConnect) {
  declare({"a", "b"});
  open("a", true);
  quote("a", -300s);
  quote("a", -299s + 5ms);
  run_until(2s);
  open("b", true);
  quote("b", -310s);
  quote("b", -299s + 5ms);
  EXPECT_THAT(seals, ElementsAre("-309 at 2000", "-299 at 2000"));
}

TEST_F(SealerTest, HistoryIsNotWaitedForOnceTheClusterIsLive) {
  start_two_lines();
  open("b", true);
  beat_at(1005ms, "a", 1005ms);
  for (int i = 1; i <= 5; ++i) beat_at(1s + i * 100ms, "b", -100s + i * 1s);
  EXPECT_THAT(seals, ElementsAre("1 at 1255 b"));
}

TEST_F(SealerTest, ACheckpointKeepsTheLinesAndTheBook) {
  start_two_lines();
  quote("a", 600ms);
  const std::string checkpoint = ledger.checkpoint();
  ledger = Ledger(checkpoint);
  EXPECT_EQ(ledger.checkpoint(), checkpoint);
  beat_at(1005ms, "a", 1005ms);
  run_until(2s);
  EXPECT_THAT(seals, ElementsAre("1 at 1255 b"));
}

TEST_F(SealerTest, AFullTableOfLinesMakesRoomOnlyInPlaceOfADeadOne) {
  for (int i = 0; i < wire::kMaxLines; ++i) open(std::to_string(i));
  EXPECT_FALSE(ledger.lines().has_room_for("new", ledger.settings()));
  send("7", -1s, false, true);
  ASSERT_TRUE(ledger.lines().has_room_for("new", ledger.settings()));
  open("new");
  EXPECT_EQ(ledger.find_line("7"), nullptr);
}

}  // namespace
}  // namespace comove
