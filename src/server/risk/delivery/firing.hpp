#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "catalog/catalog.hpp"
#include "risk/delivery/post.hpp"

namespace comove::risk {

/// The alerts that one Alertmanager has taken, and may not know the end of. It keeps them only
/// in memory and for a time, so each is sent again and again until it has ended.
class Firing {
 public:
  static constexpr Duration kRepeatPeriod = 10s;
  /// Alertmanager pages only for what still fires after its `group_wait`, by default 30 s.
  static constexpr Duration kLeastLife = 60s;
  /// It resolves an alert that it has not heard of for this long.
  static constexpr Duration kLease = 10min;
  /// It heeds an end only if that has passed by its own clock. So an end is dated back, and sent
  /// again for a while.
  static constexpr Duration kBackdating = 30s;
  static constexpr Duration kResolvingTime = 5min;

  /// The next alerts that are due again.
  struct Round {
    /// They are valid until the next change.
    std::vector<Notice> notices;
    /// The ids of those that have ended, with the time that is given for that.
    std::vector<std::pair<std::uint64_t, UnixNanos>> ended;
    /// The last one's id, or 0 if there is none.
    std::uint64_t through = 0;
  };

  /// It fires at least until then.
  void add(const wire::Alert& alert, UnixNanos until) {
    alerts_.try_emplace(alert.id(), Sent{alert, until});
  }
  bool empty() const { return alerts_.empty(); }

  Round due(const Catalog& catalog, UnixNanos now, std::size_t most) const;
  /// Alertmanager has taken the round.
  void pass(const Round& round, UnixNanos now);

 private:
  struct Sent {
    wire::Alert alert;
    UnixNanos until;
    std::optional<UnixNanos> ended_at;
  };

  /// By id.
  std::map<std::uint64_t, Sent> alerts_;
  std::uint64_t repeated_through_ = 0;
  UnixNanos due_at_;
};

}  // namespace comove::risk
