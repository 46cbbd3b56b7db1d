#include "groups/group_finder.hpp"

#include <algorithm>
#include <utility>

#include "groups/naming.hpp"
#include "groups/result.hpp"

namespace comove {
namespace {

constexpr Vertex kInstrumentsPerBudget = 4000;
constexpr Work kColdStartBudgets = 8;

}  // namespace

const wire::Result& GroupFinder::find(const Window& window, const Graph& graph,
                                      std::uint64_t graph_hash) {
  const Work scale = std::max<Work>(1, graph.size() / kInstrumentsPerBudget);
  const bool cold = search_.groups().empty();
  search_.begin(graph, GroupRules::of(window.settings()), search_.groups());
  search_.run(budget_ * scale * (cold ? kColdStartBudgets : 1));
  GroupStatistics statistics(window);
  wire::Result next = draft_result(statistics, graph, graph_hash, search_);
  name_groups(next, result_);
  result_ = std::move(next);
  return result_;
}

}  // namespace comove
