#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/archive/inspection.hpp"
#include "log/archive/succession.hpp"

namespace comove::archive {

/// Whether the plan's places may be the only copy: a bucket, or any two.
bool is_durable(const wire::ArchivePlan& plan);

/// One gateway's turn at the archive. It adds a part, checks what is old enough to be released,
/// picks what has expired, and scrubs a little. None of that counts until the log has `state`.
struct Upload {
  /// As the log has it at first, and afterwards as it should be.
  wire::ArchiveState state;
  Part part;
  /// No other upload has it, so a failed one's objects can be deleted.
  std::string stem;
  std::size_t rank = 0;
  bool is_alone = false;
  History history;
  /// The latest. If the part ends there, the upload also makes a restore point.
  std::shared_ptr<const wire::LogCheckpoint> checkpoint;
  UnixNanos stamp;
  /// As log::AgeClock::earliest().
  std::optional<UnixNanos> earliest;
  /// Another thread sets it, once the log has gone on from `state` without this upload.
  std::atomic<bool> is_overtaken = false;

  /// This gateway's earlier uploads, which the log may not have taken, and afterwards this one too.
  /// Only `first`, `last` and `stem` are set.
  std::vector<wire::ArchiveRun> unconfirmed;
  /// It has failed only because it was overtaken.
  bool has_yielded = false;

  /// A leaf that is not released, and whose objects only the gateways can make again.
  std::optional<wire::ArchiveRun> unsound;
  /// What went wrong, if `state` is worth logging all the same.
  std::string trouble;

  /// Blocks. Throws Error if it has achieved nothing.
  void run(Blobs& blobs);

 private:
  void claim_place(const Blobs& blobs, std::size_t place) const;
  /// Claims the places. One of two may be out of reach or full, and then lags until it has caught
  /// up.
  void choose_places(Blobs& blobs);
  bool may_lag(std::size_t place) const;
  void let_lag(std::size_t place, const Error& failure);
  /// Copies some of what the place that lags has missed.
  void catch_up(Blobs& blobs);
  /// Uploads to the places that do not lag, which are those of `blobs`.
  void go_on(Blobs& blobs);
  void add_part(Blobs& blobs, wire::ArchiveRuns root);
  /// Deletes the objects of those `unconfirmed` that have lost to another gateway's.
  void drop_losers(Blobs& blobs);
  void add_point();
  /// All but the part. It leaves any failure in `trouble`.
  void tend(Blobs& blobs);
  void delete_doomed();
  void release(Blobs& blobs);
  void expire(Blobs& blobs);
  void scrub(Blobs& blobs);
  /// Whether the leaf is sound by now. If not, it sees to the remedy or records the damage.
  bool inspect(Blobs& blobs, Inspection& inspection, const Located& leaf);
  void replace_root(Blobs& blobs, const Damage& loss);
  /// Forgets the entries after `last`, whose leaf has that index. The next uploads add them again.
  void go_back(const Blobs& blobs, Index last, const std::string& index, std::string_view cause);
  bool is_older(const wire::ArchiveRun& run, std::uint64_t seconds) const;
  bool has_expired(const wire::ArchiveRun& run, std::string_view kind) const;

  /// All of them, in the plan's order.
  Stores places_;
  /// Whether every one has answered, though one may lag.
  bool reaches_all_ = true;
  /// Those of the places' newest restore points, if they may be older than `state` says.
  std::vector<wire::ArchiveState> saved_states_;
  bool has_copied_ = false;
  bool has_new_point_ = false;
};

/// Uploads the objects of `leaf` again, from the entries that it was made of. Blocks.
void mend(const Stores& stores, const wire::ArchiveState& state, const wire::ArchiveRun& leaf,
          const Part& part);

}  // namespace comove::archive
