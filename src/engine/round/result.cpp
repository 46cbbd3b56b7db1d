#include "round/result.hpp"

#include <algorithm>
#include <string_view>
#include <unordered_map>

namespace comove {
namespace {

constexpr const char* kUnprovenNotice =
    "The search could not rule out further groups in time. If this lasts, lower min_size.";

void list_members(const Window& window, Clique members, wire::Group& group) {
  const auto& names = window.symbols().names;
  std::ranges::sort(members, {}, [&](Vertex v) -> const std::string& { return names[v]; });
  for (const Vertex v : members) {
    group.add_members(names[v]);
    if (window.quiet(v)) group.add_quiet(names[v]);
  }
}

events::Listing describe_group(GroupStatistics& statistics, const Clique& members,
                               wire::Group& group, Crew& crew) {
  const Window& window = statistics.window();
  GroupStatistics::Cohesion cohesion;
  crew.for_each(2, [&](std::size_t task) {
    if (task == 0) return list_members(window, members, group);
    cohesion = statistics.cohesion(members, crew);
  });
  group.set_mean_correlation(cohesion.mean_correlation);
  group.set_rests_on(count(cohesion.rests_on.value_or(Version{})));
  group.set_warming_up(window.warming_up() || window.warming_up(members));
  group.set_return_bp(statistics.return_bp(members));
  return {members, std::move(cohesion.together)};
}

/// Of the listed instruments. One that has stopped quoting may still have moved enough, and
/// one that is left out for lack of room has.
std::uint32_t count_too_few_moves(const Window& window) {
  const wire::Step& step = window.step();
  const std::uint32_t left = step.instruments() - std::min(step.instruments(), step.left_out());
  return left - std::min(left, window.count_moving());
}

/// Whether most of the listed instruments are in groups that are warming up.
bool is_mostly_warming_up(const wire::Result& result) {
  int majority = 0;
  for (const wire::Group& group : result.groups()) {
    majority += group.warming_up() ? group.members_size() : -group.members_size();
  }
  return majority > 0;
}

}  // namespace

wire::Result draft_result(GroupStatistics& statistics, const Groups& groups, bool complete,
                          const events::Watched& watched, Crew& crew) {
  const Window& window = statistics.window();
  const wire::Step& step = window.step();
  wire::Result result;
  result.set_view(window.view().name());
  result.set_version(step.version());
  result.set_step_s(window.settings().step_s());
  result.set_threshold_e4(window.view().threshold_e4());
  result.set_max_groups(window.settings().groups());
  result.set_min_size(window.settings().min_size());
  result.set_emerging(window.view().emerging());
  result.set_window(window.length());
  result.set_closed(window.is_closed());
  result.set_trading_time(window.settings().trading_time());
  result.set_instruments(step.instruments());
  result.set_too_few_moves(count_too_few_moves(window));
  result.set_clamped(window.clamped());
  result.set_unmoved_steps(window.unmoved_places());
  *result.mutable_missing_lines() = step.missing_lines();
  result.set_notice(window.notice(complete ? "" : kUnprovenNotice));
  result.mutable_lines()->Add(window.lines().begin(), window.lines().end());
  result.set_no_quotes(step.no_quotes());
  result.set_sealed_at_ns(step.sealed_at_ns());
  statistics.gather(groups, crew);
  for (std::size_t g = 0; g < groups.size(); ++g) result.add_groups();
  std::vector<events::Listing> listings(groups.size());
  crew.for_each(groups.size(), [&](std::size_t g) {
    listings[g] = describe_group(statistics, groups[g], *result.mutable_groups(g), crew);
  });
  result.set_warming_up(window.warming_up() || is_mostly_warming_up(result));
  events::add_trends(result, listings, watched, statistics, crew);
  return result;
}

void MovingStatistics::move_to(const WindowPtr& window, Crew& crew) {
  if (window == window_) return;
  if (statistics_) {
    statistics_->move_to(*window, crew);
  } else {
    statistics_.emplace(*window);
  }
  window_ = window;
}

Groups groups_of(const wire::Result& result, const Symbols& symbols) {
  std::unordered_map<std::string_view, int> group_of;
  for (int g = 0; g < result.groups_size(); ++g) {
    for (const std::string& member : result.groups(g).members()) group_of.emplace(member, g);
  }
  Groups groups(result.groups_size());
  for (Vertex v = 0; v < symbols.names.size(); ++v) {
    const auto found = group_of.find(symbols.names[v]);
    if (found != group_of.end()) groups[found->second].push_back(v);
  }
  return groups;
}

}  // namespace comove
