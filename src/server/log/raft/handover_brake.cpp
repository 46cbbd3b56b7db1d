#include "log/raft/handover_brake.hpp"

#include <utility>

namespace comove::log {
namespace {

/// A successor that is well for this long was worth the change.
constexpr Duration kProbation = 15s;
/// By then a former leader's queues have drained, and its figures are those of a follower.
constexpr Duration kSecondLook = 2s;

}  // namespace

bool HandoverBrake::holds() const {
  return slowest_ &&
         (env_.now() < applied_at_ + kSecondLook || !is_far_slower(slowness_.own(), *slowest_));
}

wire::LogSlowLead HandoverBrake::apply() {
  wire::LogSlowLead lead;
  lead.set_spacing_ns(kProbation.count());
  lead.set_slowest_ns(slowness_.own_at_worst().count());
  hear(std::nullopt, lead);
  return lead;
}

void HandoverBrake::hear(std::optional<std::size_t> peer, const wire::LogSlowLead& lead) {
  slowest_ = lead.spacing_ns() != 0 ? std::optional(Duration(lead.slowest_ns())) : std::nullopt;
  applied_at_ = prolonged_at_ = env_.now();
  suspect_ = peer;
}

bool HandoverBrake::release_if_due() {
  if (!slowest_ || env_.now() < applied_at_ + kSecondLook) return false;
  // Only one look, since under overload some moment would always pass.
  const std::optional<std::size_t> suspect = std::exchange(suspect_, std::nullopt);
  const bool has_helped = suspect && slowness_.is_still_slow(*suspect);
  if (has_helped || env_.now() >= prolonged_at_ + kProbation) slowest_.reset();
  return !slowest_;
}

}  // namespace comove::log
