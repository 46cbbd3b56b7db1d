#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "log/storage/eras.hpp"
#include "log/storage/known_entries.hpp"
#include "log/storage/segment.hpp"
#include "wire/roster.hpp"

// A restore is an offline job. One process reads stopped folders and writes a new one, which has no
// damage: a barrier stands for each entry that no folder had sound. It changes none of the old
// folders, so it can be interrupted at any point. These functions block, and throw Error.
namespace comove::log {

/// What a restore starts from, and what it lacks.
struct Joined {
  /// As messages call the folder that went furthest, or the archive.
  std::string source;
  /// Of the old log. Empty if no folder says which log that was.
  std::optional<wire::Roster> parent;
  wire::LogCheckpoint checkpoint;
  /// Where the new log ends.
  Position last = kOrigin;
  Eras eras;
  KnownEntries known;
  /// The highest that any folder has been in.
  Term term = kOrigin.term;
  /// The record of where it starts.
  wire::LogHoldings retained;
  /// The highest of each stream in the new segments.
  std::map<std::string, std::int64_t> last_keys;

  /// The entries that the checkpoint covers and no folder has sound, unless an earlier restore had
  /// found them lost.
  EntrySet lost;
  /// The same for the stretches whose marked entries were all that had been kept.
  EntrySet lost_history;
  /// If not empty, the folder that went on beyond `last`, or had entries that the log has since
  /// passed over. Nothing could apply those, so the new log is as an older backup would be.
  std::string left_out;
  /// The catalog's keys whose attachments had been carried out of the log, and are in no folder.
  std::vector<std::string> lost_attachments;

  bool is_whole() const {
    return lost.empty() && lost_history.empty() && left_out.empty() && lost_attachments.empty();
  }
};

struct NamedDisk {
  /// As messages call it.
  std::string name;
  Disk* disk;
};

using OnEntry = std::function<void(const wire::LogEntry&)>;

/// Writes the segments and the history of the new log into the empty folder `into`. Refuses folders
/// of two logs or of two histories, and folders from which no log can start. `on_later` gets each
/// entry beyond the checkpoint.
Joined join_folders(std::span<const NamedDisk> disks, const Folder& into, const Config& config,
                    UnixNanos now, const OnEntry& on_later = {});

/// The start of a log that has no entry, since all up to the checkpoint are in an archive.
Joined start_after(wire::LogCheckpoint checkpoint, const wire::Lineage& parent, std::string source);

/// The new log, for the replicas of `config`. `lot` is random.
wire::Roster plan_restore(const Joined& joined, const Config& config, std::uint64_t lot);

/// Adds the remaining files to `into`. It is then the folder of the replica of `config`, and waits
/// for ReplicatedLog::found().
void finish_folder(const Folder& into, const Joined& joined, const wire::Roster& roster,
                   const Config& config);

}  // namespace comove::log
