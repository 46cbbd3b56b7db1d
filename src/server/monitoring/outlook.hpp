#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "monitoring/survey.hpp"

namespace comove {

/// What results need, beside the log, and did not answer: "a judge", for example. Here and below
/// the reports point into `cluster`.
std::vector<std::string> lacking_roles(const Cluster& cluster,
                                       const std::vector<NodeReport>& reports);

/// What keeps alerts from their owners, or else empty text.
std::string alert_trouble(const std::vector<NodeReport>& reports);

/// Which gateway knows that its log lacks confirmed entries, and how. Empty if none does.
std::string lost_entries(const std::vector<NodeReport>& reports);

/// How many rules are stopped and why, whoever must mend that, or else empty text.
std::string stopped_rules(const std::vector<NodeReport>& reports);

/// Whether every node is ready. While no quotes come, a publisher need only follow the log.
bool are_all_ready(const std::vector<NodeReport>& reports);

/// Whether it is a gateway that runs, and whose certificate the asker does not accept.
bool is_unverified_gateway(const NodeReport& report);

/// The nodes that are slow. For each log that waits, what ends the wait. Then what the cluster
/// lacks, or else what it would survive. `file` is the cluster file, for commands.
std::string outlook_text(const Cluster& cluster, const std::vector<NodeReport>& reports,
                         std::string_view file);

}  // namespace comove
