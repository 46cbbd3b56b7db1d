#include "farm/graph_copy.hpp"

#include <map>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "correlation/digest.hpp"
#include "graph/edge_set.hpp"

namespace comove {

void GraphCopy::apply(const wire::GraphUpdate& update, const Symbols* symbols) {
  if (update.base() == 0) *this = GraphCopy(stripes_);
  try {
    apply_parts(update, symbols);
  } catch (const Error&) {
    *this = GraphCopy(stripes_);
    throw;
  }
  version_ = to_version(update.version());
  rules_ = {update.groups(), update.min_size()};
}

void GraphCopy::apply_parts(const wire::GraphUpdate& update, const Symbols* symbols) {
  if (update.base() != count(version_)) {
    throw Error("an update from version {} does not fit the graph of {}", update.base(),
                count(version_));
  }
  graph_.grow(update.instruments());
  if (symbols != nullptr && symbols->names.size() != graph_.size()) {
    throw Error("version {} has {} instruments in the log but {} in its graph", update.version(),
                symbols->names.size(), graph_.size());
  }
  std::map<std::uint32_t, std::string> replaced;
  std::vector<std::string_view> sets;
  for (const wire::GraphUpdate::Part& part : update.parts()) {
    const std::uint32_t stripe = part.stripe();
    if (stripe >= stripes_) {
      throw Error("an update has stripe {}, but the cluster file has {}", stripe, stripes_);
    }
    if (part.replaces() && update.base() != 0 && !replaced.contains(stripe)) {
      sets.emplace_back(replaced[stripe] = encode_edges(graph_, {stripe, stripes_}));
    }
    sets.emplace_back(part.flips());
  }
  apply_edge_sets(sets, graph_);
  if (symbols == nullptr) return;
  for (const std::string_view pairs : sets) hash_ ^= hash_edge_set(pairs, *symbols);
}

wire::GraphUpdate GraphCopy::snapshot(const std::string& view) const {
  wire::GraphUpdate update;
  update.set_view(view);
  update.set_version(count(version_));
  update.set_instruments(graph_.size());
  update.set_groups(rules_.groups);
  update.set_min_size(rules_.min_size);
  update.add_parts()->set_flips(encode_edges(graph_));
  return update;
}

}  // namespace comove
