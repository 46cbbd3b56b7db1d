#pragma once

#include <functional>
#include <optional>
#include <string>

#include "http/access.hpp"
#include "users/sign_on.hpp"

namespace comove::http {

/// Signs browsers in and out. Each call throws Error, or else calls `respond` once, now or later.
class Sessions {
 public:
  using Respond = std::function<void(Response)>;
  /// Is given each sign-on before its user is, and says whether it may begin.
  using OnSignOn = std::function<void(const users::Caller&, std::function<void(bool)>)>;

  /// Throws Error if the cluster's sign-on file is wrong. The references outlive this.
  Sessions(Env& env, const Cluster& cluster, Access& access, OnSignOn on_sign_on);

  /// /v1/session
  void handle(const Request& request, const Respond& respond);
  /// /v1/sign-on, which sends the browser to the provider.
  void begin(const Target& target, const Respond& respond);
  /// /v1/signed-on, to which the provider sends it back.
  void finish(const Request& request, const Target& target, const Respond& respond);

 private:
  Response describe_caller(const Request& request) const;
  Response sign_in(const Request& request);
  void sign_out(const Request& request, const Respond& respond);
  void admit(const users::SignOn::Arrival& arrival, const Respond& respond);
  Response turn_away(const users::Caller& caller, const std::string& reason);
  /// The Set-Cookie value that keeps a browser signed in.
  std::string cookie_for(const users::Caller& session) const;
  std::string attempt_cookie() const { return access_.cookie_name() + "-sign-on"; }
  users::SignOn& sign_on();

  const Cluster& cluster_;
  Access& access_;
  OnSignOn on_sign_on_;
  std::optional<users::SignOn> sign_on_;
};

}  // namespace comove::http
