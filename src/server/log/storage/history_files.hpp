#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "log/storage/history_file.hpp"
#include "log/storage/key_index.hpp"

namespace comove::log {

/// The history files: the marked entries of segments that have been thinned away. They lie before
/// the segments and are no part of the log that Raft ships and replicas apply, so a reset of that
/// log leaves them alone. There may be holes between them, which are filled from peers.
class HistoryFiles {
 public:
  /// A file that is being put together, in memory.
  struct Draft {
    explicit Draft(Index first) : range{first, first - 1} {}

    /// Grows with each add().
    Range range;
    /// When its oldest and its newest entries were sealed.
    std::optional<UnixNanos> oldest;
    UnixNanos newest;
    std::uint64_t bytes = 0;
    std::vector<Piece> pieces;
  };

  /// Files grow only by what was sealed within one such period, so that they also expire in time.
  static constexpr Duration kFilePeriod = 1h;

  /// Takes stock of the files, and removes any that a crash left beside their replacement.
  HistoryFiles(Env& env, const Folder& folder, std::uint64_t file_bytes);

  bool empty() const { return files_.empty(); }
  /// From the first file's start to the last one's end. There must be a file.
  Range extent() const { return {files_.front().held.first, files_.back().held.last}; }
  /// The same for the first file alone.
  Range oldest() const { return files_.front().held; }
  /// The stretches between the files.
  const std::vector<Range>& holes() const { return holes_; }
  const std::set<Range>& damaged() const { return damaged_; }
  const KeyIndex& keys() const { return keys_; }
  std::uint64_t bytes() const { return bytes_; }

  /// The first index from `index` on that is in a file not known to be damaged, if there is one.
  std::optional<Index> next_sound(Index index) const;
  /// When the file that holds `index` was sealed, if there is one and that is known.
  std::optional<UnixNanos> sealed_at(Index index) const;
  /// The same for the oldest file that is known to be from before `now`.
  std::optional<UnixNanos> oldest_sealed_at(UnixNanos now) const;
  /// When each file was sealed, if that is known, in the log's order.
  std::vector<UnixNanos> stamps() const;
  /// Whether all of `range` is in files that are not known to be damaged.
  bool holds(Range range) const;

  /// Reads the part of `selection` that is in the file where it starts, or nothing if it starts in
  /// no file. Notes any damage.
  void read(Selection selection, std::function<void(SegmentRead)> done);

  /// Compresses the entries of `read`, which goes on from the draft's end, into the draft.
  void add(const std::shared_ptr<Draft>& draft, SegmentRead read, UnixNanos sealed,
           std::function<void()> done);

  /// Stores a draft that has the range of a damaged file, or that overlaps no file. In the second
  /// case it may be joined to a small file just before it. Fails if less than `reserve_bytes` is
  /// free, or if the draft no longer has a place.
  void store(std::shared_ptr<const Draft> draft, std::uint64_t reserve_bytes,
             std::function<void(const std::string& error)> done);

  /// Why a file could not be stored just now, or empty.
  std::string error() const { return env_.now() < error_expires_ ? error_ : std::string(); }

  /// Whether a file is being stored or removed.
  bool is_busy() const { return !changes_.empty(); }

  /// Removes the oldest file. There must be one, and is_busy() must be false.
  void drop_oldest();

  /// Retention has deleted everything up to this entry, so it is not wanted back.
  Index dropped() const { return dropped_; }
  void note_dropped(Index last) { dropped_ = std::max(dropped_, last); }

  /// Every voter has denied having marked entries before this one, or 0.
  Index denied_before() const { return denied_before_; }
  void note_denied_before(Index first) { denied_before_ = first; }

  /// The holes whose entries every replica that had them has deleted. They are no damage.
  const std::set<Range>& gaps() const { return gaps_; }
  void set_gaps(std::set<Range> gaps) { gaps_ = std::move(gaps); }
  void forget_gap(Range gap) { gaps_.erase(gap); }

 private:
  struct Stock {
    /// As in the file's name.
    Range named;
    /// The same, less any overlap with the file before.
    Range held;
    Inspection state;
  };
  using Files = std::deque<Stock>;

  /// The first file that ends at or after `index`.
  Files::const_iterator seek(Index index) const;
  const Stock* find(Index index) const;
  const Stock* file_to_join(const Draft& draft) const;
  void write(const std::shared_ptr<const Draft>& draft, std::uint64_t reserve_bytes,
             const std::function<void(const std::string&)>& done);
  /// Ends the present change by removing a file, retrying until that works.
  void remove(Range named);
  void change(std::function<void()> start);
  void finish_change();
  void insert(Stock file);
  void erase(Index index);
  void note_damage(const Stock& file);
  void find_holes();

  Env& env_;
  const Folder& folder_;
  std::uint64_t file_bytes_;
  Files files_;
  std::vector<Range> holes_;
  std::set<Range> damaged_;
  KeyIndex keys_;
  std::uint64_t bytes_ = 0;
  Index dropped_ = kOrigin.index;
  Index denied_before_ = 0;
  std::set<Range> gaps_;
  /// Changes to the folder are made one at a time. The first is in progress.
  std::deque<std::function<void()>> changes_;
  std::string error_;
  Instant error_expires_{};
  Handle remove_retry_;
  std::unique_ptr<Lane> read_lane_;
  std::unique_ptr<Lane> write_lane_;
};

}  // namespace comove::log
