#pragma once

#include <functional>
#include <string>
#include <vector>

#include "log/replicated_log.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "runtime/env.hpp"

namespace comove {

/// What the places of a table stood for at some point in the log.
struct PastNames {
  enum class Table {
    kSlots,    ///< The slots of a step.
    kSymbols,  ///< The numbers in stored quotes.
  };

  std::vector<std::string> names;
  /// If not empty, why this replica cannot tell now.
  std::string error;
  /// As in log::ReadResult, or the index of the seal of `resumes_at`.
  log::Index damage_ends = 0;
  /// If not 0, the log has lost seals that would tell the names, and goes on with this version.
  Version resumes_at;
};

/// Finds the names as they were just after the seal of `version`, from the trails of the seals
/// that follow it, none of which is before index `from`. Calls back at once or later; dropping the
/// handle cancels that.
[[nodiscard]] Handle find_past_names(log::ReplicatedLog& log, const Ledger& committed,
                                     PastNames::Table table, Version version,
                                     std::function<void(PastNames&)> done, log::Index from = 0);

}  // namespace comove
