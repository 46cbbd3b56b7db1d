#pragma once

#include <functional>

#include "comove/archive.pb.h"
#include "log/replicated_log.hpp"
#include "roles/gateway/ledger.hpp"
#include "runtime/env.hpp"

namespace comove {

/// Answers one page of a query from the committed log, at once or later. Dropping the handle
/// cancels `reply`. Throws Error for a malformed query.
///
/// What a replica has applied never changes, so any replica answers for a range that it holds
/// whole. Only the leader can tell where the log ends, so the others decline the rest, and the
/// leader first confirms that it still leads.
[[nodiscard]] Handle answer_query(const wire::Query& query, log::ReplicatedLog& log,
                                  const Ledger& committed,
                                  const std::function<void(wire::Page&)>& reply);

}  // namespace comove
