#include "log/raft/handover_brake.hpp"

#include <algorithm>

namespace comove::log {
namespace {

constexpr Duration kMaxSpacing = 64s;
/// A successor that lasts this long beyond the spacing was worth the change.
constexpr Duration kProbation = 15s;

}  // namespace

bool HandoverBrake::holds() const {
  const Duration wait = health_.is_far_slower_than(slowest_) ? kMinSpacing : spacing_;
  return applied_at_ && env_.now() - *applied_at_ < wait;
}

wire::LogSlowLead HandoverBrake::apply() {
  Duration spacing{};
  if (applied_at_ && env_.now() - *applied_at_ < 2 * kMaxSpacing) {
    spacing = env_.now() - *applied_at_ < spacing_ + kProbation ? spacing_ * 2 : spacing_ / 2;
  }
  const Duration slowest_before = spacing > kMinSpacing ? slowest_ : Duration{};
  wire::LogSlowLead lead;
  lead.set_spacing_ns(spacing.count());
  lead.set_slowest_ns(std::max(slowest_before, health_.round_trip()).count());
  hear(lead);
  return lead;
}

void HandoverBrake::hear(const wire::LogSlowLead& lead) {
  applied_at_ = env_.now();
  spacing_ = std::clamp(Duration(lead.spacing_ns()), kMinSpacing, kMaxSpacing);
  slowest_ = Duration(lead.slowest_ns());
}

}  // namespace comove::log
