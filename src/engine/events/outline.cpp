#include "events/outline.hpp"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <span>
#include <tuple>
#include <utility>

#include "events/trend.hpp"

namespace comove::events {
namespace {

std::shared_ptr<const GroupOutline::Members> members_outline(const wire::Group& group) {
  const auto& members = group.members();
  std::vector<std::uint32_t> hashes;
  hashes.reserve(members.size());
  for (const std::string& member : members) {
    hashes.push_back(static_cast<std::uint32_t>(XXH3_64bits(member.data(), member.size())));
  }
  std::vector<std::uint32_t> sketch(std::min(hashes.size(), GroupOutline::kSketchHashes));
  std::ranges::partial_sort_copy(hashes, sketch);
  const int sampled = std::min(members.size(), GroupOutline::kSampleMembers);
  std::vector<std::string> sample(members.begin(), members.begin() + sampled);
  return std::make_shared<const GroupOutline::Members>(
      GroupOutline::Members{std::move(sketch), std::move(sample), group.trend()});
}

/// Members are needed only to find events.
GroupOutline group_outline(const wire::Group& group, bool with_members) {
  return {.id = group.id(),
          .size = static_cast<std::uint32_t>(group.members_size()),
          .mean_correlation = group.mean_correlation(),
          .return_bp = group.return_bp(),
          .members = with_members ? members_outline(group) : nullptr,
          .doubtful = is_doubtful(group) || group.rests_on_bell(),
          .firm = group.has_trend()};
}

Event event_of(const wire::StoredEvent& stored, Version version) {
  const wire::GroupLabel& label = stored.group();
  const GroupOutline::Members members{
      .sample = {label.first_members().begin(), label.first_members().end()}};
  using Kind = Event::Kind;
  return {.kind = stored.kind() == wire::StoredEvent::FORMED ? Kind::kFormed
                  : stored.kind() == wire::StoredEvent::GREW ? Kind::kGrew
                                                             : Kind::kBrokeUp,
          .version = version,
          .listed_at = to_version(label.listed_at()),
          .group = {.id = label.id(),
                    .size = label.size(),
                    .mean_correlation = stored.mean_correlation(),
                    .return_bp = stored.return_bp(),
                    .members = std::make_shared<const GroupOutline::Members>(members)},
          .size_before = stored.size_before(),
          .size = stored.size()};
}

/// A result that states no trends does not say which groups are firm. Those are that stand well
/// above the size that a group needed to be listed.
void mark_firm_by_size(const wire::Result& result, const wire::Settings& settings,
                       std::span<GroupOutline> groups) {
  const bool states_settings = result.max_groups() != 0;
  const std::uint32_t max_groups = states_settings ? result.max_groups() : settings.groups();
  const std::uint32_t min_size = states_settings ? result.min_size() : settings.min_size();
  const bool is_full = groups.size() >= std::max(2U, max_groups);
  const std::uint32_t entry_size = is_full ? groups.back().size : min_size;
  for (GroupOutline& group : groups) {
    group.firm = !group.doubtful && is_well_above(group.size, entry_size);
  }
}

}  // namespace

bool is_filling(const wire::Result& result) {
  return result.warming_up() && (!result.states_trends() ||
                                 std::ranges::all_of(result.groups(), &wire::Group::warming_up));
}

bool is_mere_repeat(const wire::Result& result) {
  return is_night(result) && Lineage::of(result).absences.empty();
}

OutlinePtr outline_of(const wire::Result& result, const wire::Settings& settings) {
  Outline outline{Lineage::of(result), is_filling(result), result.no_quotes()};
  if (result.states_trends()) outline.trend_window = result.window();
  for (const wire::WatchedGroup& group : result.watched()) {
    if (has_fallen(group, result.window())) outline.fallen.push_back(group);
  }
  outline.emerging = result.emerging() || result.residual();
  outline.night = is_night(result);
  outline.mere_repeat = is_mere_repeat(result);
  outline.recalls = last_recalled(result);
  outline.trading_time = result.trading_time();
  outline.groups.reserve(result.groups_size());
  for (const wire::Group& group : result.groups()) {
    outline.groups.push_back(group_outline(group, !result.states_events()));
  }
  if (!result.states_trends()) mark_firm_by_size(result, settings, outline.groups);
  for (const wire::StoredEvent& event : result.events()) {
    outline.stated.push_back(event_of(event, outline.version));
  }
  if (result.states_events()) {
    outline.events = std::exchange(outline.stated, {});
    outline.recalls = {};
  }
  return std::make_shared<const Outline>(std::move(outline));
}

bool is_same_group(const GroupOutline& a, const GroupOutline& b) {
  if (a.id == b.id) {
    return true;
  }
  const auto& [small, large] = a.size <= b.size ? std::tie(a, b) : std::tie(b, a);
  const std::vector<std::uint32_t>& small_sketch = small.members->sketch;
  const std::vector<std::uint32_t>& large_sketch = large.members->sketch;
  if (large_sketch.empty()) return false;  // It is known only by its label.
  // Up to the end of its sketch we know all of the larger group's hashes, so the smaller group's
  // hashes in that range are a sample whose membership we can check.
  const bool complete = large_sketch.size() == large.size;
  const std::span<const std::uint32_t> sample{
      small_sketch.begin(),
      complete ? small_sketch.end() : std::ranges::upper_bound(small_sketch, large_sketch.back())};
  std::array<std::uint32_t, GroupOutline::kSketchHashes> both;
  const auto shared =
      std::ranges::set_intersection(sample, large_sketch, both.begin()).out - both.begin();
  return 2 * shared > std::ssize(sample);
}

}  // namespace comove::events
