#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <map>
#include <string>

#include "cluster/cluster.hpp"
#include "runtime/metrics.hpp"

namespace comove {

/// A node's figures, each labelled with its `node` and `role`. Its counters start at 0, and any
/// other series exists from its first use.
class PrometheusMetrics final : public Metrics {
 public:
  explicit PrometheusMetrics(const NodeSpec& node);

  /// Adds the series that names the program's build.
  void state_build(const std::string& release);

  void add(std::string_view name, double amount) override;
  void set(std::string_view name, double value) override;
  void time(std::string_view stage, Duration taken) override;
  Duration cpu_time() const override;

  /// In Prometheus's text format, with the node's status and its process's usage as of now.
  std::string scrape(const wire::NodeStatus& status);

 private:
  template <typename Kind>
  using Table = std::map<std::string, Kind*, std::less<>>;

  prometheus::Labels labels_;
  prometheus::Registry registry_;
  prometheus::Family<prometheus::Histogram>& stage_family_;
  Table<prometheus::Counter> counters_;
  Table<prometheus::Gauge> gauges_;
  Table<prometheus::Histogram> stages_;
  double cpu_s_ = 0;
};

}  // namespace comove
