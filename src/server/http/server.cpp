#include "http/server.hpp"

#include <poll.h>

#include <algorithm>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>

#include "http/api.hpp"
#include "http/handshakes.hpp"
#include "http/peer.hpp"
#include "http/stream.hpp"
#include "system/open_files.hpp"
#include "system/tcp_listener.hpp"

namespace comove::http {
namespace {

namespace beast = boost::beast;
using boost::system::error_code;
using screen::Transport;

/// An answer this short is never refused, and the kernel usually takes all of it at once.
constexpr std::size_t kShortAnswerBytes = 64 << 10;

/// Reads a connection's requests and answers them in turn.
class Exchange : public std::enable_shared_from_this<Exchange> {
  auto then(auto step) { return peer_->then(shared_from_this(), step); }

 public:
  Exchange(std::shared_ptr<Peer> peer, Api& api, Publisher& publisher, Limits limits,
           std::shared_ptr<std::size_t> unread_bytes)
      : peer_(std::move(peer)),
        api_(api),
        publisher_(publisher),
        limits_(limits),
        unread_bytes_(std::move(unread_bytes)) {}
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange() { *unread_bytes_ -= response_.body().size(); }

  void read() {
    parser_.emplace().header_limit(Server::kMaxHeaderBytes);
    peer_->set_deadline(limits_.patience);
    beast::http::async_read(peer_->transport(), buffer_, *parser_,
                            [this, self = shared_from_this()](error_code error, std::size_t) {
                              if (peer_->is_open()) {
                                error ? reject(error) : handle();
                              }
                            });
  }

 private:
  void reject(error_code error) {
    const error_code ended = beast::http::error::end_of_stream;
    if (error == ended || error.category() != ended.category()) {
      return peer_->close();
    }
    const Status status = error == beast::http::error::header_limit
                              ? Status::request_header_fields_too_large
                              : Status::bad_request;
    write(error_response(status, "malformed request: " + error.message()), false);
  }

  void handle() {
    const auto self = shared_from_this();
    const Request& request = parser_->get();
    peer_->set_deadline(limits_.patience);
    api_.handle(
        request,
        {.respond = [self, keep_alive = request.keep_alive()](
                        Response response) { self->write(std::move(response), keep_alive); },
         .stream =
             [self](const StreamRequest& wanted) {
               start_stream(self->peer_, self->parser_->get(), self->publisher_, wanted);
             },
         .has_room =
             [self](std::size_t bytes) {
               return bytes <= kShortAnswerBytes ||
                      *self->unread_bytes_ <= self->limits_.unread_bytes;
             },
         .is_waiting = [self] { return self->is_waiting(); }});
  }

  /// Nothing reads the connection while a request is being answered, so the kernel is asked.
  bool is_waiting() {
    pollfd ended{.fd = peer_->transport().socket().native_handle(), .events = POLLRDHUP};
    return peer_->is_open() && ::poll(&ended, 1, 0) <= 0;
  }

  void write(Response response, bool keep_alive) {
    response_ = std::move(response);
    response_.version(parser_->get().version());
    response_.keep_alive(keep_alive);
    if (response_.result() != Status::no_content) {
      response_.prepare_payload();
    }
    if (parser_->get().method() == Verb::head) {
      response_.body().clear();
    }
    *unread_bytes_ += response_.body().size();
    peer_->set_deadline(limits_.patience);
    beast::http::async_write(peer_->transport(), response_, then([this, keep_alive] {
                               // An idle connection keeps no large body.
                               *unread_bytes_ -= std::exchange(response_, {}).body().size();
                               keep_alive ? read() : peer_->close();
                             }));
  }

  std::shared_ptr<Peer> peer_;
  Api& api_;
  Publisher& publisher_;
  Limits limits_;
  /// In the `response_` of every exchange together.
  std::shared_ptr<std::size_t> unread_bytes_;
  beast::flat_buffer buffer_{2 * Server::kMaxHeaderBytes};
  std::optional<beast::http::request_parser<beast::http::empty_body>> parser_;
  Response response_;
};

}  // namespace

struct Server::Parts {
  Api api;
  std::shared_ptr<Peer::Registry> peers = std::make_shared<Peer::Registry>();
  std::shared_ptr<std::size_t> unread_bytes = std::make_shared<std::size_t>();
  std::optional<Handshakes> handshakes;
  Handle listener;
};

Server::Server(SystemEnv& env, const Cluster& cluster, const NodeSpec& spec, Publisher& publisher,
               Limits limits)
    : parts_(new Parts{{env, cluster, spec, publisher}}) {
  invariant(!cluster.credentials.secured() || env.server_tls() != nullptr,
            "a secured publisher has the cluster's key");
  const auto serve = [this, &publisher, limits](Transport transport) {
    auto peer = std::make_shared<Peer>(std::move(transport), parts_->peers);
    std::make_shared<Exchange>(std::move(peer), parts_->api, publisher, limits,
                               parts_->unread_bytes)
        ->read();
  };
  if (env.server_tls() != nullptr) {
    parts_->handshakes.emplace(limits.patience, serve);
  }
  const std::size_t most = reserve_sockets(limits.connections);
  const auto admit = [this, &env, serve, most](Transport::Socket socket) {
    std::optional<Handshakes>& handshakes = parts_->handshakes;
    if (parts_->peers->size() + (handshakes ? handshakes->pending() : 0) >= most) {
      return env.metrics().add("refused_connections", 1);
    }
    error_code ignored;  // If it has closed already, the first read will say so.
    // NOLINTNEXTLINE(bugprone-unused-return-value)
    socket.set_option(boost::asio::ip::tcp::no_delay{true}, ignored);
    Transport transport{std::move(socket), env.server_tls()};
    handshakes ? handshakes->add(std::move(transport)) : serve(std::move(transport));
  };
  parts_->listener = listen_tcp(env.io(), {spec.address.host, spec.http_port}, admit);
}

Server::~Server() {
  for (Peer* peer : *parts_->peers) {
    peer->close();
  }
}

}  // namespace comove::http
