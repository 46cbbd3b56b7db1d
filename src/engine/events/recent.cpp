#include "events/recent.hpp"

#include <algorithm>
#include <ranges>

#include "events/detector.hpp"
#include "wire/settings.hpp"

namespace comove::events {
namespace {

OutlinePtr changed(const OutlinePtr& outline, const auto& change) {
  auto copy = std::make_shared<Outline>(*outline);
  change(*copy);
  return copy;
}

void drop_members(Outline& outline) {
  outline.has_members = false;
  outline.fallen = {};
  for (GroupOutline& group : outline.groups) {
    group.members.reset();
  }
}

}  // namespace

const Outline& Recent::add(const wire::Result& result, const wire::Settings& settings) {
  if (!outlines_.empty() && count(outlines_.back()->version) != result.follows()) {
    outlines_.clear();
  }
  outlines_.push_back(outline_of(result, settings));
  if (outlines_.size() > capacity_) {
    outlines_.pop_front();
  }

  const Version version = outlines_.back()->version;
  const std::chrono::seconds step = wire::step_of(settings);
  const Version start = recalled_from(outlines_, step);
  const Outline& oldest = *outlines_.front();
  if (oldest.follows >= std::max(start, Version{1s}) && oldest.absences.empty()) {
    return *outlines_.back();
  }
  const auto past = std::ranges::lower_bound(outlines_, start, {}, &Outline::version);
  outlines_.back() = changed(outlines_.back(), [&](Outline& outline) {
    outline.events = find_events(std::vector(past, outlines_.end()), version, step);
  });
  // One that has its events is followed only by others that have.
  for (auto old = std::reverse_iterator(past);
       old != outlines_.rend() && (*old)->events && (*old)->has_members; ++old) {
    *old = changed(*old, drop_members);
  }
  return *outlines_.back();
}

void Recent::extend_back(std::span<const OutlinePtr> older) {
  for (const OutlinePtr& outline : std::views::reverse(older)) {
    if (!outlines_.empty() && outlines_.size() < capacity_ &&
        outlines_.front()->follows == outline->version) {
      outlines_.push_front(outline);
    }
  }
}

}  // namespace comove::events
