#include "history/detail.hpp"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/error.hpp"
#include "correlation/statistics.hpp"
#include "screen/encode.hpp"
#include "wire/settings.hpp"

namespace comove::history {
namespace {

using screen::json_array;
using screen::json_string;
using screen::rounded;

constexpr double kUnitsPerBp = 1000;

std::vector<Vertex> shown_members(const Window& window, const wire::Group& group,
                                  std::size_t limit) {
  const std::vector<std::string>& names = window.symbols().names;
  const std::size_t members = group.members_size();
  std::vector<Vertex> shown(std::min(limit, members));
  for (std::size_t place = 0; place < shown.size(); ++place) {
    const std::string& name = group.members(static_cast<int>(place * members / shown.size()));
    shown[place] = std::ranges::find(names, name) - names.begin();
    if (shown[place] >= window.instruments()) {
      throw Error("the log has no returns for {}", name);
    }
  }
  return shown;
}

/// How many steps into the window each point of a path lies, from 0 to the last.
std::vector<std::size_t> path_points(std::size_t steps) {
  const std::size_t stride = (steps + kMaxPathSteps - 1) / kMaxPathSteps;
  std::vector<std::size_t> points;
  for (std::size_t point = 0; point < steps; point += stride) {
    points.push_back(point);
  }
  points.push_back(steps);
  return points;
}

std::string path_json(const Window& window, Vertex member, std::span<const std::size_t> points) {
  std::int64_t total = 0;
  std::size_t step = 0;
  return json_array(points, [&](std::size_t point) {
    for (; step < point; ++step) {
      total += (*window.step_slices()[step])[member];
    }
    return rounded(static_cast<double>(total) / kUnitsPerBp, 2);
  });
}

}  // namespace

std::string detail_json(const Window& window, const wire::Group& group, std::size_t limit) {
  const std::vector<Vertex> shown = shown_members(window, group, limit);
  const std::size_t steps = window.step_slices().size();
  const std::vector<std::size_t> points = path_points(steps);
  const auto name = [&](Vertex member) { return json_string(window.symbols().names[member]); };
  const auto time = [&](std::size_t point) {
    const auto ago = static_cast<std::int64_t>(steps - point) * wire::step_of(window.settings());
    return std::to_string(count(window.version() - ago));
  };
  const auto path = [&](Vertex member) { return path_json(window, member, points); };
  const auto row = [&](Vertex a) {
    return json_array(
        shown, [&](Vertex b) { return rounded(correlation(window, a, b).value_or(NAN), 4); });
  };
  return fmt::format(R"({{"view":{},"version":{},"id":{},"since":{},"members":{},"shown":{},)"
                     R"("times":{},"paths_bp":{},"correlations":{}}})",
                     json_string(window.view().name()), count(window.version()), group.id(),
                     group.since(), json_array(group.members(), json_string),
                     json_array(shown, name), json_array(points, time), json_array(shown, path),
                     json_array(shown, row));
}

}  // namespace comove::history
