#include "round/graph_copy.hpp"

#include <deque>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "graph/edge_set.hpp"
#include "view/digest.hpp"

namespace comove {
namespace {

/// Copies what says where an update leads, from either kind of update.
void copy_heading(const auto& from, wire::GraphUpdate& to) {
  to.set_view(from.view());
  to.set_version(from.version());
  to.set_window_id(from.window_id());
  to.set_instruments(from.instruments());
  to.set_stripes(from.stripes());
  to.set_groups(from.groups());
  to.set_min_size(from.min_size());
  *to.mutable_views() = from.views();
}

}  // namespace

void add_part(wire::GraphUpdate& whole, wire::StripeUpdate update) {
  const bool starts_stripe =
      whole.parts().empty() || whole.parts().rbegin()->stripe() != update.stripe();
  if (starts_stripe && update.base() != 0) {
    whole.set_base(update.base());
    whole.set_base_window_id(update.base_window_id());
  }
  copy_heading(update, whole);
  wire::GraphUpdate::Part& part = *whole.add_parts();
  part.set_stripe(update.stripe());
  part.set_replaces(update.base() == 0);
  part.set_flips(std::move(*update.mutable_flips()));
}

void GraphCopy::apply(const wire::GraphUpdate& update, const Symbols* symbols) {
  if (update.base() == 0) *this = GraphCopy(stripes_, *crew_);
  try {
    apply_parts(update, symbols);
  } catch (const Error&) {
    *this = GraphCopy(stripes_, *crew_);
    throw;
  }
  copy_heading(update, heading_);
}

void GraphCopy::apply_parts(const wire::GraphUpdate& update, const Symbols* symbols) {
  if (GraphName::base_of(update) != name() || update.instruments() < graph_.size()) {
    throw Error("an update from version {} does not fit the graph of {}", update.base(),
                heading_.version());
  }
  graph_.grow(update.instruments());
  if (symbols != nullptr && symbols->names.size() != graph_.size()) {
    throw Error("version {} has {} instruments in the log but {} in its graph", update.version(),
                symbols->names.size(), graph_.size());
  }
  if (symbols != nullptr && symbols->keys != hashed_with_.keys) {
    hashed_with_.keys.resize(graph_.size());
    hash_ ^= hash_renaming(graph_, hashed_with_, *symbols);
    hashed_with_.keys = symbols->keys;
  }
  std::vector<StripeSets> stripes;
  std::deque<std::string> replaced;
  for (const wire::GraphUpdate::Part& part : update.parts()) {
    const StripeId stripe{part.stripe(), stripes_};
    if (stripe.index >= stripes_) {
      throw Error("an update has stripe {}, but the cluster file has {}", stripe.index, stripes_);
    }
    if (!stripes.empty() && stripe.index < stripes.back().stripe.index) {
      throw Error("an update's stripes are out of order");
    }
    if (stripes.empty() || stripe.index != stripes.back().stripe.index) {
      StripeSets& next = stripes.emplace_back(StripeSets{stripe});
      if (part.replaces() && update.base() != 0) {
        next.sets.emplace_back(replaced.emplace_back(encode_edges(graph_, stripe)));
      }
    }
    stripes.back().sets.emplace_back(part.flips());
  }
  RowHash hash;
  if (symbols != nullptr) hash = [&](EdgeSetReader& reader) { return hash_row(reader, *symbols); };
  hash_ ^= apply_edge_sets(stripes, graph_, *crew_, hash);
}

wire::GraphUpdate GraphCopy::snapshot() const {
  wire::GraphUpdate update = heading_;
  for (std::uint32_t stripe = 0; stripe < stripes_; ++stripe)
    update.add_parts()->set_stripe(stripe);
  crew_->for_each(stripes_, [&](std::uint32_t stripe) {
    *update.mutable_parts(stripe)->mutable_flips() = encode_edges(graph_, {stripe, stripes_});
  });
  return update;
}

}  // namespace comove
