// The alternatives to repairing each search and going on. See journal/continuation.md.
#include <deque>

#include "design.hpp"
#include "graph/edge_set.hpp"
#include "search/cliques.hpp"

namespace comove::bench {
namespace {

/// Every version gets new searchers. The judge still starts from the previous groups.
class JudgeRemembers : public Design {
 public:
  explicit JudgeRemembers(const Staffing& staffing)
      : searchers_(staffing.searchers), seeds_(staffing.seed) {}

  void report(const Round& round, CliquePool& pool) override {
    for (std::size_t i = 0; i < searchers_; ++i) {
      RankedSearch searcher(seeds_());
      searcher.begin(round.graph, round.rules, start_from(round));
      searcher.run(round.work);
      add_groups(searcher.groups(), pool);
    }
  }

 private:
  virtual Groups start_from(const Round& /*round*/) const { return {}; }

  std::size_t searchers_;
  Random seeds_;
};

/// No memory anywhere.
class Restart final : public JudgeRemembers {
 public:
  using JudgeRemembers::JudgeRemembers;
  bool judge_remembers() const override { return false; }
};

/// New searchers start from the published groups, but with no walk, penalties or own cliques.
class Seeded final : public JudgeRemembers {
 public:
  using JudgeRemembers::JudgeRemembers;

 private:
  Groups start_from(const Round& round) const override { return round.previous; }
};

/// A search is never told of a change: it runs on the graph that it began with, and is replaced
/// after ten versions. What it reports is cut down to cliques of the current graph.
class Untouched final : public Design {
 public:
  explicit Untouched(const Staffing& staffing)
      : searchers_(staffing.searchers), seeds_(staffing.seed) {}

  void report(const Round& round, CliquePool& pool) override {
    const VertexSet all = VertexSet::all(round.graph);
    for (std::size_t i = 0; i < searchers_.size(); ++i) {
      auto& [graph, search] = searchers_[i];
      if (versions_ == 0 || (versions_ + i) % kLifetime == 0) {
        graph = Graph(round.graph.size());
        apply_edge_set(encode_edges(round.graph), graph);
        search = RankedSearch(seeds_());
        search.begin(graph, round.rules, {});
      }
      search.run(round.work);
      for (const Clique& group : search.groups()) pool.add(repair_clique(round.graph, all, group));
    }
    ++versions_;
  }

  bool judge_remembers() const override { return false; }

 private:
  static constexpr std::size_t kLifetime = 10;

  struct Searcher {
    Graph graph;
    RankedSearch search{0};
  };

  std::deque<Searcher> searchers_;
  Random seeds_;
  std::size_t versions_ = 0;
};

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) {
  using namespace comove::bench;
  return compare_designs(argc, argv,
                         {{"restart", make<Restart>},
                          {"judge-remembers", make<JudgeRemembers>},
                          {"seeded", make<Seeded>},
                          {"untouched", make<Untouched>}});
}
