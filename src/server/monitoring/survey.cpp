#include "monitoring/survey.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace comove {
namespace {

/// Patience is counted in checks, not in time: hundreds of TLS handshakes keep our own thread busy
/// for longer than a node is given to answer.
constexpr int kChecksPerPatience = 10;

}  // namespace

Survey::Survey(Env& env, const Cluster& cluster, Duration patience,
               std::function<void(std::vector<NodeReport>)> done, std::string pass)
    : env_(env),
      cluster_(cluster),
      patience_(patience),
      done_(std::move(done)),
      pass_(std::move(pass)) {
  while (reports_.size() < std::min(kMaxOpen, cluster.nodes.size())) call_next();
}

void Survey::call_next() {
  const std::size_t node = reports_.size();
  const NodeSpec& spec = cluster_.nodes[node];
  reports_.push_back({.spec = &spec});
  Call& call = calls_[node];
  call.link = env_.connect(spec.address);
  call.link->set_max_frame_bytes(wire::kMaxClientFrameBytes);
  call.link->set_handlers({
      .on_message =
          [this, node](wire::Message& message) {
            if (message.has_hello()) reports_[node].pass = message.hello().token();
            if (!message.has_status()) return;
            if (message.status().name() != reports_[node].spec->name) {
              return fail(node, "down", message.status().name() + " runs at its address");
            }
            reports_[node].answered = true;
            reports_[node].status = std::move(*message.mutable_status());
            hang_up(node);
          },
      .on_close =
          [this, node](std::string_view reason) {
            if (reason.starts_with(kExpiredCertificate)) {
              return fail(node, "certificate expired", kExpiredCertificate);
            }
            if (!reason.starts_with(kRefusedPrefix)) return fail(node, "down", reason);
            fail(node, "refused", reason.substr(kRefusedPrefix.size()));
          },
  });
  wire::Message hello;
  *hello.mutable_hello() = cluster_.hello("status", wire::Hello::STATUS);
  hello.mutable_hello()->set_cluster_id(log_id_of(cluster_.id, spec.site));
  if (!pass_.empty()) hello.mutable_hello()->set_token(pass_);
  call.link->send(hello);
  call.timeout = env_.every(patience_ / kChecksPerPatience, [this, node] {
    if (++calls_.at(node).checks < kChecksPerPatience) return;
    fail(node, "silent", fmt::format("no answer in {} ms", patience_ / 1ms));
  });
}

void Survey::fail(std::size_t node, std::string_view state, std::string_view detail) {
  reports_[node].status.set_state(std::string(state));
  reports_[node].status.set_detail(std::string(detail));
  hang_up(node);
}

void Survey::hang_up(std::size_t node) {
  calls_.erase(node);
  if (reports_.size() < cluster_.nodes.size()) call_next();
  if (calls_.empty()) done_(std::move(reports_));
}

std::set<std::string> leaderless_logs(const std::vector<NodeReport>& reports) {
  std::set<std::string> logs{""};
  for (const NodeReport& report : reports) logs.insert(report.spec->site);
  for (const NodeReport& report : reports) {
    if (report.status.leader() && report.status.ready()) logs.erase(report.spec->site);
  }
  return logs;
}

std::set<std::string> stalled_views(const std::vector<NodeReport>& reports) {
  std::set<std::string> views;
  bool has_judge = false;
  for (const NodeReport& report : reports) {
    has_judge = has_judge || report.spec->role == RoleKind::kJudge;
    views.insert(report.status.stalled_views().begin(), report.status.stalled_views().end());
  }
  if (!has_judge) views.clear();
  return views;
}

Screens screens_in(const std::vector<NodeReport>& reports) {
  bool has_publisher = false;
  bool has_log = false;
  bool is_fed = false;
  for (const NodeReport& report : reports) {
    is_fed = is_fed || report.status.is_fed();
    if (report.spec->role != RoleKind::kPublisher || !report.answered) continue;
    if (report.status.ready() || report.status.state() == "groups only") return Screens::kResults;
    has_publisher = true;
    has_log = has_log || !report.status.is_cut_off();
  }
  if (has_publisher && !has_log) return Screens::kCutOff;
  return has_publisher && is_fed ? Screens::kStale : Screens::kIdle;
}

bool can_take_quotes(const std::vector<NodeReport>& reports) {
  return leaderless_logs(reports).empty();
}

}  // namespace comove
