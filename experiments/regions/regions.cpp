// Searchers that are sent only a region of the graph, which their relay cuts out for each version.
// The cost of the cutting goes to standard error. See journal/upper-tiers.md.
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <optional>

#include "design.hpp"
#include "graph/edge_set.hpp"
#include "groups/sampling.hpp"
#include "search/cliques.hpp"
#include "search/rows.hpp"

namespace comove::bench {
namespace {

/// The induced subgraph as it would be sent, numbered in the order of the region's members.
std::string cut_out(const Graph& graph, const VertexSet& region) {
  const std::vector<Vertex> members = region.members();
  std::vector<std::uint64_t> row(members.size() / 64 + 1);
  EdgeSetWriter writer;
  for (Vertex local = 0; local < members.size(); ++local) {
    const Vertex v = members[local];
    search::pack_row(graph.row(v).data(), region.words().data(), v / 64 + 1, row.data(),
                     row.size());
    writer.add_row(local, row);
  }
  return std::move(writer).finish();
}

/// One searcher for one version. The numbers change with every region, so only its best clique
/// carries over.
class Searcher {
 public:
  Searcher(std::vector<Vertex> members, std::string_view edges, std::uint64_t seed)
      : members_(std::move(members)), graph_(std::max<Vertex>(members_.size(), 1)), search_(seed) {
    apply_edge_set(edges, graph_);
    search_.rebase(graph_, VertexSet::first(members_.size(), graph_.row_words()));
  }

  void start_from(Clique group) {
    for (Vertex& v : group) v = std::ranges::lower_bound(members_, v) - members_.begin();
    search_.offer(group);
  }

  void run(Work work) { search_.run(work); }

  Clique best() const {
    Clique best = search_.best();
    for (Vertex& v : best) v = members_[v];
    return best;
  }

 private:
  std::vector<Vertex> members_;
  Graph graph_;
  Search search_;
};

/// Three searchers in four get one rank: its group, what nearly fits that, and then the neighbours
/// of its members. The fourth gets the neighbourhoods of the vertices whose degree rose most.
template <std::size_t kRegionSize>
class Regions final : public Design {
 public:
  explicit Regions(const Staffing& staffing) : staffing_(staffing), random_(staffing.seed) {}
  Regions(const Regions&) = delete;
  Regions& operator=(const Regions&) = delete;
  ~Regions() override {  // NOLINT(bugprone-exception-escape)
    if (regions_ == 0) return;
    fmt::print(stderr, "a region of {}: {:.1f} ms to choose and cut, {:.0f} bytes\n", kRegionSize,
               1e3 * cut_clocks_ / CLOCKS_PER_SEC / regions_, bytes_ / regions_);
  }

  void report(const Round& round, CliquePool& pool) override {
    // The first groups, to cut regions around, have to come from a search of the whole graph.
    if (round.previous.empty()) return Standard(staffing_).report(round, pool);
    for (const Searcher& searcher : searchers_) {
      pool.add(repair_clique(round.graph, VertexSet::all(round.graph), searcher.best()));
    }
    searchers_.clear();
    Ranking ranking(round.graph, round.rules);
    ranking.prefer(round.previous);
    std::vector<Vertex> rising = rising_vertices(ranking);
    for (std::size_t i = 0; i < staffing_.searchers; ++i) {
      const std::clock_t start = std::clock();
      const std::optional<std::size_t> rank =
          i % 4 == 3 ? std::nullopt : std::optional(next_rank_++ % ranking.groups().size());
      const VertexSet region = rank ? around_rank(ranking, *rank) : around_rising(ranking, rising);
      const std::string edges = cut_out(round.graph, region);
      cut_clocks_ += static_cast<double>(std::clock() - start);
      bytes_ += edges.size();
      ++regions_;
      Searcher& searcher = searchers_.emplace_back(region.members(), edges, random_());
      if (rank) searcher.start_from(ranking.groups()[*rank]);
      searcher.run(round.work);
      pool.add(searcher.best());
    }
  }

  void go_on(const Groups& /*published*/, Work work) override {
    for (Searcher& searcher : searchers_) searcher.run(work);
  }

 private:
  /// Adds random ones of the `allowed` vertices among `wanted` while there is room.
  void fill(VertexSet& region, VertexSet allowed, std::span<const std::uint64_t> wanted) {
    allowed.intersect(wanted);
    allowed.erase(region.members());
    std::vector<Vertex> more = allowed.members();
    std::ranges::shuffle(more, random_);
    more.resize(
        std::min(more.size(), kRegionSize - std::min<std::size_t>(kRegionSize, region.count())));
    region.insert(more);
  }

  VertexSet around_rank(const Ranking& ranking, std::size_t rank) {
    const Graph& graph = ranking.graph();
    const Clique& group = ranking.groups()[rank];
    const VertexSet left = ranking.left_for(rank);
    VertexSet region = VertexSet::none(graph);
    region.insert(group);
    fill(region, left, surroundings(graph, group, random_));
    fill(region, left, graph.row(group[random_.below(group.size())]));
    return region;
  }

  VertexSet around_rising(const Ranking& ranking, std::vector<Vertex>& rising) {
    const VertexSet left = ranking.left_for(ranking.groups().size());
    VertexSet region = VertexSet::none(ranking.graph());
    for (; !rising.empty() && region.count() < kRegionSize; rising.pop_back()) {
      region.insert(rising.back());
      fill(region, left, ranking.graph().row(rising.back()));
    }
    return region;
  }

  /// Those in no group that have enough neighbours for one, the fastest rising last.
  std::vector<Vertex> rising_vertices(const Ranking& ranking) {
    const Graph& graph = ranking.graph();
    const std::size_t bar = ranking.size_to_beat(ranking.rules().groups - 1);
    std::vector<Vertex> found = ranking.left_for(ranking.groups().size()).members();
    std::erase_if(found, [&](Vertex v) { return graph.degree(v) < bar; });
    degrees_.resize(graph.size());
    std::ranges::sort(found, {}, [&](Vertex v) { return graph.degree(v) / (degrees_[v] + 1.0); });
    for (Vertex v = 0; v < graph.size(); ++v) degrees_[v] = graph.degree(v);
    return found;
  }

  std::deque<Searcher> searchers_;
  Staffing staffing_;
  Random random_;
  std::size_t next_rank_ = 0;
  std::vector<std::uint32_t> degrees_;
  double regions_ = 0;
  double cut_clocks_ = 0;
  double bytes_ = 0;
};

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) {
  using namespace comove::bench;
  return compare_designs(argc, argv,
                         {{"region-512", make<Regions<512>>},
                          {"region-2048", make<Regions<2048>>},
                          {"region-4096", make<Regions<4096>>}});
}
