#pragma once

#include <functional>

#include "comove/archive.pb.h"
#include "log/replicated_log.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "runtime/env.hpp"

namespace comove {

/// Answers one page of a query from the committed log, at once or later. Dropping the handle
/// cancels `reply`. Throws Error for a malformed query.
///
/// What a replica has applied never changes, so any replica answers for as much of a range as it
/// has. Only a leader that a majority has just confirmed can tell where the log ends.
[[nodiscard]] Handle answer_query(const wire::Query& query, log::ReplicatedLog& log,
                                  const Ledger& committed,
                                  const std::function<void(wire::Page&)>& reply);

}  // namespace comove
