#include "history/related.hpp"

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "screen/json.hpp"

namespace comove::history {
namespace {

namespace json = boost::json;
using screen::array_of;
using screen::rounded;

constexpr int kDecimals = 4;
/// A correlation smaller than this shows as 0, and belongs in neither list.
constexpr float kLeastShown = 0.5e-4F;

/// Of the correlations that have this sign.
json::array strongest(const Scene& scene, std::span<const float> correlations, float sign,
                      std::size_t limit) {
  const std::vector<std::string>& names = scene.window().symbols().names;
  std::vector<Vertex> found;
  for (Vertex v = 0; v < correlations.size(); ++v) {
    if (sign * correlations[v] >= kLeastShown) found.push_back(v);
  }
  const auto shown = std::span{found}.first(std::min(limit, found.size()));
  std::ranges::partial_sort(found, found.begin() + std::ssize(shown), [&](Vertex a, Vertex b) {
    if (correlations[a] == correlations[b]) return names[a] < names[b];
    return sign * correlations[a] > sign * correlations[b];
  });
  return array_of(shown, [&](Vertex v) {
    json::object entry{{"symbol", names[v]}, {"correlation", rounded(correlations[v], kDecimals)}};
    if (const wire::Group* group = scene.group_of(v)) entry["group"] = group->id();
    return entry;
  });
}

/// `fields`, followed by both lists for a direction. They leave out the slots that it is made from.
Answer with_lists(json::object fields, const Scene& scene, const Direction& direction,
                  std::span<const Vertex> own, std::size_t limit) {
  std::vector<float> correlations = std::move(scene.scanner().scan({&direction, 1}).front());
  for (const Vertex v : own) correlations[v] = 0;
  fields["with"] = strongest(scene, correlations, 1, limit);
  fields["against"] = strongest(scene, correlations, -1, limit);
  return {.text = screen::compact(fields)};
}

}  // namespace

Answer related_to_symbol(const Scene& scene, std::string_view symbol, std::size_t limit) {
  if (scene.window().is_of_list() && !scene.find_slot(symbol)) {
    return {Answer::Status::kNotFound,
            fmt::format("{} is not in the view's list; ask a whole-market view", symbol),
            "no moves"};
  }
  const Column column = scene.find_column(symbol);
  const auto moves = std::ranges::count_if(scene.window().places(), [&](const Place& place) {
    return (*place.step_returns)[column] != 0;
  });
  if (moves == 0) {
    return {
        Answer::Status::kNotFound,
        fmt::format("{} did not move in the window of version {}; /v1/symbols lists the symbols",
                    symbol, scene.result().version()),
        "no moves"};
  }
  json::object fields = scene.heading();
  fields["symbol"] = symbol;
  std::vector<Vertex> own;
  if (const std::optional<Vertex> v = scene.find_slot(symbol)) {
    own.push_back(*v);
    if (const wire::Group* group = scene.group_of(*v)) fields["group"] = group->id();
  }
  fields["moves"] = moves;
  const Direction direction =
      own.empty() ? direction_of(scene.window(), column) : direction_of(scene.window(), own[0]);
  return with_lists(std::move(fields), scene, direction, own, limit);
}

Answer related_to_group(const Scene& scene, std::uint64_t id, std::size_t limit) {
  const std::vector<Vertex>& members = scene.members(rank_of(scene.result(), id));
  json::object fields = scene.heading();
  fields["group"] = id;
  return with_lists(std::move(fields), scene, mean_direction(scene.window(), members), members,
                    limit);
}

}  // namespace comove::history
