#include <boost/json/serialize.hpp>

#include "unit/publisher/fixture.hpp"

namespace comove {
namespace {

using screen::Message;
using testing::HasSubstr;
using Type = Message::Type;

TEST_F(PublisherTest, StreamsResultsWithTheirTrueAgeWhateverItsOwnClockSays) {
  run_to(1500ms);
  attach();
  for (const Duration error : {-30s, 30s}) {
    host.conditions.clock_error = error;
    world.run_for(1s);
    EXPECT_GE(screen.messages.back().age, 40ms);
    EXPECT_LE(screen.messages.back().age, 45ms);
  }
  EXPECT_EQ(screen.take(), "1; 2; 3; ");
  EXPECT_THAT(publisher->outlook().latest("default").json,
              HasSubstr(R"("late":false,"age_ms":50)"));
}

TEST_F(PublisherTest, AWholeCrowdIsToldThatItIsStale) {
  run_to(1500ms);
  std::deque<Screen> crowd(3001);
  for (Screen& one : crowd) attach(one, {});
  feeding = false;
  run_to(3200ms);
  for (Screen& one : crowd) ASSERT_EQ(one.take(), "1; no new version; ");
}

TEST_F(PublisherTest, GoesStaleAStepAndASecondAfterTheLastVersionAndRecovers) {
  run_to(1500ms);
  attach();
  feeding = false;
  run_to(3s);
  EXPECT_FALSE(publisher->outlook().latest("default").stale);
  run_to(3200ms);
  EXPECT_TRUE(publisher->outlook().latest("default").stale);
  EXPECT_EQ(screen.take(), "1; no new version; ");
  screen.heartbeats.clear();
  run_to(6500ms);
  EXPECT_EQ(screen.heartbeats.size(), 2);
  feeding = true;
  run_to(7500ms);
  EXPECT_EQ(screen.take(), "pipeline behind; 7; ");
}

TEST_F(PublisherTest, CutOffItRefusesOldAndNewScreens) {
  run_to(2500ms);
  world.network().isolate("p");
  run_to(9s);
  attach(sim::World::kStart);
  EXPECT_EQ(screen.take(), "no quorum; ");
  EXPECT_TRUE(publisher->outlook().latest("default").stale);
}

TEST_F(PublisherTest, AfterAPauseOldResultsAreLateAndNotServedAsCurrent) {
  run_to(1500ms);
  attach();
  host.pause(5s);
  run_to(3500ms);
  feeding = false;
  run_to(6600ms);
  EXPECT_EQ(screen.take(), "1; no new version; ");
  feeding = true;
  run_to(7500ms);
  EXPECT_EQ(screen.take(), "2 late; 3 late; pipeline behind; 7; ");
}

TEST_F(PublisherTest, StartedAfterTheFeedStoppedItDoesNotServeTheLastResult) {
  run_to(2500ms);
  feeding = false;
  run_to(5s);
  boot();
  run_to(5100ms);
  EXPECT_EQ(publisher->outlook().newest("default"), sim::World::kStart + 2s);
  EXPECT_TRUE(publisher->outlook().latest("default").stale);
}

TEST_F(PublisherTest, AfterARestartAScreenResumesWithNothingSkipped) {
  run_to(40500ms);
  boot();
  attach(sim::World::kStart + 10s);
  run_to(40600ms);
  EXPECT_THAT(screen.take(),
              testing::MatchesRegex("(no [a-z ]+; )+11 late; ([0-9]+ late; )+39; 40; "));
}

TEST_F(PublisherTest, FetchesTheResultsThatAGatewayHasForgotten) {
  log->remembered = 1;
  run_to(5200ms);
  boot();
  attach(sim::World::kStart + 2s);
  run_to(5500ms);
  EXPECT_THAT(screen.take(), testing::EndsWith("3 late; 4; 5; "));
}

TEST_F(PublisherTest, GoesOnWithoutForgottenResultsThatCannotBeRead) {
  log->remembered = 1;
  log->mute = true;
  run_to(5200ms);
  boot();
  attach(sim::World::kStart + 2s);
  run_to(11500ms);
  EXPECT_THAT(screen.take(),
              testing::EndsWith("not kept; 5 late; 6 late; 7 late; 8 late; 9; 10; 11; "));
}

TEST_F(PublisherTest, AgeIsDecidedWhenABlockedScreenCanBeWrittenTo) {
  run_to(1500ms);
  attach();
  screen.blocked = true;
  run_to(5500ms);
  screen.blocked = false;
  screen.pull();
  EXPECT_EQ(screen.take(), "1; 2 late; 3 late; 4; 5; ");
}

TEST_F(PublisherTest, ViewsAreSeparate) {
  run_to(1500ms);
  attach({}, "other");
  log->decide(sim::World::kStart + 1s, "other");
  run_to(2500ms);
  EXPECT_EQ(screen.take(), "no result yet; 1; ");
}

TEST_F(PublisherTest, IsReadyOnlyWhileEveryViewInForceGivesResults) {
  const auto status = [this] {
    wire::NodeStatus described;
    publisher->describe(described);
    return fmt::format("{}: {}", described.ready(), described.detail());
  };
  run_to(500ms);
  EXPECT_EQ(status(), "false: 0 screens; no result yet");
  run_to(1500ms);
  EXPECT_EQ(status(), "false: 0 screens; no result yet for other");
  log->set_views({"default"});
  run_to(1600ms);
  EXPECT_EQ(status(), "true: 0 screens");
}

TEST_F(PublisherTest, AnUnnamedViewIsTheLogsFirstAndNotTheClusterFiles) {
  run_to(500ms);
  log->set_views({"other", "default"});
  boot();
  attach({}, "");
  run_to(1500ms);
  log->decide(sim::World::kStart + 1s, "other");
  run_to(1600ms);
  log->set_views({"default", "other"});
  run_to(2500ms);
  EXPECT_THAT(screen.take(), testing::EndsWith("no result yet; 1; "));
  EXPECT_THAT(screen.texts, testing::Each(testing::Not(HasSubstr(R"("view":"default")"))));
}

TEST_F(PublisherTest, AViewsAbsenceIsAnnouncedAndItsStateIsDropped) {
  run_to(1500ms);
  attach(screen, {.settings = true});
  feeding = false;
  log->set_views({"other"});
  run_to(5500ms);
  EXPECT_EQ(publisher->outlook().outlines("default"), nullptr);
  EXPECT_THAT(
      screen.texts,
      testing::Contains(testing::ContainsRegex(R"("view":"default".*"views":\[\{"name":"other")")));
  log->set_views({"other", "default"});
  wire::Result extras;
  extras.add_gaps()->set_until(count(sim::World::kStart + 4s));
  extras.mutable_gaps(0)->set_absent_view("default");
  log->decide(sim::World::kStart + 5s, "default", 3, extras);
  run_to(5600ms);
  EXPECT_THAT(screen.take(),
              testing::MatchesRegex("1; view not in force; (no [a-z ]+; )*view not in force; 5; "));
}

TEST_F(PublisherTest, WhatTheLogHasLostIsDroppedAndNoVersionIsShownTwice) {
  run_to(1500ms);
  attach(screen, {.settings = true});
  run_to(3500ms);
  feeding = false;
  log.reset();
  world.machine("g").boot(
      [this](Env& env) { return log = std::make_shared<FakeLog>(env, cluster, cluster.nodes[0]); });
  run_to(6500ms);
  EXPECT_EQ(publisher->outlook().rewinds(), 1);
  EXPECT_EQ(publisher->outlook().newest("default"), Version{});
  EXPECT_THAT(screen.texts, testing::Contains(R"({"type":"rewound"})"));
  screen.take();
  for (const int second : {3, 4}) log->decide(sim::World::kStart + second * 1s, "default", 7);
  run_to(6600ms);
  EXPECT_EQ(screen.take(), "4 late; ");
  EXPECT_EQ(publisher->outlook()
                .outlines("default")
                ->between({}, sim::World::kStart + 4s)
                .outlines.front()
                ->groups.at(0)
                .size,
            7);
}

TEST_F(PublisherTest, AFeedWithoutQuotesIsStaleAndADelayedOneIsLate) {
  feeding = false;
  run_to(500ms);
  attach();
  wire::Result extras;
  for (int second = 1; second <= 5; ++second) {
    extras.set_no_quotes(second == 3 || second == 4);
    log->decide(sim::World::kStart - 15min + second * 1s, "default", 3, extras);
    world.run_for(1s);
    EXPECT_EQ(publisher->outlook().latest("default").stale, extras.no_quotes());
  }
  EXPECT_EQ(screen.take(),
            "no result yet; -899 late; -898 late; no quotes; no quotes; -895 late; ");
}

TEST_F(PublisherTest, OneThatHasJustStartedStreamsTheSameEvents) {
  feeding = false;
  const auto events_after_boot = [this] {
    attach(sim::World::kStart + 290s);
    world.run_for(500ms);
    std::string events;
    for (const Message& message : std::exchange(screen.messages, {})) {
      if (message.type != Type::kResult) continue;
      events += boost::json::serialize(screen::head_of(message).at("events"));
    }
    return events;
  };
  for (int second = 1; second <= 300; ++second) {
    run_to(second * 1s);
    log->decide(sim::World::kStart + second * 1s, "default", second < 280 ? 10 : 20);
  }
  const std::string events = events_after_boot();
  EXPECT_THAT(events, testing::StartsWith(R"([][][][{"kind":"grew")"));
  boot();
  EXPECT_EQ(events_after_boot(), events);
}

TEST_F(PublisherTest, AnswersAProbeWithAnUpperBoundOnTheTime) {
  run_to(1500ms);
  attach();
  screen.subscription->probe();
  screen.pull();
  EXPECT_GE(screen.heartbeats.at(0).time, world.true_time());
  EXPECT_LE(screen.heartbeats.at(0).time, world.true_time() + 3ms);
  EXPECT_THROW(attach(sim::World::kStart + 24h), Error);
}

}  // namespace
}  // namespace comove
