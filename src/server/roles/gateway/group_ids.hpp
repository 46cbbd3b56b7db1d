// Screens, links and alerts have seen the ids that the lost end of a restored log gave to groups.
// So the log goes on with ids that are higher than those can have been.
#pragma once

#include <cstdint>
#include <optional>

#include "roles/gateway/state/ledger.hpp"
#include "wire/log_identity.hpp"

namespace comove {

/// The change that has the restored log skip those ids, unless the ledger has it already.
std::optional<wire::CatalogChange> skip_lost_group_ids(const Ledger& ledger,
                                                       wire::LogIdentity restored, UnixNanos now);

/// As in wire::Step.
std::uint64_t first_group_id(const Catalog& catalog);

}  // namespace comove
