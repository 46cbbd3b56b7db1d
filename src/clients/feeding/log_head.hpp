#pragma once

#include <map>
#include <string>

#include "cluster/cluster.hpp"
#include "comove/archive.pb.h"
#include "files/read_options.hpp"

namespace comove::feeding {

/// The settings in force and the newest sealed version, for which the feed token is enough. It
/// waits for a cluster that is starting, and throws Error if no gateway answers within `patience`.
wire::Head read_log_head(const Cluster& cluster, Duration patience = 30s);

/// The same for the producer of a line. If its site is cut off from the main log, that is the head
/// of the site's log, since the site takes quotes all the same.
wire::Head read_log_head(const Cluster& cluster, std::string_view line);

/// The last price of each of the cluster's instruments that is sealed, or is stored from as far as
/// the line has come. A log that cannot be read is left out, with a warning: that takes the view
/// token, and a site takes quotes while the main log is out of reach.
std::map<std::string, StoredSymbol> read_last_prices(const Cluster& cluster, std::string_view line);

/// As ReadOptions::unchecked_from.
UnixNanos unchecked_from(const Cluster& cluster, const wire::Head& head);

}  // namespace comove::feeding
