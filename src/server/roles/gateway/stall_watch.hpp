#pragma once

#include <map>
#include <string>

#include "comove/message.pb.h"
#include "roles/gateway/ledger.hpp"

namespace comove {

/// Notices the views whose sealed versions get no result, whatever the cause.
class StallWatch {
 public:
  /// A view that is behind must get some result this often.
  static constexpr Duration kPatience = 10s;

  /// Call it often.
  void poll(const Ledger& committed, Instant now);
  void describe(wire::NodeStatus& status, Instant now) const;

 private:
  struct Wait {
    Version last_result;
    Instant since;
  };
  void poll_lists(const ListBook& book, Instant now);

  std::map<std::string, Wait> waits_;
  std::map<std::string, Wait> list_waits_;
  Instant lists_due_at_ = Instant::min();
};

}  // namespace comove
