#pragma once

#include <functional>

#include "comove/archive.pb.h"
#include "log/replicated_log.hpp"

namespace comove {

/// Answers a query for the catalog's changes that names keys. Each record of the page is a change
/// that is cut down to those, and has as `seen` the revision before it. Throws Error for a bad one.
Handle read_entries(const wire::Query& query, log::ReplicatedLog& log,
                    std::function<void(wire::Page&)> reply);

}  // namespace comove
