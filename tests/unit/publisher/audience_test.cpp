#include <deque>

#include "unit/publisher/fixture.hpp"

namespace comove {
namespace {

/// Three first connections and three spare ones, which take groups first and are served by hand.
class AudienceTest : public PublisherTest {
 protected:
  AudienceTest() {
    feeding = false;
    run_to(500ms);
    choose(1);
    settle(1);
    for (std::size_t index = 0; index < crowd.size(); ++index) {
      attach(crowd[index], {.spare = index % 2 == 0, .form = publisher::Form::kGroupsFirst});
      crowd[index].take();
    }
    gallery->serves = false;
  }

  void choose(int version) {
    wire::Result extras;
    extras.set_graph_pending(true);
    log->decide(sim::World::kStart + version * 1s, "default", 3, extras);
    world.run_for(5ms);
  }

  void settle(int version) {
    log->settle(sim::World::kStart + version * 1s);
    world.run_for(5ms);
  }

  /// Who was written what, in order.
  std::string serve(int screens = 1000) {
    std::string written;
    for (; screens > 0 && gallery->audience().serve_next(); --screens) {
      for (std::size_t index = 0; index < crowd.size(); ++index) {
        const std::string got = crowd[index].take();
        if (!got.empty()) written += fmt::format("{}: {}", "abcdef"[index], got);
      }
    }
    return written;
  }

  std::array<Screen, 6> crowd;
};

TEST_F(AudienceTest, GroupsGoToFirstConnectionsThenToSparesAndOnlyThenDoGraphs) {
  choose(2);
  settle(2);
  EXPECT_EQ(serve(),
            "b: 2; d: 2; f: 2; a: 2; c: 2; e: 2; b: graph of 2; d: graph of 2; f: graph of 2; "
            "a: graph of 2; c: graph of 2; e: graph of 2; ");
}

TEST_F(AudienceTest, InACrowdNoSpareIsAheadOfAFirstConnectionAndNoGraphAheadOfGroups) {
  for (Screen& one : crowd) one.seat.reset();
  std::deque<Screen> many(4000);
  for (std::size_t index = 0; index < many.size(); ++index) {
    attach(many[index], {.spare = index < 2000, .form = publisher::Form::kGroupsFirst});
    many[index].take();
  }
  choose(2);
  settle(2);
  const auto expect_after = [&](int turns, std::string_view spares, std::string_view firsts) {
    serve(turns);
    for (std::size_t index = 0; index < many.size(); ++index) {
      ASSERT_EQ(many[index].take(), index < 2000 ? spares : firsts) << index;
    }
  };
  expect_after(2000, "", "2; ");
  expect_after(2000, "2; ", "");
  expect_after(2000, "", "graph of 2; ");
  expect_after(2000, "graph of 2; ", "");
}

TEST_F(AudienceTest, ANewResultOvertakesTheSpareCopiesOfTheLast) {
  choose(2);
  EXPECT_EQ(serve(4), "b: 2; d: 2; f: 2; a: 2; ");
  choose(3);
  EXPECT_EQ(serve(), "b: 3; d: 3; f: 3; c: 2; 3; e: 2; 3; a: 3; ");
}

TEST_F(AudienceTest, ResultsInQuickSuccessionStarveNoSpare) {
  std::string written;
  for (int version = 2; version * 50ms < 4 * publisher::Audience::kPatience; ++version) {
    choose(version);
    world.run_for(45ms);
    written += serve(1);
  }
  for (const char* spare : {"a: 2; ", "c: 2; ", "e: 2; "}) {
    EXPECT_THAT(written, testing::HasSubstr(spare));
  }
}

TEST_F(AudienceTest, NobodyIsWokenWithoutNewsUntilAHeartbeatIsDue) {
  serve();
  world.run_for(100ms);
  serve();
  choose(2);
  serve();
  world.run_for(1400ms);
  EXPECT_FALSE(gallery->audience().serve_next());
  world.run_for(200ms);
  serve();
  for (const Screen& one : crowd) EXPECT_EQ(one.heartbeats.size(), 1);
}

TEST_F(AudienceTest, ScreensMayLeaveAndComeDuringARound) {
  choose(2);
  EXPECT_EQ(serve(1), "b: 2; ");
  crowd[3].seat.reset();
  crowd[1].seat.reset();
  attach(crowd[1], {.form = publisher::Form::kGroupsFirst});
  crowd[1].take();
  EXPECT_EQ(serve(), "f: 2; a: 2; c: 2; e: 2; ");
  choose(3);
  EXPECT_EQ(serve(2), "b: 3; ");
}

}  // namespace
}  // namespace comove
