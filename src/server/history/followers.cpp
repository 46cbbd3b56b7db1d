#include "history/followers.hpp"

#include <algorithm>
#include <cmath>
#include <span>

#include "events/outline.hpp"
#include "screen/json.hpp"
#include "screen/listing.hpp"

namespace comove::history {

std::vector<Followers::Group> Followers::search(const Scene& scene) {
  const Window& window = scene.window();
  std::vector<Group> groups;
  std::vector<Direction> directions;
  for (const wire::Group& group : scene.result().groups()) {
    directions.push_back(events::is_doubtful(group)
                             ? Direction{}
                             : mean_direction(window, scene.members(groups.size())));
    groups.push_back({group.id()});
  }
  const std::vector<std::vector<float>> correlations = scene.scanner().scan(directions);
  for (Vertex v = 0; v < window.instruments() && !groups.empty(); ++v) {
    const auto closest = std::ranges::max_element(
        correlations, {}, [v](const std::vector<float>& group) { return std::abs(group[v]); });
    const float value = (*closest)[v];
    if (scene.group_of(v) != nullptr || std::abs(value) < scene.threshold()) continue;
    Group& group = groups[closest - correlations.begin()];
    (value > 0 ? group.with : group.against).push_back(window.symbols().names[v]);
  }
  for (Group& group : groups) {
    std::ranges::sort(group.with);
    std::ranges::sort(group.against);
  }
  return groups;
}

const Followers::Finding* Followers::kept(const std::string& view, Version version) const {
  const auto found = std::ranges::find_if(findings_, [&](const Finding& finding) {
    return finding.version == version && finding.view == view;
  });
  return found != findings_.end() ? &*found : nullptr;
}

std::string Followers::describe(const Scene& scene, std::optional<Version> base) {
  const std::string& view = scene.result().view();
  const Version version = scene.window().version();
  if (kept(view, version) == nullptr) {
    if (findings_.size() == kKept) findings_.pop_front();
    findings_.push_back({view, version, search(scene)});
  }
  boost::json::object fields = scene.heading();
  std::span<const Group> before;
  if (const Finding* finding = base ? kept(view, *base) : nullptr) {
    fields["base"] = count(*base);
    before = finding->groups;
  }
  fields["groups"] = screen::array_of(kept(view, version)->groups, [&](const Group& group) {
    boost::json::object entry{{"id", group.id}};
    if (const auto old = std::ranges::find(before, group.id, &Group::id); old != before.end()) {
      entry["with_edits"] = screen::edits(old->with, group.with);
      entry["against_edits"] = screen::edits(old->against, group.against);
    } else {
      entry["with"] = screen::array_of(group.with);
      entry["against"] = screen::array_of(group.against);
    }
    return entry;
  });
  return screen::compact(fields);
}

}  // namespace comove::history
