#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/cluster_clock.hpp"
#include "runtime/env.hpp"
#include "users/audit_trail.hpp"
#include "users/keyring.hpp"

namespace comove::users {

/// What a publisher or a gateway knows of users: who holds a secret, whether that still holds, and
/// the audit trail. It calls no gateway until it has to.
class Registry {
 public:
  /// A copy of the catalog that most gateways have not confirmed for this long is in doubt. With
  /// kCheckPeriod, that is less than the two seconds in which a revocation takes effect.
  static constexpr Duration kMaxAge = 1700ms;
  static constexpr Duration kCheckPeriod = 200ms;

  /// The references outlive this.
  Registry(Env& env, const Cluster& cluster, std::string node);
  Registry(Registry&&) = delete;
  ~Registry();

  const Keyring& keys() const { return keys_; }

  /// From now on it keeps a confirmed copy of the tokens and the ended sessions, and the
  /// cluster's time.
  void follow();
  bool has_copy() const { return copy() != nullptr; }

  /// The cluster's time, or this node's until most gateways have answered.
  UnixNanos now() const;

  Finding identify(std::string_view secret) const;

  /// Whether it may be a named token that has been made since the copy was last confirmed.
  bool may_be_new(std::string_view secret) const;
  /// Calls `then` once the copy has every token that was made before now, or else is in doubt.
  /// Those who wait together cost the gateways one question.
  void catch_up(std::function<void()> then);

  /// Whether the credential still holds. It also brings `is_in_doubt` up to date.
  bool confirm(Caller& caller) const;

  /// Begins a session, or begins the caller's again, which lasts no longer than its token.
  Caller with_session(Caller caller, Duration length = kMaxSessionLength) const;

  /// `done` is told whether every node will now refuse these sessions.
  void sign_out(std::span<const Caller> callers, std::function<void(bool)> done);

  /// While `alive` exists, calls `cut` once the credential has ended or `allows` says no.
  void watch(std::weak_ptr<const void> alive, Caller caller,
             std::function<bool(const Caller&)> allows, std::function<void()> cut);

  /// See AuditTrail::record() and attach(). An open cluster has no trail, and never calls `then`.
  void audit(const Caller& caller, Event event, std::string_view what,
             std::function<void(bool)> then = {});
  void audit_within(wire::CatalogChange& change, const Caller& caller, std::string_view what);

 private:
  struct Links;
  struct Watch {
    std::weak_ptr<const void> alive;
    Caller caller;
    std::function<bool(const Caller&)> allows;
    std::function<void()> cut;
  };

  Links& links();
  const Catalog* copy() const;
  bool is_in_doubt() const;
  void ask_for_confirmation();
  void ask_for_waiting();
  void end_catching_up();
  void check_watches();

  Env& env_;
  const Cluster& cluster_;
  std::string node_;
  Keyring keys_;
  std::optional<ClusterClock> clock_;
  std::unique_ptr<Links> links_;
  std::list<Handle> sign_outs_;
  std::deque<Handle> confirmations_;
  std::list<Watch> watches_;
  /// The callers of catch_up() whose question is under way, and those who came after it.
  std::vector<std::function<void()>> asked_for_;
  std::vector<std::function<void()>> waiting_;
  Handle catching_up_;
  Handle giving_up_;
  Handle confirming_;
  Handle checking_;
};

}  // namespace comove::users
