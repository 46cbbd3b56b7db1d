#pragma once

#include <optional>
#include <string>
#include <vector>

#include "log/storage/history_file.hpp"
#include "log/storage/vote_file.hpp"

namespace comove::log {

/// The id in the first sound header among the log's files, if the folder has any. Blocks.
std::optional<std::string> find_cluster_id(Disk& disk);

/// What a restore knows of a replica's folder before it reads the sealed segments and the history.
/// Unlike a Store, it changes nothing there.
struct StoppedFolder {
  /// Blocks. Throws Error if the files are another cluster's, or during a failure that may pass.
  StoppedFolder(std::string name, Disk& disk, const Config& config);

  /// As messages call it.
  std::string name;
  Folder folder;
  Vote vote;
  /// Empty if it does not say which log it is of.
  std::optional<wire::Roster> roster;
  /// The later of its two. It has no index if neither is sound.
  wire::LogCheckpoint checkpoint;
  wire::LogHoldings retained;
  std::vector<SegmentName> segments;
  std::vector<SegmentName> shelved;
  std::vector<Range> history;
  /// The sound entries of its open segments, in order. There may be gaps.
  Entries tail;
  /// The same for each open segment that it has set aside.
  std::vector<Entries> aside;
  /// The furthest that its log or its checkpoint is known to have gone.
  Position end = kOrigin;
  /// The entries that it would have without damage, and the same for the marked ones of history.
  EntrySet owed;
  EntrySet owed_history;

  bool is_empty() const { return end == kOrigin && aside.empty(); }
  /// The term in a segment's name may be that of a barrier for a lost entry, which is made up.
  bool vouches_for(Position named) const {
    return !roster || named.index > roster->lineage().damaged_through();
  }

  /// The sound entries of one of its segments, in order. Blocks, and throws as above.
  Entries read(const SegmentName& segment) const;
};

}  // namespace comove::log
