#include "groups/team.hpp"

#include <algorithm>
#include <iterator>

#include "search/cliques.hpp"

namespace comove {
namespace {

/// In a graph this small, one search settles the first group as surely as three.
constexpr Vertex kSmallGraph = 8000;
/// In one this large, repairing every rank takes as long as a third of the work.
constexpr Vertex kLargeGraph = 20'000;

}  // namespace

Team::Team(std::uint64_t seed, Crew& crew) : crew_(&crew) {
  Random seeds(seed);
  while (searches_.size() < kSearches) searches_.emplace_back(seeds());
}

void Team::search(const Graph& graph, GroupRules rules, std::span<const Clique> previous, Work work,
                  Context context) {
  const Vertex market = std::max(graph.size(), context.market);
  const std::size_t menders = market < kSmallGraph ? kSearches - 1 : 1;
  at_work_ = !previous.empty() && is_unwieldy(graph, previous.front()) ? menders : kSearches;
  std::vector<Clique> leads(context.leads.size());
  const VertexSet all = VertexSet::all(graph);
  crew_->for_each(leads.size(), [&](std::size_t i) {
    if (std::ranges::count(previous, context.leads[i]) > 0) return;
    leads[i] = repair_clique(graph, all, context.leads[i]);
  });
  std::erase(leads, Clique{});
  crew_->for_each(at_work_, [&](std::size_t i) {
    RankedSearch& search = searches_[i];
    if (i < menders) {
      search.assign(Manner::kMending, {.first = (i + 1) % menders, .stride = menders});
      search.begin(graph, rules, previous, leads);
      search.run(graph.size() < kLargeGraph ? work : work * 2 / 3);
    } else {
      search.assign(Manner::kFirstOnly, {});
      search.begin(graph, {1, rules.min_size}, previous.first(previous.empty() ? 0 : 1), leads);
      search.run(work);
    }
  });

  // Ranking again is not free, so only news is offered.
  Groups news;
  const auto is_news = [&](const Clique& group) {
    return std::ranges::count(groups(), group) == 0 && std::ranges::count(news, group) == 0;
  };
  for (const RankedSearch& search : std::span(searches_).first(at_work_).subspan(1)) {
    std::ranges::copy_if(search.groups(), std::back_inserter(news), is_news);
  }
  searches_.front().offer(news);
}

void Team::offer(std::span<const Clique> cliques) {
  crew_->for_each(at_work_, [&](std::size_t i) { searches_[i].offer(cliques); });
}

}  // namespace comove
