#include "design.hpp"

namespace comove::bench {

Standard::Standard(const Staffing& staffing) {
  Random seeds(staffing.seed);
  while (searchers_.size() < staffing.searchers) {
    searchers_.emplace_back(seeds(), staffing.tireless ? Manner::kTireless : Manner::kUsual);
  }
}

void Standard::report(const Round& round, CliquePool& pool) {
  for (RankedSearch& searcher : searchers_) {
    searcher.begin(round.graph, round.rules, round.previous);
    searcher.run(round.work);
    add_groups(searcher.groups(), pool);
  }
}

void Standard::go_on(Work work) {
  for (RankedSearch& searcher : searchers_) searcher.run(work);
}

void add_groups(const Groups& groups, CliquePool& pool) {
  for (const Clique& group : groups) pool.add(group);
}

}  // namespace comove::bench
