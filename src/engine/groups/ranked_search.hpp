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

/// How a RankedSearch spends its time.
enum class Manner {
  /// A searcher's: it mixes every kind of turn, and stops being promising when gains stop.
  kUsual,
  /// The same, but it stays promising until it is proven, and digs for buried groups.
  kTireless,
  /// For a search that is short of time: every group has its focused turn before any full turn.
  kMending,
  /// For rules with one group: focused turns come again and again, until one proves that it
  /// cannot gain, and there is no scout.
  kFirstOnly,
};

/// Whether the group is so large, as after a crash, that just starting a turn on it costs more than
/// the longest turn. That takes some 6,000 members.
bool is_unwieldy(const Graph& graph, const Clique& group);

/// The search for all the groups of one view, carried from version to version.
///
/// First each group, from the top down, gets a short turn that is focused on the few vertices that
/// nearly fit it, which mends most of what a new version broke. In between and after that, the
/// ranks take full turns: each has a phased local search of its own, among all that the earlier
/// ranks leave, and one that has been gaining gets longer turns. After the last rank comes a scout,
/// which searches only the vertices of low degree that the others seldom visit.
class RankedSearch {
 public:
  explicit RankedSearch(std::uint64_t seed, Manner manner = Manner::kUsual)
      : manner_(manner),
        random_(seed),
        focus_(random_(), Search::Terrain::kAroundOneGroup),
        scout_{Search(random_())} {}

  /// The ranks that get focused turns: `first`, and every `stride`-th after it.
  struct Share {
    std::size_t first = 0;
    std::size_t stride = 1;
  };

  /// Changes how the time is spent. Call begin() next.
  void assign(Manner manner, Share share) {
    manner_ = manner;
    share_ = share;
  }

  /// Moves to a new version of the graph, which is borrowed and must not change until the next
  /// begin(). Repairs the groups held so far. Ties go to `previous`, which may be any numbers.
  /// `offered` are cliques of the new graph.
  void begin(const Graph& graph, GroupRules rules, std::span<const Clique> previous,
             std::span<const Clique> offered = {});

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

  /// The best disjoint cliques so far, largest first. Empty before begin().
  const Groups& groups() const;

  /// Whether no rank can be improved, but for those that its manner passes over.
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
    /// The group whose surroundings it last searched on this version.
    Clique focused_on;
  };

  /// A turn can span several calls of run().
  struct Turn {
    std::size_t rank = 0;
    /// Null until the turn starts. begin() clears it, so the object may move between versions.
    Search* search = nullptr;
    Work work_left = 0;
    /// Whether the search's best clique has yet to be considered in this turn.
    bool unseen = true;
    bool gained = false;
  };

  std::size_t ranks_in_play() const;
  bool digs_at(std::size_t rank) const;
  bool passes_over(std::size_t rank) const;
  void start_turn();
  void end_turn();
  Turn prepare_rank(std::size_t rank);
  Turn prepare_focus(std::size_t rank);
  Turn prepare_scout();
  void rebase(Search& search, const VertexSet& allowed);
  std::vector<Vertex> hopefuls() const;
  /// The size that a new group must exceed.
  std::size_t bar() const;
  std::vector<Vertex> rising_vertices(const std::vector<Vertex>& among);
  void dive_from(const std::vector<Vertex>& starts, const std::vector<Vertex>& among);
  bool consider(Clique clique);
  void record_gain(const Clique& clique, std::size_t rank);
  Work rows(std::size_t count) const;

  Manner manner_;
  Share share_;
  Random random_;
  std::optional<Ranking> ranking_;
  std::vector<Worker> workers_;
  Search focus_;
  Worker scout_;
  Turn turn_;
  /// Whose full turn is next. Past the last rank in play, it is the scout's.
  std::size_t next_rank_ = 0;
  bool may_focus_ = true;
  /// Whether the last focused turn proved, in a large graph, that nothing near its group is larger.
  bool settled_ = false;
  std::vector<std::uint32_t> last_degrees_;
  /// On this version.
  Work spent_ = 0;
  Work spent_at_gain_ = 0;
};

}  // namespace comove
