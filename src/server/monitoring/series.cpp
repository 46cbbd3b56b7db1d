#include "monitoring/series.hpp"

#include <algorithm>
#include <array>

namespace comove {
namespace {

constexpr unsigned bit(RoleKind role) { return 1U << static_cast<unsigned>(role); }

constexpr unsigned kGateway = bit(RoleKind::kGateway);
constexpr unsigned kCorrelator = bit(RoleKind::kCorrelator);
constexpr unsigned kRelay = bit(RoleKind::kRelay);
constexpr unsigned kSearcher = bit(RoleKind::kSearcher);
constexpr unsigned kJudge = bit(RoleKind::kJudge);
constexpr unsigned kPublisher = bit(RoleKind::kPublisher);
constexpr unsigned kAll = ~0U;

constexpr auto kCounters = std::to_array<Series>({
    {"cpu_seconds", "Processor time that the process has used", kAll},
    {"refused_callers", "Callers turned away at the node's port", kAll},
    {"sent_bytes", "Bytes sent to nodes and clients, screens apart", kAll},
    {"sent_messages", "Messages sent to nodes and clients, screens apart", kAll},
    {"received_bytes", "Bytes received from nodes and clients, screens apart", kAll},
    {"received_messages", "Messages received from nodes and clients, screens apart", kAll},

    {"quotes", "Quotes taken into the log while leading", kGateway},
    {"unusable_quotes", "Quotes that were stored but move no price", kGateway},
    {"refused_quotes", "Quotes that were not stored", kGateway},
    {"copied_quotes", "Quotes that came a second time, and were dropped", kGateway},
    {"site_bytes_sent", "Bytes of prices that this gateway of a site has sent to the main log"},
    {"line_late_quotes", "A line's quotes that came after their window was sealed"},
    {"feed_pushbacks", "Times that producers were made to wait for the log", kGateway},
    {"leaderships", "Times that this gateway began to lead", kGateway},
    {"log_passed_on", "Times that this leader's way out was full, and a follower passed entries on",
     kGateway},
    {"log_elections_won", "Elections that this gateway won", kGateway},
    {"log_repairs", "Files of the log repaired from another gateway", kGateway},
    {"log_segments_thinned", "Segments of which only the steps and results were kept", kGateway},

    {"correlator_flip_bytes", "Bytes of flipped edges computed", kCorrelator},
    {"correlator_snapshots", "Whole stripes sent to callers that were behind", kCorrelator},
    {"correlator_skipped_versions", "Versions passed over to catch up", kCorrelator},

    {"children_passed_over", "Graphs not sent to a child that was behind", kRelay},
    {"graph_bytes_sent", "Bytes of graph updates sent down the tree", kRelay},
    {"snapshots_sent", "Whole graphs sent to children", kRelay},
    {"snapshots_requested", "Whole graphs or stripes asked for", kRelay | kSearcher | kJudge},
    {"foster_parents", "Times that another relay was used as a parent", kRelay | kSearcher},
    {"report_deadlines", "Versions for which not all reports came in time", kRelay},
    {"late_reports", "Reports that came after their deadline", kRelay | kJudge},
    {"false_cliques", "Reported groups that were not cliques", kRelay | kJudge},
    {"report_bytes", "Bytes of reports sent up the tree", kSearcher},
    {"search_seconds", "Processor time spent searching", kSearcher},
    {"apply_seconds", "Processor time spent updating the graph", kSearcher},
    {"versions_jumped", "Versions left without a proposal to catch up", kJudge},
    {"steps_ahead", "Steps taken up before their commit", kJudge},
    {"steps_taken_back", "Such steps whose seal was lost", kJudge},

    {"late_results", "Results sent to a screen marked late", kPublisher},
    {"skip_notices", "Notices of skipped versions sent to screens", kPublisher},
    {"missing_graphs", "Versions that have groups, and will never have a whole result", kPublisher},
    {"disputed_groups", "Published groups that the whole graph showed to be wrong", kPublisher},
    {"refused_connections", "Connections turned away at the screens' port", kPublisher},
});

constexpr auto kGauges = std::to_array<Series>({
    {"ready", "1 if the node is doing its job"},
    {"leader", "1 on the gateway that leads"},
    {"version", "The newest version that the node has finished with"},
    {"slow", "1 if the node is slow or unsound for this cause"},
    {"still_ratio", "The share of the last 10 s in which the machine did not run the node"},
    {"usual_sync_seconds", "How long this gateway's disk took for a write, in the last 10 s"},
    {"peer_round_trip_seconds", "The quickest of the latest round trips to another gateway"},
    {"peer_loss_ratio", "The share of round trips to another gateway that lost a packet, in 10 s"},
    {"peer_absences", "How often another gateway fell silent in the last minute"},
    {"peer_clock_offset_seconds", "How far another gateway's clock is ahead of this one's"},
    {"resident_bytes", "The memory that the process holds"},
    {"memory_limit_bytes", "The machine's memory, or its control group's limit if that is less"},
    {"build_info", "Always 1. Its labels give the program's release, newest format and compiler"},
    {"disk_free_bytes", "Free space on the disk of the node's folder"},
    {"start_time_seconds", "When the process started, in Unix time"},
    {"certificate_expiry_time_seconds", "When the node's certificate expires, in Unix time"},
    {"log_bytes", "The size of this gateway's log on disk, its history included"},
    {"log_history_bytes", "The part of that size which holds steps and results without quotes"},
    {"log_damaged_files", "Files of the log that are damaged or missing, and not yet repaired"},
    {"log_lost_entries", "1 if the log is known to lack entries that it had confirmed"},
    {"archive_age_seconds", "How long ago the archive got its newest restore point"},
    {"archive_failing", "1 if this gateway's last turn at the archive failed, or that is damaged"},
    {"instruments", "Instruments that have quoted or moved lately"},
    {"instruments_left_out", "Instruments that have no edges because the correlators are full"},
    {"log_patience_seconds", "After how long a silence this gateway was to be replaced as leader"},
    {"threaded_links", "A gateway's links that other threads serve, as all are while it is busy"},
    {"slots", "Rows of the pair matrix, for the instruments that can have an edge"},
    {"list_views", "List views in force"},
    {"list_views_placed", "List views that this judge computes"},
    {"judge_slow", "1 while other judges keep having to answer this one's list views"},
    {"missing_lines", "Lines that the newest version was sealed without"},
    {"no_quotes", "1 if no line has had a usable quote for max_gap steps"},
    {"line_lag_seconds", "How far a line's own time is behind the cluster's clock"},
    {"line_clock_error_seconds",
     "How far a line's producer, or its stamps, are ahead of the cluster"},
    {"line_silent", "1 if a line's producer runs, but has sent no usable quote for max_gap steps"},
    {"site_linked", "1 if this gateway of a site has a link to the leader of the main log"},
    {"site_behind_seconds", "For how long the main log has lacked the site's newest prices"},
    {"children", "Relays and searchers linked to this relay"},
    {"searchers_heard", "Searchers whose reports went into the newest version"},
    {"arena_slots", "Instruments among which the newest groups were searched for"},
    {"screens", "Screens connected to this publisher"},
    {"watched_views", "List views that this publisher follows"},
    {"failing_destinations", "Destinations that did not take this publisher's last try",
     kPublisher},
    {"undelivered_alerts", "Alerts that this publisher has yet to deliver", kPublisher},
    {"stale", "1 if the publisher has no current result"},
    {"unaided", "1 while groups are published with the whole graph out of reach"},
});

}  // namespace

std::span<const Series> counter_series() { return kCounters; }

std::string_view help_for(std::string_view name) {
  for (const std::span<const Series> table : {counter_series(), std::span<const Series>(kGauges)}) {
    const auto found = std::ranges::find(table, name, &Series::name);
    if (found != table.end()) return found->help;
  }
  return {};
}

}  // namespace comove
