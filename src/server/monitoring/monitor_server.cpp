#include "monitoring/monitor_server.hpp"

#include <openssl/crypto.h>

#include <utility>

#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <deque>
#include <optional>

#include "monitoring/readiness.hpp"
#include "system/own_host.hpp"
#include "system/tcp_listener.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

using Request = http::request<http::empty_body>;
using Response = http::response<http::string_body>;
using Answer = std::function<Response(const Request&)>;

/// One connection and its one request. Its pending operation owns it.
class Call : public std::enable_shared_from_this<Call> {
 public:
  Call(tcp::socket socket, asio::ssl::context* tls, Answer answer)
      : plain_(std::move(socket)), answer_(std::move(answer)) {
    if (tls != nullptr) secure_.emplace(plain_, *tls);
    plain_.expires_after(kMonitorTimeout);
  }

  void start() {
    if (!secure_) return read(plain_);
    secure_->async_handshake(asio::ssl::stream_base::server,
                             [self = shared_from_this()](beast::error_code error) {
                               if (!error) self->read(*self->secure_);
                             });
  }

  /// No answer is asked for after this.
  void abandon() {
    answer_ = nullptr;
    plain_.close();
  }

 private:
  void read(auto& stream) {
    http::async_read(stream, buffer_, request_,
                     [this, &stream, self = shared_from_this()](beast::error_code error, auto) {
                       if (error || !answer_) return;
                       response_ = answer_(request_);
                       http::async_write(stream, response_, [self](auto, auto) {});
                     });
  }

  beast::tcp_stream plain_;
  std::optional<beast::ssl_stream<beast::tcp_stream&>> secure_;
  Answer answer_;
  /// Beast refuses a header of more than 8 KB, and any body.
  beast::flat_buffer buffer_{16 << 10};
  Request request_;
  Response response_;
};

Response respond(http::status code, std::string body) {
  Response response(code, 11, std::move(body));
  response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

class Server {
 public:
  Server(SystemEnv& env, const Cluster& cluster, const Address& address, PrometheusMetrics& metrics,
         std::function<wire::NodeStatus()> status, std::function<void()> on_wrong_token)
      : cluster_(cluster),
        metrics_(metrics),
        status_(std::move(status)),
        on_wrong_token_(std::move(on_wrong_token)),
        listener_(listen_tcp(env.io(), address, [this, &env](tcp::socket socket) {
          accept(std::move(socket), env.server_tls());
        })) {}

  ~Server() {
    while (!calls_.empty()) abandon_oldest();
  }

 private:
  void accept(tcp::socket socket, asio::ssl::context* tls) {
    std::erase_if(calls_, [](const auto& call) { return call.expired(); });
    if (calls_.size() == kMaxMonitorCallers) abandon_oldest();
    const auto call = std::make_shared<Call>(
        std::move(socket), tls, [this](const Request& request) { return answer(request); });
    calls_.push_back(call);
    call->start();
  }

  void abandon_oldest() {
    if (const auto call = calls_.front().lock()) call->abandon();
    calls_.pop_front();
  }

  Response answer(const Request& request) {
    const auto path = request.target().substr(0, request.target().find('?'));
    if (request.method() != http::verb::get) {
      Response refusal = respond(http::status::method_not_allowed, "use GET\n");
      refusal.set(http::field::allow, "GET");
      return refusal;
    }
    if (path == "/healthz") return respond(http::status::ok, "ok\n");
    if (path == "/readyz") {
      const wire::NodeStatus status = status_();
      return respond(can_serve(status) ? http::status::ok : http::status::service_unavailable,
                     status.state() + '\n');
    }
    if (path != "/metrics") {
      return respond(http::status::not_found, "this port has /metrics, /healthz and /readyz\n");
    }
    if (!is_own_host(cluster_, request[http::field::host]) ||
        request.count(http::field::origin) > 0) {
      return respond(http::status::forbidden,
                     "no page may read this; use the address in the cluster file\n");
    }
    if (may_view(request)) return respond(http::status::ok, metrics_.scrape(status_()));
    if (request.count(http::field::authorization) > 0) on_wrong_token_();
    Response refusal = respond(http::status::unauthorized, "send the view token as a bearer\n");
    refusal.set(http::field::www_authenticate, "Bearer");
    return refusal;
  }

  bool may_view(const Request& request) const {
    const std::string wanted = "Bearer " + cluster_.credentials.view_token;
    const auto given = request[http::field::authorization];
    return !cluster_.credentials.secured() ||
           (given.size() == wanted.size() &&
            CRYPTO_memcmp(given.data(), wanted.data(), wanted.size()) == 0);
  }

  const Cluster& cluster_;
  PrometheusMetrics& metrics_;
  std::function<wire::NodeStatus()> status_;
  std::function<void()> on_wrong_token_;
  std::deque<std::weak_ptr<Call>> calls_;
  Handle listener_;
};

}  // namespace

Handle serve_monitor(SystemEnv& env, const Cluster& cluster, const NodeSpec& node,
                     PrometheusMetrics& metrics, std::function<wire::NodeStatus()> status,
                     std::function<void()> on_wrong_token) {
  if (node.metrics_port == 0) return {};
  return std::make_shared<Server>(env, cluster, Address{node.address.host, node.metrics_port},
                                  metrics, std::move(status), std::move(on_wrong_token));
}

}  // namespace comove
