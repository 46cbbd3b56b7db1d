#pragma once

#include <deque>
#include <list>
#include <span>

#include "log/restore/open_entries.hpp"

namespace comove::log {

/// Reads the entries of several folders as one log, from the oldest. Each sealed segment is read
/// once, and is in memory only meanwhile. Calls block, and throw Error.
class EntryJoin {
 public:
  /// `folders` outlive this.
  explicit EntryJoin(std::span<const StoppedFolder> folders);

  /// The entry at `index` that is shown to be in the log, or else an earlier restore's barrier for
  /// it, or else null. Indexes must rise. Throws if the folders have different ones.
  Entry take(Index index);

  /// The sealed segment of the foremost folder that has one around that index, or null.
  struct Segment {
    const StoppedFolder* owner;
    SegmentName name;
    std::deque<Entry> entries;
  };
  const Segment* segment() const;
  /// Whether that segment ends at `index`, or there is none and one starts after it.
  bool is_border(Index index) const;

  const OpenEntries& open() const { return open_; }

 private:
  OpenEntries open_;
  /// By where they start.
  std::deque<Segment> unread_;
  std::list<Segment> reading_;
};

/// Refuses folders that are seen to differ at that entry.
[[noreturn]] void refuse_two_histories(Index index);

}  // namespace comove::log
