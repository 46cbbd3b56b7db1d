#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/archive/runs.hpp"

namespace comove::archive {

/// One gateway's turn at the archive. It adds a part, checks what is old enough to be released, and
/// picks what has expired. None of that counts until the log has `state`.
struct Upload {
  /// As the log has it at first, and afterwards as it should be.
  wire::ArchiveState state;
  Part part;
  /// No other upload has it, so a failed one's objects can be deleted.
  std::string stem;
  std::size_t rank = 0;
  bool is_alone = false;
  wire::Lineage lineage;
  /// The latest. If the part ends there, the upload also makes a restore point.
  std::shared_ptr<const wire::LogCheckpoint> checkpoint;
  UnixNanos stamp;
  /// As log::AgeClock::earliest().
  std::optional<UnixNanos> earliest;
  /// Another thread sets it, once the log has gone on from `state` without this upload.
  std::atomic<bool> is_overtaken = false;

  /// A leaf that holds up the release, until its objects have been made again.
  std::optional<wire::ArchiveRun> damaged;
  /// What went wrong beside the part itself.
  std::string trouble;

  /// Blocks. Throws Error if the part could not be added.
  void run(Blobs& blobs);

 private:
  /// For a store that has lost the root: returns to its newest restore point.
  void go_back(ObjectStore& store, const Damage& loss);
  bool is_older(const wire::ArchiveRun& run, std::uint64_t seconds) const;
  void delete_doomed(ObjectStore& store);
  void release(Blobs& blobs);
  void expire(Blobs& blobs);
  void add_part(Blobs& blobs, wire::ArchiveRuns root);
};

/// Uploads the objects of `leaf` again, from the entries that it was made of. Blocks.
void mend(ObjectStore& store, const wire::ArchiveRun& leaf, const Part& part);

}  // namespace comove::archive
