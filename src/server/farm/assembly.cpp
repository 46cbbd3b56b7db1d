#include "farm/assembly.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "graph/edge_set.hpp"
#include "round/graph_copy.hpp"

namespace comove {

void Assembly::add(wire::StripeUpdate update) {
  const std::uint32_t count = stripes_.size();
  check_update(update, count);
  Updates& updates = stripes_[update.stripe()];
  const std::pair key{GraphName::of(update), GraphName::base_of(update)};
  if (key.first.version <= version() || updates.contains(key)) return;
  if (check_ == Check::kOnArrival) {
    check_edge_set(update.flips(), update.instruments(), {update.stripe(), count});
  }
  updates.emplace(key, std::move(update));

  std::size_t bytes = 0;
  for (const auto& entry : updates) bytes += entry.second.flips().size();
  while (updates.size() > kMaxUpdates || (bytes > kMaxBytes && updates.size() > 1)) {
    bytes -= updates.begin()->second.flips().size();
    updates.erase(updates.begin());
  }
}

bool Assembly::reaches(std::uint32_t stripe, GraphName graph) const {
  return graph.version <= version() || routes(stripes_[stripe]).contains(graph);
}

std::vector<GraphName> Assembly::complete() const {
  std::map<GraphName, std::size_t> stripes_reaching;
  for (const Updates& updates : stripes_) {
    if (updates.empty()) return {};
    for (const auto& route : routes(updates)) ++stripes_reaching[route.first];
  }
  std::vector<GraphName> graphs;
  for (const auto& [graph, stripes] : stripes_reaching) {
    if (stripes == stripes_.size()) graphs.push_back(graph);
  }
  return graphs;
}

wire::GraphUpdate Assembly::take(GraphName graph) {
  wire::GraphUpdate whole;
  for (Updates& updates : stripes_) {
    const auto route_to = routes(updates);
    invariant(route_to.contains(graph), "only a complete graph is taken");
    std::vector<wire::StripeUpdate*> legs;
    for (GraphName at = graph; at.version > version(); at = route_to.at(at).base) {
      legs.push_back(&updates.at({at, route_to.at(at).base}));
    }
    for (auto leg = legs.rbegin(); leg != legs.rend(); ++leg) add_part(whole, std::move(**leg));
    std::erase_if(updates,
                  [&](const auto& entry) { return entry.first.first.version <= graph.version; });
  }
  taken_ = graph;
  return whole;
}

std::map<GraphName, Assembly::Route> Assembly::routes(const Updates& updates) const {
  std::map<GraphName, Route> found;
  for (const auto& [key, update] : updates) {
    const auto [graph, base] = key;
    Route route{base, update.flips().size()};
    if (base != GraphName{} && base != taken_) {
      const auto earlier = found.find(base);
      if (earlier == found.end()) continue;
      route.bytes += earlier->second.bytes;
    }
    Route& best = found.try_emplace(graph, route).first->second;
    if (route.bytes < best.bytes) best = route;
  }
  return found;
}

}  // namespace comove
