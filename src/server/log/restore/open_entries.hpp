#pragma once

#include <map>
#include <span>
#include <vector>

#include "log/restore/stopped_folder.hpp"
#include "log/storage/known_entries.hpp"

namespace comove::log {

/// The entries of the folders' open segments. A later leader may have undone any of them, so two
/// folders can have different ones at one index, and a restore must not mix the two logs.
///
/// The log that is wanted is the one that went furthest. An entry is *proven* to be in it by Raft's
/// rule: if a disk has one of its entries, all before that on the disk are its entries too.
class OpenEntries {
 public:
  explicit OpenEntries(std::span<const StoppedFolder> folders);

  /// Takes note of committed entries, which may prove more.
  void learn(const Entries& committed);

  /// The proven ones at `index`. Any that were set aside come only if there is no other.
  Entries proven(Index index) const;

  /// One that goes on from `last` in some log, of the highest term. Otherwise null.
  Entry successor(Position last) const;

 private:
  struct Copy {
    Entry entry;
    /// The sound entry before it on its disk.
    Position previous;
    bool is_aside = false;
  };
  /// One term's entries on one disk.
  struct Run {
    Position first;
    Index last = 0;
  };

  void add(const Entries& entries, Position after, bool is_aside);
  void prove_more();

  std::multimap<Index, Copy> copies_;
  /// Each is in the order of one disk's log.
  std::vector<std::vector<Run>> chains_;
  KnownEntries known_;
  Position tip_ = kOrigin;
};

}  // namespace comove::log
