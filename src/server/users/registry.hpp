#pragma once

#include <atomic>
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
/// the audit trail. It calls no gateway until it has to, and in an open cluster never.
class Registry {
 public:
  /// A revocation takes effect within this.
  static constexpr Duration kLeaseLength = 2s;
  /// A copy of the catalog that most gateways have not confirmed for this long is in doubt. With
  /// kCheckPeriod, that is less than a lease.
  static constexpr Duration kMaxAge = 1700ms;
  static constexpr Duration kCheckPeriod = 200ms;

  /// Tells any thread until when a caller may be sent what is private, however late our checks are.
  using Lease = std::shared_ptr<const std::atomic<Instant>>;

  /// The references outlive this.
  Registry(Env& env, const Cluster& cluster, std::string node);
  Registry(Registry&&) = delete;
  ~Registry();

  const Keyring& keys() const { return keys_; }

  /// From now on it keeps the cluster's time, and a confirmed copy of the tokens and the ended
  /// sessions. Until it has both, it can check only token files.
  void follow();
  bool is_in_doubt() const;
  /// At most the cluster's time, or this machine's until that is known.
  UnixNanos now() const;

  Finding identify(std::string_view secret) const;

  /// Whether identify() might know better after catch_up().
  bool is_unsure_of(std::string_view secret) const;
  /// Calls `then`, later, once the copy has all that was made before now, or else is in doubt.
  /// It needs follow().
  void catch_up(std::function<void()> then);

  /// Whether the credential still holds. It also brings `is_in_doubt` up to date.
  bool confirm(Caller& caller) const;

  /// Whether the caller has shown a named token that a restore now holds.
  bool is_held(const Caller& caller) const;

  /// With a new session, or its own begun again, which lasts no longer than its token. Nothing
  /// while in doubt, as an ending that the copy lacks would end it. Call it after catch_up().
  std::optional<Caller> with_session(Caller caller, Duration length) const;

  /// `done` is told whether every node will now refuse these sessions.
  void sign_out(std::span<const Caller> callers, std::function<void(bool)> done);

  /// While `alive` exists, calls `cut` once the credential has ended or `allows` says no.
  /// The lease is null for a caller that nothing limits. If there is a `known_at`, it says when
  /// what `allows` goes by was last confirmed, and doubt only lets the lease run out for the time
  /// being.
  Lease watch(std::weak_ptr<const void> alive, Caller caller,
              std::function<bool(const Caller&)> allows, std::function<void()> cut,
              std::function<Instant()> known_at = {});

  /// See AuditTrail::record(). An open cluster has no trail, and calls `then` at once.
  void audit(const Caller& caller, Event event, std::string_view what,
             std::function<void(bool)> then = {});
  /// See attach_audit().
  void audit_in(wire::CatalogChange& change, const Caller& caller, Event event,
                std::string_view what) const;

  /// Before an orderly stop. Calls `then`, perhaps at once, when the log has the trail so far, or
  /// has failed to take it.
  void flush_audit(std::function<void()> then);
  /// What the log lacks of the trail when this is destroyed is kept in that file, and what the file
  /// has now is sent. Call it first. The disk outlives this.
  void keep_audit_in(Disk& disk, std::string file);
  /// Keeps it there now, until the log has it. `then` is told whether it would outlast a crash.
  void save_audit(std::function<void(bool)> then);

 private:
  struct Links;
  struct Watch {
    std::weak_ptr<const void> alive;
    Caller caller;
    std::function<bool(const Caller&)> allows;
    std::function<void()> cut;
    std::function<Instant()> known_at;
    std::shared_ptr<std::atomic<Instant>> lease = std::make_shared<std::atomic<Instant>>();
  };

  Links& links();
  /// As ClusterClock's, or this machine's time until those are known.
  UnixNanos latest() const;
  UnixNanos likeliest() const;
  /// It blocks. With no lines it removes the file.
  bool write_audit_file(const std::string& unsent) const;
  void clear_audit_file_once_sent();
  const Catalog* copy() const;
  std::optional<Instant> confirmed_at() const;
  void ask_for_confirmation();
  void begin_catching_up();
  void ask_to_catch_up();
  void end_catching_up();
  /// Whether the watch goes on.
  bool renew(Watch& watch) const;
  void check_watches();

  Env& env_;
  const Cluster& cluster_;
  std::string node_;
  Keyring keys_;
  Disk* disk_ = nullptr;
  std::string audit_file_;
  std::optional<ClusterClock> clock_;
  std::unique_ptr<Links> links_;
  /// Those who wait for the catching up that is under way, and those who came since it began.
  std::vector<std::function<void()>> catching_up_;
  std::vector<std::function<void()>> waiting_;
  Handle asking_;
  Handle giving_up_;
  std::list<Handle> sign_outs_;
  std::deque<Handle> confirmations_;
  std::list<Watch> watches_;
  Handle confirming_;
  Handle checking_;
  Handle clearing_;
  std::unique_ptr<Lane> saving_;
};

}  // namespace comove::users
