#include "roles/gateway/state/turn_table.hpp"

#include <algorithm>

#include "wire/settings.hpp"

namespace comove {

TurnTable::TurnTable(const wire::LedgerState& state) {
  for (const wire::OwedResult& each : state.owed_results()) {
    owed_[each.view()].push_back(to_version(each.version()));
  }
}

void TurnTable::save(wire::LedgerState& state) const {
  for (const auto& [view, versions] : owed_) {
    for (const Version version : versions) {
      wire::OwedResult& each = *state.add_owed_results();
      each.set_view(view);
      each.set_version(count(version));
    }
  }
}

/// Only in a log of format 3 or earlier does a step push out a result that is owed. The other nodes
/// then let go of its window, so it can no longer come.
void TurnTable::add(const wire::Step& step) {
  if (!step.in_turn()) return owed_.clear();
  for (const wire::View& view : step.settings().views()) {
    std::deque<Version>& versions = owed_[view.name()];
    versions.push_back(to_version(step.version()));
    if (std::ssize(versions) > wire::kMaxInTurnAhead) versions.pop_front();
  }
}

void TurnTable::add(const wire::Result& result) {
  const auto found = owed_.find(result.view());
  if (found == owed_.end()) return;
  std::erase_if(found->second, [&](Version each) { return count(each) <= result.version(); });
  if (found->second.empty()) owed_.erase(found);
}

void TurnTable::add(const wire::Settings& settings) {
  std::erase_if(owed_, [&](const auto& entry) { return !wire::find_view(settings, entry.first); });
}

Version TurnTable::next(std::string_view view) const {
  const auto found = owed_.find(view);
  return found == owed_.end() ? Version::max() : found->second.front();
}

int TurnTable::most_owed() const {
  std::size_t most = 0;
  for (const auto& [view, versions] : owed_) most = std::max(most, versions.size());
  return static_cast<int>(most);
}

}  // namespace comove
