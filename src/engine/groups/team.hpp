#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "groups/ranked_search.hpp"

namespace comove {

/// The few searches that choose a view's groups in the moments after its graph has changed.
///
/// Repair and one short turn bring the lower ranks within a percent of their best, but the first
/// group has to be the largest exactly. So some searches share out the ranks and mend them, and the
/// others spend all their time on the first. The groups depend on the seed and the calls, and not
/// on the crew.
class Team {
 public:
  static constexpr std::size_t kSearches = 4;

  /// The crew is borrowed.
  Team(std::uint64_t seed, Crew& crew);

  /// What else is known of a graph.
  struct Context {
    /// Further sets that are nearly cliques. They may be any numbers.
    std::span<const Clique> leads;
    /// The number of slots, if the graph holds only some.
    Vertex market;
  };

  /// Moves to a new version of the graph, as RankedSearch::begin() does, and gives each search
  /// about `work` on it.
  void search(const Graph& graph, GroupRules rules, std::span<const Clique> previous, Work work,
              Context context = {});

  /// Several times `work` if there are no groups to start from.
  static Work allow_for_cold_start(Work work, std::span<const Clique> previous) {
    return previous.empty() ? 8 * work : work;
  }

  /// These four do for the team what the same calls do for one RankedSearch.
  void offer(std::span<const Clique> cliques);
  void prefer(std::span<const Clique> previous) { searches_.front().prefer(previous); }
  bool finish() { return searches_.front().finish(); }
  const Groups& groups() const { return searches_.front().groups(); }

 private:
  Crew* crew_;
  /// The first holds the team's groups.
  std::vector<RankedSearch> searches_;
  /// How many of them have begun on the present graph.
  std::size_t at_work_ = 0;
};

}  // namespace comove
