#include "history/events.hpp"

#include <algorithm>
#include <utility>

#include "documents/documents.hpp"
#include "events/detector.hpp"
#include "screen/json.hpp"

namespace comove::history {
namespace {

using events::Event;
using events::Gap;

/// Whether its listing is older than the steps that other events depend on.
bool reaches_far_back(const Event& event, std::chrono::seconds step) {
  return event.listed_at < event.version - events::kEventLookbackSteps * step;
}

/// The last version whose events lack results to be found from, or steps to be shown with.
Version spoiled_until(const Range& range, std::span<const events::OutlinePtr> outlines,
                      std::span<const Event> found, const Extent& extent) {
  // These results could be read, so they are later than what cannot, and than all that is deleted.
  if (extent.is_start_unknown) return {};
  if (!extent.first || !extent.whole_from) return range.last;
  Version until = *extent.whole_from > *extent.first ? *extent.whole_from - range.step : Version{};
  if (extent.deleted_before && !range.is_list) {
    until = std::max(until, *extent.first + (events::kEventLookbackSteps - 1) * range.step);
    for (std::size_t count = 1;
         count <= outlines.size() && outlines[0]->version == *extent.first &&
         events::recalled_from(outlines.first(count), range.step) == Version{};
         ++count) {
      until = std::max(until, outlines[count - 1]->version);
    }
  }
  for (const Event& event : found) {
    if (event.listed_at < *extent.whole_from && !reaches_far_back(event, range.step)) {
      until = std::max(until, event.version);
    }
  }
  return std::min(until, range.last);
}

}  // namespace

std::string events_json(const Range& range, std::span<const events::OutlinePtr> outlines,
                        std::vector<Gap> gaps, const Extent& extent) {
  std::vector<Event> found = events::find_events(outlines, range.from, range.step);
  for (const events::OutlinePtr& outline : outlines) {
    if (outline->version >= range.from && (outline->no_quotes || outline->warming_up)) {
      gaps.push_back({outline->version, outline->version,
                      outline->no_quotes ? Gap::Cause::kNoQuotes : Gap::Cause::kWarmingUp});
    }
  }
  for (const Event& event : std::vector(found)) {
    if (event.listed_at < extent.whole_from && reaches_far_back(event, range.step) &&
        std::erase_if(found, [&](const Event& each) { return each.version == event.version; }) >
            0) {
      gaps.push_back({event.version, event.version, Gap::Cause::kNotKept});
    }
  }
  const Version first = range.floor(range.from + range.step - 1s);
  const Version spoiled =
      std::min(spoiled_until(range, outlines, found, extent), range.floor(range.to));
  if (spoiled != Version{} && first <= spoiled) {
    std::erase_if(found, [&](const Event& event) { return event.version <= spoiled; });
    std::erase_if(gaps, [&](const Gap& gap) { return gap.to <= spoiled; });
    for (Gap& gap : gaps) gap.from = std::max(gap.from, spoiled + range.step);
    gaps.push_back({first, spoiled, Gap::Cause::kNotKept});
  }
  std::erase_if(found, [&](const Event& event) { return range.hides(event.listed_at); });
  return range_json(range, join_gaps(std::move(gaps), range.step), "events",
                    screen::array_of(found, documents::event));
}

}  // namespace comove::history
