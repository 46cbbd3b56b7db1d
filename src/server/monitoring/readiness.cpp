#include "monitoring/readiness.hpp"

#include <systemd/sd-daemon.h>

#include <algorithm>
#include <cstdlib>

#include "system/steady_now.hpp"

namespace comove {

bool can_serve(const wire::NodeStatus& status) { return status.ready() || status.follows_log(); }

StartNotice::StartNotice() : is_due_(std::getenv("NOTIFY_SOCKET") != nullptr) {}

void StartNotice::consider(std::span<const wire::NodeStatus> nodes) {
  first_answers_ = first_answers_.value_or(steady_now());
  if (!std::ranges::all_of(nodes, can_serve) && steady_now() < *first_answers_ + kPatience) return;
  ::sd_notify(0, "READY=1");
  is_due_ = false;
}

}  // namespace comove
