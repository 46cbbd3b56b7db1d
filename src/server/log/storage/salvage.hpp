#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "log/entry.hpp"
#include "log/storage/blocks.hpp"
#include "runtime/disk.hpp"

// What can still be had from a damaged segment at the end of the log.
namespace comove::log {

/// The whole file, with zeros for any sector that the system will not read. Blocks.
std::string read_around_bad_sectors(File& file);

/// The sound entries anywhere in `bytes`, in order. There may be gaps. `after` is the entry that
/// came before them, if that is known.
Entries find_entries(std::string_view bytes, std::optional<Position> after = {});

/// Entries that one log is known to have had. A term's leader wrote one log, so each also stands
/// for the earlier ones of its term.
struct KnownEntries {
  std::map<Term, Index> last_by_term;

  void add(Position position);
  bool has(const wire::LogEntry& entry) const;
  bool operator==(const KnownEntries&) const = default;
};

/// Those that the checkpoint shows to be committed.
KnownEntries known_by(const wire::LogCheckpoint& checkpoint);

/// Has the checkpoint record those of `committed` that it covers.
void record_term_ends(wire::LogCheckpoint& checkpoint, const KnownEntries& committed);

/// The sound entries of each open segment that has been set aside. Blocks.
std::vector<Entries> read_set_aside(Disk& disk);

/// The last entry with a payload in each of `files`.
std::set<Position> find_ends(const std::vector<Entries>& files);

/// Sets aside the segments that go beyond `end`. What leads up to it stays as an open segment. It
/// may be repeated after a crash. Blocks.
void cut_segments(const Folder& folder, Index end);

/// The sound entries after `after` of the log that reached `end`, in order: those that lead up to
/// it, with gaps, and any that go on from it. They come from `files`. That log has `known`.
///
/// After those come any of later terms beyond a gap, up to the era of `term`. Only another folder
/// can show that they go on from this log.
Entries find_stranded(std::vector<Entries> files, Position after, Position end, Term term,
                      KnownEntries known = {});

/// Adds a barrier for each lost entry from `after` on, up to `last`. The checkpoint at index
/// `checkpoint` is needed in their place.
void add_losses(Entries& entries, Position after, Position last, Index checkpoint);

}  // namespace comove::log
