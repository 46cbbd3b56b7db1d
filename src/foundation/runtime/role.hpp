#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "runtime/link.hpp"

namespace comove {

/// One of the six jobs that a node can have. Each is built as X(Env&, const Cluster&, const
/// NodeSpec&), and the three arguments outlive it.
class Role {
 public:
  virtual ~Role() = default;

  /// Takes a caller whose Hello has been checked. The role sets the link's handlers and keeps it;
  /// keepalives and clock probes are already taken care of. If it throws Error before moving from
  /// `link`, as it should for a purpose that it does not serve, the caller is refused.
  virtual void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) = 0;

  /// Fills in state, ready, leader, version and detail.
  virtual void describe(wire::NodeStatus& status) const = 0;

  /// Which gateways keep the log, if this is one of them and they have ever been changed. Every
  /// caller is told, and is told again whenever the pointer changes.
  virtual std::shared_ptr<const wire::Roster> roster() const { return nullptr; }

  /// How many gateways keep the log that this one speaks for. Otherwise 0.
  virtual std::size_t seats() const { return 0; }

  /// Whether this is a gateway that knows `wall` to be about the cluster's time.
  virtual bool bears_out(UnixNanos /*wall*/) const { return false; }

  /// The log that this gateway speaks for, from before it says anything of it. It never changes.
  virtual std::optional<wire::LogTag> log_tag() const { return std::nullopt; }

  /// The node is about to stop. Hands over what others would otherwise wait for, then calls `done`.
  /// The node stops after a second regardless.
  virtual void leave(const std::function<void()>& done) { done(); }
};

}  // namespace comove
