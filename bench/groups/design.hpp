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
  /// The groups published for the version before.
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

  /// Searches on after the version is published.
  virtual void go_on(const Groups& /*published*/, Work /*work*/) {}

  /// Whether the judge starts from the previous groups, and breaks ties toward them.
  virtual bool judge_remembers() const { return true; }
};

/// What the searcher role does.
class Standard : public Design {
 public:
  explicit Standard(const Staffing& staffing);

  void report(const Round& round, CliquePool& pool) override;
  void go_on(const Groups& published, Work work) override;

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
