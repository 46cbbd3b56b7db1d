// A line that moves to another log goes on from its cursor, and leaves nothing behind.
#include "base/error.hpp"
#include "sim/sites/expectations.hpp"

namespace comove::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class MovingLine : public testing::Test {
 protected:
  /// Runs the line for a while at that log, on a machine of its own.
  SiteProducer& run_at(const std::string& log, const std::string& twin = {}) {
    SiteProducer& producer =
        sites.run({.options = {.line = "nyse", .twin = twin},
                   .log = log,
                   .machine = "m" + std::to_string(sites.history.runs.size())});
    sites.world.run_for(4s);
    return producer;
  }

  /// Stops the producer without ending its line, and returns its last cursor.
  std::string stop(SiteProducer& producer) {
    producer.quoting = false;
    sites.world.run_for(20ms);
    return std::to_string(count(sites.history.runs.back().quotes.back().time));
  }

  std::string end(SiteProducer& producer) {
    std::string cursor = stop(producer);
    producer.end();
    EXPECT_TRUE(sites.world.run_until([&] { return producer.has_ended(); }, 1s));
    return cursor;
  }

  /// Has so many lines come and go at that log that all earlier ones lose their cursors there.
  void crowd_out(const std::string& log, std::size_t lines) {
    for (std::size_t i = 0; i < lines; ++i) {
      const std::string name = "other" + std::to_string(i);
      SiteProducer& other = sites.run({.options = {.line = name}, .log = log});
      ASSERT_TRUE(sites.world.run_until([&] { return sites.history.runs.back().acked > 0; }, 5s));
      end(other);
      sites.kill_producer(name);
    }
  }

  void expect_no_cursor(const std::string& log, const std::string& dropped) {
    SiteProducer& moved = sites.run({.options = {.line = "nyse"}, .log = log, .machine = "back"});
    moved.quoting = false;
    sites.world.run_for(4s);
    EXPECT_EQ(moved.client().stored_cursor(), "") << log;
    EXPECT_GE(count(moved.client().forgotten_until()), std::stoll(dropped)) << log;
    const Quote old{to_time(std::stoll(dropped)), moved.client().symbol("A"), {1}, {1}};
    EXPECT_THROW(moved.client().send({&old, 1}, "again"), Error);
    moved.end();
    sites.world.run_for(1s);
    sites.kill_producer("back");
  }

  /// The producer is told why it waits, and has the cursor once all logs reach each other.
  void expect_wait(const std::string& log, const std::string& why, const std::string& cursor) {
    SiteProducer& moved = run_at(log);
    EXPECT_EQ(sites.history.runs.back().acked, 0);
    EXPECT_THAT(moved.client().trouble(), HasSubstr(why));
    sites.world.network().heal();
    sites.world.run_for(8s);
    EXPECT_EQ(moved.client().stored_cursor(), cursor) << log;
    end(moved);
  }

  void expect_none_missing() { EXPECT_THAT(missing(sites.steps().rbegin()->second), IsEmpty()); }

  SiteWorld sites{1};
  SiteProducer& home = sites.produce("home");
};

TEST_F(MovingLine, ItsCursorFollowsItToEveryLogAndBack) {
  std::string cursor;
  for (const char* log : {"", "east", "west", "east", "", "west", ""}) {
    SiteProducer& producer = run_at(log);
    EXPECT_EQ(producer.client().stored_cursor(), cursor) << log;
    expect_none_missing();
    cursor = end(producer);
  }
}

TEST_F(MovingLine, ASiteThatTakesItOverFencesItsProducerAtTheMainLog) {
  SiteProducer& old = run_at("");
  const SentRun& sent = sites.history.runs.back();
  SiteProducer& fresh = run_at("east");
  EXPECT_THAT(old.client().trouble(), HasSubstr("a newer run"));
  EXPECT_GE(fresh.client().stored_cursor(),
            std::to_string(count(sent.quotes[sent.acked - 1].time)));
  expect_none_missing();
}

TEST_F(MovingLine, ItWaitsUntilItHasEndedAtItsSite) {
  std::string from = "east";
  std::string cursor = stop(run_at(from));
  for (const std::string to : {"west", ""}) {
    SiteProducer& moved = run_at(to);
    EXPECT_EQ(sites.history.runs.back().acked, 0);
    EXPECT_THAT(moved.client().trouble(), HasSubstr("has not ended at site." + from));
    const SentRun& sent = sites.history.runs.back();
    sites.retire("nyse", std::exchange(from, to));
    sites.world.run_for(4s);
    EXPECT_EQ(moved.client().stored_cursor(), cursor);
    moved.quoting = false;
    sites.world.run_for(20ms);
    cursor = std::to_string(count(sent.quotes.back().time));
  }
}

TEST_F(MovingLine, ItsCursorOutlastsASiteThatIsGone) {
  const std::string cursor = stop(run_at("east"));
  sites.world.run_for(1s);
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).kill();
  sites.retire("site.east");
  EXPECT_EQ(run_at("").client().stored_cursor(), cursor);
  expect_none_missing();
}

TEST_F(MovingLine, ItWaitsForItsCursorAtASiteThatIsCutOff) {
  // The site has never had the line, and then has an old cursor of it.
  for (const char* from : {"", "", "west"}) {
    const std::string cursor = end(run_at(from));
    sites.world.run_for(2s);
    sites.cut_off("east");
    expect_wait("east", "the main log does not answer", cursor);
  }
}

TEST_F(MovingLine, ASiteThatIsCutOffTakesTheLinesThatItHoldsUnderAnyLeader) {
  end(run_at(""));
  std::string cursor = end(run_at("east"));
  sites.cut_off("east");
  for (int run = 0; run < 2; ++run) {
    SiteProducer& again = run_at("east");
    EXPECT_EQ(again.client().stored_cursor(), cursor);
    EXPECT_GT(sites.history.runs.back().acked, 0);
    cursor = end(again);
    sites.world.machine(sites.leader("east")).kill();
  }
}

TEST_F(MovingLine, ItCannotLeaveASiteThatIsCutOff) {
  for (const char* to : {"", "west"}) {
    end(run_at("east"));
    sites.world.run_for(2s);
    sites.cut_off("east");
    expect_wait(to, "out of reach", end(run_at("east")));
  }
}

TEST_F(MovingLine, ASiteRemembersThroughARestartThatTheLineHasLeft) {
  end(run_at("east"));
  const std::string cursor = end(run_at(""));
  sites.cut_off("east");
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).kill();
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).reboot();
  sites.world.run_for(4s);
  expect_wait("east", "the main log does not answer", cursor);
}

TEST_F(MovingLine, ABackupOfASiteDoesNotHoldALineThatHasLeftSince) {
  end(run_at("east"));
  const SiteWorld::Backup backup = sites.back_up("east");
  const std::string cursor = end(run_at(""));
  sites.restore("east", backup);
  sites.world.run_for(10s);
  sites.cut_off("east");
  expect_wait("east", "the main log does not answer", cursor);
}

TEST_F(MovingLine, ARestoredMainLogLearnsWhichLinesItsSitesHold) {
  const SiteWorld::Backup backup = sites.back_up("");
  end(run_at("east"));
  const std::string cursor = end(run_at("east"));
  for (const std::string& host : sites.hosts("")) sites.world.machine(host).kill();
  for (const auto& [host, image] : backup) {
    sites.world.machine(host).sim_disk().restore(image);
    sites.world.machine(host).reboot();
  }
  sites.world.run_for(8s);
  sites.cut_off("east");
  expect_wait("west", "out of reach", cursor);
}

TEST_F(MovingLine, EveryLogSaysThatItsCursorMayHaveBeenDropped) {
  const std::string cursor = end(run_at("east"));
  crowd_out("east", 260);
  for (const char* log : {"", "west"}) expect_no_cursor(log, cursor);
}

TEST_F(MovingLine, AnOlderCursorDoesNotStandInForOneThatTheMainLogDropped) {
  end(run_at("east"));
  const std::string cursor = end(run_at(""));
  crowd_out("", 330);
  for (const char* log : {"", "east"}) expect_no_cursor(log, cursor);
}

TEST_F(MovingLine, AnOlderCursorDoesNotStandInForOneThatASiteDropped) {
  end(run_at("west"));
  end(run_at(""));
  const std::string cursor = end(run_at("east"));
  crowd_out("east", 330);
  for (const char* log : {"", "west", "east"}) expect_no_cursor(log, cursor);
}

TEST_F(MovingLine, ARetirementThatIsCutShortLeavesNothingWaiting) {
  for (const char* log : {"", "east"}) {
    stop(run_at(log));
    sites.run({.options = {.line = "nyse", .history = true, .existing = true, .retires = true},
               .stays_past = true,
               .log = log,
               .machine = "retirer"});
    sites.world.run_for(100ms);
    sites.kill_producer("retirer");
    sites.world.run_for(4s);
    EXPECT_THAT(sites.status(sites.leader(log)).detail(), testing::Not(HasSubstr("nyse")));
    expect_none_missing();
  }
}

TEST_F(MovingLine, TwinsAreNotStoredAgainInAnotherLog) {
  run_at("", "monday");
  const SentRun& first = sites.history.runs.back();
  SiteProducer& second = run_at("east", "monday");
  EXPECT_EQ(sites.history.runs.back().acked, 0);
  EXPECT_THAT(second.client().trouble(), HasSubstr("in another log"));
  EXPECT_LT(first.quotes.size() - first.acked, 10);
  expect_none_missing();
}

TEST_F(MovingLine, ARestoredSiteGoesOnFromTheCursorThatItHas) {
  const std::string cursor = end(run_at("east"));
  const SiteWorld::Backup backup = sites.back_up("east");
  end(run_at("east"));
  sites.world.run_for(2s);
  sites.restore("east", backup);
  sites.world.run_for(8s);
  EXPECT_EQ(run_at("east").client().stored_cursor(), cursor);
}

}  // namespace
}  // namespace comove::sim
