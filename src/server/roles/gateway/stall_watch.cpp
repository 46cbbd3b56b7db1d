#include "roles/gateway/stall_watch.hpp"

#include <algorithm>

#include "wire/settings.hpp"

namespace comove {

void StallWatch::poll(const Ledger& committed, Instant now) {
  const auto& gaps = committed.gaps().state();
  // A view gets no result for what was sealed before it was last added.
  const auto is_owed = [&](const std::string& view) {
    const auto removal = std::ranges::find(gaps.removals(), view, &wire::Removal::view);
    return committed.results().last(view) < committed.sealed() &&
           wire::find_view(committed.settings(), view) != nullptr &&
           (removal == gaps.removals().end() || removal->version() < count(committed.sealed()));
  };
  std::erase_if(waits_, [&](const auto& entry) {
    const std::string& view = entry.first;
    return committed.results().last(view) != entry.second.last_result || !is_owed(view);
  });
  for (const std::string& view : gaps.views()) {
    if (is_owed(view)) waits_.try_emplace(view, Wait{committed.results().last(view), now});
  }
}

void StallWatch::describe(wire::NodeStatus& status, Instant now) const {
  for (const auto& [view, wait] : waits_) {
    if (now - wait.since >= kPatience) status.add_stalled_views(view);
  }
}

}  // namespace comove
