#pragma once

#include <string_view>

#include "base/time.hpp"
#include "cluster/cluster.hpp"
#include "comove/archive.pb.h"

namespace comove::feeding {

/// The settings in force and the newest sealed version, for which the feed token is enough. It
/// waits for a cluster that is starting, and throws Error if no gateway answers within `patience`.
wire::Head read_log_head(const Cluster& cluster, Duration patience = 30s);

/// The same for the producer of a line. If its site is cut off from the main log, that is the head
/// of the site's log, since the site takes quotes all the same.
wire::Head read_log_head(const Cluster& cluster, std::string_view line);

/// The cluster's time as that head was sent, or this machine's if the leader did not know it.
UnixNanos time_of(const wire::Head& head);

}  // namespace comove::feeding
