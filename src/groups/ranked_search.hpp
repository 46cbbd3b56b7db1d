#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/random.hpp"
#include "groups/ranking.hpp"
#include "search/search.hpp"

namespace comove {

/// The search for all the groups of one view, carried from version to version.
///
/// Each rank has a phased local search of its own, among what the earlier ranks leave. They take
/// turns from the top down, and a rank that has been gaining gets longer turns. After the last
/// comes a scout, which searches only the vertices of low degree that the others seldom visit.
class RankedSearch {
 public:
  /// A `tireless` search stays promising until it is proven.
  explicit RankedSearch(std::uint64_t seed, bool tireless = false)
      : tireless_(tireless), random_(seed), scout_{Search(random_())} {}

  /// Moves to a new version of the graph, which is borrowed and must not change until the next
  /// begin(). Repairs the groups held so far. Ties go to `previous`, which may be any numbers.
  void begin(const Graph& graph, GroupRules rules, std::span<const Clique> previous);

  /// Changes what ties go to, within a version.
  void prefer(std::span<const Clique> previous);

  /// Takes cliques found elsewhere, which the caller has checked against this graph.
  void offer(std::span<const Clique> cliques);

  /// Searches for about `work`, and less if it stops being promising().
  void run(Work work);

  /// Fills any vacant rank by exhaustive search. Returns whether the list is full or no clique of
  /// min_size is left; false only if that proof is too long, which takes a far larger min_size than
  /// the default.
  bool finish();

  /// As Ranking's. Empty before begin().
  const Groups& groups() const;

  /// Whether no rank can be improved.
  bool proven() const;

  /// Whether more search on this version is likely to pay: there was a gain recently enough.
  bool promising() const;

 private:
  struct Worker {
    Search search;
    /// What `search` was last rebased on; empty if that was another version.
    std::optional<VertexSet> allowed;
    /// The recent share of its turns that gained.
    double payoff = 0;
  };

  std::size_t ranks_in_play() const;
  void search_rank(std::size_t rank, Work work);
  void scout();
  void try_rising_vertices();
  void consider(const Clique& clique);
  void record_gain(const Clique& clique, std::size_t rank);
  Work rows(std::size_t count) const;

  bool tireless_;
  Random random_;
  std::optional<Ranking> ranking_;
  std::vector<Worker> workers_;
  Worker scout_;
  std::size_t turn_ = 0;
  std::vector<std::uint32_t> last_degrees_;
  /// On this version.
  Work spent_ = 0;
  Work spent_at_gain_ = 0;
};

}  // namespace comove
