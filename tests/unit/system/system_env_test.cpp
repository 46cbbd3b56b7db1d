#include "system/system_env.hpp"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <mutex>
#include <thread>

#include "base/error.hpp"
#include "cluster/credentials.hpp"
#include "unit/system/held_port.hpp"

namespace {

std::mutex lookup_mutex;
std::atomic<int> lookups;

}  // namespace

/// Stands in front of the C library's, so that a test can count lookups and hold them up. Only
/// quick.test is always answered at once.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints,
                           addrinfo** found) {
  if (std::string_view{name} == "quick.test") {
    name = "127.0.0.1";
  } else {
    const std::scoped_lock lock{lookup_mutex};
    ++lookups;
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"))(name, service,
                                                                                     hints, found);
}

namespace comove {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;

wire::Message text(std::string content) {
  wire::Message message;
  message.mutable_status()->set_detail(std::move(content));
  return message;
}

class SystemEnvTest : public testing::Test {
 protected:
  explicit SystemEnvTest(const Credentials& credentials = {}) : env(credentials) {
    listener = env.listen(address, [this](auto link) {
      server = std::move(link);
      server->set_max_frame_bytes(server_limit);
      server->set_paused(starts_paused);
      server->set_handlers({[this](wire::Message& message) { on_message(message); },
                            [this](std::string_view reason) { server_end = reason; }});
    });
  }

  void dial() {
    client = env.connect(address);
    client->set_handlers({{}, [this](std::string_view reason) { client_end = reason; }});
  }

  void run_until(const std::function<bool()>& done) {
    const Instant give_up = env.now() + 30s;
    const Handle poll = env.every(1ms, [&] {
      if (done() || env.now() > give_up) env.stop();
    });
    env.run();
    ASSERT_TRUE(done());
  }

  SystemEnv env;
  const HeldPort held;
  const tcp::endpoint endpoint = held.endpoint();
  const Address address{"127.0.0.1", endpoint.port()};
  Handle listener;
  std::unique_ptr<Link> server;
  std::unique_ptr<Link> client;
  std::size_t server_limit = wire::kMaxFrameBytes;
  bool starts_paused = false;
  std::vector<std::string> heard;
  std::string server_end;
  std::string client_end;
  std::function<void(wire::Message&)> on_message = [this](wire::Message& message) {
    heard.push_back(message.status().detail());
  };
};

class EitherLink : public SystemEnvTest, public testing::WithParamInterface<bool> {
 protected:
  EitherLink() : SystemEnvTest(GetParam() ? create_credentials({"127.0.0.1"}, 1) : Credentials{}) {}
};

INSTANTIATE_TEST_SUITE_P(WithTls, EitherLink, testing::Bool());

class TlsLink : public SystemEnvTest {
 protected:
  TlsLink() : SystemEnvTest(create_credentials({"127.0.0.1"}, 1)) {}
};

TEST(SystemEnvLoop, RunsAgainAfterItRanOutOfWork) {
  SystemEnv env;
  int fired = 0;
  for (int run = 1; run <= 2; ++run) {
    const Handle timer = env.after(1ms, [&] {
      ++fired;
      env.stop();
    });
    env.run();
    EXPECT_EQ(fired, run);
  }
}

TEST_F(TlsLink, ACallerWithoutTlsIsDropped) {
  tcp::socket socket(env.io());
  socket.connect(endpoint);
  boost::asio::write(socket, boost::asio::buffer(*wire::encode(text("in the clear"))));
  run_until([&] { return !server_end.empty(); });
  EXPECT_TRUE(heard.empty());
}

TEST_F(TlsLink, NothingIsSentToANodeOfAnotherAuthority) {
  SystemEnv stranger(create_credentials({"127.0.0.1"}, 1));
  const std::unique_ptr<Link> link = stranger.connect(address);
  link->set_handlers({{}, [this](std::string_view reason) { client_end = reason; }});
  link->send(text("a token"));
  run_until([&] {
    stranger.io().poll();
    return !client_end.empty() && !server_end.empty();
  });
  EXPECT_THAT(client_end, HasSubstr("certificate verify failed"));
  EXPECT_TRUE(heard.empty());
}

TEST_P(EitherLink, FramesOfAnySizeArriveInOrderAfterTheSenderHasGone) {
  const std::vector<std::string> sent{"a", std::string(3'000'000, 'b'), "", std::string(4093, 'c')};
  dial();
  for (const auto& each : sent) client->send(text(each));
  client.reset();
  run_until([&] { return !server_end.empty(); });
  EXPECT_EQ(heard, sent);
  EXPECT_EQ(server_end, "closed by the peer");
}

TEST_P(EitherLink, AnErrorFromAHandlerReachesThePeerAsARefusal) {
  on_message = [](wire::Message&) { throw Error("not today"); };
  dial();
  for (int i = 0; i < 100; ++i) client->send(text(std::string(100'000, 'x')));
  run_until([&] { return !client_end.empty(); });
  EXPECT_EQ(client_end, "refused: not today");
  EXPECT_EQ(server_end, "not today");
}

TEST_P(EitherLink, AnOversizedFrameIsRefusedWithItsSize) {
  server_limit = 100;
  dial();
  client->send(text(std::string(1000, 'x')));
  run_until([&] { return !client_end.empty(); });
  EXPECT_THAT(client_end, HasSubstr("1006 bytes is over this connection's limit of 100"));
  EXPECT_TRUE(heard.empty());
}

TEST_F(SystemEnvTest, GarbageClosesTheLink) {
  tcp::socket socket(env.io());
  socket.connect(endpoint);
  boost::asio::write(socket, boost::asio::buffer("\x03\0\0\0\xff\xff\xff"));
  run_until([&] { return !server_end.empty(); });
  EXPECT_THAT(server_end, HasSubstr("not a comove message"));
}

TEST_P(EitherLink, APausedLinkBacksUpAndLosesNothing) {
  starts_paused = true;
  dial();
  for (int i = 0; i < 64; ++i) client->send(text(std::string(1 << 20, 'x')));
  const Instant later = env.now() + 50ms;
  run_until([&] { return server && env.now() > later; });
  EXPECT_TRUE(heard.empty());
  EXPECT_GT(client->backlog_bytes(), 0);
  server->set_paused(false);
  run_until([&] { return heard.size() == 64 && client->backlog_bytes() == 0; });
}

TEST_F(SystemEnvTest, ALinkThatIsPausedAfterAFailedWriteStillEnds) {
  // The write fails while a message is being handled, and the pause comes with the next one.
  on_message = [&](wire::Message&) {
    heard.emplace_back();
    if (heard.size() == 1) server->send(text("too late"));
    if (heard.size() == 3) server->set_paused(true);
  };
  tcp::socket socket(env.io());
  socket.connect(endpoint);
  for (int i = 0; i < 3; ++i) {
    boost::asio::write(socket, boost::asio::buffer(*wire::encode(text(std::string(3000, 'x')))));
  }
  socket.set_option(tcp::socket::linger(true, 0));
  socket.close();
  run_until([&] { return !server_end.empty(); });
  EXPECT_EQ(heard.size(), 3U);
}

TEST_F(SystemEnvTest, AClientsRunOfFramesLetsATimerInAndLosesNothing) {
  std::size_t heard_by_timer = 0;
  Handle timer;
  on_message = [&](wire::Message&) {
    server->expect_client();
    heard.emplace_back();
    if (!timer) timer = env.after(0s, [&] { heard_by_timer = heard.size(); });
    std::this_thread::sleep_for(2ms);
  };
  std::string frames;
  for (int i = 0; i < 50; ++i) frames += *wire::encode(text("x"));
  tcp::socket socket(env.io());
  socket.connect(endpoint);
  boost::asio::write(socket, boost::asio::buffer(frames));
  socket.close();
  run_until([&] { return !server_end.empty() && heard_by_timer > 0; });
  EXPECT_EQ(heard.size(), 50U);
  EXPECT_LT(heard_by_timer, 5U);
}

TEST_F(SystemEnvTest, AClientsFrameIsCheckedBeforeItIsParsed) {
  on_message = [&](wire::Message&) { server->expect_client(); };
  dial();
  client->send(text("hello"));
  client->send(text(std::string(10'000, 'x')));
  run_until([&] { return !client_end.empty(); });
  EXPECT_THAT(client_end, HasSubstr("is not a Batch"));
}

TEST_F(SystemEnvTest, TheNamesOfAbandonedLinksAreNotLookedUp) {
  std::unique_lock name_server_is_down{lookup_mutex};
  lookups = 0;
  const Address named{"localhost", address.port};
  for (int i = 0; i < 20; ++i) client = env.connect(named);
  client.reset();
  const Instant past_linger = env.now() + 1500ms;
  run_until([&] { return env.now() > past_linger; });
  client = env.connect(named);
  name_server_is_down.unlock();
  run_until([&] { return server != nullptr; });
  EXPECT_NE(server, nullptr);
  EXPECT_GE(lookups, 1);
  EXPECT_LE(lookups, 2);
}

TEST_F(SystemEnvTest, ANumberIsDialledWhileTheNameServerIsSilent) {
  const std::unique_lock name_server_is_down{lookup_mutex};
  const auto waiting = env.connect({"localhost", 1});
  dial();
  run_until([&] { return server != nullptr; });
  EXPECT_NE(server, nullptr);
}

TEST_F(SystemEnvTest, ANameIsDialledWhileTheLookupOfAnotherHangs) {
  const std::unique_lock name_server_is_down{lookup_mutex};
  const auto waiting = env.connect({"localhost", 1});
  client = env.connect({"quick.test", address.port});
  run_until([&] { return server != nullptr; });
  EXPECT_NE(server, nullptr);
}

TEST_F(SystemEnvTest, EntropyNeedsNoFile) {
  rlimit usual{};
  ::getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &none);
  EXPECT_NE(env.entropy(), env.entropy());
  ::setrlimit(RLIMIT_NOFILE, &usual);
}

TEST_P(EitherLink, ALinkMayBeDestroyedByItsOwnHandler) {
  on_message = [&](wire::Message& message) {
    server.reset();
    heard.push_back(message.status().detail());
  };
  dial();
  client->send(text("first"));
  client->send(text("second"));
  run_until([&] { return !client_end.empty(); });
  EXPECT_EQ(heard, std::vector<std::string>{"first"});
  EXPECT_EQ(server_end, "");
}

TEST_F(SystemEnvTest, ABusyPortAndAClosedPortAreNamed) {
  EXPECT_THAT([&] { (void)env.listen(address, {}); },
              testing::ThrowsMessage<Error>(HasSubstr(to_string(address))));
  listener.reset();
  dial();
  run_until([&] { return !client_end.empty(); });
  EXPECT_EQ(client_end, "Connection refused");
}

TEST_F(SystemEnvTest, ATimerDroppedAfterItIsDueStaysSilent) {
  int fired = 0;
  Handle second;
  const Handle first = env.after(0ms, [&] {
    second.reset();
    ++fired;
  });
  second = env.after(0ms, [&] { fired += 10; });
  run_until([&] { return fired > 0; });
  EXPECT_EQ(fired, 1);
}

TEST_F(SystemEnvTest, LaneJobsRunInOrderOffTheLoopAndFinishOnIt) {
  const auto loop = std::this_thread::get_id();
  std::vector<int> worked;
  std::vector<int> finished;
  const auto lane = env.make_lane("test");
  for (int i = 0; i < 3; ++i) {
    lane->post([&, i] { worked.push_back(std::this_thread::get_id() != loop ? i : -1); },
               [&, i] { finished.push_back(std::this_thread::get_id() == loop ? i : -1); });
  }
  run_until([&] { return finished.size() == 3; });
  EXPECT_THAT(worked, testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(finished, testing::ElementsAre(0, 1, 2));
}

TEST(FolderDisk, RemovesALargeFileWithoutHarmingALinkedCopy) {
  const auto root = std::filesystem::path(testing::TempDir()) / fmt::format("link-{}", ::getpid());
  {
    SystemEnv env({}, root / "node");
    const std::string content(5 << 20, 'x');
    for (const char* name : {"alone", "linked"}) env.disk().create(name)->write(0, content);
    std::filesystem::create_hard_link(root / "node" / "linked", root / "backup");
    for (const char* name : {"alone", "linked"}) env.disk().remove(name);
    EXPECT_THAT(env.disk().list(), testing::IsEmpty());
    EXPECT_EQ(std::filesystem::file_size(root / "backup"), content.size());
  }
  std::filesystem::remove_all(root);
}

TEST(FolderDisk, KeepsFilesAndKeepsOthersOut) {
  const auto root = std::filesystem::path(testing::TempDir()) / fmt::format("disk-{}", ::getpid());
  {
    SystemEnv env({}, root / "node");
    Disk& disk = env.disk();
    disk.create("new")->write(2, "hello");
    disk.rename("new", "kept");
    EXPECT_EQ(disk.list(), std::vector<std::string>{"kept"});
    EXPECT_EQ(disk.open("kept")->read(3, 1'000'000'000'000), "ello");
    EXPECT_EQ(disk.open("kept")->read(99, 1), "");
    EXPECT_THROW(disk.open("new"), Error);
    EXPECT_THAT([&] { SystemEnv({}, root / "node"); },
                testing::ThrowsMessage<Error>(HasSubstr("in use by another process")));
  }
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace comove
