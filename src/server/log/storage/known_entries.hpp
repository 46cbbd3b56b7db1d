#pragma once

#include <map>

#include "log/entry.hpp"

namespace comove::log {

/// Entries that one log is known to have had. A term's leader wrote one log, so each also stands
/// for the earlier ones of its term.
struct KnownEntries {
  std::map<Term, Index> last_by_term;

  void add(Position position);
  bool has(Position position) const;
  bool operator==(const KnownEntries&) const = default;
};

/// Those that the checkpoint shows to be committed.
KnownEntries known_by(const wire::LogCheckpoint& checkpoint);

/// Has the checkpoint record those of `committed` that it covers.
void record_term_ends(wire::LogCheckpoint& checkpoint, const KnownEntries& committed);

}  // namespace comove::log
