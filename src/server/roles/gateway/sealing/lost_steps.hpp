#pragma once

#include <optional>

#include "log/replicated_log.hpp"
#include "roles/gateway/state/ledger.hpp"

namespace comove {

/// Finds out, for a new leader, whether a restore has lost steps that results would need. No such
/// result can come, so none may be waited for.
class LostSteps {
 public:
  /// `log` outlives this. It reads nothing unless the log was restored with lost entries.
  LostSteps(log::ReplicatedLog& log, const Ledger& committed);

  /// Whether the next version's window, or that of a result that is owed, may lack a step. Empty
  /// while the log is being read.
  std::optional<bool> spoil_window(const Ledger& ledger);

 private:
  void read();
  void take(const log::ReadResult& result);

  log::ReplicatedLog& log_;
  log::Index damaged_through_;
  Version sealed_;
  /// The oldest step that the results need which were owed at the start, or else the newest's.
  Version needed_from_;
  /// The newest step that has been read, and the newest that is missing.
  Version last_read_;
  std::optional<Version> last_lost_;
  /// Where the next page starts, until the search is over.
  std::optional<log::Index> next_;
  Handle reading_;
};

}  // namespace comove
