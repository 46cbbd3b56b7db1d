#pragma once

#include <functional>
#include <memory>
#include <string>

#include "history/history.hpp"
#include "http/access.hpp"
#include "http/message.hpp"
#include "roles/publisher/outlook.hpp"

namespace comove::http {

/// What each request means, apart from sockets. See docs/api.md.
class Api {
 public:
  /// The connection that a request came on. Exactly one of the two is called, now or later.
  struct Caller {
    std::function<void(Response)> respond;
    /// Turns the connection into a WebSocket.
    std::function<void(std::shared_ptr<publisher::Subscription>)> stream;
    /// Whether there is room to hold an answer of this size until it is read. Empty means always.
    std::function<bool(std::size_t bytes)> has_room;
    /// Whether it still waits for the answer.
    std::function<bool()> is_waiting = [] { return true; };
    /// Set by handle().
    bool takes_gzip = false;
  };

  Api(Env& env, const Cluster& cluster, const NodeSpec& spec, const publisher::Outlook& publisher);
  Api(const Api&) = delete;
  Api& operator=(const Api&) = delete;
  ~Api() = default;

  void handle(const Request& request, Caller caller);

 private:
  void route(const Request& request, const Caller& caller);
  /// Asks the log about a view that the publisher has no result of, and routes the request then.
  void route_after_lookup(const Target& target, const std::string& view, const Caller& caller);
  /// `last` is the view's newest result in any form.
  history::Subject subject_of(const Target& target, const std::string& view, Version last) const;
  void route_live(const Target& target, const std::string& view, const Caller& caller);
  void route_history(const Target& target, const history::Subject& subject, const Caller& caller);
  void route_related(const Target& target, const history::Subject& subject, const Caller& caller);
  Response session(const Request& request) const;
  Response describe_cluster(std::chrono::sys_seconds expiry) const;
  void add_headers(Response& response, std::string_view origin) const;

  Env& env_;
  const Cluster& cluster_;
  const NodeSpec& spec_;
  const publisher::Outlook& publisher_;
  Access access_;
  history::History history_;
  history::Answer names_;
};

}  // namespace comove::http
