#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "log/entry.hpp"
#include "log/storage/blocks.hpp"

namespace comove::log {

inline constexpr const char* kCheckpointFile = "checkpoint";
inline constexpr const char* kSpareCheckpointFile = "checkpoint-spare";

/// For each of some streams, the key from which retention keeps its entries.
std::vector<Mark> kept_marks(const wire::LogCheckpoint& checkpoint);

/// Has `checkpoint` keep `marks`, and what the `last` one kept of any other stream.
void keep_marks(wire::LogCheckpoint& checkpoint, std::vector<Mark> marks,
                const wire::LogCheckpoint& last);

/// The latest checkpoint, in memory and, soon after, on disk. One that is overtaken while it waits
/// for the disk is never written.
class Checkpoints {
 public:
  /// Loads the one in the file `name`, unless it is damaged.
  Checkpoints(Env& env, const Folder& folder, std::string name);

  /// With no checkpoint, its index is 0.
  const std::shared_ptr<const wire::LogCheckpoint>& latest() const { return latest_; }

  /// The newest that the disk has, or is about to have.
  const std::shared_ptr<const wire::LogCheckpoint>& due() const { return due_; }

  /// The log on this disk reaches `index`. A later checkpoint is stored only if it is required, as
  /// a copy of the folder would otherwise claim entries that it lacks.
  void cover(Index index);

  /// The index of the checkpoint on disk.
  Index stored() const { return stored_; }

  /// Notes that this replica cannot go on without a checkpoint at `index` or later.
  void require(Index index);
  Index required() const { return required_; }

  /// Ignored if it is older than latest(). One of the same entry replaces it only in memory.
  void save(wire::LogCheckpoint checkpoint);
  void save(std::shared_ptr<const wire::LogCheckpoint> checkpoint);

  /// Why the last try to store one failed, or empty.
  const std::string& error() const { return error_; }

  /// Re-reads the file, and rewrites it if it is damaged. A large one that was written or read
  /// lately is passed over.
  void scrub();

 private:
  void advance();
  void write();

  Env& env_;
  const Folder& folder_;
  std::string name_;
  std::shared_ptr<const wire::LogCheckpoint> latest_;
  std::shared_ptr<const wire::LogCheckpoint> due_;
  /// The oldest that the log does not reach, since a slow disk might never reach the latest.
  std::shared_ptr<const wire::LogCheckpoint> waiting_;
  Index covered_ = 0;
  Index stored_ = 0;
  Index required_ = 0;
  bool busy_ = false;
  /// When the file was last written or read.
  Instant touched_at_ = env_.now();
  std::string error_;
  Handle retry_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::log
