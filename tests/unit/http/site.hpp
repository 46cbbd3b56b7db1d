#pragma once

#include <utility>

#include <gtest/gtest.h>

#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <future>

#include "cluster/credentials.hpp"
#include "http/message.hpp"
#include "http/server.hpp"
#include "unit/publisher/fake_log.hpp"
#include "unit/system/held_port.hpp"
#include "users/keyring.hpp"

namespace comove::http {

/// Keeps the counters and gauges of all the site's nodes together.
struct Figures : Metrics {
  void add(std::string_view name, double amount) override { values[std::string{name}] += amount; }
  void set(std::string_view name, double value) override { values[std::string{name}] = value; }
  std::map<std::string, double> values;
};

/// A client's end of a connection, which blocks.
class Transport {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using Tls = boost::asio::ssl::stream<Socket&>;

  Transport(Socket socket, boost::asio::ssl::context* context)
      : socket_(std::make_unique<Socket>(std::move(socket))),
        tls_(context != nullptr ? std::make_unique<Tls>(*socket_, *context) : nullptr) {}

  Socket& socket() { return *socket_; }
  /// Null on a plain stream.
  Tls* tls() { return tls_.get(); }
  void close() { socket_->close(); }

 private:
  std::unique_ptr<Socket> socket_;
  std::unique_ptr<Tls> tls_;
};

/// A stand-in log and two real publishers on loopback. They run while the test waits.
class Site {
 public:
  explicit Site(bool secured, Limits bounds = {})
      : limits(bounds),
        cluster(make_cluster(secured)),
        env(cluster.credentials, {}, &figures),
        log(env, cluster, cluster.nodes[0]) {
    start(0);
    start(1);
    run_until([this] { return has_heard(0) && has_heard(1); });
    if (secured) await_registries();
  }

  void start(std::size_t number) { nodes_[number].emplace(*this, cluster.nodes[1 + number]); }
  void stop(std::size_t number) { nodes_[number].reset(); }
  std::uint16_t port(std::size_t number = 0) const { return cluster.nodes[1 + number].http_port; }

  Publisher& publisher() { return nodes_[0]->publisher; }

  /// The streams that are open at both publishers.
  std::size_t screens() const {
    std::size_t sum = 0;
    for (const auto& node : nodes_) {
      wire::NodeStatus status;
      node->publisher.describe(status);
      sum += std::stoul(status.detail());
    }
    return sum;
  }

  bool has_heard(std::size_t number) const {
    return nodes_[number]->publisher.outlook().settings() &&
           nodes_[number]->publisher.outlook().has_quorum();
  }

  Version now() const { return std::chrono::floor<std::chrono::seconds>(env.wall_clock()); }

  void run_until(const std::function<bool()>& done) {
    const Instant deadline = env.now() + 30s;
    const Handle poll = env.every(1ms, [&] {
      if (done() || env.now() > deadline) env.stop();
    });
    env.run();
    ASSERT_TRUE(done());
  }

  /// Decides a result, and waits until the running publishers can serve it.
  void publish(Version version, int members = 3, const wire::Result& extras = {}) {
    // A result that waited behind a backlog would be stale as it came.
    await_publishers(
        [&](Publisher& each) { return each.outlook().newest("default") >= log.newest(); });
    log.decide(version, "default", members, extras);
    await_publishers([&](Publisher& each) {
      return each.outlook().newest("default") == version && each.outlook().is_current("default");
    });
  }

  /// Runs `work`, which blocks, on another thread.
  auto meanwhile(auto work) {
    auto outcome = std::async(std::launch::async, work);
    run_until([&] { return outcome.wait_for(0s) == std::future_status::ready; });
    return outcome.get();
  }

  Transport::Socket dial(std::size_t number = 0) {
    Transport::Socket socket{client_io_};
    socket.connect({boost::asio::ip::address_v4::loopback(), port(number)});
    return socket;
  }

  Transport connect(std::size_t number = 0) {
    Transport transport{dial(number), env.client_tls()};
    if (transport.tls() != nullptr) transport.tls()->handshake(Transport::Tls::client);
    return transport;
  }

  Response send(const std::string& bytes, std::size_t number = 0) {
    return meanwhile([&] {
      Transport transport = connect(number);
      Response response;
      const auto exchange = [&](auto& stream) {
        boost::asio::write(stream, boost::asio::buffer(bytes));
        boost::beast::flat_buffer buffer;
        boost::beast::http::read(stream, buffer, response);
      };
      transport.tls() != nullptr ? exchange(*transport.tls()) : exchange(transport.socket());
      return response;
    });
  }

  /// Each of `headers` ends with CRLF.
  Response get(std::string_view target, std::string_view headers = {}, std::size_t number = 0) {
    return send(fmt::format("GET {} HTTP/1.1\r\nHost: 127.0.0.1:{}\r\n{}\r\n", target, port(number),
                            headers),
                number);
  }

  const std::array<HeldPort, 3> ports;
  Limits limits;
  Cluster cluster;
  Figures figures;
  SystemEnv env;
  FakeLog log;

 private:
  struct Node {
    Node(Site& site, const NodeSpec& spec)
        : publisher(site.env, site.cluster, spec),
          server(site.env, site.cluster, spec, publisher, site.limits) {}
    Publisher publisher;
    Server server;
  };

  /// Until then they can check only token files.
  void await_registries() {
    for (std::size_t number = 0; number < nodes_.size(); ++number) {
      const std::string ticket = users::Keyring{cluster}.ticket({.name = "probe", .session = "1"});
      const std::string header = "Authorization: Bearer " + ticket + "\r\n";
      for (int tries = 0; get("/v1/session", header, number).result() != Status::ok; ++tries) {
        ASSERT_LT(tries, 1000);
      }
    }
  }

  void await_publishers(const std::function<bool(Publisher&)>& holds) {
    run_until([&] {
      return std::ranges::all_of(nodes_,
                                 [&](auto& node) { return !node || holds(node->publisher); });
    });
  }

  Cluster make_cluster(bool secured) const {
    return {.id = "test",
            .settings = wire::default_settings(),
            .credentials = secured ? create_credentials({"127.0.0.1"}, 1) : Credentials{},
            .nodes = {{"gateway-1", RoleKind::kGateway, {"127.0.0.1", ports[0].port()}},
                      {"publisher-1", RoleKind::kPublisher, {"127.0.0.1", 0}, ports[1].port()},
                      {"publisher-2", RoleKind::kPublisher, {"127.0.0.1", 0}, ports[2].port()}}};
  }

  boost::asio::io_context client_io_;
  std::array<std::optional<Node>, 2> nodes_;
};

/// The headers that ask for a WebSocket.
inline const std::string kUpgrade =
    "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
    "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";

}  // namespace comove::http
