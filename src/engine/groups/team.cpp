#include "groups/team.hpp"

#include <algorithm>
#include <iterator>

namespace comove {

Team::Team(std::uint64_t seed, Crew& crew) : crew_(&crew) {
  Random seeds(seed);
  searches_.emplace_back(seeds(), Manner::kMending);
  while (searches_.size() < kSearches) searches_.emplace_back(seeds(), Manner::kFirstOnly);
}

void Team::search(const Graph& graph, GroupRules rules, std::span<const Clique> previous,
                  Work work) {
  at_work_ = !previous.empty() && is_unwieldy(graph, previous.front()) ? 1 : kSearches;
  crew_->for_each(at_work_, [&](std::size_t i) {
    if (i == 0) {
      searches_[i].begin(graph, rules, previous);
      // Repairing every rank has taken a good part of its time.
      searches_[i].run(work * 2 / 3);
    } else {
      searches_[i].begin(graph, {1, rules.min_size}, previous.first(previous.empty() ? 0 : 1));
      searches_[i].run(work);
    }
  });
  Groups firsts;
  for (const RankedSearch& search : std::span(searches_).first(at_work_).subspan(1)) {
    // Ranking again is not free, so only news is offered.
    std::ranges::copy_if(search.groups(), std::back_inserter(firsts), [&](const Clique& first) {
      return groups().empty() || (first.size() >= groups()[0].size() && first != groups()[0]);
    });
  }
  searches_.front().offer(firsts);
}

void Team::offer(std::span<const Clique> cliques) {
  crew_->for_each(at_work_, [&](std::size_t i) { searches_[i].offer(cliques); });
}

}  // namespace comove
