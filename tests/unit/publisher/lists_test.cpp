#include "unit/publisher/fixture.hpp"

namespace comove {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class ListsTest : public PublisherTest {
 protected:
  ListsTest() {
    run_to(500ms);
    log->define("mine");
    log->define("unwatched");
  }

  /// Decides the views' results 40 ms after each close, up to that second.
  void compute_to(int last, const std::vector<std::string>& views = {"mine", "unwatched"}) {
    for (auto second = world.elapsed() / 1s + 1; second <= last; ++second) {
      run_to(second * 1s + 40ms);
      for (const std::string& view : views)
        log->decide_list(sim::World::kStart + second * 1s, view);
    }
    run_to(last * 1s + 500ms);
  }

  void watch(publisher::Wish wish = {}) {
    wish.view = "mine";
    wish.watch = publisher->outlook().watch(wish.view);
    attach(screen, wish);
    world.run_for(300ms);
  }
};

TEST_F(ListsTest, AStreamBeginsWithTheNewestResultAndIsNotStaleWhileThatLoads) {
  compute_to(3);
  watch({.form = publisher::Form::kGroupsFirst});
  compute_to(5);
  EXPECT_EQ(screen.take(), "3; 4; 5; ");
}

TEST_F(ListsTest, AScreenResumesAtAPublisherThatDidNotFollowItsView) {
  compute_to(5);
  watch({.after = sim::World::kStart + 2s});
  EXPECT_EQ(screen.take(), "3 late; 4; 5; ");
}

TEST_F(ListsTest, AScreenResumesAsFarBackAsInTheWholeMarket) {
  compute_to(70);
  watch({.after = sim::World::kStart + 6s});
  EXPECT_THAT(screen.take(), testing::StartsWith("7 late; 8 late; "));
}

TEST_F(ListsTest, ThePastIsReadOnlyOnceAScreenResumes) {
  compute_to(5);
  watch();
  compute_to(6);
  EXPECT_EQ(screen.take(), "5; 6; ");
  EXPECT_EQ(screen.subscription->wish().watch->topic.read()->channel->follows(),
            sim::World::kStart + 4s);
  screen.seat.reset();
  watch({.after = sim::World::kStart + 3s});
  EXPECT_EQ(screen.take(), "4 late; 5; 6; ");
}

TEST_F(ListsTest, ThePastIsReadOnlyAsFarBackAsScreensNeed) {
  compute_to(30);
  watch({.after = sim::World::kStart + 28s});
  EXPECT_EQ(screen.take(), "29; 30; ");
  EXPECT_EQ(screen.subscription->wish().watch->topic.read()->channel->follows(),
            sim::World::kStart + 28s);
  watch({.after = sim::World::kStart + 26s});
  EXPECT_EQ(screen.take(), "27 late; 28 late; 29; 30; ");
}

TEST_F(ListsTest, AScreenWaitsForThePastAsLongAsInTheWholeMarket) {
  compute_to(5);
  log->mute = true;
  watch({.after = sim::World::kStart + 3s});
  compute_to(9);
  EXPECT_EQ(screen.take(), "");
  compute_to(11);
  EXPECT_THAT(screen.take(), testing::HasSubstr("not kept; 5 late; "));
}

/// So many screens of different views resume at once that their pasts take long to read.
class CrowdOfListsTest : public ListsTest {
 protected:
  CrowdOfListsTest() {
    for (int i = 0; i < 280; ++i) log->define(views.emplace_back(fmt::format("list-{}", i)));
    compute_to(5, views);
  }

  void resume() {
    for (const std::string& view : views) {
      attach(screens.emplace_back(), {.view = view,
                                      .after = sim::World::kStart + 3s,
                                      .watch = publisher->outlook().watch(view)});
    }
  }

  std::vector<std::string> views;
  std::deque<Screen> screens;
};

TEST_F(CrowdOfListsTest, NobodyIsToldOfASkipWhileTheGatewaysAnswerHoweverSlowly) {
  log->on_query = [&](const wire::Query& query) { log->mute = !log->asked.contains(query.id()); };
  resume();
  compute_to(23, views);
  EXPECT_TRUE(std::ranges::any_of(screens, [](Screen& each) { return each.messages.empty(); }));
  compute_to(55, views);
  for (const Screen& each : screens) {
    ASSERT_EQ(each.messages.size(), 55 - 3);
    EXPECT_THAT(each.messages,
                testing::Each(testing::Field(&screen::Message::type, Screen::Type::kResult)));
  }
}

TEST_F(CrowdOfListsTest, NobodyWaitsForItsTurnIfNoGatewayAnswers) {
  log->mute = true;
  resume();
  compute_to(11, views);
  for (Screen& each : screens) EXPECT_THAT(each.take(), HasSubstr("not kept; 5 late; "));
}

TEST_F(ListsTest, ThePastIsReadAgainAfterTheLogWasInDoubt) {
  compute_to(5);
  watch({.after = sim::World::kStart + 3s});
  compute_to(9);
  screen.take();
  const std::set<Link*> followers = std::exchange(log->followed_lists["mine"], {});
  compute_to(11);
  wire::ListMessage doubt;
  doubt.set_rewind(1);
  wire::Message message;
  message.set_lists(doubt.SerializeAsString());
  for (Link* follower : followers) follower->send(message);
  world.run_for(300ms);
  EXPECT_THAT(screen.take(), testing::EndsWith("10; 11; "));
}

TEST_F(ListsTest, AViewThatHasJustChangedBeginsWithItsNewestResultToo) {
  compute_to(20);
  log->define("mine");
  watch();
  EXPECT_EQ(screen.take(), "20; ");
  EXPECT_EQ(screen.subscription->wish().watch->topic.read()->channel->follows(),
            sim::World::kStart + 19s);
}

TEST_F(ListsTest, WhatCameBeforeAShareIsNotShown) {
  compute_to(5);
  watch({.after = sim::World::kStart + 2s,
         .readable_after = [](const wire::ListView*) { return sim::World::kStart + 5s; }});
  compute_to(6);
  EXPECT_EQ(screen.take(), "no result yet; view not in force; 6; ");
}

TEST_F(ListsTest, OnlyWhatIsWatchedIsFollowed) {
  watch();
  compute_to(20);
  EXPECT_EQ(log->followed_lists["mine"].size(), 1);
  EXPECT_THAT(log->followed_lists["unwatched"], IsEmpty());

  screen.seat.reset();
  screen.subscription.reset();
  compute_to(32);
  EXPECT_THAT(log->followed_lists["mine"], IsEmpty());
  screen.take();
  watch();
  EXPECT_EQ(screen.take(), "32; ");
}

TEST_F(ListsTest, AViewGoesStaleByItselfAndItsSkipsAreAnnounced) {
  compute_to(1);
  watch();
  compute_to(5, {"unwatched"});
  EXPECT_EQ(screen.take(), "1; no new version; ");
  EXPECT_FALSE(publisher->outlook().latest("default").stale);
  EXPECT_TRUE(publisher->outlook().latest("mine").stale);
  compute_to(6);
  EXPECT_EQ(screen.take(), "pipeline behind; 6; ");
}

TEST_F(ListsTest, AViewWithoutResultsAndADroppedOneSayWhyTheyAreStale) {
  watch();
  compute_to(2, {});
  compute_to(3);
  log->define("mine", true);
  world.run_for(10ms);
  EXPECT_EQ(screen.take(), "no result yet; 3; view not in force; ");
}

TEST_F(ListsTest, AResultIsEncodedOnlyInItsTurnAndFirstConnectionsHaveTheirsFirst) {
  compute_to(1);
  watch({.spare = true});
  Screen first;
  attach(first, {.view = "unwatched", .watch = publisher->outlook().watch("unwatched")});
  run_to(2s + 5ms);
  EXPECT_EQ(screen.take() + first.take(), "1; 1; ");
  gallery->serves = false;
  for (const char* view : {"mine", "unwatched"}) log->decide_list(sim::World::kStart + 2s, view);
  world.run_for(5ms);
  ASSERT_TRUE(gallery->audience().serve_next());
  EXPECT_EQ(first.take(), "2; ");
  EXPECT_TRUE(screen.subscription->wish().watch->topic.has_queued());
  ASSERT_TRUE(gallery->audience().serve_next());
  EXPECT_EQ(screen.take(), "2; ");
}

TEST_F(ListsTest, TheResultsOfAViewThatNobodyReadsDoNotPileUp) {
  const publisher::WatchPtr held = publisher->outlook().watch("mine");
  compute_to(3);
  world.run_for(1s);
  EXPECT_FALSE(held->topic.has_queued());
  EXPECT_EQ(publisher->outlook().newest("mine"), sim::World::kStart + 3s);
}

/// A reader with whom only the view's first definition is shared.
class FormerReaderTest : public ListsTest {
 protected:
  FormerReaderTest() {
    compute_to(1);
    watch({.readable_after =
               [](const wire::ListView* list) {
                 return list != nullptr && list->definition() == 1 ? std::optional(to_version(1))
                                                                   : std::nullopt;
               },
           .lease = lease});
    EXPECT_EQ(screen.take(), "1; ");
  }

  std::shared_ptr<std::atomic<Instant>> lease =
      std::make_shared<std::atomic<Instant>>(Instant::max());
};

TEST_F(FormerReaderTest, IsSentNoResultOfTheNextDefinition) {
  log->define("mine");
  compute_to(2);
  EXPECT_EQ(screen.take(), "");
  EXPECT_TRUE(screen.subscription->is_unfounded());
}

TEST_F(FormerReaderTest, IsSentNoResultThatOvertakesItsDefinition) {
  log->withholds_changes = true;
  log->define("mine");
  compute_to(2);
  EXPECT_EQ(screen.take(), "");
}

TEST_F(FormerReaderTest, IsSentNoResultWhileItsCredentialGoesUnchecked) {
  *lease = host.now();
  compute_to(3);
  EXPECT_EQ(screen.take(), "no quorum; ");
  EXPECT_FALSE(screen.subscription->is_unfounded());
  *lease = Instant::max();
  compute_to(4);
  EXPECT_EQ(screen.take(), "2; 3; 4; ");
}

TEST_F(ListsTest, AMessageOnASharedConnectionSaysWhichViewItIsFor) {
  compute_to(1);
  const auto subscription = publisher->outlook().subscribe(
      {.view = "asked", .watch = publisher->outlook().watch("mine"), .is_tagged = true});
  world.run_for(300ms);
  EXPECT_THAT(gallery->next(*subscription)->text(), HasSubstr(R"({"for":"asked","type":"result")"));
}

}  // namespace
}  // namespace comove
