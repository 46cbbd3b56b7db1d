#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "log/storage/segment.hpp"

namespace comove::log {

/// Which sealed segments hold which keys of each stream. Keys rise with the index, so a lookup is a
/// binary search however long the log is.
class KeyIndex {
 public:
  void add(const SealedSegment& segment) { add(segment.first(), segment.last(), segment.summary); }
  void remove(const SealedSegment& segment) { remove(segment.last()); }

  /// The same for any file that holds the entries from `first` to `last`.
  void add(Index first, Index last, const std::optional<wire::SegmentSummary>& summary);
  void remove(Index last);
  /// Removes only what was added without a summary.
  void forget_unknown(Index last) { unknown_.erase(last); }

  /// The first index, from `selection.first` on, in a segment that may hold its keys. A segment
  /// whose summary is lost may hold any key between those of its neighbours.
  std::optional<Index> seek(const Selection& selection) const;

  /// The lowest key of `stream` that is known, and the highest.
  std::optional<std::int64_t> first_key(std::string_view stream) const;
  std::optional<std::int64_t> last_key(std::string_view stream) const;

 private:
  /// One stream's keys in one segment.
  struct Span {
    Index first = 0;
    Index last = 0;
    std::int64_t first_key = 0;
    std::int64_t last_key = 0;
  };

  /// There may be millions of streams, most of them with one span.
  std::map<std::string, std::vector<Span>, std::less<>> streams_;
  /// The segments without a summary: each one's first index, by its last.
  std::map<Index, Index> unknown_;
};

}  // namespace comove::log
