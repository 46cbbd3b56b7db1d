#include "farm/graph_copy.hpp"

#include <string_view>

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
  const auto flip = [&](std::string_view pairs) {
    apply_edge_set(pairs, graph_);
    if (symbols != nullptr) hash_ ^= hash_edge_set(pairs, *symbols);
  };
  for (const wire::GraphUpdate::Part& part : update.parts()) {
    if (part.stripe() >= stripes_) {
      throw Error("an update has stripe {}, but the cluster file has {}", part.stripe(), stripes_);
    }
    if (part.replaces() && update.base() != 0)
      flip(encode_edges(graph_, {part.stripe(), stripes_}));
    flip(part.flips());
  }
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
