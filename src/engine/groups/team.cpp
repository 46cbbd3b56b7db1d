#include "groups/team.hpp"

#include <algorithm>
#include <iterator>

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

void Team::search(const Graph& graph, GroupRules rules, std::span<const Clique> previous,
                  Work work) {
  const std::size_t menders = graph.size() < kSmallGraph ? kSearches - 1 : 1;
  at_work_ = !previous.empty() && is_unwieldy(graph, previous.front()) ? menders : kSearches;
  crew_->for_each(at_work_, [&](std::size_t i) {
    RankedSearch& search = searches_[i];
    if (i < menders) {
      search.assign(Manner::kMending, {.first = (i + 1) % menders, .stride = menders});
      search.begin(graph, rules, previous);
      search.run(graph.size() < kLargeGraph ? work : work * 2 / 3);
    } else {
      search.assign(Manner::kFirstOnly, {});
      search.begin(graph, {1, rules.min_size}, previous.first(previous.empty() ? 0 : 1));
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
