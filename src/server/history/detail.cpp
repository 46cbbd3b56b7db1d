#include "history/detail.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <unordered_set>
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

/// The members with the smallest keys, in order of name. That is a fair sample, and it changes only
/// as far as the members do, so a chart of it holds still.
std::vector<Vertex> shown_members(const Window& window, const wire::Group& group,
                                  std::size_t limit) {
  const Symbols& symbols = window.symbols();
  const std::unordered_set<std::string_view> members{group.members().begin(),
                                                     group.members().end()};
  std::vector<Vertex> shown;
  for (Vertex v = 0; v < window.instruments(); ++v) {
    if (members.contains(symbols.names[v])) {
      shown.push_back(v);
    }
  }
  if (shown.size() < members.size()) {
    throw Error("the log has no returns for some members of group {}", group.id());
  }
  std::ranges::sort(shown, {}, [&](Vertex v) { return symbols.keys[v]; });
  shown.resize(std::min(limit, shown.size()));
  std::ranges::sort(shown, {}, [&](Vertex v) -> std::string_view { return symbols.names[v]; });
  return shown;
}

/// The matrix is symmetric, so each pair is worked out once.
std::string correlations_json(const Window& window, std::span<const Vertex> shown) {
  std::vector<std::vector<std::string>> cells(shown.size(), std::vector<std::string>(shown.size()));
  for (std::size_t row = 0; row < shown.size(); ++row) {
    for (std::size_t column = 0; column <= row; ++column) {
      const double value = correlation(window, shown[row], shown[column]).value_or(NAN);
      cells[row][column] = cells[column][row] = rounded(value, 4);
    }
  }
  return json_array(cells, [](const auto& row) { return json_array(row, std::identity{}); });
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
      total += window.step_at(window.places()[step], member);
    }
    return rounded(static_cast<double>(total) / kUnitsPerBp, 2);
  });
}

}  // namespace

std::string detail_json(const Window& window, const wire::Group& group, std::size_t limit) {
  const std::vector<Vertex> shown = shown_members(window, group, limit);
  const std::size_t steps = window.length();
  const std::vector<std::size_t> points = path_points(steps);
  const auto name = [&](Vertex member) { return json_string(window.symbols().names[member]); };
  const auto time = [&](std::size_t point) {
    const auto ago = static_cast<std::int64_t>(steps - point) * wire::step_of(window.settings());
    return std::to_string(count(window.version() - ago));
  };
  const auto path = [&](Vertex member) { return path_json(window, member, points); };
  return fmt::format(R"({{"view":{},"version":{},"id":{},"since":{},"members":{},"shown":{},)"
                     R"("times":{},"paths_bp":{},"correlations":{}}})",
                     json_string(window.view().name()), count(window.version()), group.id(),
                     group.since(), json_array(group.members(), json_string),
                     json_array(shown, name), json_array(points, time), json_array(shown, path),
                     correlations_json(window, shown));
}

}  // namespace comove::history
