#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/cluster/history.hpp"

namespace comove::sim {

/// Results of list views, by view and in order.
using ListResults = std::map<std::string, std::vector<wire::Result>>;

/// What clients saw of list views.
struct ListHistory {
  /// By a follower.
  ListResults delivered;
  /// From the archive, by range: all of each view's up to then.
  ListResults read;
};

/// The results in the records of a log, unpacked with the definitions that were then in force.
/// What is wrong with them is added to `breaches`.
ListResults list_results_in(const LogCopy& log, std::vector<std::string>& breaches);

/// By sealed version, the catalog's keys of the views that were in force as it was sealed.
using Lives = std::map<std::int64_t, std::set<std::string>>;
Lives lives_in(const LogCopy& log);

/// Checks each result against its definition, the oracle's graph and the result before it, and
/// what clients saw against the log.
std::vector<std::string> audit_lists(const LogCopy& log, const ListHistory& seen);

}  // namespace comove::sim
