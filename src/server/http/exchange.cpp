#include "http/exchange.hpp"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>

#include "http/stream.hpp"

namespace comove::http {
namespace {

namespace beast = boost::beast;
using boost::system::error_code;

/// An answer this short is never refused, and the kernel usually takes all of it at once.
constexpr std::size_t kShortAnswerBytes = 64 << 10;
/// How long a client may go on sending a body that has been refused.
constexpr Duration kMaxDiscarding = 2s;

/// A response, which counts as unread for as long as it exists.
class Unread {
 public:
  Unread(Response made, Service& service)
      : response(std::move(made)), service_(service), bytes_(response.body().size()) {
    service_.unread_bytes += bytes_;
  }
  Unread(Unread&&) = delete;
  ~Unread() { service_.unread_bytes -= bytes_; }

  Response response;

 private:
  Service& service_;
  std::size_t bytes_;
};

class Exchange : public std::enable_shared_from_this<Exchange> {
  auto then(auto step) { return peer_->then(shared_from_this(), step); }

  auto unless_malformed(auto step) {
    return [this, self = shared_from_this(), step](error_code error, std::size_t) {
      if (peer_->is_open()) error ? reject(error) : step();
    };
  }

  /// A function for the Api's thread, which has `step` run on ours. It does not own the exchange,
  /// so that thread never destroys one.
  auto relay(auto step) {
    return [&thread = thread_, alive = weak_from_this(), step](const auto& argument) {
      thread.post([alive, step, argument] {
        if (const auto self = alive.lock()) step(argument);
      });
    };
  }

 public:
  Exchange(std::shared_ptr<Peer> peer, ScreenThread& thread, Service& service)
      : peer_(std::move(peer)), thread_(thread), service_(service) {}

  void read() {
    parser_.emplace().header_limit(kMaxHeaderBytes);
    parser_->body_limit(kMaxBodyBytes);
    peer_->set_deadline(service_.patience);
    beast::http::async_read_header(peer_->transport(), buffer_, *parser_,
                                   unless_malformed([this] { read_body(); }));
  }

 private:
  void read_body() {
    if (parser_->is_done()) return ask();
    const Request& request = parser_->get();
    if (request.method() != Verb::put && request.method() != Verb::patch &&
        !(request.method() == Verb::post && request.target().starts_with("/v1/symbol-list"))) {
      return refuse_body(error_response(Status::bad_request,
                                        "only a PUT, a PATCH or a POST of a list may have a body"));
    }
    const std::size_t bytes = parser_->content_length().value_or(kMaxBodyBytes);
    if (bytes > kMaxHeaderBytes) {
      body_room_ = Handle(nullptr, [&held = service_.body_bytes, bytes](void*) { held -= bytes; });
      service_.body_bytes += bytes;
      if (service_.body_bytes > kMaxBodiesBytes) {
        Response response = limit_response(Status::too_many_requests, "bodies",
                                           "too many long requests are on their way; try again");
        response.set(Field::retry_after, "1");
        return refuse_body(std::move(response));
      }
    }
    if (beast::iequals(request[Field::expect], "100-continue") &&
        peer_->transport().write("HTTP/1.1 100 Continue\r\n\r\n")) {
      return peer_->close();
    }
    beast::http::async_read(peer_->transport(), buffer_, *parser_,
                            unless_malformed([this] { ask(); }));
  }

  void refuse_body(Response response) {
    has_unread_body_ = true;
    write(std::make_shared<Unread>(std::move(response), service_), false);
  }

  /// Closing on unread bytes would reset the connection, and a client that is still sending would
  /// never see the answer.
  void discard() {
    buffer_.clear();
    peer_->transport().async_read_some(buffer_.prepare(kMaxHeaderBytes),
                                       then([this] { discard(); }));
  }

  void reject(error_code error) {
    const error_code ended = beast::http::error::end_of_stream;
    if (error == ended || error.category() != ended.category()) {
      return peer_->close();
    }
    if (error == beast::http::error::body_limit) {
      return refuse_body(limit_response(Status::payload_too_large, "body",
                                        fmt::format("a body has at most {} bytes", kMaxBodyBytes)));
    }
    const Status status = error == beast::http::error::header_limit
                              ? Status::request_header_fields_too_large
                              : Status::bad_request;
    write(std::make_shared<Unread>(error_response(status, "malformed request: " + error.message()),
                                   service_),
          false);
  }

  void ask() {
    peer_->set_deadline(service_.patience);
    peer_->hold(shared_from_this());
    Service& service = service_;
    const auto respond =
        relay([this](const auto& answer) { write(answer, parser_->get().keep_alive()); });
    service.ask(parser_->get(),
                {.respond =
                     [respond, &service](Response response) {
                       respond(std::make_shared<Unread>(std::move(response), service));
                     },
                 .stream = relay([this](const auto& subscriptions) {
                   thread_.catch_up();
                   start_stream(peer_, parser_->get(), thread_.audience(), subscriptions);
                 }),
                 .has_room =
                     [&service](std::size_t bytes) {
                       return bytes <= kShortAnswerBytes ||
                              service.unread_bytes <= service.max_unread_bytes;
                     },
                 .is_waiting = [presence = peer_->presence()] { return presence->is_there(); },
                 .hang_up =
                     [&thread = thread_, peer = std::weak_ptr(peer_)] {
                       thread.post([peer] {
                         if (const auto open = peer.lock()) open->close();
                       });
                     }});
  }

  void write(const std::shared_ptr<Unread>& answer, bool keep_alive) {
    answer_ = answer;
    body_room_.reset();
    Response& response = answer->response;
    response.version(parser_->get().version());
    response.keep_alive(keep_alive);
    if (response.result() != Status::no_content) {
      response.prepare_payload();
    }
    if (parser_->get().method() == Verb::head) {
      response.body().clear();
    }
    peer_->set_deadline(service_.patience);
    beast::http::async_write(peer_->transport(), response, then([this, keep_alive] {
                               // An idle connection keeps no large body.
                               answer_.reset();
                               if (!has_unread_body_) return keep_alive ? read() : peer_->close();
                               peer_->set_deadline(kMaxDiscarding);
                               discard();
                             }));
  }

  std::shared_ptr<Peer> peer_;
  ScreenThread& thread_;
  Service& service_;
  beast::flat_buffer buffer_{2 * kMaxHeaderBytes};
  std::optional<beast::http::request_parser<Request::body_type>> parser_;
  /// Its share of Service::body_bytes.
  Handle body_room_;
  bool has_unread_body_ = false;
  std::shared_ptr<Unread> answer_;
};

}  // namespace

void start_exchange(std::shared_ptr<Peer> peer, ScreenThread& thread, Service& service) {
  std::make_shared<Exchange>(std::move(peer), thread, service)->read();
}

}  // namespace comove::http
