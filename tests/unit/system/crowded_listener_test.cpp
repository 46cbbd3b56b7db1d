#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <deque>

#include "cluster/credentials.hpp"
#include "system/system_env.hpp"
#include "system/tcp_link.hpp"
#include "system/tls_codec.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::ElementsAre;

/// Does its work when it is told to.
struct ManualLane : Lane {
  void post(std::function<void()> work, std::function<void()> done) override {
    jobs.emplace_back([work = std::move(work), done = std::move(done)] {
      work();
      done();
    });
  }

  std::deque<std::function<void()>> jobs;
};

/// Its sockets are local pairs, whose bytes arrive at once however busy the machine is.
class CrowdedListener : public testing::Test {
 protected:
  tcp::socket& call(bool is_node = false) {
    std::array<int, 2> ends{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    tcp::socket& caller = callers_.emplace_back(env_.io(), tcp::v4(), ends[0]);
    TlsCodec tls(env_.io().get_executor(), *env_.client_tls());
    tls.call("127.0.0.1", is_node);
    TlsCodec::Status status;
    tls.shake_hands(status);
    asio::write(caller, asio::buffer(tls.output()));
    links_.push_back(adopt_tcp(tcp::socket(env_.io(), tcp::v4(), ends[1]), env_.server_tls(),
                               &queue_, env_.metrics()));
    poll();
    return caller;
  }

  /// The callers, by number, in the order of their answers.
  std::vector<std::size_t> greet_all() {
    std::vector<std::size_t> greeted;
    const auto note_answers = [&] {
      for (std::size_t i = 0; i < callers_.size(); ++i) {
        if (callers_[i].available() > 0 && std::ranges::count(greeted, i) == 0)
          greeted.push_back(i);
      }
    };
    note_answers();
    EXPECT_THAT(greeted, testing::IsEmpty()) << "the loop has exchanged keys";
    for (; !lane_->jobs.empty(); lane_->jobs.pop_front()) {
      lane_->jobs.front()();
      poll();
      note_answers();
    }
    return greeted;
  }

  /// For how many callers the listener makes OpenSSL's state meanwhile.
  static int count_states(const std::function<void()>& during) {
    static int states = 0;
    const int index = SSL_get_ex_new_index(
        0, nullptr,
        [](void* ssl, void*, CRYPTO_EX_DATA*, int, long, void*) {
          states += SSL_is_server(static_cast<SSL*>(ssl));
        },
        nullptr, nullptr);
    during();
    CRYPTO_free_ex_index(CRYPTO_EX_INDEX_SSL, index);
    return std::exchange(states, 0);
  }

 private:
  void poll() {
    env_.io().restart();
    env_.io().poll();
  }

  SystemEnv env_{create_credentials({"127.0.0.1"}, 1)};
  std::unique_ptr<ManualLane> new_lane_ = std::make_unique<ManualLane>();
  ManualLane* lane_ = new_lane_.get();
  HandshakeQueue queue_{std::move(new_lane_)};
  std::deque<tcp::socket> callers_;
  std::vector<std::unique_ptr<Link>> links_;
};

TEST_F(CrowdedListener, WithTlsGreetsTheNewestFirstAndNoneThatHasHungUp) {
  for (int i = 0; i < 30; ++i) {
    tcp::socket& caller = call();
    if (i % 3 != 0) caller.shutdown(tcp::socket::shutdown_send);
  }
  EXPECT_THAT(greet_all(), ElementsAre(0, 27, 24, 21, 18, 15, 12, 9, 6, 3));
}

TEST_F(CrowdedListener, SpendsNoStateOfTlsOnACallerUntilItsTurnHasCome) {
  constexpr int kCallers = 10;
  const auto call_all = [this] {
    for (int i = 0; i < kCallers; ++i) call();
  };
  EXPECT_EQ(count_states(call_all), 0);
  EXPECT_EQ(count_states([this] { greet_all(); }), kCallers);
}

TEST_F(CrowdedListener, GreetsNodesBeforeClients) {
  for (const bool is_node : {false, true, false, true, false}) call(is_node);
  EXPECT_THAT(greet_all(), ElementsAre(0, 3, 1, 4, 2));
}

}  // namespace
}  // namespace comove
