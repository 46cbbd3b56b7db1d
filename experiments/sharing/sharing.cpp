// Less and more sharing than the published groups once a version. See journal/sharing.md.
#include <algorithm>

#include "design.hpp"

namespace comove::bench {
namespace {

/// A searcher knows only what it has found itself.
class Nothing final : public Standard {
 public:
  using Standard::Standard;

  void report(const Round& round, CliquePool& pool) override {
    for (RankedSearch& searcher : searchers()) {
      searcher.begin(round.graph, round.rules, searcher.groups());
      searcher.run(round.work);
      add_groups(searcher.groups(), pool);
    }
  }

  void go_on(const Groups& /*published*/, Work work) override {
    for (RankedSearch& searcher : searchers()) searcher.run(work);
  }
};

/// Several times before the deadline, all pool their groups and take the best of the pool. The
/// messages cost no time here, which flatters it.
class Chatty final : public Standard {
 public:
  using Standard::Standard;

  void report(const Round& round, CliquePool& pool) override {
    for (int slice = 0; slice < kSlices; ++slice) {
      const Groups news = pool.best();
      for (RankedSearch& searcher : searchers()) {
        if (slice == 0) searcher.begin(round.graph, round.rules, round.previous);
        searcher.offer(news);
        searcher.run(round.work / kSlices);
        add_groups(searcher.groups(), pool);
      }
    }
  }

 private:
  static constexpr int kSlices = 6;
};

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) {
  using namespace comove::bench;
  return compare_designs(argc, argv, {{"nothing", make<Nothing>}, {"chatty", make<Chatty>}});
}
