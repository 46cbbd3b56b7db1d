#include "unit/publisher/fixture.hpp"

namespace comove {
namespace {

using publisher::Form;
using testing::HasSubstr;
using testing::Not;

Version second(int number) { return sim::World::kStart + number * 1s; }

/// `screen` takes whole results, and `early` takes groups first.
class GroupsFirstTest : public PublisherTest {
 protected:
  GroupsFirstTest() {
    feeding = false;
    run_to(500ms);
    log->set_views({"default"});
    attach();
    attach_early();
    choose(1);
    settle(1);
    screen.take();
    early.take();
  }

  void attach_early(std::optional<Version> after = {}, std::optional<Version> graphs_after = {}) {
    attach(early, {.view = "default",
                   .after = after,
                   .lean = true,
                   .form = publisher::Form::kGroupsFirst,
                   .graphs_after = graphs_after});
  }

  void choose(int version, bool unaided = false) {
    run_to(version * 1s + 40ms);
    wire::Result extras;
    extras.set_graph_pending(true);
    extras.set_unaided(unaided);
    log->decide(second(version), "default", 3, extras);
    world.run_for(20ms);
  }

  void settle(int version, bool missing = false) {
    log->settle(second(version), missing);
    world.run_for(5ms);
  }

  std::string state() const {
    wire::NodeStatus status;
    publisher->describe(status);
    return status.state();
  }

  /// Removes the view, which was in force up to `last`, and has its last result at `follows`.
  void remove_view(int follows, int last) {
    wire::Result& ending = log->endings.emplace_back();
    ending.set_view("default");
    ending.set_follows(count(second(follows)));
    ending.set_version(count(second(last + 1)));
    log->set_views({"other"});
    world.run_for(200ms);
  }

  Screen early;
};

TEST_F(GroupsFirstTest, GroupsGoAtOnceAndWholeResultsWithTheGraph) {
  choose(2);
  EXPECT_THAT(early.texts.back(), testing::AllOf(HasSubstr(R"("graph_pending":true)"),
                                                 Not(HasSubstr("digest")), HasSubstr("edits")));
  EXPECT_EQ(early.take(), "2; ");
  EXPECT_EQ(screen.take(), "");
  EXPECT_THAT(publisher->outlook().latest("default").json,
              HasSubstr(std::to_string(count(second(1)))));
  EXPECT_THAT(publisher->outlook().latest("default", Form::kGroupsFirst).json,
              HasSubstr("graph_pending"));
  settle(2);
  EXPECT_EQ(early.take(), "graph of 2; ");
  EXPECT_EQ(screen.take(), "2; ");
  for (const Screen* each : {&screen, &early}) {
    EXPECT_THAT(each->texts.back(),
                testing::AllOf(HasSubstr(R"("edges":7,"digest")"), Not(HasSubstr("pending"))));
  }
}

TEST_F(GroupsFirstTest, AResultThatIsWholeAtOnceComesInTheSameTwoMessages) {
  run_to(2040ms);
  log->decide(second(2));
  world.run_for(20ms);
  EXPECT_EQ(early.take(), "2; graph of 2; ");
  EXPECT_EQ(screen.take(), "2; ");
}

TEST_F(GroupsFirstTest, WithoutGraphsGroupsGoOnAndWholeStreamsSayWhyTheyDoNot) {
  // Longer than a publisher keeps results, which the log gives up 32 versions later.
  for (int version = 2; version <= 100; ++version) {
    if (version > 33) log->settle(second(version - 32), true);
    choose(version, true);
  }
  EXPECT_EQ(screen.take(), "no graph; ");
  EXPECT_THAT(early.take(),
              testing::AllOf(testing::StartsWith("2; 3; "), testing::EndsWith("100; "),
                             HasSubstr("no graph of 68; "), Not(HasSubstr("late"))));
  EXPECT_THAT(early.texts.back(), HasSubstr(R"("unaided":true)"));
  EXPECT_EQ(state(), "groups only");
  EXPECT_TRUE(publisher->outlook().latest("default").stale);

  for (int version = 69; version < 100; ++version) log->settle(second(version), true);
  settle(100);
  ASSERT_EQ(screen.messages.size(), 2);
  EXPECT_EQ(screen.messages[0].from, second(2));
  EXPECT_EQ(screen.take(), "no graph; 100; ");
  EXPECT_EQ(state(), "ready");
}

TEST_F(GroupsFirstTest, GraphsThatComeLateAndTogetherMakeNobodyASlowReader) {
  for (int version = 2; version <= 25; ++version) choose(version);
  for (int version = 2; version <= 25; ++version) log->settle(second(version));
  world.run_for(20ms);
  EXPECT_THAT(screen.take(), testing::MatchesRegex("no graph; ([0-9]+ late; ){22}24; 25; "));
}

TEST_F(GroupsFirstTest, AWholeResultThatIsNoLongerKeptIsNotCurrent) {
  wire::Result extras;
  extras.set_graph_missing(true);
  for (int version = 2; version < 70; ++version) log->decide(second(version), "default", 3, extras);
  world.run_for(20ms);
  EXPECT_TRUE(publisher->outlook().latest("default").stale);
}

TEST_F(GroupsFirstTest, AfterAnOutageTheWaitForTheFirstGraphIsNoNewReason) {
  choose(6);
  world.run_for(300ms);
  settle(6);
  EXPECT_EQ(screen.take(), "no new version; pipeline behind; 6; ");
}

TEST_F(GroupsFirstTest, AScreenThatResumesGetsTheGraphsThatItIsOwed) {
  for (const int version : {2, 3, 4}) choose(version);
  settle(2);
  boot();
  world.run_for(200ms);
  early.take();
  attach_early(second(3), second(1));
  settle(3);
  EXPECT_EQ(early.take(), "graph of 2; 4; graph of 3; ");
}

TEST_F(GroupsFirstTest, ARemovedViewsStreamCoversTheVersionsThatItWasInForceFor) {
  choose(2);
  settle(2);
  early.blocked = true;
  choose(3);
  settle(3, true);
  remove_view(3, 7);
  EXPECT_EQ(screen.messages.rbegin()[1].to, second(7));
  EXPECT_EQ(screen.take(), "2; no graph; pipeline behind; view not in force; ");
  early.blocked = false;
  early.pull();
  EXPECT_EQ(early.take(), "2; graph of 2; 3; no graph of 3; pipeline behind; view not in force; ");
  attach(second(1));
  EXPECT_EQ(screen.take(), "not kept; pipeline behind; view not in force; ");
  attach();
  EXPECT_EQ(screen.take(), "view not in force; ");
}

TEST_F(GroupsFirstTest, ARemovedViewsVersionsThatLackedTheirGraphsAreSkippedForThatReason) {
  choose(2);
  settle(2);
  for (int at = 3; at <= 9; ++at) choose(at);
  screen.take();
  for (int at = 3; at <= 9; ++at) log->settle(second(at), true);
  remove_view(9, 9);
  EXPECT_EQ(screen.messages.rbegin()[1].to, second(9));
  EXPECT_EQ(screen.take(), "no graph; view not in force; ");
}

TEST_F(GroupsFirstTest, AViewThatIsRemovedInASilenceSkipsThatForItsReason) {
  wire::Result silent;
  silent.set_no_quotes(true);
  for (int at = 2; at <= 9; ++at) {
    run_to(at * 1s + 40ms);
    log->decide(second(at), "default", 0, silent);
  }
  world.run_for(20ms);
  screen.take();
  remove_view(9, 9);
  EXPECT_EQ(screen.messages.rbegin()[1].to, second(9));
  EXPECT_THAT(screen.take(), testing::MatchesRegex("(no quotes; )+view not in force; "));
}

}  // namespace
}  // namespace comove
