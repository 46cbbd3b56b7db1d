#pragma once

#include "cli/send.hpp"
#include "comove/archive.pb.h"

namespace comove::cli {

/// Sends a source as history of which every version gets a result, shows how far the results have
/// come, and returns once the last is there. `quotes` is how many the source has, or 0 if that is
/// not known. It ends and throws as send_to_cluster does.
void feed_history(const SendFlags& flags, const Cluster& cluster, const wire::Head& head,
                  QuoteSource& source, feeding::Schedule schedule, std::uint64_t quotes);

}  // namespace comove::cli
