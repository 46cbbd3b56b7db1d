#include "monitoring/prometheus_metrics.hpp"

#include <fmt/format.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <utility>
#include <vector>

#include "base/control_groups.hpp"
#include "monitoring/series.hpp"
#include "monitoring/slow_nodes.hpp"

namespace comove {
namespace {

/// Finest below 100 ms, where a version spends its time, and with an edge at the 2 s that is late.
const prometheus::Histogram::BucketBoundaries& stage_buckets_s() {
  static const prometheus::Histogram::BucketBoundaries kBuckets{
      0.0002, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.015, 0.02, 0.03,
      0.05,   0.075,  0.1,   0.15,  0.25,  0.5,  1,     2,    5};
  return kBuckets;
}

auto& find_or_make(auto& table, std::string_view name, const auto& make) {
  auto found = table.find(name);
  if (found == table.end()) found = table.emplace(name, &make()).first;
  return *found->second;
}

prometheus::Labels labels_of(const NodeSpec& node) {
  prometheus::Labels labels{{"node", node.name}, {"role", std::string(to_string(node.role))}};
  if (!node.site.empty()) labels["site"] = node.site;
  return labels;
}

double resident_bytes() {
  double mapped_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * ::getpagesize();
}

/// The series of each feed line, peer and cause of slowness. They are made anew for each scrape, so
/// that a line which has ended leaves none behind.
std::vector<prometheus::MetricFamily> labelled_series(const wire::NodeStatus& status,
                                                      const prometheus::Labels& labels) {
  prometheus::Registry registry;
  const auto family = [&](auto builder, std::string_view name, std::string_view suffix) -> auto& {
    return builder.Name(fmt::format("comove_{}{}", name, suffix))
        .Help(std::string(help_for(name)))
        .Labels(labels)
        .Register(registry);
  };
  auto& lag = family(prometheus::BuildGauge(), "line_lag_seconds", "");
  auto& clock_error = family(prometheus::BuildGauge(), "line_clock_error_seconds", "");
  auto& silent = family(prometheus::BuildGauge(), "line_silent", "");
  auto& late = family(prometheus::BuildCounter(), "line_late_quotes", "_total");
  for (const wire::LineReport& line : status.lines()) {
    const prometheus::Labels label{{"line", line.name()}};
    lag.Add(label).Set(line.lag_ms() * 1ms / 1.0s);
    clock_error.Add(label).Set(static_cast<double>(line.clock_error_ms()) / 1000);
    silent.Add(label).Set(line.silent() ? 1 : 0);
    late.Add(label).Increment(static_cast<double>(line.late_quotes()));
  }
  const auto set = [&](std::string_view name, const prometheus::Labels& label, double value) {
    family(prometheus::BuildGauge(), name, "").Add(label).Set(value);
  };
  for (const wire::PeerReport& peer : status.peers()) {
    const prometheus::Labels label{{"peer", peer.name()}};
    set("peer_round_trip_seconds", label, peer.round_trip_s());
    set("peer_loss_ratio", label, peer.loss());
    set("peer_absences", label, peer.absences());
    set("peer_clock_offset_seconds", label, peer.clock_offset_s());
  }
  for (const SlowCause& cause : slow_causes(status)) {
    set("slow", {{"cause", std::string(cause.name)}}, cause.applies ? 1 : 0);
  }
  return registry.Collect();
}

}  // namespace

PrometheusMetrics::PrometheusMetrics(const NodeSpec& node)
    : labels_(labels_of(node)),
      stage_family_(prometheus::BuildHistogram()
                        .Name("comove_stage_seconds")
                        .Help("The time that each stage takes")
                        .Labels(labels_)
                        .Register(registry_)) {
  set("start_time_seconds", static_cast<double>(std::time(nullptr)));
  // Prometheus sees no increase in a counter that first appears at 1.
  for (const Series& counter : counter_series()) {
    if (counter.belongs_to(node.role)) add(counter.name, 0);
  }
}

void PrometheusMetrics::state_build(const std::string& release) {
  prometheus::BuildGauge()
      .Name("comove_build_info")
      .Help(std::string(help_for("build_info")))
      .Labels(labels_)
      .Register(registry_)
      .Add({{"release", release},
            {"format", std::to_string(wire::own_formats().newest)},
            {"compiler", __VERSION__}})
      .Set(1);
}

void PrometheusMetrics::add(std::string_view name, double amount) {
  find_or_make(
      counters_, name,
      [&]() -> auto& {
        const std::string full_name = fmt::format("comove_{}_total", name);
        return prometheus::BuildCounter()
            .Name(full_name)
            .Help(std::string(help_for(name)))
            .Register(registry_)
            .Add(labels_);
      })
      .Increment(amount);
}

void PrometheusMetrics::set(std::string_view name, double value) {
  find_or_make(
      gauges_, name,
      [&]() -> auto& {
        const std::string full_name = fmt::format("comove_{}", name);
        return prometheus::BuildGauge()
            .Name(full_name)
            .Help(std::string(help_for(name)))
            .Register(registry_)
            .Add(labels_);
      })
      .Set(value);
}

void PrometheusMetrics::time(std::string_view stage, Duration taken) {
  find_or_make(
      stages_, stage,
      [&]() -> auto& {
        return stage_family_.Add({{"stage", std::string(stage)}}, stage_buckets_s());
      })
      .Observe(taken / 1.0s);
}

Duration PrometheusMetrics::cpu_time() const {
  timespec used{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

std::string PrometheusMetrics::scrape(const wire::NodeStatus& status) {
  set("ready", status.ready() ? 1 : 0);
  set("leader", status.leader() ? 1 : 0);
  set("version", static_cast<double>(status.version()));
  if (status.has_vitals()) set("still_ratio", status.vitals().still());
  if (!status.voters().empty()) set("usual_sync_seconds", status.vitals().sync_s());
  set("resident_bytes", resident_bytes());
  set("memory_limit_bytes", static_cast<double>(usable_memory()));
  std::error_code unknown;
  const std::uintmax_t free_bytes = std::filesystem::space(status.data(), unknown).available;
  if (!unknown) set("disk_free_bytes", static_cast<double>(free_bytes));
  const double cpu_s = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  add("cpu_seconds", cpu_s - std::exchange(cpu_s_, cpu_s));
  const prometheus::TextSerializer text;
  return text.Serialize(registry_.Collect()) + text.Serialize(labelled_series(status, labels_));
}

}  // namespace comove
