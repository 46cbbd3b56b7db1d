#pragma once

#include <functional>
#include <string>
#include <vector>

#include "log/archive/blobs.hpp"
#include "log/storage/history_file.hpp"

// The archive is a tree of runs of entries, which only grows at its end. No object is ever changed,
// so every root stays a whole picture until something in it expires. Functions that take Blobs or
// an ObjectStore block, and throw as fetch() does.
namespace comove::archive {

using log::Index;

/// What one upload holds.
struct Part {
  log::Range range;
  /// It has only the marked entries, as a gateway's own limits had deleted the others.
  bool is_thinned = false;
  log::Entries entries;
  UnixNanos sealed;
};

struct Leaf {
  wire::ArchiveRun run;
  std::vector<Draft> objects;
};

/// The same part and stem always give the same bytes, so a damaged object can be made again.
Leaf pack(const Part& part, const std::string& stem);

/// Adds a leaf at the end of `root`, and to `index` any runs that this gathers under a new one.
void append(wire::ArchiveRuns& root, wire::ArchiveRun leaf, Draft& index);

/// The span that may have the stream, or null.
const wire::ArchiveRun::Span* find_span(const wire::ArchiveRun& run, std::string_view stream);

using RunTest = std::function<bool(const wire::ArchiveRun&)>;

/// Calls `visit` with each leaf in order, until it returns false, and then does so too. It passes
/// over any run, of whichever level, that `wants` refuses.
bool walk(Blobs& blobs, const wire::ArchiveRuns& runs, const RunTest& wants, const RunTest& visit);
bool walk(Blobs& blobs, const wire::ArchiveBlob& root, const RunTest& wants, const RunTest& visit);

/// The leaf that has an entry or, if an index is lost, the run that it was under.
struct Located {
  std::shared_ptr<const wire::ArchiveRun> run;
  /// The blobs of the tree that are in the leaf's index, from the top down.
  std::vector<wire::ArchiveBlob> indexed;

  bool is_lost() const { return run->level() > 0; }
  std::string index_name() const;
};

/// The first that reaches `entry`, which must be in the tree or before it.
Located locate(Blobs& blobs, const wire::ArchiveBlob& root, Index entry);

/// Whether a checkpoint that keeps those marks may rest on entries of the run.
bool is_kept(const wire::ArchiveRun& run, const std::vector<log::Mark>& marks);

/// The fewest runs that have the entries up to `last`, and no leaf after that one's.
wire::ArchiveRuns runs_through(Blobs& blobs, const wire::ArchiveBlob& root, Index last);

/// For walk(): the runs that may have an entry of `selection`.
RunTest holding(const log::Selection& selection);

/// For walk(): the runs that reach `first`.
RunTest reaching(Index first);

/// An object of a leaf, and the blobs that fill it. An index has others too.
struct Listed {
  std::string name;
  std::vector<wire::ArchiveBlob> blobs;

  bool is_index() const { return name.ends_with(kIndex) || name.ends_with(kIndexCopy); }
  /// Empty if it is missing or damaged.
  std::optional<std::string> read(ObjectStore& store) const;
  /// Whether it is there, and not cut short. This reads none of it.
  bool exists(ObjectStore& store) const;
};

/// Those that have not expired, apart from the indexes.
std::vector<Listed> list_objects(const wire::ArchiveRun& leaf, const wire::ArchiveState& state);

struct Read {
  log::Entries entries;
  /// Every selected entry before this is in `entries`.
  Index next = 0;
  /// Why it could not go on from there, and as in log::ReadResult.
  std::string error;
  Index damage_ends = 0;
};

/// Reads the start of `selection`, from no more than a few blobs. Never throws.
Read read_some(Blobs& blobs, const wire::ArchiveRuns& runs, const log::Selection& selection);

}  // namespace comove::archive
