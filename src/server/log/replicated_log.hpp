#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/env.hpp"
#include "runtime/object_store.hpp"
#include "wire/log_identity.hpp"

namespace comove::log {

/// A place in the log. Indexes have gaps, because the log keeps entries of its own.
using Index = std::uint64_t;

using SharedRoster = std::shared_ptr<const wire::Roster>;

inline constexpr std::size_t kMaxPayloadBytes = 32 << 20;
inline constexpr std::size_t kMaxCheckpointBytes = 1440 << 20;

/// Lets an entry be found again. Within a stream, keys must increase with the index. A mark with no
/// stream only lets a checkpoint keep its entry, and such keys may come in any order.
struct Mark {
  std::string stream;  ///< Up to 255 bytes.
  std::int64_t key = 0;
  bool operator==(const Mark&) const = default;
};

struct Record {
  Index index = 0;
  std::int64_t key = 0;  ///< Of its mark; 0 without one.
  std::string payload;
  /// It has no payload, and stands for an entry that every replica has lost.
  bool is_lost = false;
  /// With that: it ends a gap before Status::first, which another replica may not have.
  bool is_gap = false;
};

struct ReadResult {
  /// In order.
  std::vector<Record> records;
  /// The byte bound cut the answer short: ask again from after the last record.
  bool more = false;
  /// If not empty, this replica cannot answer now (a damaged entry awaits repair, or too many reads
  /// are waiting) and there are no records. Another replica can.
  std::string error;
  /// If the error is damage, the next index from which a read may work. Otherwise 0.
  Index damage_ends = 0;
};

struct Replica {
  std::string name;
  Address address;
};

/// What is given up, oldest first and a file at a time. A segment is never touched if it reaches
/// past the latest checkpoint or holds what that keeps.
struct Retention {
  /// Zero means no bound.
  struct Bound {
    std::uint64_t max_bytes = 0;
    Duration max_age{};
    bool operator==(const Bound&) const = default;
  };

  /// While the segments pass this, the oldest is thinned: only its marked entries stay, as history.
  Bound unmarked;
  /// While history and segments together pass this, the oldest file is deleted.
  Bound all;

  bool thins() const { return unmarked != Bound{}; }
  bool keeps_all() const { return !thins() && all == Bound{}; }
};

struct Config {
  /// 1, 3 or 5. A replica that has no log asks these for one. From then on the log knows better,
  /// and only this replica's own name and address are taken from here.
  std::vector<Replica> replicas;
  std::size_t rank = 0;
  /// Written into every file. Files of another cluster are refused.
  std::string cluster_id;
  /// Sent when dialling the other replicas, with purpose REPLICA.
  wire::Hello hello;
  /// The longest that a silent leader is waited for. One that is taking entries is replaced sooner.
  Duration election_timeout = 150ms;
  /// A leader takes entries for this long before that, to learn how steadily it is heard. So
  /// leaders are not replaced in haste more often than this.
  Duration trial = 2s;
  /// If any replica has a zone, three that are all that is left of the voters excuse the rest, and
  /// can then restart in turn. The price is that one of the three cannot join the excused without
  /// hearing another of them first. That is worth paying only where two fail together, as those of
  /// a zone do (journal/pledges.md).
  bool has_zone = false;
  /// They wait this long for that, once they have missed the others.
  Duration excuse_after = 1s;
  /// With this much on its way to each follower, a leader of five has two of them pass entries on.
  std::size_t queued_bytes = 256 << 10;
  /// So it does while it takes this much, since sending then costs it a good part of a core.
  std::size_t busy_bytes_per_s = 8 << 20;
  /// It does not for this long after some were lost on that way.
  Duration carriers_rest = 3s;
  /// Only while the log has no archive.
  Retention retention;
  /// The listener copies what it needs of this stream's entries before they are deleted.
  std::string carried_stream;
  OpenObjectStore open_store;
  /// The cluster's time, if it is known, by which files age. Without this the machine's is used.
  std::function<std::optional<UnixNanos>()> cluster_time;
  /// A segment is closed once it passes this size or this age.
  std::uint64_t segment_bytes = 64 << 20;
  Duration segment_age = 10min;
  /// History files grow to about this size. Each growth rewrites the file.
  std::uint64_t history_file_bytes = 8 << 20;
  /// Entries of sealed segments leave memory once it holds more than this.
  std::uint64_t cache_bytes = 32 << 20;
  /// The disk counts as full with less than this free, or more if the checkpoint is large.
  std::uint64_t reserve_bytes = 64 << 20;
  /// How fast stored files are re-read in search of damage, on top of the rate at which they grow.
  std::uint64_t scrub_bytes_per_s = 8 << 20;
  /// A replica with more entries than this to apply skips ahead to a peer's checkpoint.
  std::uint64_t max_replay_entries = 100'000;
};

/// The roster of a new log with the replicas of `config`.
wire::Roster first_roster(const Config& config, wire::LogIdentity identity);

struct Status {
  /// If not empty, why this replica waits for found(), or for a peer that has the log.
  std::string no_log;
  /// False if this process has been replaced, or has yet to be given its seat.
  bool seated = true;
  /// False while it is new in its seat, and copies the log.
  bool votes = true;
  /// This replica has yet to make sure that its disk lacks nothing that it once held.
  bool gated = true;
  /// No leader has been heard yet, or this replica is working through a backlog.
  bool catching_up = true;
  /// As Listener::on_leadership last said.
  bool leading = false;
  std::optional<std::size_t> leader;  ///< Its rank.
  /// False if that leader says that nothing from this replica reaches it.
  bool is_heard = true;
  /// Replicas have been excused and are back, but this one cannot yet work with all the others.
  bool awaits_release = false;
  /// Those that vote, those from which nothing has lately come, and those without which this
  /// replica could restart.
  std::vector<std::string> voters;
  std::vector<std::string> unheard;
  std::vector<std::string> excused;
  std::uint64_t term = 0;
  Index first = 0;           ///< Every entry from here on is retained.
  Index first_kept = 0;      ///< Before this, at most the marked ones. Gaps may follow, to `first`.
  Index first_marked = 0;    ///< Nothing before this is retained.
  Index first_owed = 0;      ///< Limits explain what is missing before this. Any more is lost.
  bool is_blank = true;      ///< It has no entry and no checkpoint.
  bool whole = true;         ///< Nothing came before `first`.
  bool keeps_oldest = true;  ///< Nothing came before `first_kept`.
  bool all_marks = true;     ///< Nothing came before `first_marked`.
  /// A single replica has lost entries before `first`, which no limit has dropped.
  bool has_lost_start = false;
  /// Entries from before `first` are being fetched from other replicas.
  bool copying_history = false;
  /// It has entries from before `first_kept`, which it will soon be able to give.
  bool awaits_shelf = false;
  Index applied = 0;
  Index committed = 0;
  std::uint64_t disk_bytes = 0;
  std::uint64_t history_bytes = 0;  ///< The part of that which is in history files.
  /// It lacks a checkpoint, or an entry after its own, and can apply nothing until it has one.
  bool is_blocked = false;
  /// Segments and history files known to be damaged and not yet repaired.
  std::size_t damaged_segments = 0;
  /// If not empty, why this replica, or a majority, cannot store entries. Fit for a user.
  std::string disk_error;
  /// That is the error of most of the others, and this replica can store.
  bool awaits_other_disks = false;
  /// If not empty, why its last turn at the archive failed. Fit for a user.
  std::string archive_error;
  /// If not empty, why this replica and another refuse each other's logs. Fit for a user.
  std::string dispute;
};

/// Called on the node's thread, and never from inside a call into the log. May call the log.
class Listener {
 public:
  virtual ~Listener() = default;

  /// Replaces all state with a checkpoint saved at `index`, here or on another replica. Comes at
  /// start-up if there is a checkpoint, and whenever this replica has fallen far behind.
  virtual void on_restore(Index index, std::string_view checkpoint) = 0;

  /// An entry without a mark that may be applied soon, or never, for work that can start early. If
  /// it is, on_apply usually gets this very string. Return false to be shown it again later.
  virtual bool on_preview(
      Index /*index*/,
      std::shared_ptr<
          const std::string> /*payload*/) {  // NOLINT(performance-unnecessary-value-param)
    return true;
  }

  /// Each committed entry, once and in order. A long backlog comes in slices.
  virtual void on_apply(Index index, std::string_view payload) = 0;

  /// True once this replica leads and has applied every entry of earlier leaders. After false,
  /// entries appended but not yet applied may or may not be committed; on_apply tells.
  virtual void on_leadership(bool leading) = 0;

  /// This replica has uploaded entries. Have `state`, an ArchiveState, logged in place of the one
  /// that note_archive() was last given, unless that has changed. It comes again until it has.
  virtual void on_archived(const std::string& /*state*/) {}

  // These three are about Config::carried_stream, and may be called from inside a call.

  /// Whether a checkpoint's mark of that stream may now be passed.
  virtual bool can_carry() const { return false; }
  /// The marked entries in [first, last] are deleted once this is true. It is asked until then.
  virtual bool has_carried(Index /*first*/, Index /*last*/) { return true; }
  /// Whether it may lack what other replicas have carried. That counts as copying history.
  virtual bool is_fetching_carried() const { return false; }
};

/// A log of opaque entries that a majority of the replicas has synced to disk before any of them
/// applies it. No call blocks, except that open() reads the disk.
///
/// If the disk turns out to hold a history that the log has abandoned, a timer throws StartAgain.
/// The next open() sets the files aside, and the replica is refilled. It also starts again to halt,
/// and to be founded anew.
class ReplicatedLog {
 public:
  using ReadCallback = std::function<void(ReadResult)>;

  /// Throws Error if the disk holds another cluster's log or a newer format.
  static std::unique_ptr<ReplicatedLog> open(Env& env, Config config, Listener& listener);

  virtual ~ReplicatedLog() = default;

  /// Takes a caller whose purpose is REPLICA, as Role::accept does.
  virtual void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) = 0;

  /// Returns the index at which the entry will be applied if leadership lasts. Entries of one loop
  /// turn travel and are synced together. Does nothing and returns 0 if leadership is ending, in
  /// which case on_leadership(false) follows and no later append of this leadership is taken.
  virtual Index append(std::string payload, std::optional<Mark> mark = {}) = 0;

  /// Bytes appended but not yet applied. The caller bounds this, by not appending.
  virtual std::size_t pending_bytes() const = 0;

  /// Whether any of those entries has a mark of a stream other than Config::carried_stream. Seals
  /// and results do, and screens wait for them.
  virtual bool has_urgent_entries() const = 0;

  /// Stores, in the background, the listener's state after applying `index`. Every replica saves
  /// its own. A restart replays from the latest, so save one every few seconds. Retention keeps
  /// the entries of each `keep_from`'s stream from its key on, and all that lies between them and
  /// the one before. Another stream's last mark stays. The same `index` may be saved with new
  /// marks.
  virtual void save_checkpoint(Index index, std::string checkpoint,
                               std::vector<Mark> keep_from = {}) = 0;

  /// Takes each ArchiveState that the listener applies or restores. The replica then deletes only
  /// what that releases, and what is archived counts as retained. An empty one ends that.
  virtual void note_archive(const std::string& state) = 0;

  /// Whether a read gives a Record for each lost entry. If so it starts at Status::first_kept, and
  /// gives one for each gap before Status::first.
  enum class Losses { kSkip, kReport };

  /// The applied entries in [first, last] from Status::first on, stopping once past `max_bytes`.
  /// Dropping the handle cancels the callback.
  [[nodiscard]] virtual Handle read(Index first, Index last, std::size_t max_bytes,
                                    ReadCallback callback, Losses losses = Losses::kSkip) = 0;

  /// Whether a read may begin after a gap in the history, or takes that for damage.
  enum class Gaps { kCross, kFail };

  /// As read(), for the entries of `stream` with keys in [first_key, last_key], which may also come
  /// from the history. Entries before index `from` and after `to` are left out.
  [[nodiscard]] virtual Handle read_marked(std::string stream, std::int64_t first_key,
                                           std::int64_t last_key, std::size_t max_bytes,
                                           ReadCallback callback, Index from = 0,
                                           Gaps gaps = Gaps::kCross, Index to = UINT64_MAX) = 0;

  /// Calls back with an index before which no entry, of the mark's stream or of none, has its key
  /// or a higher one. It is within a segment of the first that has. If there is an error, it is 0.
  using SeekCallback = std::function<void(Index, const std::string& error)>;
  [[nodiscard]] virtual Handle seek(Mark mark, SeekCallback callback) = 0;

  /// The lowest key of `stream` that is retained, if any is. With an archive it is 0, since no
  /// replica has more than another.
  virtual std::optional<std::int64_t> first_key(std::string_view stream) const = 0;
  /// The same, without the archive.
  virtual std::optional<std::int64_t> first_own_key(std::string_view stream) const = 0;

  /// The ranks of the peers that keep older entries, or with `only_marked` older marked ones, by
  /// their last word. They may be down.
  virtual std::vector<std::size_t> keepers(bool only_marked) const = 0;

  /// Calls back with true once this replica has applied everything that any leader had committed by
  /// the time of the call, or with false if it does not lead until then. A leader that was paused
  /// may have been replaced, so this takes a round trip to a majority, but no write. Dropping the
  /// handle cancels the callback.
  [[nodiscard]] virtual Handle confirm_current(std::function<void(bool)> callback) = 0;

  /// If leading, passes leadership to the replica that is furthest ahead.
  virtual void hand_over() = 0;

  /// 0 until this replica has passed the rejoin gate, and an entry is committed. It is on disk by
  /// then and never changes, so a leader always has it.
  virtual wire::LogIdentity identity() const = 0;
  /// The same for the identity that the log had before any restore.
  wire::LogIdentity origin() const {
    return identity() == 0 ? 0 : wire::origin_of(roster().lineage());
  }

  /// The last entry that was applied. Only past the gate, as is fate_of().
  virtual wire::LogPlace place() const = 0;

  /// What has become of a place() that some replica once gave. One that is ahead of this replica is
  /// kept unless there is a sign that it is not. If it is lost, and no restore explains that,
  /// describe() tells of it from then on.
  enum class Fate { kKept, kLost, kUnknown };
  virtual Fate fate_of(const wire::LogPlace& place) = 0;

  /// Makes this replica a founder of a new log, from wire::plan_founding(). Only a person's word is
  /// ground for that. Entries on the disk stay, so the replicas that have some must be told first.
  /// Call it until report() has that log, and is durable. Throws Error if the disk does not fit.
  virtual void found(const wire::Roster& roster) = 0;
  /// Has every file read at once. Call it until report() says that they are checked.
  virtual void check_files() = 0;
  /// All but what only the listener knows: whether it is ready.
  virtual wire::SeatReport report() const = 0;

  /// Who keeps the log: the newest agreed roster, or until there is one the Config's list.
  virtual const wire::Roster& roster() const = 0;
  /// The same, but null until a change or restore. It is for telling others, and the pointer
  /// changes exactly when they should be told again.
  virtual SharedRoster changed_roster() const = 0;

  /// Works towards `holder` voting in the seat of `rank`, which may be the next new one. Call it on
  /// the leader until roster() shows that. It returns what it is waiting for, if it knows, and
  /// throws Error if the change cannot be made. It is safe whether or not the old holder runs.
  virtual std::string seat(std::size_t rank, const Replica& holder) = 0;

  /// Takes the newest roster with a seat passed on (wire::with_holder), at once and with no need
  /// for a leader, and tells the other replicas. The old holder must never run again. The new one
  /// counts as a lost disk until it has rejoined.
  virtual void stand_in(const wire::Roster& roster) = 0;

  virtual Status status() const = 0;

  /// Fills in this replica's vitals, its clock's offset, and what it sees of its peers.
  virtual void describe(wire::NodeStatus& status) const = 0;
};

}  // namespace comove::log
