// A line that moves to another log goes on from its cursor, and leaves nothing behind.
#include "sim/sites/expectations.hpp"
#include "wire/settings.hpp"

namespace comove::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class MovingLine : public testing::Test {
 protected:
  struct Run {
    Run(Env& env, Cluster file, const std::string& line, const std::string& twin)
        : cluster(std::move(file)),
          client(env, cluster, {.line = line, .history = true, .twin = twin}, {}) {}
    Cluster cluster;
    FeedClient client;
  };

  MovingLine() { sites.produce("home"); }
  ~MovingLine() override {
    for (; runs > 0; --runs) sites.world.machine(std::to_string(runs)).kill();
  }

  /// Stores a quote at that log, with the count of runs as its cursor.
  FeedClient& run_at(const std::string& log, const std::string& twin = {}) {
    Cluster file = sites.cluster;
    for (Site& site : file.sites) site.lines = {site.name == log ? "*" : "none"};
    FeedClient* client = nullptr;
    sites.world.machine(std::to_string(++runs)).boot([&](Env& env) {
      auto run = std::make_shared<Run>(env, file, line, twin);
      client = &run->client;
      return run;
    });
    const Quote quote{sites.world.true_time(), client->symbol("A"), {1}, {1}};
    client->send_numbered({&quote, 1}, {&number, twin.empty() ? 0U : 1U},
                          has_cursors ? std::to_string(runs) : "");
    sites.world.run_for(stay);
    return *client;
  }

  void end(FeedClient& client) {
    client.end();
    sites.world.run_for(8s);
  }

  /// Other lines take all the places of that log.
  void displace_at(const std::string& log) {
    stay = 200ms;
    for (int i = 0; i < wire::kMaxLines; ++i) {
      line = "other-" + std::to_string(i);
      run_at(log).end();
    }
    line = "nyse";
    stay = 8s;
  }

  /// The main log reads nothing more from the site, as when it is far ahead.
  void hold_up(const std::string& site) {
    sites.world.network().inspector = [site](const std::string& from, const auto&, auto& message) {
      return !from.starts_with(site) || !message.has_site();
    };
  }

  SiteWorld sites{1};
  std::string line = "nyse";
  bool has_cursors = true;
  std::uint64_t number = 1;  ///< Of a twin's quote.
  Duration stay = 8s;
  int runs = 0;
};

TEST_F(MovingLine, ItsCursorFollowsItToEveryLogAndBack) {
  for (const char* log : {"", "east", "west", "east", "", "west", ""}) {
    FeedClient& client = run_at(log);
    EXPECT_EQ(client.stored_cursor(), runs == 1 ? "" : std::to_string(runs - 1)) << log;
    end(client);
  }
}

TEST_F(MovingLine, ItsNewProducerFencesTheOldOneInAnyLog) {
  FeedClient* old = &run_at("");
  for (const char* log : {"east", "west", ""}) {
    FeedClient& fresh = run_at(log);
    EXPECT_EQ(fresh.stored_cursor(), std::to_string(runs - 1)) << log;
    EXPECT_THAT(std::exchange(old, &fresh)->trouble(), HasSubstr("a newer run")) << log;
  }
  end(*old);
  EXPECT_THAT(missing(sites.steps().rbegin()->second), IsEmpty());
}

TEST_F(MovingLine, OneWithoutACursorIsFencedToo) {
  has_cursors = false;
  FeedClient* old = &run_at("");
  for (const char* log : {"east", "west", ""}) {
    EXPECT_THAT(std::exchange(old, &run_at(log))->trouble(), HasSubstr("a newer run")) << log;
  }
  end(*old);
  EXPECT_THAT(missing(sites.steps().rbegin()->second), IsEmpty());
}

TEST_F(MovingLine, OneWithoutACursorDoesNotWaitForASiteThatIsLost) {
  has_cursors = false;
  run_at("east");
  sites.cut_off("east");
  EXPECT_EQ(run_at("").acked(), 1U);
}

TEST_F(MovingLine, ASiteThatIsCutOffGoesOnFromItsOwnCursor) {
  end(run_at("east"));
  sites.cut_off("east");
  const FeedClient& again = run_at("east");
  EXPECT_EQ(again.stored_cursor(), "1");
  EXPECT_EQ(again.acked(), 1U);
}

TEST_F(MovingLine, ItWaitsForTheLogThatHasItsCursor) {
  end(run_at(""));
  for (const auto& [cut, log] :
       {std::pair{"east", "east"}, {"east", "west"}, {"west", ""}, {"east", "east"}}) {
    sites.cut_off(cut);
    FeedClient& moved = run_at(log);
    EXPECT_EQ(moved.stored_cursor(), std::nullopt) << runs;
    EXPECT_THAT(moved.trouble(), HasSubstr("only another log knows")) << runs;
    sites.world.network().heal();
    sites.world.run_for(8s);
    EXPECT_EQ(moved.stored_cursor(), std::to_string(runs - 1));
    end(moved);
  }
}

TEST_F(MovingLine, OnceItHasMovedItsOldLogIsNotWaitedFor) {
  end(run_at(""));
  end(run_at("east"));
  sites.cut_off("east");
  FeedClient& at_site = run_at("east");
  EXPECT_EQ(at_site.stored_cursor(), "2");
  end(at_site);
  sites.world.network().heal();
  end(run_at(""));
  sites.cut_off("east");
  EXPECT_EQ(run_at("").stored_cursor(), "4");
}

TEST_F(MovingLine, ItsCursorFollowsItAfterItHasLostItsPlace) {
  end(run_at("east"));
  displace_at("east");
  EXPECT_EQ(run_at("").stored_cursor(), "1");
}

TEST_F(MovingLine, ItsOldLogIsNotWaitedForOnceItHasLostItsPlaceInTheNewOne) {
  end(run_at(""));
  end(run_at("east"));
  displace_at("east");
  sites.cut_off("east");
  EXPECT_EQ(run_at("east").stored_cursor(), "2");
}

TEST_F(MovingLine, ALogThatItLeftBeforeItsLastOneIsNotWaitedFor) {
  end(run_at("east"));
  end(run_at("west"));
  sites.cut_off("east");
  for (const char* log : {"", "west", ""}) {
    FeedClient& client = run_at(log);
    EXPECT_EQ(client.stored_cursor(), std::to_string(runs - 1)) << log;
    end(client);
  }
}

TEST_F(MovingLine, ASiteThatRestartsBehindACutStillWaitsForItsCursor) {
  sites.produce("east");
  end(run_at(""));
  sites.cut_off("east");
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).kill();
  for (const std::string& host : sites.hosts("east")) sites.world.machine(host).reboot();
  const FeedClient& moved = run_at("east");
  EXPECT_EQ(moved.stored_cursor(), std::nullopt);
  sites.world.network().heal();
  sites.world.run_for(8s);
  EXPECT_EQ(moved.stored_cursor(), "1");
}

TEST_F(MovingLine, ItsNewestCursorWinsWhateverTheClocksSay) {
  for (const std::string& host : sites.hosts("east"))
    sites.world.machine(host).conditions.clock_error = -2min;
  sites.world.run_for(8s);
  end(run_at(""));
  end(run_at("east"));
  EXPECT_EQ(run_at("").stored_cursor(), "2");
}

TEST_F(MovingLine, AQuestionThatWasHeldUpDoesNotFenceANewerRun) {
  end(run_at(""));
  hold_up("east");
  run_at("east");
  sites.world.machine(std::to_string(runs)).kill();
  const FeedClient& back = run_at("");
  sites.world.network().inspector = nullptr;
  sites.world.run_for(8s);
  EXPECT_TRUE(back.is_open()) << back.trouble();
}

TEST_F(MovingLine, ARunWhoseQuestionWasHeldUpIsFencedByANewerOne) {
  has_cursors = false;
  end(run_at(""));
  hold_up("east");
  const FeedClient& older = run_at("east");
  ASSERT_EQ(older.acked(), 1U);
  const FeedClient& newer = run_at("");
  sites.world.network().inspector = nullptr;
  sites.world.run_for(8s);
  EXPECT_TRUE(newer.is_open()) << newer.trouble();
  EXPECT_THAT(older.trouble(), HasSubstr("a newer run"));
}

TEST_F(MovingLine, ALogThatCouldNotBeAskedGivesItUpOnceItIsBack) {
  has_cursors = false;
  FeedClient* old = &run_at("east");
  for (const auto& [cut, log] : {std::pair{"east", ""}, {"west", "west"}, {"west", "east"}}) {
    sites.cut_off(cut);
    FeedClient& fresh = run_at(log);
    sites.world.network().heal();
    sites.world.run_for(8s);
    EXPECT_TRUE(fresh.is_open()) << log;
    EXPECT_THAT(std::exchange(old, &fresh)->trouble(), HasSubstr("a newer run")) << log;
  }
  end(*old);
  EXPECT_THAT(missing(sites.steps().rbegin()->second), IsEmpty());
}

TEST_F(MovingLine, ALogThatIsRestoredToBeforeItLeftGivesItUpAgain) {
  run_at("east");
  const SiteWorld::Backup backup = sites.back_up("east");
  FeedClient& moved = run_at("");
  moved.go_live();
  sites.restore("east", backup);
  sites.world.run_for(20s);
  EXPECT_TRUE(moved.is_open()) << moved.trouble();
  end(moved);
  EXPECT_THAT(missing(sites.steps().rbegin()->second), IsEmpty());
}

TEST_F(MovingLine, TwinsThatComeBackAfterItHasMovedAreRefused) {
  has_cursors = false;
  end(run_at("east", "monday"));
  const FeedClient& plain = run_at("");
  ++number;
  EXPECT_THAT(run_at("east", "monday").trouble(), HasSubstr("has replaced these twins"));
  EXPECT_TRUE(plain.is_open()) << plain.trouble();
}

TEST_F(MovingLine, SoAreTwinsThatWereRunningWhenItMoved) {
  has_cursors = false;
  for (const auto& [from, to] : {std::pair{"", "east"}, {"east", ""}, {"east", "west"}}) {
    line = fmt::format("nyse-{}", runs);
    run_at(from, "monday");
    const FeedClient& fresh = run_at(to, "tuesday");
    EXPECT_THAT(run_at(from, "monday").trouble(), HasSubstr("has replaced these twins")) << from;
    EXPECT_TRUE(fresh.is_open()) << fresh.trouble();
  }
}

TEST_F(MovingLine, TwinsComeBackToTheirLogOnceTheOtherRunHasEnded) {
  for (const auto& [from, to] : {std::pair{"", "east"}, {"east", ""}, {"east", "west"}}) {
    for (const bool were_running : {false, true}) {
      line = fmt::format("nyse-{}", runs);
      number = 1;
      FeedClient& first = run_at(from, "monday");
      if (!were_running) end(first);
      end(run_at(to));
      ++number;
      FeedClient& back = run_at(from, "monday");
      EXPECT_EQ(back.acked(), 1U) << back.trouble();
      EXPECT_EQ(back.stored_number(), 1U);
      EXPECT_EQ(back.stored_cursor(), std::to_string(runs - 1));
      end(back);
    }
  }
  EXPECT_THAT(missing(sites.steps().rbegin()->second), IsEmpty());
}

TEST_F(MovingLine, RetiringItInItsOldLogDoesNotEndTheWaitForItsNewOne) {
  end(run_at(""));
  end(run_at("east"));
  sites.retire(line, "");
  sites.cut_off("east");
  for (const char* log : {"", "west"}) {
    EXPECT_EQ(run_at(log).stored_cursor(), std::nullopt) << log;
    sites.world.machine(std::to_string(runs)).kill();
  }
}

TEST_F(MovingLine, OneThatHasLeftASiteOfFormat3DoesNotWaitForIt) {
  has_cursors = false;
  // Such a site gives no identity, and does not date its runs. Nor does it miss one in receipts.
  sites.world.network().inspector = [identity = std::uint64_t{0}](const auto& from, const auto& to,
                                                                  auto& message) mutable {
    if (to.starts_with("east") && message.site().has_receipt()) {
      message.mutable_site()->mutable_receipt()->set_log(identity);
    }
    const auto strip = [&](auto& word) {
      if (word.log() != 0) identity = word.log();
      word.clear_log();
      for (wire::SiteLine& each : *word.mutable_lines()->mutable_lines()) each.clear_started_ns();
    };
    if (!from.starts_with("east")) return true;
    if (message.site().has_pulse()) strip(*message.mutable_site()->mutable_pulse());
    if (message.site().has_prices()) {
      strip(*message.mutable_site()->mutable_prices()->mutable_part());
    }
    return true;
  };
  sites.retire("site.east");  // The main log forgets the identity that it has heard so far.
  FeedClient& first = run_at("east");
  ASSERT_EQ(first.acked(), 1U);
  end(first);
  end(run_at(""));
  sites.cut_off("east");
  for (const char* log : {"", "west"}) {
    FeedClient& client = run_at(log);
    EXPECT_EQ(client.acked(), 1U) << client.trouble();
    end(client);
  }
}

TEST_F(MovingLine, ARunThatHasEndedFencesNoneForBeingDatedByAFastClock) {
  has_cursors = false;
  const auto restart_east = [&](Duration clock_error) {
    for (const std::string& host : sites.hosts("east")) sites.world.machine(host).kill();
    for (const std::string& host : sites.hosts("east")) {
      sites.world.machine(host).conditions.clock_error = clock_error;
      sites.world.machine(host).reboot();
    }
    sites.world.run_for(8s);
  };
  restart_east(2min);
  line = "other";
  end(run_at("east"));
  line = "nyse";
  restart_east(0s);
  end(run_at(""));
  end(run_at("west"));
  sites.cut_off("east");
  restart_east(0s);
  const FeedClient& only = run_at("east");
  ASSERT_EQ(only.acked(), 1U);
  sites.world.network().heal();
  sites.world.run_for(2min);
  EXPECT_TRUE(only.is_open()) << only.trouble();
}

TEST_F(MovingLine, TwinsWaitForTheirLogAlsoAfterAnotherRun) {
  has_cursors = false;
  end(run_at("east", "monday"));
  end(run_at("east"));
  sites.cut_off("east");
  EXPECT_EQ(run_at("", "monday").acked(), 0U);
}

TEST_F(MovingLine, TwinsWaitForTheirLogThoughAnotherHasTheCursor) {
  end(run_at("east", "monday"));
  end(run_at(""));
  sites.cut_off("east");
  EXPECT_EQ(run_at("", "monday").acked(), 0U);
}

TEST_F(MovingLine, TwinsAreNotStoredAgainInAnotherLog) {
  const FeedClient& first = run_at("", "monday");
  const FeedClient& second = run_at("east", "monday");
  EXPECT_EQ(second.acked(), 0U);
  EXPECT_THAT(second.trouble(), HasSubstr("in another log"));
  EXPECT_TRUE(first.is_open());
}

}  // namespace
}  // namespace comove::sim
