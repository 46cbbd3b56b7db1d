#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/random.hpp"
#include "groups/pool.hpp"
#include "groups/ranked_search.hpp"

namespace comove::bench {

/// What the searchers of a simulated farm are given for one version.
struct Round {
  const Graph& graph;
  GroupRules rules;
  /// The groups that were last published.
  const Groups& previous;
  /// For each searcher.
  Work work;
};

struct Staffing {
  std::size_t searchers = 0;
  std::uint64_t seed = 0;
  bool tireless = false;
};

/// One way to organise a farm. Its searchers take turns on one core.
class Design {
 public:
  virtual ~Design() = default;

  /// Searches until the deadline, and adds every searcher's report to `pool`.
  virtual void report(const Round& round, CliquePool& pool) = 0;

  /// Whether the judge waits for a version's reports. If not, they help with the next version.
  virtual bool is_awaited() const { return false; }

  /// Searches on after the report.
  virtual void go_on(Work /*work*/) {}
};

/// What the searcher role does.
class Standard : public Design {
 public:
  explicit Standard(const Staffing& staffing);

  void report(const Round& round, CliquePool& pool) override;
  void go_on(Work work) override;

 protected:
  std::vector<RankedSearch>& searchers() { return searchers_; }

 private:
  std::vector<RankedSearch> searchers_;
};

void add_groups(const Groups& groups, CliquePool& pool);

using Designs = std::map<std::string, std::function<std::unique_ptr<Design>(const Staffing&)>>;

template <typename Kind>
std::unique_ptr<Design> make(const Staffing& staffing) {
  return std::make_unique<Kind>(staffing);
}

/// The main() of a program that compares `others` with the standard design.
int compare_designs(int argc, char** argv, Designs others);

}  // namespace comove::bench
