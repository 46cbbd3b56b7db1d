#include "log/raft/handover_brake.hpp"

#include <algorithm>
#include <utility>

namespace comove::log {
namespace {

constexpr Duration kMaxSpacing = 64s;
/// A successor that lasts this long beyond the spacing was worth the change.
constexpr Duration kProbation = 15s;
/// By then a former leader's queues have drained, and its round trips are those of a follower.
constexpr Duration kSecondLook = 2s;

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
  lead.set_spacing_ns(std::max(spacing, kMinSpacing).count());
  lead.set_slowest_ns(std::max(slowest_before, health_.round_trip()).count());
  note(lead);
  return lead;
}

void HandoverBrake::hear(std::size_t peer, const wire::LogSlowLead& lead) {
  note(lead);
  if (applied_at_) suspect_ = peer;
}

bool HandoverBrake::release_if_vindicated() {
  if (!suspect_ || env_.now() - *applied_at_ < kSecondLook) return false;
  if (!health_.is_far_slower(*std::exchange(suspect_, std::nullopt))) return false;
  note({});
  return true;
}

void HandoverBrake::note(const wire::LogSlowLead& lead) {
  suspect_.reset();
  applied_at_ = lead.spacing_ns() != 0 ? std::optional(env_.now()) : std::nullopt;
  spacing_ = std::clamp(Duration(lead.spacing_ns()), kMinSpacing, kMaxSpacing);
  slowest_ = Duration(lead.slowest_ns());
}

}  // namespace comove::log
