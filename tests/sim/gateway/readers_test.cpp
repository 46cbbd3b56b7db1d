// A gateway's bounds on its readers, which must not catch those that do no wrong.
#include <list>

#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

TEST(Queries, ThatAreAnsweredAtOnceGiveTheirPlacesBack) {
  Rig rig(1);
  Producer& producer = rig.produce("a", {});
  const Watcher& watcher = rig.watch("watcher");
  rig.world.run_for(4s);
  producer.end();
  rig.world.run_for(3s);
  const std::int64_t newest = watcher.results.back().version();
  for (std::size_t i = 0; i < 4 * ReadService::kMaxQueries; ++i) {
    const auto found = rig.query<wire::Result>([&](Archive& archive, auto each, auto done) {
      return archive.newest_result("default", to_version(newest), each, done);
    });
    ASSERT_TRUE(found) << "query " << i;
    EXPECT_EQ(found->at(0).version(), newest);
  }
}

TEST(Queries, GoToTheLeaderOnlyIfNoOtherCanAnswer) {
  Rig rig(1);
  rig.produce("a", {});
  const Watcher& watcher = rig.watch("watcher");
  rig.world.run_for(5s);
  const Version past = to_version(watcher.steps.back().version()) - 1s;
  std::vector<std::string> asked;
  rig.world.network().inspector = [&](auto& from, const std::string& to, wire::Message& message) {
    if (from.starts_with("reader") && message.archive().has_query()) asked.push_back(to);
    return true;
  };
  const auto read_until = [&](Version last) {
    asked.clear();
    return rig.query<wire::Step>([&](Archive& archive, auto each, auto done) {
      return archive.steps(last - 1s, last, each, done);
    });
  };
  for (int reader = 0; reader < 12; ++reader) {
    rig.read_from(fmt::format("reader{}", reader));
    rig.world.run_for(100ms);
    ASSERT_TRUE(read_until(past));  // It learns who leads.
    ASSERT_TRUE(read_until(past));
    EXPECT_THAT(asked, testing::ElementsAre(testing::Ne(rig.leader())));
    ASSERT_TRUE(read_until(past + 1h));
    EXPECT_THAT(asked, testing::ElementsAre(testing::Ne(rig.leader()), rig.leader()));
  }
  for (const auto& [name, gateway] : rig.gateways) {
    if (name != rig.leader()) rig.world.network().cut(name, "reader11");
  }
  EXPECT_TRUE(read_until(past));
  rig.world.network().inspector = nullptr;
}

TEST(Readers, WithTheViewTokenAreTakenUpToTheirStatedNumberAndLeaveRoomForNodes) {
  Rig rig(1, [](Cluster& cluster) {
    cluster.credentials = {.authority = "a", .node_token = "n", .view_token = "v"};
  });
  wire::Hello hello = rig.cluster.hello("reader", wire::Hello::READ);
  int refused = 0;
  std::list<Dialer> readers;
  const auto dial = [&](int count) {
    while (count-- > 0) {
      readers.emplace_back(rig.world.machine("reader"), std::vector<Address>{{"g1", 1}}, hello,
                           Dialer::Handlers{.on_close = [&](std::string_view) { ++refused; }});
      if (count % 64 == 0) rig.world.run_for(5ms);
    }
  };
  hello.set_token("v");
  dial(4096);
  hello.set_token("n");
  dial(100);
  EXPECT_EQ(refused, 0);
  hello.set_token("v");
  dial(1);
  EXPECT_GT(refused, 0);
}

TEST(LargeSteps, ComeAtOnceFromTwoGatewaysAndLaterFromTheRest) {
  Rig rig(1, [](Cluster& cluster) { cluster.settings.set_min_moves(1); });
  Producer& producer = rig.produce("a", {.line = "a", .clock_stamped = true});
  const Watcher& watcher = rig.watch("watcher");
  for (int second = 0; second < 4; ++second) {
    rig.world.run_for(1s);
    for (int symbol = 0; symbol < ReadService::kLargeStep; ++symbol) {
      producer.send(producer.env.wall_clock(), fmt::format("S{}", symbol));
    }
  }
  rig.run_to_next_close(-100ms);
  ASSERT_GE(watcher.steps.back().returns_size(), ReadService::kLargeStep);
  std::map<std::string, Duration> delays;
  rig.world.network().inspector = [&](const std::string& from, auto& to, wire::Message& message) {
    if (to != "watcher" || !message.archive().has_step()) return true;
    delays[from] = rig.world.true_time() - to_version(message.archive().step().version());
    return true;
  };
  rig.world.run_for(1s);
  ASSERT_EQ(delays.size(), 3);
  for (const auto& [gateway, delay] : delays) {
    EXPECT_EQ(delay >= ReadService::kSpareDelay, gateway == rig.leader()) << gateway;
  }

  for (const auto& [gateway, delay] : delays) {
    if (gateway != rig.leader()) rig.world.network().cut(gateway, "watcher");
  }
  const std::size_t steps = watcher.steps.size();
  rig.world.run_for(3s);
  rig.world.network().inspector = nullptr;
  EXPECT_EQ(watcher.steps.size(), steps + 3);
  EXPECT_EQ(watcher.restarts, 1);
  EXPECT_LT(watcher.worst_delay, ReadService::kSpareDelay + 50ms);
}

TEST(Greeting, HasOnlyTheLastResultOfARemovedView) {
  Rig rig(3);
  rig.produce("a", {});
  rig.watch("watcher");
  rig.world.run_for(4s);
  wire::Message proposal;
  wire::Settings& settings = *proposal.mutable_archive()->mutable_settings() = rig.cluster.settings;
  settings.mutable_views(0)->set_name("renamed");
  Dialer dialer(rig.world.machine("watcher"), {{rig.leader(), 1}},
                rig.cluster.hello("test", wire::Hello::PROPOSE), {});
  rig.world.run_for(100ms);
  dialer.send(proposal);
  rig.world.run_for(1s);
  int results = 0;
  rig.world.network().inspector = [&](auto& from, auto& to, wire::Message& message) {
    results += from == "g1" && to == "late" && message.archive().has_result() ? 1 : 0;
    return true;
  };
  rig.world.machine("late").boot([&](Env& env) {
    return std::make_shared<LogFollower>(
        env, rig.cluster, "late", LogFollower::Handlers{.on_result = [](const auto&) {}}, 64);
  });
  rig.world.run_for(2s);
  rig.world.machine("late").kill();
  rig.world.network().inspector = nullptr;
  EXPECT_EQ(results, 1);
}

TEST(Greeting, IsSentOnceHoweverLongItTakesToRead) {
  Rig rig(2);
  rig.produce("a", {});
  rig.watch("watcher");
  int heads = 0;
  Instant next_read;
  rig.world.network().inspector = [&](auto& from, auto& to, wire::Message& message) {
    wire::ArchiveMessage* archive = message.has_archive() ? message.mutable_archive() : nullptr;
    if (archive == nullptr) return true;
    if (from == "watcher" && archive->has_result()) {
      archive->mutable_result()->mutable_notice()->resize(200'000, 'x');
    }
    if (to != "publisher" || from != "g1") return true;
    const Instant now = rig.world.machine("publisher").now();
    if (now < next_read) return false;
    next_read = now + 200ms;
    heads += archive->has_head() ? 1 : 0;
    return true;
  };
  rig.world.run_for(70s);
  std::int64_t newest = 0;
  rig.world.machine("publisher").boot([&](Env& env) {
    const auto take = [&](const wire::Result& result) { newest = result.version(); };
    return std::make_shared<LogFollower>(env, rig.cluster, "publisher",
                                         LogFollower::Handlers{.on_result = take}, 64);
  });
  rig.world.run_for(40s);
  rig.world.machine("publisher").kill();
  rig.world.network().inspector = nullptr;
  EXPECT_EQ(heads, 1);
  EXPECT_LT(rig.world.true_time() - to_version(newest), 2s);
}

}  // namespace
}  // namespace comove
