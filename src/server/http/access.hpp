#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster.hpp"
#include "http/message.hpp"
#include "http/pass.hpp"
#include "users/registry.hpp"

namespace comove::http {

/// Finds out who has sent a request. With credentials, a caller must show a token or a ticket.
///
/// A browser keeps a ticket in a cookie, and shows it to the publishers on other hosts, which the
/// cookie does not reach. The page never holds a token beyond signing in.
///
/// A browser lends its cookie and its place in the network to any page. So a page whose address is
/// not a publisher's, as behind a proxy, must itself show a secret: a token or a ticket, or
/// without credentials the pass. It can have read those only from its own origin.
class Access {
 public:
  /// The WebSocket subprotocol that we agree to. A browser offers "ticket.TICKET" beside it,
  /// having no other way to put a secret in that request.
  static constexpr std::string_view kProtocol = "comove";

  /// The head of the answer that sets the cookie must fit the 4 KiB that proxies usually allow.
  static constexpr std::size_t kMaxTicketBytes = 2800;

  Access(Env& env, const Cluster& cluster, const std::string& node);

  users::Registry& registry() { return registry_; }

  /// Throws Refusal if the request names a foreign host.
  void check_host(const Request& request) const;

  /// Throws Refusal if the request comes from a foreign page that shows no secret.
  void check_origin(const Request& request) const;

  /// What each secret in the request stands for, the cookie's last.
  std::vector<users::Finding> findings(const Request& request) const;

  /// Whether one of them might be found otherwise once the registry has caught up.
  bool is_unsure_of(const Request& request) const;

  /// Puts the request into the audit trail if it has secrets, and each is wrong or has ended.
  void audit_secrets(const Request& request);

  /// The holder of the first that is valid. Throws Refusal if there is none.
  users::Caller authenticate(const Request& request) const;

  /// Begins a session, or the caller's own again, and audits that with `how`. Every session begins
  /// here. Throws Refusal if that cannot be done now, or if the ticket would not fit a cookie.
  users::Caller begin_session(const users::Caller& caller, std::string_view how,
                              Duration length = users::kMaxSessionLength);

  /// The caller has a session.
  std::string ticket(const users::Caller& caller) const { return registry_.keys().ticket(caller); }

  /// Empty in a cluster with credentials, and until it is known.
  std::string pass() const { return pass_.value(); }
  /// Whether the request is to wait, as it needs the pass, which is on its way.
  bool awaits_pass(const Request& request);

  const std::string& cookie_name() const { return cookie_name_; }

  /// Scheme, host and port of each publisher, in file order.
  const std::vector<std::string>& publishers() const { return publishers_; }

  /// The Content-Security-Policy: a page may load our files and talk to the publishers, no more.
  const std::string& page_policy() const { return page_policy_; }

 private:
  bool is_from_foreign_page(const Request& request) const;
  users::Finding identify(std::string_view secret) const;

  const Cluster& cluster_;
  users::Registry registry_;
  Pass pass_;
  std::string scheme_;
  std::string cookie_name_;
  std::vector<std::string> publishers_;
  /// The publishers, and the other name of those on loopback.
  std::vector<std::string> origins_;
  std::string page_policy_;
};

/// The refusal of a token that may be reinstated, so that its holder should try again.
class HeldToken : public Refusal {
 public:
  HeldToken() : Refusal(Status::unauthorized, "{}", kHeldToken) {}
};

/// For a request whose credential cannot be checked now.
Refusal cannot_check();

/// Throws Refusal unless the caller may do that.
void require(const users::Caller& caller, users::Action action);

/// The values of the request's cookies of that name.
std::vector<std::string_view> cookies(const Request& request, const std::string& name);

/// Such as "GET /v1/latest", for the audit trail.
std::string describe(const Request& request);

}  // namespace comove::http
