#include <utility>

#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <list>

#include "history/history.hpp"
#include "unit/http/site.hpp"

namespace comove::http {
namespace {

/// Whether the server has hung up. What it sent first is discarded.
bool has_ended(Transport::Socket& socket) {
  std::array<char, 4096> bytes{};
  boost::system::error_code error;
  socket.non_blocking(true);
  while (!error) socket.read_some(boost::asio::buffer(bytes), error);
  return error != boost::asio::error::would_block;
}

Transport ask(Site& site, std::string_view target, std::string_view rest = "\r\n") {
  return site.meanwhile([&] {
    Transport transport = site.connect();
    const auto text = fmt::format("GET {} HTTP/1.1\r\nHost: 127.0.0.1\r\n{}", target, rest);
    transport.tls() != nullptr ? boost::asio::write(*transport.tls(), boost::asio::buffer(text))
                               : boost::asio::write(transport.socket(), boost::asio::buffer(text));
    return transport;
  });
}

/// With and without TLS.
class LimitsTest : public testing::TestWithParam<bool> {};

TEST_P(LimitsTest, AConnectionBeyondTheCapIsClosedUntilAnotherLeaves) {
  Site site{GetParam(), {.connections = 3}};
  std::list<Transport::Socket> sockets;
  for (int opened = 0; opened < 4; ++opened) sockets.push_back(site.dial());
  site.run_until([&] { return has_ended(sockets.back()); });
  EXPECT_EQ(std::ranges::count_if(sockets, has_ended), 1);

  sockets.front().shutdown(Transport::Socket::shutdown_send);
  site.run_until([&] { return has_ended(sockets.front()); });
  EXPECT_EQ(site.get("/").result(), Status::ok);
}

TEST_P(LimitsTest, SilentHalfSpokenAndIdleConnectionsAreClosedButAStreamIsNot) {
  Site site{GetParam(), {.patience = 1s}};
  const std::string token = "Authorization: Bearer " + site.cluster.credentials.view_token + "\r\n";
  Transport stream = ask(site, "/v1/stream", token + kUpgrade + "\r\n");
  Transport::Socket silent = site.dial();
  Transport half_spoken = ask(site, "/", "");
  Transport idle = ask(site, "/");
  site.run_until([&] {
    return has_ended(silent) && has_ended(half_spoken.socket()) && has_ended(idle.socket());
  });
  EXPECT_FALSE(has_ended(stream.socket()));
}

TEST_P(LimitsTest, StoppingClosesConnectionsThatHaveNotSpoken) {
  Site site{GetParam()};
  Transport::Socket silent = site.dial();
  EXPECT_EQ(site.get("/").result(), Status::ok);
  site.stop(0);
  site.run_until([&] { return has_ended(silent); });
}

INSTANTIATE_TEST_SUITE_P(, LimitsTest, testing::Bool());

TEST(Limits, AScreenThatSendsACloseFrameAndKeepsItsSocketLosesItsPlace) {
  Site site{false, {.connections = 1}};
  Transport lingering = ask(site, "/v1/stream", kUpgrade + "\r\n");
  site.run_until([&] { return lingering.socket().available() > 0; });
  const std::array<std::uint8_t, 6> masked_close{0x88, 0x80};
  boost::asio::write(lingering.socket(), boost::asio::buffer(masked_close));
  site.run_until([&] { return has_ended(lingering.socket()); });

  const Instant give_up = site.env.now() + 20s;
  const auto is_served = [&] {
    try {
      return site.get("/").result() == Status::ok;
    } catch (const boost::system::system_error&) {
      return false;
    }
  };
  while (!is_served()) ASSERT_LT(site.env.now(), give_up);
}

TEST(Limits, TimeSpentIdleDoesNotCountAgainstAnAnswer) {
  Site site{false, {.patience = 6s}};
  site.publish(to_version(1000));
  const auto run_for = [&](Duration time) {
    site.run_until([&, end = site.env.now() + time] { return site.env.now() >= end; });
  };
  Transport idle = site.connect();
  run_for(3500ms);
  site.log.mute = true;
  const std::string request = "GET /v1/results/1000 HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n";
  boost::asio::write(idle.socket(), boost::asio::buffer(request));
  run_for(3s);
  site.log.mute = false;
  site.run_until([&] { return idle.socket().available() > 0; });
}

TEST(Limits, AScreenThatTakesAllItIsSentIsNoSlowReader) {
  Site site{false};
  site.publish(to_version(1000));
  Transport stream = ask(site, "/v1/stream?after=999", kUpgrade + "\r\n");
  std::string received;
  const auto read_until = [&](std::string_view text) {
    site.run_until([&] {
      std::string more(stream.socket().available(), ' ');
      boost::asio::read(stream.socket(), boost::asio::buffer(more));
      return (received += more).find(text) != std::string::npos;
    });
  };
  read_until(R"("version":1000)");
  for (int version = 1001; version <= 1040; ++version) site.log.decide(to_version(version));
  read_until(R"("version":1040)");
  EXPECT_EQ(received.find("skipped"), std::string::npos) << received;
}

TEST(Limits, LongAnswersAreRefusedWhileTooMuchIsUnread) {
  Site site{false, {.unread_bytes = 1 << 20}};
  for (int version = 1000; version < 1060; ++version) site.publish(to_version(version), 5000);
  // About 20 MB, which is more than the kernel holds.
  Transport hoarder = ask(site, "/v1/results?from=1000&format=csv");
  site.run_until([&] { return hoarder.socket().available() > 0; });
  const auto long_answer = [&] { return site.get("/v1/results/1000?format=csv").result(); };
  EXPECT_EQ(long_answer(), Status::service_unavailable);
  EXPECT_EQ(site.get("/v1/cluster").result(), Status::ok);

  hoarder.close();
  const Instant give_up = site.env.now() + site.limits.patience / 2;
  while (long_answer() != Status::ok) ASSERT_LT(site.env.now(), give_up);
  // An answer that has been read holds nothing.
  for (int again = 0; again < 10; ++again) EXPECT_EQ(long_answer(), Status::ok);
}

TEST(Limits, HistoryQueriesBeyondTheCapsAreRefusedAndLiveOnesAreNot) {
  Site site{false};
  site.publish(to_version(900));
  site.publish(to_version(1000));
  site.log.mute = true;
  std::list<Transport> waiting;
  const auto is_answered = [](Transport& one) { return one.socket().available() > 0; };
  const auto fill_up_to = [&](std::size_t most, std::string_view target) {
    // Several threads read requests, in any order. Only a refusal shows that the rest have places.
    while (waiting.size() <= most) waiting.push_back(ask(site, target));
    site.run_until([&] { return std::ranges::any_of(waiting, is_answered); });
    EXPECT_EQ(site.get("/v1/cluster").result(), Status::ok);
    EXPECT_EQ(waiting.remove_if(is_answered), 1);
    const Response refused = site.get(target);
    EXPECT_EQ(refused.result(), Status::service_unavailable);
    EXPECT_EQ(refused[Field::retry_after], "1");
    EXPECT_NE(refused.body().find("too many"), std::string::npos) << refused.body();
  };
  fill_up_to(history::History::kMaxHeavyQueries, "/v1/results");
  EXPECT_EQ(site.get("/v1/sizes?from=1000").result(), Status::ok);
  fill_up_to(history::History::kMaxQueries, "/v1/results/900");
  Transport live = ask(site, "/v1/results/1000");
  EXPECT_EQ(site.get("/v1/sizes?from=1000").result(), Status::ok);
  EXPECT_EQ(live.socket().available(), 0);  // It has a place, and waits for the log.

  site.log.mute = false;
  site.run_until([&] { return std::ranges::all_of(waiting, is_answered); });
  EXPECT_EQ(site.get("/v1/results").result(), Status::ok);
}

TEST(Limits, AQueryEndsWhenItsLastCallerLeaves) {
  Site site{false};
  site.publish(to_version(1000));
  site.log.mute = true;
  const auto questions_in = [&](Duration time) {
    const int before = site.log.queries;
    site.run_until([&, end = site.env.now() + time] { return site.env.now() >= end; });
    return site.log.queries - before;
  };
  Transport staying = ask(site, "/v1/sizes?from=1&to=900");
  for (const char* target : {"/v1/sizes?from=1&to=900", "/v1/events?from=1&to=900",
                             "/v1/results/900", "/v1/results/900/groups/1", "/v1/results"}) {
    ask(site, target).close();
  }
  questions_in(1s);
  site.log.asked.clear();
  // An unanswered query is repeated a few times a second, for five seconds.
  EXPECT_GT(questions_in(1s), 0);
  EXPECT_EQ(site.log.asked.size(), 1);
  site.log.mute = false;
  site.run_until([&] { return staying.socket().available() > 0; });
  std::string head(12, ' ');
  boost::asio::read(staying.socket(), boost::asio::buffer(head));
  EXPECT_EQ(head, "HTTP/1.1 200");
}

TEST(Limits, TheJobWithTheLeastWorkLeftGoesNext) {
  SystemEnv env;
  history::Turnstile turnstile{env, 1};
  std::map<int, Handle> jobs;
  std::vector<int> order;
  for (const int work : {3000, 10, 2000}) {
    jobs[work] = turnstile.enter(work, [&, work] {
      order.push_back(work);
      jobs.erase(work);
      if (jobs.empty()) env.stop();
    });
  }
  env.run();
  EXPECT_EQ(order, (std::vector{10, 2000, 3000}));
}

TEST(Limits, LongRangesAreReadAFewAtATime) {
  Site site{false};
  site.publish(to_version(1000));
  site.log.mute = true;
  site.log.asked.clear();
  std::vector<Transport> askers;
  for (int number = 0; number < 16; ++number) {
    const std::string request =
        fmt::format("GET /v1/{}?from={}&to=1000 HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n",
                    number % 2 == 0 ? "results" : "sizes", 900 + number);
    boost::asio::write(askers.emplace_back(site.connect()).socket(), boost::asio::buffer(request));
  }
  // An unanswered query is repeated after a while, by when all requests have long been read.
  const int before = site.log.queries;
  site.run_until([&] { return site.log.queries >= before + 6; });
  EXPECT_LE(site.log.asked.size(), history::History::kMaxBulkReads);
  site.log.mute = false;
  for (Transport& asker : askers) {
    EXPECT_EQ(site.meanwhile([&] {
      Response response;
      boost::beast::flat_buffer buffer;
      boost::beast::http::read(asker.socket(), buffer, response);
      return response.result_int();
    }),
              200);
  }
}

}  // namespace
}  // namespace comove::http
