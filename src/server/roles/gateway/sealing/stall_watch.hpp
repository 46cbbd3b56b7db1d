#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "comove/message.pb.h"
#include "roles/gateway/state/ledger.hpp"

namespace comove {

/// Notices the views whose sealed versions get no result, whatever the cause, and when results
/// are to be expected.
class StallWatch {
 public:
  /// A view that is behind must get some result this often.
  static constexpr Duration kPatience = 10s;

  explicit StallWatch(Instant now) : quiet_at_(now + kPatience) {}

  /// Call it often.
  void poll(const Ledger& committed, Instant now);
  /// The same, at a site too.
  void note_producers(bool are_connected, Instant now);
  /// Call it often while this gateway does not lead. Producers may be waiting for a leader.
  void note_following(Instant now) { quiet_at_ = std::max(quiet_at_, now + kPatience); }
  void note_seal(const wire::Step& step, Instant now);
  void describe(wire::NodeStatus& status, Instant now) const;

 private:
  struct Wait {
    Version last_result;
    Instant since;
  };
  void poll_lists(const ListTable& book, Instant now);

  std::map<std::string, Wait> waits_;
  std::map<std::string, Wait> list_waits_;
  std::optional<Instant> fed_since_;
  /// When the market will count as quiet.
  Instant quiet_at_;
  Instant lists_due_at_ = Instant::min();
};

}  // namespace comove
