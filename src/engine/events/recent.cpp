#include "events/recent.hpp"

#include <algorithm>
#include <ranges>

#include "events/detector.hpp"
#include "wire/settings.hpp"

namespace comove::events {
namespace {

constexpr std::size_t kMostRecalled = kEventLookbackSteps + 1;

/// The outline with its events in place of its members.
OutlinePtr settled(Outline outline, std::vector<Event> events) {
  outline.events = std::move(events);
  outline.fallen = {};
  for (GroupOutline& group : outline.groups) {
    group.members.reset();
  }
  return std::make_shared<const Outline>(std::move(outline));
}

}  // namespace

const Outline& Recent::add(const wire::Result& result, const wire::Settings& settings) {
  OutlinePtr outline = outline_of(result, settings);
  if (outlines_.empty() || outlines_.back()->version != outline->follows) {
    outlines_.clear();
    recalled_.clear();
    unrecalled_ = outline->recalls;
  }
  if (!outline->mere_repeat && !outline->events) recalled_.push_back(outline);
  if (recalled_.size() > kMostRecalled) {
    unrecalled_ = recalled_.front()->version;
    recalled_.pop_front();
  }

  // Whoever finds the events that we could not needs the members of all outlines until then.
  const std::chrono::seconds step = wire::step_of(settings);
  if (outline->night || outline->events) {
    outline = settled(*outline, outline->events.value_or(std::vector<Event>{}));
  } else if (recalls_enough(step)) {
    const std::vector past(recalled_.begin(), recalled_.end());
    outline = settled(*outline, find_events(past, outline->version, step));
  }
  outlines_.push_back(std::move(outline));
  if (outlines_.size() > capacity_) outlines_.pop_front();
  return *outlines_.back();
}

bool Recent::recalls_enough(std::chrono::seconds step) const {
  if (unrecalled_ == Version{}) return true;
  return !recalled_.empty() &&
         (unrecalled_ < recalled_from(recalled_, step) || !recalled_.front()->absences.empty());
}

void Recent::extend_back(std::span<const OutlinePtr> older) {
  for (const OutlinePtr& outline : std::views::reverse(older)) {
    if (!outlines_.empty() && outlines_.size() < capacity_ &&
        outlines_.front()->follows == outline->version) {
      outlines_.push_front(outline);
    }
    if (outline->version == unrecalled_ && recalled_.size() < kMostRecalled) {
      if (!outline->mere_repeat) recalled_.push_front(outline);
      unrecalled_ = outline->recalls;
    }
  }
}

}  // namespace comove::events
