#pragma once

#include <span>
#include <vector>

#include "log/restore/stopped_folder.hpp"

namespace comove::log {

/// The history files of several folders, read as one. Calls block.
class StoppedHistory {
 public:
  /// `folders` outlive this.
  explicit StoppedHistory(std::span<const StoppedFolder> folders);

  /// Writes all that is sound up to `last` into new files, and returns what those cover.
  EntrySet copy(const Folder& into, Index last, UnixNanos now) const;

  /// The entry at `index`, if it is marked and any file has it sound. Fastest for rising indexes.
  Entry find(Index index);

 private:
  struct File {
    const Folder* folder;
    Range range;
  };
  struct Part {
    /// Null if none has anything sound before `read.next`.
    const File* file = nullptr;
    SegmentRead read;
  };

  /// What starts at `first`, which is at least one entry, and at most goes to `last`.
  Part read(Index first, Index last) const;

  std::vector<File> files_;
  Index cached_from_ = 0;
  SegmentRead cached_;
};

}  // namespace comove::log
