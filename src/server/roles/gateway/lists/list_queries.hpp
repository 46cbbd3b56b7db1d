// Answers queries about list views with ordinary results.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "comove/archive.pb.h"
#include "log/replicated_log.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "runtime/env.hpp"

namespace comove::list_queries {

/// What a result of that version would say of those since the view's last.
wire::Result lineage_of(const std::string& view, std::int64_t version, const Ledger& ledger);

/// Whether the functions below are to answer it, alone or as the next says.
bool concerns(const wire::Query& query, const Ledger& ledger);

/// Whether a view of the whole market has results under the same name, at other versions.
bool is_shared(const wire::Query& query, const Ledger& ledger);

/// Makes one page of the two that answer such a query.
void merge(const wire::Query& query, wire::Page& page, wire::Page other);

/// The last `to` for which this replica knows the whole answer.
std::int64_t known_until(const wire::Query& query, const Ledger& ledger);

/// Whether this replica, which has dropped some history, may lack a part of the answer.
bool starts_late(const wire::Query& query, const log::ReplicatedLog& log, const Ledger& ledger);

/// As answer_query(), from what this replica has applied.
[[nodiscard]] Handle read(const wire::Query& query, log::ReplicatedLog& log, const Ledger& ledger,
                          std::function<void(wire::Page&)> reply);

}  // namespace comove::list_queries
