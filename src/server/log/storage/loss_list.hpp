#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "log/entry.hpp"

namespace comove::log {

/// The times that the log has lost its only copy of entries, in order. A sealed segment may come
/// back, as when a read error passes. That is one more event, so each keeps its place in the list.
/// The event for entries that became barriers is just an index.
class LossList {
 public:
  /// What a checkpoint lists, and then whatever else `own` has.
  LossList(const wire::LogCheckpoint& checkpoint, const std::vector<std::uint64_t>& own);

  /// The event that makes the segment which ends at `last` lost or not, unless it is so already.
  std::optional<std::uint64_t> of_segment(Index last, bool is_lost) const;

  const std::vector<std::uint64_t>& events() const { return events_; }
  /// The last index of each segment that has not come back.
  std::set<Index> segments() const;
  /// The place of the newest loss that stands, from 1, or 0.
  std::size_t newest() const;

 private:
  bool stands(std::uint64_t event) const;

  std::vector<std::uint64_t> events_;
};

}  // namespace comove::log
