#include <gmock/gmock.h>

#include <boost/beast/websocket.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <boost/json.hpp>
#include <thread>

#include "crowd/crowd.hpp"
#include "http/frame.hpp"
#include "http/greeters.hpp"
#include "screen/client.hpp"
#include "screen/text.hpp"
#include "unit/http/site.hpp"

namespace comove::http {
namespace {

using screen::Message;

/// The parameters: whether there are credentials, and how many publishers a client listens to.
class StreamTest : public testing::TestWithParam<std::tuple<bool, std::size_t>> {
 protected:
  Site site{std::get<0>(GetParam())};
  std::size_t links = std::get<1>(GetParam());
};

TEST_P(StreamTest, AClientGetsEveryVersionWhileThePublishersRestartInTurn) {
  std::vector<std::int64_t> versions;
  const auto note = [&](const Message& message) {
    ASSERT_NE(message.type, Message::Type::kSkipped);
    if (message.type == Message::Type::kResult) versions.push_back(count(message.to));
  };
  const screen::Client client{site.env,
                              site.cluster,
                              {.after = to_version(999),
                               .publishers = screen::publisher_addresses(site.cluster),
                               .links = links},
                              {.on_message = note}};
  for (int version = 1000; version < 1004; ++version) {
    site.stop(version % 2);
    site.publish(to_version(version), 5000);
    site.run_until([&] { return !versions.empty() && versions.back() == version; });
    site.start(version % 2);
  }
  EXPECT_THAT(versions, testing::ElementsAre(1000, 1001, 1002, 1003));
}

TEST_P(StreamTest, ACrowdReceivesEveryWindow) {
  Version decided = site.now();
  site.log.decide(decided);
  // A screen starts at the newest result, so one that connected late would be owed no earlier one.
  bool have_joined = false;
  const Handle feed = site.env.every(10ms, [&] {
    have_joined = have_joined || site.screens() >= 50 * links;
    if (have_joined && site.now() > decided) site.log.decide(decided += 1s);
  });
  const crowd::Options options{
      .screens = 50, .links = links, .threads = 2, .warm_up = 1s, .duration = 1s};
  const auto outcome = site.meanwhile([&] { return crowd::run(site.cluster, options); });
  const auto report = boost::json::parse(outcome.tally.to_json(options.screens, 0s));
  EXPECT_EQ(report.at("results"), 50);
  EXPECT_EQ(report.at("disagreements"), 0);
}

INSTANTIATE_TEST_SUITE_P(, StreamTest, testing::Values(std::tuple{false, 1}, std::tuple{true, 2}));

TEST(Stream, TheTimeThatAClientSpendsOnASkipCountsTowardsTheResultBehindIt) {
  Site site{false};
  site.publish(to_version(1002));
  const std::string result = site.publisher().outlook().latest("default").json;
  boost::asio::io_context io;
  boost::asio::ip::tcp::acceptor acceptor{io, {boost::asio::ip::address_v4::loopback(), 0}};
  std::optional<Message> shown;
  Duration turn{};
  const auto note = [&](const Message& message) {
    if (message.type == Message::Type::kResult) shown = message;
    if (message.type != Message::Type::kSkipped) return;
    std::this_thread::sleep_for(turn = 1s);
  };
  const screen::Client client{
      site.env,
      site.cluster,
      {.after = to_version(1000), .publishers = {{"127.0.0.1", acceptor.local_endpoint().port()}}},
      {.on_message = note}};
  // This publisher announces no skip, so the client does.
  boost::beast::websocket::stream<Transport::Socket> publisher{io};
  site.meanwhile([&] {
    acceptor.accept(publisher.next_layer());
    publisher.accept();
    publisher.write(boost::asio::buffer(result));
  });
  site.run_until([&] { return shown.has_value(); });
  EXPECT_EQ(turn, 1s);
  EXPECT_GE(shown.value().age, screen::decode(result).age + turn);
}

TEST(Stream, AScreenThatStopsReadingIsToldWhatItMissedAndHoldsUpNobody) {
  Site site{false};
  Transport transport = site.connect();
  transport.socket().set_option(boost::asio::socket_base::receive_buffer_size{64 << 10});
  boost::beast::websocket::stream<Transport::Socket&> stalled{transport.socket()};
  site.meanwhile([&] { stalled.handshake("127.0.0.1", "/v1/stream?after=999"); });
  for (int version = 1000; version <= 1050; ++version) site.publish(to_version(version), 5000);

  const std::string reasons = site.meanwhile([&] {
    std::string seen;
    for (Version covered = to_version(999); covered < to_version(1050);) {
      boost::beast::flat_buffer buffer;
      stalled.read(buffer);
      const Message message =
          screen::decode({static_cast<const char*>(buffer.data().data()), buffer.size()});
      if (message.type == Message::Type::kResult || message.type == Message::Type::kSkipped) {
        EXPECT_EQ(message.from, covered + 1s);
        covered = message.to;
        seen += message.reason;
      }
    }
    return seen;
  });
  EXPECT_EQ(reasons, "slow reader");
}

TEST(Stream, PongsDoNotBreakIntoLongResultsThatASlowScreenTakesInPieces) {
  Site site{true};
  Transport transport = site.connect();
  transport.socket().set_option(boost::asio::socket_base::receive_buffer_size{64 << 10});
  namespace websocket = boost::beast::websocket;
  websocket::stream<Transport::Tls&> slow{*transport.tls()};
  slow.set_option(websocket::stream_base::decorator([&](websocket::request_type& request) {
    request.set(Field::authorization, "Bearer " + site.cluster.credentials.view_token);
  }));
  int pongs = 0;
  slow.control_callback([&](websocket::frame_type, std::string_view) { ++pongs; });
  site.meanwhile([&] { slow.handshake("127.0.0.1", "/v1/stream?after=999"); });
  // The lengths need frame headers of both long kinds.
  const std::array members{100'000, 7000, 100'000, 9000};
  for (std::size_t index = 0; index < members.size(); ++index) {
    site.publish(to_version(1000) + index * 1s, members[index]);
    slow.ping({});
  }

  std::vector<std::size_t> sizes;
  site.meanwhile([&] {
    while (sizes.size() < members.size() || pongs < std::ssize(members)) {
      std::string text;
      auto buffer = boost::asio::dynamic_buffer(text);
      slow.read(buffer);
      const boost::json::value message = boost::json::parse(text);
      if (message.at("type") != "result") continue;
      sizes.push_back(message.at("groups").at(0).at("members").as_array().size());
    }
  });
  EXPECT_THAT(sizes, testing::ElementsAreArray(members));
}

/// Reads long results as a screen that makes this offer. Returns whether they were to be
/// compressed.
bool reads_long_results(const boost::beast::websocket::permessage_deflate& offer) {
  constexpr std::size_t kMembers = 7000;
  Site site{false};
  Transport transport = site.connect();
  boost::beast::websocket::stream<Transport::Socket&> screen{transport.socket()};
  screen.set_option(offer);
  boost::beast::websocket::response_type answer;
  site.meanwhile([&] { screen.handshake(answer, "127.0.0.1", "/v1/stream?after=999"); });
  for (int version = 1000; version < 1003; ++version) site.publish(to_version(version), kMembers);
  site.meanwhile([&] {
    screen.write(boost::asio::buffer(std::string(100, '?')));
    for (int results = 0, answers = 0; results < 3 || answers == 0;) {
      std::string text;
      auto buffer = boost::asio::dynamic_buffer(text);
      screen.read(buffer);
      const boost::json::object message = boost::json::parse(text).as_object();
      answers += static_cast<int>(message.contains("time_ms"));
      if (message.at("type") != "result") continue;
      EXPECT_EQ(message.at("version"), 1000 + results++);
      EXPECT_EQ(message.at("groups").at(0).at("members").as_array().size(), kMembers);
    }
  });
  return agrees_to_deflate(answer);
}

TEST(Stream, LongResultsAreCompressedForAScreenThatOffersTheLargestWindow) {
  boost::beast::websocket::permessage_deflate offer;
  EXPECT_FALSE(reads_long_results(offer));
  offer.client_enable = true;
  EXPECT_TRUE(reads_long_results(offer));
  offer.server_max_window_bits = 10;
  EXPECT_FALSE(reads_long_results(offer));
}

TEST(Frame, AnAgreementNamesTheWindowThatWasOffered) {
  constexpr auto kField = boost::beast::http::field::sec_websocket_extensions;
  const auto agreement = [](std::string_view offers) {
    boost::beast::websocket::response_type answer;
    answer.set(kField, "permessage-deflate");
    name_agreed_window(answer, offers);
    return std::string{answer[kField]};
  };
  EXPECT_EQ(agreement("x-other, permessage-deflate; server_max_window_bits=15"),
            "permessage-deflate; server_max_window_bits=15");
  EXPECT_EQ(agreement("permessage-deflate; client_max_window_bits"), "permessage-deflate");
}

TEST(Frame, ALongBodyIsCompressedOnceAndAShortOneNever) {
  const auto body = std::make_shared<const std::string>(50'000, 'x');
  EXPECT_EQ(frame_of({"a", body}, false).back, body);
  EXPECT_LT(frame_of({"a", body}, true).back->size(), 5000);
  EXPECT_EQ(frame_of({"a", body}, true).back, frame_of({"b", body}, true).back);
  const auto brief = std::make_shared<const std::string>(30'000, 'x');
  EXPECT_EQ(frame_of({"a", brief}, true).back, brief);
}

TEST(Stream, TheLongestProbeIsAnsweredWhenItComesInFragmentsAroundAPing) {
  Site site{false};
  Transport transport = site.connect();
  boost::beast::websocket::stream<Transport::Socket&> screen{transport.socket()};
  EXPECT_NO_THROW(site.meanwhile([&] {
    screen.handshake("127.0.0.1", "/v1/stream");
    screen.write_some(false, boost::asio::buffer(std::string(128, '?')));
    screen.ping({});
    screen.write_some(true, boost::asio::const_buffer{});
    for (std::string text; text.find("time_ms") == std::string::npos;) {
      auto buffer = boost::asio::dynamic_buffer(text);
      screen.read(buffer);
    }
  }));
}

TEST(Stream, DisputedGroupsAndALackOfHelpAreToldAndCounted) {
  Site site{false};
  site.stop(1);
  std::string table;
  const screen::Client client{
      site.env,
      site.cluster,
      {.publishers = screen::publisher_addresses(site.cluster), .links = 1, .groups_first = true},
      {.on_message = [&](const Message& message) { table += screen::to_text(message); }}};
  wire::Result extras;
  extras.set_graph_pending(true);
  extras.set_unaided(true);
  Version decided;
  const Handle feed = site.env.every(10ms, [&] {
    if (site.now() > decided) site.log.decide(decided = site.now(), "default", 3, extras);
  });
  site.run_until([&] {
    return table.find("NO HELP") != std::string::npos && site.figures.values["unaided"] == 1;
  });
  site.log.settle(decided, false, {1});
  site.run_until([&] { return table.find("7 edges  DISPUTED GROUPS: [1]") != std::string::npos; });
  EXPECT_EQ(site.figures.values["disputed_groups"], 1);
}

TEST(Stream, AClientWhoseOwnThreadWasBusyKeepsItsDial) {
  Site site{true};
  int closes = 0;
  bool is_up = false;
  const screen::Client client{site.env,
                              site.cluster,
                              {.publishers = screen::publisher_addresses(site.cluster), .links = 1},
                              {.on_message = [](const Message&) {},
                               .on_close = [&](auto&&...) { ++closes; },
                               .on_link = [&](std::size_t, bool up) { is_up = up; }}};
  std::this_thread::sleep_for(screen::Merger::kMaxSilence + 100ms);
  site.run_until([&] { return is_up; });
  EXPECT_EQ(closes, 0);
}

TEST(Stream, AClientWithOneLinkWatchesTwoPublishersThroughTheNightAndLeavesNeither) {
  Site site{false};
  int closes = 0;
  bool has_result = false;
  const screen::Client client{
      site.env,
      site.cluster,
      {.publishers = screen::publisher_addresses(site.cluster), .links = 1},
      {.on_message = [&](const Message& shown) { has_result |= !shown.groups.empty(); },
       .on_close = [&](const auto&, std::string_view why,
                       bool) { closes += why == "it is stale"; }}};
  site.run_until([&] { return site.screens() == 2; });
  const Instant morning = site.env.now() + screen::Merger::kStalePatience + 1s;
  site.run_until([&] { return site.env.now() > morning; });
  EXPECT_EQ(closes, 0);
  site.publish(site.now());
  site.run_until([&] { return has_result && site.screens() == 1; });
}

TEST(Greeters, ACallerThatWasToldToWaitGetsASoundHandshake) {
  using boost::asio::ip::tcp;
  SystemEnv env{create_credentials({"127.0.0.1"}, 1)};
  tcp::acceptor acceptor{env.io(), {boost::asio::ip::address_v4::loopback(), 0}};
  screen::Transport dialer{tcp::socket{env.io()}, env.client_tls()};
  dialer.socket().connect(acceptor.local_endpoint());
  std::atomic<std::size_t> count = 0;
  const auto caller = std::make_shared<Caller>(acceptor.accept(), tcp::v4(), count);
  caller->reassure();

  std::optional<boost::system::error_code> outcome;
  dialer.call("127.0.0.1");
  dialer.async_handshake([&](boost::system::error_code error) { outcome = error; });
  while (!dialer.is_queued()) env.io().run_one();
  Greeters greeters{1, *env.server_tls(), 30s};
  greeters.greet(caller, [](const auto&) {});
  while (!outcome) env.io().run_one();
  EXPECT_FALSE(*outcome) << outcome->message();
  EXPECT_FALSE(dialer.is_queued());
}

TEST(Stream, AScreenWithOneLinkTriesASecondWhenAResultIsOverdueAndKeepsTheQuicker) {
  Site cut_off{false};
  Site sound{false};
  const Version first = sound.now();
  cut_off.publish(first);
  sound.publish(first);
  std::vector<Version> versions;
  const screen::Client client{
      sound.env,
      sound.cluster,
      {.publishers = {{"127.0.0.1", cut_off.port()}, {"127.0.0.1", sound.port()}}, .links = 1},
      {.on_message = [&](const Message& message) {
        if (message.type == Message::Type::kResult) versions.push_back(message.to);
      }}};
  sound.run_until([&] { return sound.screens() == 1; });
  sound.publish(first + 1s);
  sound.run_until([&] { return versions.size() == 2 && cut_off.screens() == 0; });
  EXPECT_THAT(versions, testing::ElementsAre(first, first + 1s));
}

TEST(Stream, AClientLearnsThatItsTokenIsWrong) {
  Site site{true};
  Cluster stranger = site.cluster;
  stranger.credentials.view_token = "wrong";
  std::string refusal;
  const screen::Client client{site.env,
                              stranger,
                              {.publishers = screen::publisher_addresses(stranger)},
                              {.on_message = [](const Message&) {},
                               .on_close =
                                   [&](const Address&, std::string_view reason, bool refused) {
                                     if (refused) refusal = reason;
                                   }}};
  site.run_until([&] { return !refusal.empty(); });
  EXPECT_THAT(refusal, testing::HasSubstr("view token"));
}

}  // namespace
}  // namespace comove::http
