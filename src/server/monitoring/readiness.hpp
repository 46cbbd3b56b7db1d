#pragma once

#include <optional>
#include <span>

#include "base/time.hpp"
#include "comove/message.pb.h"

namespace comove {

/// Whether callers may be sent to the node. A publisher needs no current result for that: on a
/// quiet night it serves history, and would serve the next result.
bool can_serve(const wire::NodeStatus& status);

/// Tells systemd that a service has started, once all its nodes can serve. They may be waiting for
/// other machines, or for the log's founding, so after kPatience it is enough that they answer.
class StartNotice {
 public:
  static constexpr Duration kPatience = 10s;

  StartNotice();

  /// Whether systemd waits for it.
  bool is_due() const { return is_due_; }

  /// Call it while it is due, whenever all the nodes have answered.
  void consider(std::span<const wire::NodeStatus> nodes);

 private:
  bool is_due_;
  std::optional<Instant> first_answers_;
};

}  // namespace comove
