// Answers to queries that draw on what a gateway has carried. Dropping a handle cancels the reply.
#pragma once

#include <functional>
#include <string_view>

#include "comove/archive.pb.h"
#include "roles/gateway/attachments/carrier.hpp"

namespace comove {

/// As answer_query(), for the gateway of that name. Entries of the catalog that its log lacks come
/// from the carrier's files.
[[nodiscard]] Handle answer_with_carried(const wire::Query& query, std::string_view gateway,
                                         log::ReplicatedLog& log, const Ledger& committed,
                                         AttachmentCarrier& carrier,
                                         const std::function<void(wire::Page&)>& reply);

}  // namespace comove
