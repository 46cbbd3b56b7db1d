#pragma once

#include <functional>

#include "monitoring/prometheus_metrics.hpp"
#include "system/system_env.hpp"

namespace comove {

/// Callers of a metrics port at one time. One more pushes out the oldest.
inline constexpr std::size_t kMaxMonitorCallers = 64;
/// The time that a caller has for its one request and the answer.
inline constexpr Duration kMonitorTimeout = 5s;

/// Serves the node's metrics port, if it has one, until the handle is dropped. It runs on the
/// node's own thread, so a stuck node fails its health check. The references outlive the handle.
///
///     GET /healthz   200
///     GET /readyz    200 if the node can serve, else 503; the body is its state
///     GET /metrics   Prometheus text
///
/// In a secured cluster the port speaks TLS, and /metrics needs the view token as a bearer token.
/// `on_wrong_token` is told of each request that shows another.
[[nodiscard]] Handle serve_monitor(SystemEnv& env, const Cluster& cluster, const NodeSpec& node,
                                   PrometheusMetrics& metrics,
                                   std::function<wire::NodeStatus()> status,
                                   std::function<void()> on_wrong_token);

}  // namespace comove
