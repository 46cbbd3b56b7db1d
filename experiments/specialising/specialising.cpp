// Searchers that each take one rank or one region, where the standard ones all take everything.
// See journal/specialising.md.
#include <algorithm>

#include "design.hpp"

namespace comove::bench {
namespace {

/// Searchers that start from the published groups, repaired, and improve one part of them.
class Specialists : public Design {
 public:
  explicit Specialists(const Staffing& staffing) {
    Random seeds(staffing.seed);
    while (searches_.size() < staffing.searchers) searches_.emplace_back(seeds());
  }

  void report(const Round& round, CliquePool& pool) override {
    for (std::size_t i = 0; i < searches_.size(); ++i) {
      Ranking ranking(round.graph, round.rules);
      ranking.prefer(round.previous);
      // With no groups to divide the work by, everyone searches as usual.
      if (!ranking.full()) {
        RankedSearch search(i);
        search.begin(round.graph, round.rules, round.previous);
        search.run(round.work);
        add_groups(search.groups(), pool);
        continue;
      }
      specialise({i, searches_.size()}, searches_[i], ranking, round.work, pool);
    }
  }

 protected:
  struct Share {
    std::size_t index;
    std::size_t of;
  };

  virtual void specialise(Share share, Search& search, const Ranking& ranking, Work work,
                          CliquePool& pool) = 0;

 private:
  std::vector<Search> searches_;
};

/// Searcher i has rank i, going round. With fewer searchers than ranks, each has several.
class ByRank final : public Specialists {
 public:
  using Specialists::Specialists;

 private:
  void specialise(Share share, Search& search, const Ranking& ranking, Work work,
                  CliquePool& pool) override {
    const std::size_t ranks = ranking.groups().size();
    const std::size_t first = share.index % ranks;
    const std::size_t mine = (ranks - first + share.of - 1) / share.of;
    for (std::size_t rank = first; rank < ranks; rank += share.of) {
      search.rebase(ranking.graph(), ranking.left_for(rank));
      search.offer(ranking.groups()[rank]);
      search.run(work / mine);
      pool.add(search.best());
    }
  }
};

/// Searcher i has every so many vertices, and searches the neighbourhoods of a few of them, each
/// among what the groups above that vertex's own leave.
class ByRegion final : public Specialists {
 public:
  using Specialists::Specialists;

 private:
  static constexpr Work kWorkPerRegion = 1'000'000;

  void specialise(Share share, Search& search, const Ranking& ranking, Work work,
                  CliquePool& pool) override {
    const Graph& graph = ranking.graph();
    const Groups& groups = ranking.groups();
    for (Work spent = 0; spent < work; spent += kWorkPerRegion) {
      // Half the centres are members of a group, or the groups would seldom be visited.
      const Clique& group = groups[random_.below(groups.size())];
      const Vertex centre = random_.below(2) == 0 ? group[own(share, group.size())]
                                                  : static_cast<Vertex>(own(share, graph.size()));
      const auto home = std::ranges::find_if(
          groups, [&](const Clique& g) { return std::ranges::binary_search(g, centre); });
      VertexSet region = ranking.left_for(home - groups.begin());
      region.intersect(graph.row(centre));
      region.insert(centre);
      search.rebase(graph, region);
      if (home != groups.end()) search.offer(*home);
      search.run(std::min(kWorkPerRegion, work - spent));
      pool.add(search.best());
    }
  }

  /// A random one of this searcher's places in a list of `size`.
  std::size_t own(Share share, std::size_t size) {
    return (random_.below(size) / share.of * share.of + share.index) % size;
  }

  Random random_{1};
};

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) {
  using namespace comove::bench;
  return compare_designs(argc, argv, {{"rank", make<ByRank>}, {"region", make<ByRegion>}});
}
