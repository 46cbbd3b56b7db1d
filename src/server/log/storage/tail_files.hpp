#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "log/storage/segment.hpp"

namespace comove::log {

/// The open segments at the end of the log. Calls that change them block and throw Error, and may
/// be repeated after a failure.
class TailFiles {
 public:
  /// The entries of one append(), but for the last, take up less than this.
  static constexpr std::size_t kMaxBatchBytes = 8 << 20;

  TailFiles(const Folder& folder, std::uint64_t segment_bytes);

  /// Reads the entries that follow `after`, and makes them durable. Torn or damaged ones are
  /// discarded with all that comes later.
  Entries recover(Position after, const std::vector<SegmentName>& names);

  /// Discards every entry after `keep`.
  void cut(Position keep);

  /// Adds `entries`, which follow the position last given to cut(), and syncs them.
  void append(Position after, const Entries& entries);

  /// Closes the last segment, which ends at `last`, unless it is empty.
  void roll(Position last);

  /// Removes every segment, sealed ones too, and starts an empty log at `base`.
  void reset(Position base);

  /// Gives up the oldest segment, for sealing, if it is closed and ends at or before `limit`.
  std::optional<SegmentName> release(Index limit);

  std::uint64_t bytes() const;

 private:
  struct Open {
    Position after;
    std::unique_ptr<File> file;
    /// Where each synced entry begins and the last ends.
    std::vector<std::uint64_t> offsets;
    /// The file may hold more than `offsets` tells.
    bool ragged = false;
  };

  void start(Position after);
  void write(const std::string& blocks, const std::vector<std::uint64_t>& ends);
  static void trim(Open& open);

  const Folder& folder_;
  std::uint64_t segment_bytes_;
  std::deque<Open> open_;
};

}  // namespace comove::log
