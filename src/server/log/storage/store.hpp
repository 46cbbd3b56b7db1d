#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "comove/archive_files.pb.h"
#include "log/membership.hpp"
#include "log/storage/age_clock.hpp"
#include "log/storage/checkpoints.hpp"
#include "log/storage/eras.hpp"
#include "log/storage/history_files.hpp"
#include "log/storage/sealed_segments.hpp"
#include "log/storage/shelf.hpp"
#include "log/storage/tail_files.hpp"
#include "log/storage/vote_file.hpp"

namespace comove::log {

/// One replica's copy of the log, and its vote. Changes take effect in memory at once, and flush()
/// makes the disk follow, one synced batch at a time. Every entry that is not yet in the archive
/// stays in memory, so a failed write is simply made again and readers never open a changing file.
class Store {
 public:
  /// Reads the disk. `on_flushed` is called after each batch, whether or not it was stored.
  Store(Env& env, const Config& config, std::function<void()> on_flushed);

  /// What the log says of its archive in an object store, if it has one.
  const std::optional<wire::ArchiveState>& archived() const { return archived_; }
  void note_archived(std::optional<wire::ArchiveState> state) { archived_ = std::move(state); }
  /// Whether that reaches base(), and so stands in for the history and the shelf.
  bool joins_archive() const { return archived_ && archived_->last() >= base().index; }
  bool keeps_all() const { return config_.retention.keeps_all() && !archived_; }
  /// Whether it starts later than a limit of its own, or the archive, explains.
  bool lacks_start() const {
    return config_.retention.keeps_all() && base() != kOrigin &&
           (!archived_ || base().index > archived_->released());
  }

  Position base() const { return sealed_segments_.base(); }
  /// The oldest entry that is retained if it is marked. The history may reach back before base().
  Index first_marked() const {
    return std::min(base().index + 1, history_.empty() ? ~Index{0} : history_.extent().first);
  }
  /// The oldest entry that can be read whole. The shelf may reach back before base().
  Index first_kept() const;
  /// The first entry after base() and after any segment whose damage lasts. A refill starts there.
  Index first_unbroken() const;
  Position last() const { return cache_.empty() ? cache_base_ : position_of(*cache_.back()); }
  /// The disk has the log up to here.
  Position stored() const { return resetting_ ? kOrigin : position(stored_); }
  /// The log is known to be committed up to here. Never falls.
  Index committed() const { return committed_; }

  /// The same, or as far as the checkpoint goes.
  Index settled() const { return std::max(committed_, checkpoints_.latest()->index()); }

  /// It has no entry and no checkpoint.
  bool is_blank() const { return last() == kOrigin && settled() == kOrigin.index; }

  /// Those of the checkpoint, and of the entries after it.
  Eras eras() const;

  /// Entries after this are in memory.
  Index cache_base() const { return cache_base_.index; }
  const Entry& entry(Index index) const { return cache_[index - cache_base_.index - 1]; }

  /// The position at `index` if it is at least cache_base(). Otherwise the nearest earlier one that
  /// needs no read, or base() if there is none.
  Position position(Index index) const;

  /// As last(), or the checkpoint's entry if that comes later.
  Position end() const;
  /// Whether it does.
  bool lacks_end() const { return end() != last(); }

  /// The committed entries that it has, as far as it knows of damage.
  EntrySet sound() const;
  /// The other committed entries, but for those that limits have dropped.
  EntrySet lost() const;

  /// Finds out which entries of a damaged segment are lost, and calls halt_if_lost().
  void survey(const SegmentName& name, std::function<void()> done);
  /// Whether that has worked for each damaged segment, and met no failure that may pass.
  bool is_sure_of_damage() const;
  /// Why no log can go on from this folder alone without a loss, or nothing. Fit for a user.
  std::string damage() const;
  /// Halts a single replica that has lost entries, unless its log was founded without them.
  void halt_if_lost();

  /// Adds a leader's `entry`, in place of any at its index or later.
  void put(Entry entry);
  void commit(Index index);

  /// Whether the disk can do without the entries up to `base`: a stored checkpoint covers them.
  bool can_start_after(Position base) const {
    return base == kOrigin || std::max(checkpoints_.stored(), spare_.stored()) >= base.index;
  }
  /// Two stored checkpoints cover the entries up to here, so damage to one does not need them.
  Index twice_covered() const { return std::min(checkpoints_.stored(), spare_.stored()); }

  /// Continues after `base`, for which can_start_after() must hold. The committed entries go on the
  /// shelf, and any that may have been committed are set aside. `first_owed` is the leader's.
  void reset(Position base, Index first_owed = 0);
  bool is_resetting() const { return resetting_; }
  /// A reset is moving files onto the shelf just now.
  bool is_shelving() const { return resetting_ && writing_since_; }

  Vote vote() const { return {term_, voted_for_, members_.record()}; }
  Term term() const { return term_; }
  const Vote& stored_vote() const { return stored_vote_; }
  void set_vote(Term term, std::uint64_t voted_for) {
    term_ = term;
    voted_for_ = voted_for;
  }

  Membership& members() { return members_; }
  const Membership& members() const { return members_; }
  /// Whether the disk says of the membership all that it should.
  bool has_stored_members() const { return stored_vote_.members == members_.record(); }

  /// Starts whatever writing and sealing is due.
  void flush();

  /// Keeps the oldest entries a little longer, for a follower that is starting from them. However
  /// often this is called, retention runs half of the time.
  void pause_retention();
  /// It also rests while the disk fails reads, or thinning would take sound history for damaged.
  bool is_retention_paused() const {
    return env_.now() < retention_resumes_ || !read_error_.empty();
  }

  /// Re-reads the vote, roster and checkpoint files, and rewrites them if they are damaged.
  void scrub_small_files();
  /// Has the next flush find out whether entries could be stored, even if there are none.
  void check_room() { checks_tail_ = true; }

  /// Why the last batch failed, or empty.
  const std::string& error() const { return error_; }
  /// The same, or else why a segment cannot be sealed or a checkpoint saved.
  const std::string& trouble() const;
  /// How long the batch in progress, or the oldest entry that is not yet stored, has waited.
  Duration write_lag() const;
  /// How long the last batch took.
  Duration last_write() const { return last_write_; }
  /// So many entries are in memory that a leader must take no more.
  bool is_overfull() const;
  /// Entries and repairs leave this much of the disk free, so that there is room to vote, to seal
  /// and to save the two checkpoints that retention waits for.
  std::uint64_t reserve_bytes() const;
  std::uint64_t disk_bytes() const {
    return history_.bytes() + shelf_.bytes() + sealed_segments_.bytes() + tail_bytes_;
  }

  const Folder& folder() const { return folder_; }
  SealedSegments& sealed_segments() { return sealed_segments_; }
  const SealedSegments& sealed_segments() const { return sealed_segments_; }
  HistoryFiles& history() { return history_; }
  const HistoryFiles& history() const { return history_; }
  Shelf& shelf() { return shelf_; }
  const Shelf& shelf() const { return shelf_; }
  AgeClock& clock() { return clock_; }
  Checkpoints& checkpoints() { return checkpoints_; }
  const Checkpoints& checkpoints() const { return checkpoints_; }

 private:
  struct Batch;
  struct Arrival {
    Index index = 0;
    Instant at;
  };

  Store(Env& env, const Config& config, std::function<void()> on_flushed,
        const std::vector<SegmentName>& names);

  /// In the archive and on the shelf.
  std::vector<const SealedSegment*> damaged_segments() const;
  void recover_tail(std::vector<SegmentName> names);
  void place(Entry entry);
  /// The entries in memory after `after`, up to `last`.
  Entries slice(Index after, Index last) const;
  void tidy();
  void write(Batch& batch);
  void finish(const Batch& batch, const std::string& error);

  Env& env_;
  const Config& config_;
  std::function<void()> on_flushed_;
  Folder folder_;
  SealedSegments sealed_segments_;
  HistoryFiles history_;
  Shelf shelf_;
  AgeClock clock_;
  Checkpoints checkpoints_;
  /// An older one, for when the entries that could rebuild the latest are gone.
  Checkpoints spare_;
  /// Belongs to the lane while a batch is in progress.
  TailFiles tail_;
  std::uint64_t tail_bytes_ = 0;

  /// Of the entries, which need not agree with the checkpoint where that covers them.
  Eras entry_eras_;
  std::optional<wire::ArchiveState> archived_;
  Position cache_base_;
  std::deque<Entry> cache_;
  /// The last entry with a payload in each open segment that has been set aside, as of start-up.
  std::set<Position> aside_ends_;
  std::uint64_t cached_bytes_ = 0;
  Index stored_ = 0;
  Index committed_ = 0;
  Term term_ = kOrigin.term;
  std::uint64_t voted_for_ = 0;
  Vote stored_vote_;
  Membership members_;
  bool vote_damaged_ = false;
  bool checking_vote_ = false;

  std::optional<Instant> writing_since_;
  Duration last_write_{};
  /// How far the batch in progress still agrees with the log in memory.
  Index writing_to_ = 0;
  bool resetting_ = false;
  /// While resetting: what the log held beyond its sealed segments. Belongs to the lane in a batch.
  std::shared_ptr<Shelf::Leftover> leftover_;
  bool awaiting_archive_ = false;
  /// A batch is due, even an empty one, as that notices an open segment that is gone.
  bool checks_tail_ = false;
  /// When the entries came that are not yet stored. Each stands for those up to the next.
  std::deque<Arrival> arrivals_;
  Instant roll_at_;
  Instant retry_at_{};
  Instant retention_resumes_{};
  std::string error_;
  /// Why the disk would not give the vote when it was last checked.
  std::string read_error_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::log
