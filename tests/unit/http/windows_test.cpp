// Questions about windows share what is read from the log.
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "history/tapes.hpp"
#include "unit/http/site.hpp"

namespace comove::http {
namespace {

constexpr int kWindow = 300;
/// What one rebuild reads: the step that says how far to go back, the window and the run-up.
constexpr int kRebuild = 1 + kWindow + history::Tapes::kStretchSteps;

class WindowsTest : public testing::Test {
 protected:
  WindowsTest() {
    site.log.set_views({"default", "other"});
    for (int version = 1000; version <= 2000; ++version) {
      wire::Step& step = site.log.seal(version);
      for (int index = 0; index < 3; ++index) {
        step.add_returns(version * (index + 7) % 101);
        step.add_new_symbols(fmt::format("S{}", index));
      }
      site.log.decide(to_version(version), "other");
      version < 2000 ? site.log.decide(to_version(version)) : site.publish(to_version(version));
    }
    site.log.steps_sent = 0;
  }

  /// Sends them all before the publisher can read any, and gives the bodies of the answers.
  std::vector<std::string> ask_at_once(const std::vector<std::string>& targets) {
    std::vector<Transport::Socket> sockets;
    for (const std::string& target : targets) {
      const std::string request = fmt::format("GET {} HTTP/1.1\r\nHost: localhost\r\n\r\n", target);
      boost::asio::write(sockets.emplace_back(site.dial()), boost::asio::buffer(request));
    }
    return site.meanwhile([&] {
      std::vector<std::string> bodies;
      for (auto& socket : sockets) {
        boost::beast::flat_buffer buffer;
        Response response;
        boost::beast::http::read(socket, buffer, response);
        EXPECT_EQ(response.result(), Status::ok) << response.body();
        bodies.push_back(response.body());
      }
      return bodies;
    });
  }

  static std::string detail(int version, std::string_view view = "default") {
    return fmt::format("/v1/results/{}/groups/1?view={}", version, view);
  }

  Site site{false};
};

TEST_F(WindowsTest, TwoHundredScreensAskingAtOnceAreAllAnsweredFromOneReading) {
  std::vector<std::string> targets;
  for (int screen = 0; screen < 50; ++screen) {
    targets.push_back(detail(2000, screen % 2 == 0 ? "default" : "other"));
    targets.push_back(detail(2000 - screen % 8));
    targets.push_back(fmt::format("/v1/related?symbol=S{}", screen % 3));
    targets.emplace_back("/v1/results/2000/followers");
  }
  ask_at_once(targets);
  EXPECT_LT(site.log.steps_sent, 2 * kRebuild);
}

TEST_F(WindowsTest, MoreScreensThanThereMayBeQueriesShareOneAnswer) {
  for (const char* target : {"/v1/symbols", "/v1/events?from=1100", "/v1/sizes?from=1100"}) {
    site.log.queries = 0;
    const auto bodies = ask_at_once(std::vector<std::string>(200, target));
    EXPECT_THAT(bodies, testing::Each(bodies.front()));
    EXPECT_LT(site.log.queries, 20) << target;
  }
}

TEST_F(WindowsTest, SteppingBackGivesWhatARebuildWouldAndReadsLess) {
  ask_at_once({detail(2000)});
  EXPECT_EQ(std::exchange(site.log.steps_sent, 0), kRebuild);
  const auto bodies = ask_at_once({detail(1999), detail(1970)});
  EXPECT_LE(site.log.steps_sent, 2 * history::Tapes::kStretchSteps);
  EXPECT_EQ(bodies[0], site.get(detail(1999), {}, 1).body());
  site.stop(1);
  site.start(1);
  site.run_until([&] { return site.has_heard(1); });
  EXPECT_EQ(bodies[1], site.get(detail(1970), {}, 1).body());
}

TEST_F(WindowsTest, BrowsingThePastDoesNotCostTheLiveWindow) {
  ask_at_once({detail(1999)});
  for (int version = 1900; version > 1000; version -= 70) ask_at_once({detail(version)});
  site.log.steps_sent = 0;
  ask_at_once({detail(2000)});
  EXPECT_EQ(site.log.steps_sent, 1);
}

TEST_F(WindowsTest, AKeptTapeIsNotContinuedAcrossDeletedSteps) {
  ask_at_once({detail(1500)});
  site.log.delete_before(1510);
  const Response response = site.get(detail(1520));
  EXPECT_EQ(boost::json::parse(response.body()).at("cause"), "deleted");
}

}  // namespace
}  // namespace comove::http
