#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "history/event_index.hpp"
#include "http/access.hpp"
#include "http/message.hpp"
#include "http/risk/risk_api.hpp"
#include "http/sessions.hpp"
#include "http/view_finder.hpp"
#include "http/views.hpp"
#include "roles/publisher/outlook.hpp"

namespace comove::http {

/// What each request means, apart from sockets. See docs/api.md.
class Api {
 public:
  /// The connection that a request came on. Exactly one of the two is called, now or later.
  struct Caller {
    std::function<void(Response)> respond;
    /// Turns the connection into a WebSocket.
    std::function<void(const publisher::Subscriptions&)> stream;
    /// Whether there is room to hold an answer of this size until it is read. Empty means always.
    std::function<bool(std::size_t bytes)> has_room;
    /// Whether it still waits for the answer.
    std::function<bool()> is_waiting = [] { return true; };
    /// Closes the connection, also once it is a WebSocket.
    std::function<void()> hang_up = [] {};
    /// Set by handle().
    bool takes_gzip = false;
    users::Caller who;
    /// Begins the request anew. Only a read has it.
    std::function<void()> begin_again;
  };

  /// `disk`, if given, is for the index of groups.
  Api(Env& env, const Cluster& cluster, const NodeSpec& spec, const publisher::Outlook& publisher,
      Disk* disk = nullptr);
  Api(const Api&) = delete;
  Api& operator=(const Api&) = delete;
  ~Api() = default;

  void handle(const Request& request, Caller caller);

  users::Registry& registry() { return access_.registry(); }
  history::IndexKeeper& index() { return spells_.keeper(); }
  risk::Service::Status alerting() { return risk_.service().status(); }

 private:
  /// Whether a credential in the request is to be checked, or a session begun, by a newer catalog.
  bool must_catch_up(const Request& request);
  /// handle(), once there is no more to wait for.
  void answer(const Request& request, Caller caller);
  /// Answers what strangers may ask. For the rest it finds out who asks, and checks the route's
  /// rule.
  void admit(const Request& request, Caller& caller);
  /// Has the answer go into the audit trail if it is a refusal, or that of a change or an export.
  void audit_answer(const Request& request, Caller& caller);
  /// Has the answer given only if the caller may then still read as much of the list view.
  void guard_answer(const Choice& choice, Caller& caller);
  /// It is cut when the caller's credential ends, or it may no longer read one of the views.
  void open_stream(const Target& target, const std::vector<Choice>& choices, const Caller& caller);
  void route(const Request& request, const Target& target, const Caller& caller);
  /// Routes a request that is about one or more views, and changes nothing.
  void route_read(const Target& target, const Caller& asker);
  /// Routes a request once it is known which views it means.
  void route_chosen(const Target& target, const std::vector<Choice>& choices, const Caller& caller);
  /// Asks the log about a view that the publisher has no result of, and routes the request then.
  void route_after_lookup(const Target& target, const Choice& choice, const Caller& caller);
  /// `last` is the view's newest result in any form.
  history::Subject subject_of(const Target& target, const Choice& choice, Version last) const;
  void route_live(const Target& target, const std::vector<Choice>& choices, const Caller& caller);
  /// An answer about the present is marked or refused unless the view is live.
  void route_history(const Target& target, const history::Subject& subject, const Caller& caller);
  void answer_from_log(const Target& target, const history::Subject& subject, const Caller& caller);
  void route_spells(const Target& target, const history::Subject& subject, const Caller& caller);
  void route_related(const Target& target, const history::Subject& subject, const Caller& caller);
  Response describe_cluster(const users::Caller& who);
  void add_headers(Response& response, std::string_view origin) const;

  Env& env_;
  const Cluster& cluster_;
  const NodeSpec& spec_;
  const publisher::Outlook& publisher_;
  Access access_;
  Sessions sessions_;
  history::History history_;
  history::IndexFiles index_files_;
  history::SpellIndex spells_;
  history::EventIndex events_;
  history::Answer names_;
  Views views_;
  ViewFinder finder_;
  RiskApi risk_;
  /// The requests that wait for the time or for the pass, or to begin again.
  std::list<Handle> put_off_;
};

}  // namespace comove::http
