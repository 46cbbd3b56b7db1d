#include "monitoring/slow_nodes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "runtime/vitals.hpp"

namespace comove {
namespace {

constexpr float kMaxClockOffsetS = 0.25;
constexpr std::size_t kMaxLines = 8;

bool has_wrong_clock(const wire::NodeStatus& status) {
  return std::abs(status.clock_offset_s()) >= kMaxClockOffsetS;
}

}  // namespace

std::vector<SlowCause> slow_causes(const wire::NodeStatus& status) {
  if (!status.has_vitals()) return {};
  std::vector<SlowCause> causes{{"clock", has_wrong_clock(status)}};
  for (const Symptom& each : kSymptoms)
    causes.push_back({each.name, each.shows_in(status.vitals())});
  return causes;
}

std::string slow_nodes_text(const std::vector<NodeReport>& reports) {
  std::vector<std::string> lines;
  for (const NodeReport& report : reports) {
    const wire::NodeStatus& status = report.status;
    const std::string node = fmt::format("{} on {}", report.spec->name, report.spec->address.host);
    if (is_ailing(status.vitals())) {
      lines.push_back(fmt::format("SLOW: {} {}.\n", node, complaints(status.vitals())));
    }
    if (has_wrong_clock(status)) {
      lines.push_back(fmt::format("CLOCK: {} is {:.1f} s {} the other gateways.\n", node,
                                  std::abs(status.clock_offset_s()),
                                  status.clock_offset_s() > 0 ? "ahead of" : "behind"));
    }
  }
  std::string text;
  for (std::size_t i = 0; i < std::min(lines.size(), kMaxLines); ++i) text += lines[i];
  if (lines.size() <= kMaxLines) return text;
  return text + fmt::format("`--json` shows {} more.\n", lines.size() - kMaxLines);
}

}  // namespace comove
