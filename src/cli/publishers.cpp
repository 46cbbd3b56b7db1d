#include "cli/publishers.hpp"

#include <memory>
#include <utility>

#include <boost/asio/connect.hpp>
#include <boost/asio/ssl/error.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/json/parse.hpp>

#include "base/error.hpp"
#include "base/text.hpp"
#include "screen/client.hpp"
#include "screen/query.hpp"
#include "screen/transport.hpp"
#include "system/resolve.hpp"

namespace comove::cli {
namespace {

namespace asio = boost::asio;
namespace web = boost::beast::http;
using boost::system::error_code;

constexpr Duration kPatience = 20s;
constexpr Duration kPatienceWithOne = 8s;
constexpr Duration kRetryPause = 250ms;
/// Well before a publisher hangs up.
constexpr Duration kMaxIdle = 10s;
constexpr std::size_t kMaxAnswerBytes = 64 << 20;

/// One request on `kept`, or on a new connection if that is null. It leaves there one that can take
/// another request, and stops the loop when it ends.
class Call : public std::enable_shared_from_this<Call> {
  auto then(auto step) {
    return [this, self = shared_from_this(), step](error_code error, auto&&... values) {
      if (!has_ended_) error ? end(error) : step(values...);
    };
  }

 public:
  Call(SystemEnv& env, std::shared_ptr<screen::Transport>& kept,
       web::request<web::string_body> request)
      : env_(env),
        kept_(kept),
        transport_(std::exchange(kept, nullptr)),
        request_(std::move(request)) {
    parser_.body_limit(kMaxAnswerBytes);
  }

  Publishers::Answer make(const Address& address) {
    transport_ ? send() : dial(address);
    const Handle patience = env_.after(kPatienceWithOne, [this] { end(asio::error::timed_out); });
    env_.run();
    if (error_ == web::error::body_limit) {
      return {
          .reason = fmt::format("the answer is over {} MiB; ask for less", kMaxAnswerBytes >> 20),
          .may_pass = false,
          .is_too_long = true};
    }
    if (error_) {
      return {.reason = fmt::format("{}: {}", to_string(address), error_.message()),
              .may_pass = error_.category() != asio::error::get_ssl_category()};
    }
    const auto& response = parser_.get();
    Publishers::Answer answer{.status = response.result_int()};
    error_code not_json;
    boost::json::value body = boost::json::parse(response.body(), not_json);
    if (body.is_object()) answer.body = std::move(body.get_object());
    if (not_json) answer.text = response.body();
    const boost::json::value* reason = answer.body.if_contains("reason");
    answer.reason = reason != nullptr
                        ? std::string{reason->as_string()}
                        : fmt::format("{} answers {}", to_string(address), answer.status);
    answer.may_pass = answer.status >= 500 || response.count(web::field::retry_after) > 0;
    return answer;
  }

 private:
  void dial(const Address& address) {
    transport_ =
        std::make_shared<screen::Transport>(asio::ip::tcp::socket{env_.io()}, env_.client_tls());
    transport_->call(address.host);
    resolve(transport_->get_executor(), address, then([this](const auto& endpoints) {
              asio::async_connect(transport_->socket(), endpoints, then([this](const auto&) {
                                    transport_->async_handshake(then([this] { send(); }));
                                  }));
            }));
  }

  void send() {
    web::async_write(*transport_, request_, then([this](std::size_t) {
      web::async_read(*transport_, buffer_, parser_, then([this](std::size_t) { end({}); }));
    }));
  }

  void end(error_code error) {
    if (std::exchange(has_ended_, true)) return;
    error_ = error;
    if (!error && parser_.keep_alive()) {
      kept_ = transport_;
    } else {
      transport_->close();
    }
    env_.stop();
  }

  SystemEnv& env_;
  std::shared_ptr<screen::Transport>& kept_;
  std::shared_ptr<screen::Transport> transport_;
  web::request<web::string_body> request_;
  boost::beast::flat_buffer buffer_;
  web::response_parser<web::string_body> parser_;
  error_code error_;
  bool has_ended_ = false;
};

}  // namespace

const boost::json::object& Publishers::Answer::value() const {
  if (!is_ok()) throw Error("{}", reason);
  return body;
}

Publishers::Publishers(const Cluster& cluster)
    : cluster_(cluster),
      env_(cluster.credentials),
      addresses_(screen::publisher_addresses(cluster)) {
  if (addresses_.empty()) throw Error("the cluster file lists no publisher");
}

Publishers::Answer Publishers::ask(const Request& request) {
  if (!is_utf8(request.body))
    throw Error("a symbol or name is not UTF-8; save the file as CSV in UTF-8");
  const Instant deadline = env_.now() + kPatience;
  Answer answer = ask_once(request);
  while (answer.may_pass && env_.now() < deadline) {
    const Handle pause = env_.after(kRetryPause, [this] { env_.stop(); });
    env_.run();
    connection_.reset();
    current_ = (current_ + 1) % addresses_.size();
    answer = ask_once(request);
  }
  if (answer.status == 0 && request.method != "GET") {
    answer.reason += "; the change may or may not have been made, and is safe to repeat";
  }
  return answer;
}

Publishers::Answer Publishers::ask_once(const Request& request) {
  screen::Query query{{"cluster", cluster_.id}};
  query.insert(query.end(), request.query.begin(), request.query.end());
  for (const std::string& symbol : request.symbols) query.emplace_back("symbol", symbol);
  for (const std::string& book : request.books) query.emplace_back("book", book);
  web::request<web::string_body> message{web::string_to_verb(request.method),
                                         screen::target_of(request.path, query), 11, request.body};
  message.set(web::field::host, screen::url_authority(addresses_[current_]));
  if (cluster_.credentials.secured()) {
    message.set(web::field::authorization, "Bearer " + cluster_.credentials.view_token);
  }
  for (const auto& [name, value] : request.headers) message.set(name, value);
  message.prepare_payload();
  if (env_.now() - std::exchange(asked_at_, env_.now()) > kMaxIdle) connection_.reset();
  return std::make_shared<Call>(env_, connection_, std::move(message))->make(addresses_[current_]);
}

}  // namespace comove::cli
