#include "events/trend.hpp"

#include <algorithm>
#include <array>
#include <functional>

#include "events/detector.hpp"
#include "events/outline.hpp"

namespace comove::events {
namespace {

/// The ages of the windows that a trend compares, in places. Trend::earlier has all but the first.
std::array<std::size_t, 5> ages_for(std::uint32_t window) {
  const std::size_t oldest =
      std::clamp<std::size_t>(std::size_t{2} * window, 4 * kHoldResults, Hindsight::kMostPlaces);
  return {0, oldest / 4, oldest / 2, 3 * oldest / 4, oldest};
}

/// The least change of a mean correlation that is an event. A long window changes more slowly.
double clear_change(std::uint32_t window) { return std::min(0.05, 15.0 / window); }

/// Less than this may be the sample's doing, or that of the steps between two stated windows.
double slight_change(std::uint32_t window) { return clear_change(window) / 5; }

constexpr std::ptrdiff_t kSampled = 32;

/// The members with the smallest keys: a fair sample, which changes only as far as they do.
Clique sample_of(Clique members, const Symbols& symbols) {
  const auto end = members.begin() + std::min(std::ssize(members), kSampled);
  std::ranges::nth_element(members, end, {}, [&](Vertex v) { return symbols.keys[v]; });
  members.erase(end, members.end());
  std::ranges::sort(members);
  return members;
}

/// A watched group's slots come from an earlier version, which may have had more.
bool fits(const wire::Trend& trend, const Window& window) {
  return trend.slots_size() >= 2 && std::ranges::max(trend.slots()) < window.instruments();
}

/// Fills in a trend whose slots have been gathered.
void measure(wire::Trend& trend, bool is_listed, const Window& window, const Hindsight& hindsight) {
  const Clique slots(trend.slots().begin(), trend.slots().end());
  const std::vector<double> means =
      hindsight.mean_correlations(window, slots, ages_for(window.length()));
  trend.set_now(static_cast<float>(means.front()));
  for (const double mean : std::span(means).subspan(1)) trend.add_earlier(static_cast<float>(mean));
  trend.set_is_clique(is_listed || hindsight.is_clique(window, slots));
}

/// A group that dissolves is named as it was at its largest. One that has only shrunk a little, or
/// long ago, is named as it is.
bool is_outdated(const wire::WatchedGroup& kept, std::uint32_t size, const wire::Result& result) {
  const std::int64_t age_s = result.version() - kept.listed_at();
  const std::int64_t spell_s = static_cast<std::int64_t>(kHoldResults) * result.step_s();
  return size >= kept.size() || (age_s >= 2 * spell_s && 4 * size >= 3 * kept.size()) ||
         age_s >= 3 * spell_s;
}

}  // namespace

Watched still_watched(const wire::Result& previous) {
  Watched watched(previous.watched().begin(), previous.watched().end());
  for (const wire::Group& group : previous.groups()) {
    if (!group.has_trend()) continue;
    auto kept = std::ranges::find_if(watched, [&](const wire::WatchedGroup& other) {
      return is_same_sample(other.trend(), group.trend());
    });
    if (kept == watched.end()) kept = watched.emplace(watched.end());
    if (is_outdated(*kept, group.members_size(), previous)) {
      kept->set_listed_at(previous.version());
      kept->set_size(group.members_size());
      kept->set_correlation(group.trend().now());
      *kept->mutable_trend()->mutable_slots() = group.trend().slots();
    }
    kept->set_last_firm(previous.version());
  }
  const std::int64_t oldest =
      previous.version() - std::int64_t{kEventLookbackSteps} * previous.step_s();
  std::erase_if(watched,
                [&](const wire::WatchedGroup& group) { return group.listed_at() < oldest; });
  // Where groups come and go quickly, those that have been gone longest make room.
  std::ranges::stable_sort(watched, std::greater{}, &wire::WatchedGroup::last_firm);
  watched.resize(std::min<std::size_t>(watched.size(), std::size_t{2} * previous.max_groups() + 4));
  return watched;
}

void add_trends(wire::Result& result, std::span<const Clique> groups, const Watched& watched,
                GroupStatistics& statistics, Crew& crew) {
  result.set_states_trends(true);
  if (result.emerging()) return;
  const Window& window = statistics.window();
  std::vector<wire::Trend*> trends;
  const std::uint32_t entry = entry_size(result, result.max_groups(), result.min_size());
  for (int g = 0; g < result.groups_size(); ++g) {
    wire::Group& group = *result.mutable_groups(g);
    if (is_doubtful(group) || !is_firm(group.members_size(), entry)) continue;
    const Clique sample = sample_of(groups[g], window.symbols());
    trends.push_back(group.mutable_trend());
    trends.back()->mutable_slots()->Add(sample.begin(), sample.end());
  }
  const std::size_t listed = trends.size();
  const std::int64_t hold_s = static_cast<std::int64_t>(kHoldResults - 1) * result.step_s();
  for (const wire::WatchedGroup& kept : watched) {
    wire::WatchedGroup& group = *result.add_watched() = kept;
    group.mutable_trend()->clear_now();
    group.mutable_trend()->clear_earlier();
    group.mutable_trend()->clear_is_clique();
    if (kept.last_firm() <= result.version() - hold_s && fits(kept.trend(), window)) {
      trends.push_back(group.mutable_trend());
    }
  }
  std::vector<Vertex> slots;
  for (const wire::Trend* trend : trends)
    slots.insert(slots.end(), trend->slots().begin(), trend->slots().end());
  Hindsight& hindsight = statistics.hindsight();
  hindsight.gather(window, slots, crew);
  crew.for_each(trends.size(),
                [&](std::size_t i) { measure(*trends[i], i < listed, window, hindsight); });
}

bool is_same_sample(const wire::Trend& a, const wire::Trend& b) {
  const auto shared = std::ranges::count_if(
      a.slots(), [&](Vertex slot) { return std::ranges::binary_search(b.slots(), slot); });
  return 3 * shared > std::min(a.slots_size(), b.slots_size());
}

bool has_risen(const wire::Trend& trend, std::size_t age, std::uint32_t window) {
  const auto ages = ages_for(window);
  std::span<const float> earlier(trend.earlier().data(), trend.earlier_size());
  for (std::size_t i = 1; earlier.size() > 1 && i < ages.size() && ages[i] < age; ++i) {
    earlier = earlier.subspan(1);
  }
  if (earlier.empty()) return false;
  const auto [lowest, highest] = std::ranges::minmax(earlier);
  return trend.now() >= highest + slight_change(window) &&
         trend.now() >= lowest + clear_change(window);
}

bool has_fallen(const wire::WatchedGroup& group, std::uint32_t window) {
  const wire::Trend& trend = group.trend();
  // The slots may have passed to other instruments, so they must show the fall by themselves too.
  if (trend.earlier().empty() || trend.is_clique()) return false;
  const float height = std::ranges::max(trend.earlier());
  return trend.now() <= std::min(height, group.correlation()) - slight_change(window) &&
         trend.now() <= std::max(height, group.correlation()) - clear_change(window);
}

}  // namespace comove::events
