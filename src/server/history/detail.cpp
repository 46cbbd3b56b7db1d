#include "history/detail.hpp"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "documents/documents.hpp"
#include "screen/json.hpp"
#include "view/direction.hpp"
#include "view/moves.hpp"
#include "wire/settings.hpp"

namespace comove::history {
namespace {

namespace json = boost::json;
using screen::array_of;
using screen::rounded;

/// The members with the smallest keys, in order of name. That is a fair sample, and it changes only
/// as far as the members do, so a chart of it holds still. `include` goes before them all, and then
/// `kept`, which a newcomer with a smaller key would otherwise displace.
std::vector<Vertex> sample(const Symbols& symbols, std::vector<Vertex> shown, std::size_t limit,
                           std::string_view include, const std::set<std::string_view>& kept) {
  std::ranges::sort(shown, {}, [&](Vertex v) {
    return std::tuple{symbols.names[v] != include, !kept.contains(symbols.names[v]),
                      symbols.keys[v]};
  });
  shown.resize(std::min(limit, shown.size()));
  std::ranges::sort(shown, {}, [&](Vertex v) -> std::string_view { return symbols.names[v]; });
  return shown;
}

/// The matrix is symmetric, so each pair is worked out once.
json::array correlations(const Window& window, std::span<const Vertex> shown) {
  std::vector<Direction> directions;
  for (const Vertex v : shown) directions.push_back(direction_of(window, v));
  std::vector<json::array> cells(shown.size(), json::array(shown.size()));
  for (std::size_t row = 0; row < shown.size(); ++row) {
    for (std::size_t column = 0; column <= row; ++column) {
      if (directions[row].empty() || directions[column].empty()) continue;
      cells[row][column] = cells[column][row] =
          rounded(correlation(directions[row], directions[column]), 4);
    }
  }
  return array_of(cells);
}

/// How many steps into the window each point of a path lies, from 0 to the last. Prices that have
/// changed since the last place, in versions that were passed over, make one point more.
std::vector<std::size_t> path_points(const Window& window) {
  const std::size_t steps = window.length();
  const std::size_t stride = (steps + kMaxPathSteps - 1) / kMaxPathSteps;
  std::vector<std::size_t> points;
  for (std::size_t point = 0; point < steps; point += stride) {
    points.push_back(point);
  }
  points.push_back(steps);
  if (window.places().back().passed_over) points.push_back(steps + 1);
  return points;
}

/// The start of the window, and the end of each of its places, and its version. In trading time
/// these pass over a closed market, and places before the data began are counted back from the
/// first that has a time.
std::vector<Version> point_times(const Window& window) {
  std::vector<Version> times(window.length() + 1);
  Version later = window.version() + wire::step_of(window.settings());
  for (std::size_t point = times.size(); point-- > 0;) {
    const Version own = point > 0 ? window.places()[point - 1].version : Version{};
    later = times[point] = own != Version{} ? own : later - wire::step_of(window.settings());
  }
  times.push_back(window.version());
  return times;
}

/// How far a price moved from point `step` to the next.
Growth change_into(const Window& window, std::size_t step, Vertex v) {
  const auto places = window.places();
  const std::uint64_t key = window.symbols().keys[v];
  const Growth before = step > 0 ? jump_of(places[step - 1].passed_over, key) : 0;
  if (step == places.size()) return before;
  return before + jump_of(places[step].gaps, key) + growth_of(window.step_at(places[step], v));
}

json::array group_path(const Window& window, std::span<const Vertex> members,
                       std::span<const std::size_t> points) {
  std::vector<Growth> totals(members.size());
  std::vector<Growth> reordered;
  std::size_t step = 0;
  return array_of(points, [&](std::size_t point) {
    for (; step < point; ++step) {
      for (std::size_t i = 0; i < members.size(); ++i) {
        totals[i] += change_into(window, step, members[i]);
      }
    }
    reordered = totals;
    return rounded(group_move_bp(reordered), 2);
  });
}

}  // namespace

std::string detail_json(const Scene& scene, std::uint64_t id, std::size_t limit,
                        std::string_view include, std::span<const std::size_t> keep) {
  const Window& window = scene.window();
  const std::size_t rank = rank_of(scene.result(), id);
  const wire::Group& group = scene.result().groups(static_cast<int>(rank));
  const std::vector<Vertex>& members = scene.members(rank);
  std::set<std::string_view> kept;
  for (const std::size_t place : keep) {
    if (place < members.size()) kept.insert(group.members(static_cast<int>(place)));
  }
  const std::vector<Vertex> shown = sample(window.symbols(), members, limit, include, kept);
  const std::vector<std::size_t> points = path_points(window);
  const auto name = [&](Vertex member) { return window.symbols().names[member]; };
  const std::vector<Version> times = point_times(window);
  const auto time = [&](std::size_t point) { return count(times[point]); };
  const auto path = [&](Vertex member) { return group_path(window, {&member, 1}, points); };
  json::object detail{{"view", documents::name_of(scene.result().view())},
                      {"version", count(window.version())},
                      {"id", group.id()},
                      {"since", group.since()}};
  detail["members"] = array_of(group.members());
  detail["shown"] = array_of(shown, name);
  detail["times"] = array_of(points, time);
  detail["paths_bp"] = array_of(shown, path);
  detail["mean_path_bp"] = group_path(window, members, points);
  detail["correlations"] = correlations(window, shown);
  return screen::compact(detail);
}

}  // namespace comove::history
