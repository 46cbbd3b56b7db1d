#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "log/storage/key_index.hpp"
#include "log/storage/remover.hpp"
#include "log/storage/segment.hpp"

namespace comove::log {

/// The sealed segments: a run of committed entries without holes. Whatever creates or removes one
/// runs on a single lane, so such changes reach the disk in the order in which they were decided.
class SealedSegments {
 public:
  /// Takes stock of the sealed segments among `names`. A missing one counts as damaged.
  SealedSegments(Env& env, const Folder& folder, const std::vector<SegmentName>& names);

  /// Counts the committed entries from last() to `end` as a segment that is missing.
  void note_missing(Position end);

  /// The position before the first entry, and that of the last. Equal if there is no segment.
  Position base() const { return base_; }
  Position last() const { return segments_.empty() ? base_ : *segments_.back().name.last; }

  const KeyIndex& keys() const { return keys_; }
  /// The last index of each segment that needs repair.
  const std::set<Index>& damaged() const { return damaged_; }
  /// The same for those whose damaged entries the peers have been asked for in vain.
  const std::set<Index>& unrepaired() const { return unrepaired_; }
  void note_unrepaired(Index last);
  /// Sets SealedSegment::lost, if that segment is here and damaged.
  void note_lost(const SegmentName& name, std::optional<EntrySet> lost);
  std::uint64_t bytes() const { return bytes_; }
  /// Of all the segments that it has taken in, whether or not it still has them.
  std::uint64_t bytes_taken() const { return bytes_taken_; }

  /// The segment that holds `index`, or null.
  const SealedSegment* find(Index index) const;

  /// Reads the part of `selection` that is in the segment where it starts. Notes any damage.
  void read(Selection selection, std::function<void(SegmentRead)> done);

  /// Seals the open segment that holds `entries` and follows last(), retrying until that works.
  void seal(const SegmentName& name, Entries entries, UnixNanos now);
  bool is_sealing() const { return sealing_ != nullptr; }
  /// Why the last try failed, or empty.
  const std::string& seal_error() const { return seal_error_; }

  /// When the segment that holds `index` was sealed, if there is one and that is known.
  std::optional<UnixNanos> sealed_at(Index index) const;
  /// The same for the oldest segment that is known to be from before `now`. Any other before it is
  /// no younger.
  std::optional<UnixNanos> oldest_sealed_at(UnixNanos now) const;

  /// Starts to remove the oldest segment. There must be one, and is_removing() must be false.
  void drop_oldest();
  /// A limit is about to drop the shelved entries up to `last`.
  void note_dropped(Index last);
  /// If set, it is called once base() or first_owed() has risen. What it posts to upkeep_lane() is
  /// done before any file is removed.
  std::function<void()> on_drop;
  /// Whether that is how base() came about.
  bool starts_by_retention() const { return dropped_to_ == base_; }
  void note_start_by_retention() { dropped_to_ = base_; }
  bool is_removing() const { return remover_.is_busy(); }

  /// Limits have dropped the entries before this one, here or where the log was copied from. Any
  /// others up to base() are lost.
  Index first_owed() const { return std::min(first_owed_, base_.index + 1); }
  void set_first_owed(Index first) { first_owed_ = first; }
  bool lacks_start() const { return first_owed_ <= base_.index; }

  /// Forgets every segment, and calls `done` once no earlier work can touch their files.
  /// `first_owed` is that of the replica whose log it is to copy.
  void forget(Position base, Index first_owed, std::function<void()> done);

  /// For rewriting a damaged segment: work that is posted while find() returns it cannot race with
  /// its removal.
  Lane& upkeep_lane() { return *upkeep_lane_; }
  void repaired(SealedSegment segment);

  /// Takes in a stored segment, if it ends at base().
  void prepend(SealedSegment segment);

 private:
  struct Sealing {
    SegmentName name;
    Entries entries;
    UnixNanos time;
    /// Set once the file has its new name.
    std::optional<SealedSegment> sealed;
  };

  void add(SealedSegment segment);
  /// Keep the totals and indexes in step with `segments_`.
  void count(const SealedSegment& segment);
  void discount(const SealedSegment& segment);
  void try_seal();
  SealedSegment write_seal(const Sealing& sealing) const;
  SealedSegment* find(const SegmentName& name);

  Env& env_;
  const Folder& folder_;
  Position base_;
  std::optional<Position> dropped_to_;
  Index first_owed_ = kOrigin.index + 1;
  std::deque<SealedSegment> segments_;
  KeyIndex keys_;
  std::set<Index> damaged_;
  std::set<Index> unrepaired_;
  std::uint64_t bytes_ = 0;
  std::uint64_t bytes_taken_ = 0;
  std::shared_ptr<Sealing> sealing_;
  std::string seal_error_;
  Handle seal_retry_;
  Remover remover_;
  std::unique_ptr<Lane> read_lane_;
  std::unique_ptr<Lane> upkeep_lane_;
};

}  // namespace comove::log
