#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "base/error.hpp"
#include "base/random.hpp"
#include "cluster/credentials.hpp"
#include "system/system_env.hpp"
#include "unit/system/held_port.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

wire::Message numbered(std::int64_t number, std::size_t padding = 0) {
  wire::Message message;
  message.mutable_status()->set_version(number);
  message.mutable_status()->set_detail(std::string(padding, 'x'));
  return message;
}

struct Figures : Metrics {
  void add(std::string_view name, double amount) override { values[std::string(name)] += amount; }
  void set(std::string_view name, double value) override { values[std::string(name)] = value; }
  std::map<std::string, double> values;
};

/// One end of a link. Its peer numbers what it sends from 0.
struct End {
  void take(std::unique_ptr<Link> taken) {
    link = std::move(taken);
    link->set_max_frame_bytes(wire::kMaxClientFrameBytes);
    link->set_handlers({[this, loop = std::this_thread::get_id()](wire::Message& message) {
                          EXPECT_EQ(std::this_thread::get_id(), loop);
                          EXPECT_EQ(message.status().version(), heard++);
                          if (on_message) on_message();
                        },
                        [this](std::string_view why) { reason = why; }});
  }
  void send(std::size_t padding = 0) { link->send(numbered(sent++, padding)); }

  std::unique_ptr<Link> link;
  std::int64_t sent = 0;
  std::int64_t heard = 0;
  std::function<void()> on_message;
  std::string reason;
};

/// Both ends are in one node, with TLS or without.
class LinkThreadsTest : public testing::TestWithParam<bool> {
 protected:
  void connect(double busy_bytes_per_s) {
    env.use_link_threads(busy_bytes_per_s);
    const HeldPort free;
    const Address address{"127.0.0.1", free.port()};
    listener = env.listen(address, [this](auto link) {
      server.take(std::move(link));
      server.send();
    });
    client.take(env.connect(address));
    client.send();
    run_until([&] { return server.heard == 1 && client.heard == 1; });
  }

  void connect_and_move() {
    connect(0);
    run_until([&] { return have_moved(); });
  }

  bool have_moved() { return figures.values["threaded_links"] == 2; }

  void run_until(const std::function<bool()>& done) {
    const Instant give_up = env.now() + 60s;
    const Handle poll = env.every(1ms, [&] {
      if (done() || env.now() > give_up) env.stop();
    });
    env.run();
    ASSERT_TRUE(done());
  }

  void run_for(Duration time) {
    run_until([&, end = env.now() + time] { return env.now() > end; });
  }

  Figures figures;
  SystemEnv env{GetParam() ? create_credentials({"127.0.0.1"}, 1) : Credentials{}, {}, &figures};
  Handle listener;
  End server;
  End client;
};

INSTANTIATE_TEST_SUITE_P(WithTls, LinkThreadsTest, testing::Bool());

TEST_P(LinkThreadsTest, AQuietNodeKeepsItsLinksOnItsLoop) {
  connect(1e6);
  const Handle sending = env.every(5ms, [&] { client.send(1000); });
  run_for(700ms);
  EXPECT_EQ(figures.values.at("threaded_links"), 0);
}

TEST_P(LinkThreadsTest, ALinkThatMustShowLifeMovesAllTheSame) {
  connect(1e6);
  run_until([&] {
    client.link->send_if_held_up(wire::encode(numbered(1)), 1h, 2h);
    return figures.values["threaded_links"] == 1;
  });
  EXPECT_EQ(server.heard, 1);
}

TEST_P(LinkThreadsTest, ALinkShowsLifeWhileTheLoopIsHeldUp) {
  connect_and_move();
  int signs = 0;
  server.link->set_handlers({[&](wire::Message&) { ++signs; }, {}});
  const wire::Frame sign = wire::encode(numbered(0));
  // The first calls may come before the link has arrived on its thread.
  const Handle renewer = env.every(5ms, [&] { client.link->send_if_held_up(sign, 1ms, 1h); });
  run_until([&] { return signs > 0; });
  const std::uint64_t enough = server.link->received_bytes() + 100 * sign->size();
  const Instant give_up = env.now() + 60s;
  while (server.link->received_bytes() < enough && env.now() < give_up) std::this_thread::yield();
  EXPECT_GE(server.link->received_bytes(), enough);
}

TEST_P(LinkThreadsTest, BusyLinksMoveInTheMiddleOfTheirFramesAndLoseNothing) {
  connect(1e5);
  Random random{1};
  Handle sending = env.every(1ms, [&] {
    for (End* end : {&client, &server}) {
      if (end->link->backlog_bytes() < 4 << 20) end->send(random.below(400'000));
      end->link->set_paused(random.chance(0.3));
    }
  });
  run_until([&] { return have_moved(); });
  run_until([&, enough = server.heard + 200] { return server.heard > enough; });
  sending.reset();
  for (End* end : {&client, &server}) end->link->set_paused(false);
  run_until([&] {
    return server.heard == client.sent && client.heard == server.sent &&
           client.link->backlog_bytes() + server.link->backlog_bytes() == 0;
  });
  EXPECT_EQ(figures.values["received_messages"], client.sent + server.sent);
  EXPECT_EQ(figures.values["received_bytes"], figures.values["sent_bytes"]);
}

TEST_P(LinkThreadsTest, LinksComeBackToAQuietNodeAndLeaveAgainAndLoseNothing) {
  connect(1e6);
  Random random{2};
  std::size_t most_bytes = 0;
  Handle sending = env.every(2ms, [&] {
    for (End* end : {&client, &server}) {
      if (end->link->backlog_bytes() < 1 << 20) end->send(random.below(most_bytes + 1));
      end->link->set_paused(random.chance(0.3));
    }
  });
  for (int round = 0; round < 2; ++round) {
    most_bytes = 10'000;
    run_until([&] { return have_moved(); });
    most_bytes = 0;
    run_until([&] { return figures.values["threaded_links"] == 0; });
    run_until([&, enough = server.heard + 20] { return server.heard > enough; });
  }
  sending.reset();
  for (End* end : {&client, &server}) end->link->set_paused(false);
  run_until([&] { return server.heard == client.sent && client.heard == server.sent; });
  EXPECT_EQ(figures.values["received_bytes"], figures.values["sent_bytes"]);
  client.link.reset();
  run_until([&] { return server.reason == "closed by the peer"; });
}

TEST_P(LinkThreadsTest, OnlyABusyLoopIsPaced) {
  int rests = 0;
  env.pace([&] { return ++rests, 1h; });
  connect(1e6);
  run_for(300ms);
  EXPECT_EQ(rests, 0);
  const Handle sending = env.every(2ms, [&] {
    if (client.link->backlog_bytes() == 0) client.send(50'000);
  });
  run_until([&] { return rests > 10; });
}

TEST_P(LinkThreadsTest, APausedLinkReadsLittleAheadAndItsPeerBacksUp) {
  connect_and_move();
  server.link->set_paused(true);
  for (int i = 0; i < 1000; ++i) client.send(64'000);
  run_until([&] { return server.link->received_bytes() > 64'000; });
  run_for(200ms);
  EXPECT_EQ(server.heard, 1);
  EXPECT_LT(server.link->received_bytes(), 2U << 20);
  EXPECT_GT(client.link->backlog_bytes(), 0U);
  server.link->set_paused(false);
  run_until([&] { return server.heard == client.sent; });
}

TEST_P(LinkThreadsTest, ListMessagesKeepTheirPlaceAmongOthers) {
  connect_and_move();
  std::string sent;
  std::string heard;
  server.link->set_handlers({[&](wire::Message& message) {
                               heard += message.has_lists() ? message.lists() : "-";
                               std::this_thread::sleep_for(100us);
                             },
                             [&](std::string_view) { heard += "end"; }});
  Random random{3};
  for (int i = 0; i < 300; ++i) {
    wire::Message message = numbered(i);
    if (random.chance(0.7)) message.set_lists(std::to_string(i));
    sent += message.has_lists() ? message.lists() : "-";
    client.link->send(message);
  }
  client.link.reset();
  run_until([&] { return heard.ends_with("end"); });
  EXPECT_EQ(heard, sent + "end");
}

TEST_P(LinkThreadsTest, TheEndComesAfterTheLastMessage) {
  connect_and_move();
  for (int i = 0; i < 100; ++i) client.send(1000);
  client.link.reset();
  run_until([&] { return !server.reason.empty(); });
  EXPECT_EQ(server.heard, client.sent);
  EXPECT_EQ(server.reason, "closed by the peer");
  EXPECT_EQ(client.reason, "");
}

TEST_P(LinkThreadsTest, AnErrorFromAHandlerReachesThePeerAsARefusal) {
  connect_and_move();
  server.on_message = [] { throw Error("not today"); };
  for (int i = 0; i < 10; ++i) client.send(100'000);
  run_until([&] { return !client.reason.empty(); });
  EXPECT_EQ(client.reason, "refused: not today");
  EXPECT_EQ(server.reason, "not today");
  EXPECT_EQ(server.heard, 2);
}

TEST_P(LinkThreadsTest, TheLimitOnFramesMovesWithTheLink) {
  connect_and_move();
  client.send(wire::kMaxClientFrameBytes);
  run_until([&] { return !server.reason.empty(); });
  EXPECT_THAT(server.reason, HasSubstr("is over this connection's limit"));
}

TEST_P(LinkThreadsTest, ALinkMayBeDestroyedByItsOwnHandler) {
  connect_and_move();
  server.on_message = [&] { server.link.reset(); };
  for (int i = 0; i < 10; ++i) client.send();
  run_until([&] { return !client.reason.empty(); });
  EXPECT_EQ(server.heard, 2);
  EXPECT_EQ(server.reason, "");
}

TEST_P(LinkThreadsTest, APausedLinkWhosePeerHasGoneEndsWhenItWrites) {
  connect_and_move();
  server.link->set_paused(true);
  for (int i = 0; i < 100; ++i) client.send(64'000);
  client.link.reset();
  const Handle keepalive = env.every(10ms, [&] { server.send(); });
  run_until([&] { return !server.reason.empty(); });
  EXPECT_EQ(server.heard, 1);
}

}  // namespace
}  // namespace comove
