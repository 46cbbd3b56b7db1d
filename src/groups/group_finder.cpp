#include "groups/group_finder.hpp"

#include <utility>

#include "groups/naming.hpp"
#include "groups/result.hpp"

namespace comove {

const wire::Result& GroupFinder::find(const Window& window, const Graph& graph,
                                      std::uint64_t graph_hash) {
  search_.begin(graph, GroupRules::of(window.settings()), search_.groups());
  search_.run(budget_);
  wire::Result next = draft_result(window, graph, graph_hash, search_);
  name_groups(next, result_);
  result_ = std::move(next);
  return result_;
}

}  // namespace comove
