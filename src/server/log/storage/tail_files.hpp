#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <utility>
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

  /// Reads the entries that follow `after`, and makes them durable. The log ends at the first torn
  /// or damaged one, and any sound ones beyond it are set aside.
  Entries recover(Position after, const std::vector<SegmentName>& names, bool is_only_copy = false);

  /// The sound entries that recover() found beyond the end of the log, in the same file.
  Entries take_stranded() { return std::exchange(stranded_, {}); }

  /// Whether recover() found more amiss than a torn end.
  bool was_damaged() const { return was_damaged_; }

  /// If a file is damaged or gone, and has to be written anew: where the oldest file starts.
  std::optional<Position> mends_after() const;

  /// Discards every entry after `keep`. If mends_after() says a position, `held` has the entries
  /// from there to `keep`.
  void cut(Position keep, const Entries& held = {});

  /// Adds `entries`, which follow the position last given to cut(), and syncs them. Fails if any
  /// file is no longer in the folder as it was written.
  void append(Position after, const Entries& entries);

  /// Closes the last segment, which ends at `last`, unless it is empty.
  void roll(Position last);

  /// Removes the open segments, and starts an empty log at `base`. The Shelf has the sealed ones.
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
    /// The file does not hold what `offsets` tells.
    bool unsound = false;
  };

  Entries recover_file(Position after, bool is_only_copy);
  void set_remains_aside();
  void mend(Open& open, const Entries& entries);
  void check();
  void start(Position after);
  void write(const std::string& blocks, const std::vector<std::uint64_t>& ends);
  static void trim(Open& open);

  const Folder& folder_;
  std::uint64_t segment_bytes_;
  std::deque<Open> open_;
  Entries stranded_;
  bool was_damaged_ = false;
  /// By the file's name, its damaged part, which is set aside before anything replaces it. A file
  /// that could not be read has none, and is set aside whole.
  std::vector<std::pair<std::string, std::optional<std::string>>> remains_;
};

}  // namespace comove::log
