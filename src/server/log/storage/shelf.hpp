#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "log/storage/remover.hpp"
#include "log/storage/segment.hpp"

namespace comove::log {

/// The committed entries before a gap: those that this replica had when it was made to start
/// afresh, and those that it has copied from its peers since. They are no part of the log that Raft
/// ships and replicas apply, but can be read until this replica's own limits drop them.
class Shelf {
 public:
  /// Both their starts and their ends rise. There may be gaps and overlaps.
  using Stock = std::deque<SealedSegment>;

  /// The entries after `after` that were in no sealed segment.
  struct Leftover {
    Position after;
    Entries committed;
    /// They follow those, and nobody can tell any more whether they were committed.
    Entries doubtful;
    UnixNanos now;
    /// The damaged segments that no peer keeps any more.
    std::vector<SegmentName> beyond_repair;

    /// Makes an empty file for each of those that has none, so that its loss does not pass for part
    /// of a gap. Blocks, and may be repeated if it throws.
    void mark_losses(const Folder& folder);
    /// Shelves the first kind and sets the second aside. Blocks, and may be repeated if it throws.
    void store(const Folder& folder);
  };

  /// Its files are written and removed on SealedSegments' `upkeep_lane`.
  Shelf(Env& env, const Folder& folder, Lane& upkeep_lane);

  /// Moves every sealed segment here, the oldest first, so that a crash leaves no hole. Blocks.
  static void take_sealed(const Folder& folder);

  /// What the folder has. Blocks, and throws as Folder::take_header() does.
  static Stock take_stock(const Folder& folder);
  void restock(Stock stock);

  const Stock& segments() const { return segments_; }
  std::uint64_t bytes() const { return bytes_; }
  /// The last index of each segment that needs repair.
  const std::set<Index>& damaged() const { return damaged_; }
  /// The entries of all its segments, sound or not.
  const EntrySet& entries() const { return entries_; }

  /// The first segment that ends at or after `index`, or null.
  const SealedSegment* seek(Index index) const;
  bool has(const SegmentName& name) const;
  /// The segment that holds `index`, or null.
  const SealedSegment* find(Index index) const;

  /// Reads the part of `selection` that is in the segment where it starts. Notes any damage.
  void read(Selection selection, std::function<void(SegmentRead)> done);

  /// As SealedSegments'.
  void note_lost(const SegmentName& name, std::optional<EntrySet> lost);
  /// Takes in a stored segment that overlaps no other.
  void add(SealedSegment segment);
  void repaired(SealedSegment segment);

  /// Starts to remove the segment that holds `index`. is_removing() must be false.
  void drop(Index index);
  bool is_removing() const { return remover_.is_busy(); }

 private:
  void count(const SealedSegment& segment);

  Env& env_;
  const Folder& folder_;
  Lane& upkeep_lane_;
  Stock segments_;
  EntrySet entries_;
  std::set<Index> damaged_;
  std::uint64_t bytes_ = 0;
  Remover remover_;
  /// For reads. Made when first needed, as most replicas never shelve anything.
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::log
