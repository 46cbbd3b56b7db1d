#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster.hpp"
#include "http/message.hpp"

namespace comove::http {

/// Decides who may read. With credentials, a caller must show the view token or a ticket.
///
/// A ticket is an expiry time signed with the view token, so every publisher can check it and none
/// stores it. A browser keeps one in a cookie, and shows one to the publishers on other hosts,
/// which the cookie does not reach. The page never holds the token itself beyond signing in.
///
/// A browser lends its cookie and its place in the network to any page. So a page whose address is
/// not a publisher's, as behind a proxy, must itself show a secret: the token or a ticket, or
/// without credentials the pass. It can have read those only from its own origin.
class Access {
 public:
  static constexpr std::chrono::hours kSessionLength{7 * 24};
  /// The WebSocket subprotocol that we agree to. A browser offers "ticket.TICKET" beside it,
  /// having no other way to put a secret in that request.
  static constexpr std::string_view kProtocol = "comove";

  explicit Access(const Cluster& cluster);

  /// Throws Refusal if the request names a foreign host.
  void check_host(const Request& request) const;

  /// Throws Refusal if the request comes from a foreign page that shows no secret.
  void check_origin(const Request& request, UnixNanos now) const;

  /// When the caller's right to read ends. Throws Refusal if it has none.
  std::chrono::sys_seconds authenticate(const Request& request, UnixNanos now) const;

  std::string ticket(std::chrono::sys_seconds expiry) const;

  /// What stands in for a ticket in a cluster without credentials. It is signed with the id.
  std::string pass() const { return sign("pass"); }

  /// The Set-Cookie value that keeps a browser signed in until `expiry`, or with none signs it out.
  std::string cookie(std::optional<std::chrono::sys_seconds> expiry, UnixNanos now) const;

  /// Scheme, host and port of each publisher, in file order.
  const std::vector<std::string>& publishers() const { return publishers_; }

  /// The Content-Security-Policy: a page may load our files and talk to the publishers, no more.
  const std::string& page_policy() const { return page_policy_; }

 private:
  bool is_own_origin(std::string_view origin, std::string_view authority) const;
  std::optional<std::chrono::sys_seconds> expiry_of(const std::vector<std::string_view>& secrets,
                                                    UnixNanos now) const;
  std::string sign(std::string_view text) const;

  const Cluster& cluster_;
  std::string scheme_;
  std::string cookie_name_;
  std::vector<std::string> publishers_;
  /// The publishers, and the other name of those on loopback.
  std::vector<std::string> origins_;
  std::string page_policy_;
};

}  // namespace comove::http
