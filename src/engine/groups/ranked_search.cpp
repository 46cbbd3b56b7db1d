#include "groups/ranked_search.hpp"

#include <algorithm>
#include <utility>

#include "groups/sampling.hpp"
#include "search/cliques.hpp"

namespace comove {
namespace {

/// A plain turn, and the patience since the last gain, grow with the graph.
constexpr Work kMinTurn = 20'000;
constexpr Work kTurnPerVertex = 50;
constexpr Work kPatiencePerVertex = 20'000;
/// A focused turn grows with the pairs among the vertices that it searches, up to some plain turns.
constexpr Work kFocusPerPair = 3;
constexpr Work kMaxFocusTurns = 8;
/// The chance that one focused turn may follow another. Were it 1, searchers short of time would
/// all do the same turns, and none would look further afield.
constexpr double kFocusAgain = 0.6;
/// A rank that gains on every turn gets this many plain turns more.
constexpr double kPayoffBonus = 4;
constexpr double kPayoffMemory = 0.8;
/// Once it has done this much on a version, a tireless search gives one rank turns this long.
constexpr Work kDiggingAfterPerVertex = 10'000;
constexpr double kDiggingTurns = 200;
/// In a smaller graph full turns are cheap, and still find a larger group elsewhere now and then.
constexpr Vertex kLeastToSettle = 20'000;
constexpr std::size_t kRisingVertices = 8;
constexpr std::size_t kDivesPerVertex = 3;

Work plain_turn(const Graph& graph) { return std::max(kMinTurn, kTurnPerVertex * graph.size()); }

/// The work of going over `count` rows of the graph.
Work row_work(const Graph& graph, std::size_t count) {
  return count * (graph.row_words() / 2 + 10);
}

}  // namespace

bool is_unwieldy(const Graph& graph, const Clique& group) {
  constexpr std::size_t kPassesToStart = 8;
  return row_work(graph, kPassesToStart * group.size()) > kMaxFocusTurns * plain_turn(graph);
}

void RankedSearch::begin(const Graph& graph, GroupRules rules, std::span<const Clique> previous,
                         std::span<const Clique> offered) {
  const VertexSet all = VertexSet::all(graph);
  std::vector<Clique> carried(offered.begin(), offered.end());
  for (const Clique& group : groups()) {
    if (std::ranges::find(previous, group) != previous.end()) continue;
    carried.push_back(repair_clique(graph, all, group));
  }
  // `previous` may be our own groups, so the old ranking stays until the new one is made.
  Ranking ranking(graph, rules);
  ranking.prefer(previous, carried);
  ranking_ = std::move(ranking);

  while (workers_.size() < rules.groups) workers_.push_back({Search(random_())});
  for (Worker& worker : workers_) {
    worker.allowed.reset();
    worker.focused_on.clear();
  }
  scout_.allowed.reset();
  turn_ = {};
  may_focus_ = true;
  settled_ = false;
  // Searchers start from different ranks, so that a farm covers all even if no one searcher can.
  next_rank_ = groups().empty() ? 0 : random_.below(ranks_in_play() + 1);
  spent_ = spent_at_gain_ = 0;
  if (manner_ == Manner::kFirstOnly) return;
  const std::vector<Vertex> free = hopefuls();
  dive_from(rising_vertices(free), free);
  dive_from(free, free);
}

void RankedSearch::prefer(std::span<const Clique> previous) { ranking_->prefer(previous); }

void RankedSearch::offer(std::span<const Clique> cliques) {
  if (!cliques.empty()) ranking_->add(cliques);
}

void RankedSearch::run(Work work) {
  for (const Work until = spent_ + work; spent_ < until && promising();) {
    const Work at_start = spent_;
    if (turn_.search == nullptr) start_turn();
    Search& search = *turn_.search;
    const Work before = search.work();
    const bool grew = search.run(std::min(turn_.work_left, until - spent_));
    const Work taken = search.work() - before;
    spent_ += taken;
    turn_.work_left -= std::min(turn_.work_left, taken);
    if (std::exchange(turn_.unseen, false) || grew) turn_.gained |= consider(search.best());
    if (turn_.work_left == 0 || search.proven()) end_turn();
    // Even a turn with nothing to search goes over the vertices, to find what is left for it.
    spent_ = std::max<Work>(spent_, at_start + ranking_->graph().size());
  }
}

bool RankedSearch::finish() { return ranking_->fill(); }

const Groups& RankedSearch::groups() const {
  static const Groups none;
  return ranking_ ? ranking_->groups() : none;
}

bool RankedSearch::proven() const {
  VertexSet left = ranking_->left_for(0);
  for (std::size_t rank = 0; rank < ranks_in_play(); ++rank) {
    const Worker& worker = workers_[rank];
    const bool is_proven = worker.allowed == left && worker.search.proven() &&
                           worker.search.best().size() <= ranking_->size_to_beat(rank);
    if (!is_proven && !passes_over(rank)) return false;
    if (rank < groups().size()) left.erase(groups()[rank]);
  }
  return true;
}

bool RankedSearch::promising() const {
  if (manner_ == Manner::kFirstOnly && (settled_ || passes_over(0))) return false;
  const Work patience = std::max(kPatiencePerVertex * ranking_->graph().size(), spent_at_gain_);
  return (manner_ == Manner::kTireless || spent_ - spent_at_gain_ < patience) && !proven();
}

/// The ranks that have a group, and the first vacant one.
std::size_t RankedSearch::ranks_in_play() const {
  return groups().size() + (ranking_->full() ? 0 : 1);
}

/// A buried group could turn up at any rank, but a higher one overlooks it if its own group is as
/// large, and a lower one has lost some of its members to chance groups. The best place is the
/// first rank whose group is hardly larger than the last.
bool RankedSearch::digs_at(std::size_t rank) const {
  if (manner_ != Manner::kTireless) return false;
  if (spent_ < kDiggingAfterPerVertex * ranking_->graph().size()) return false;
  const auto ordinary = [&](std::size_t r) { return 8 * ranking_->size_to_beat(r) <= 9 * bar(); };
  return ordinary(rank) && (rank == 0 || !ordinary(rank - 1));
}

/// A search that is short of time leaves an unwieldy group as repair has made it.
bool RankedSearch::passes_over(std::size_t rank) const {
  return (manner_ == Manner::kMending || manner_ == Manner::kFirstOnly) && rank < groups().size() &&
         is_unwieldy(ranking_->graph(), groups()[rank]);
}

void RankedSearch::start_turn() {
  if (std::exchange(may_focus_, true)) {
    for (std::size_t rank = share_.first; rank < groups().size(); rank += share_.stride) {
      const Clique& group = groups()[rank];
      if (group.size() < kSurroundingsSample || workers_[rank].focused_on == group) continue;
      if (passes_over(rank)) continue;
      turn_ = prepare_focus(rank);
      return;
    }
  }
  if (next_rank_ > ranks_in_play() || manner_ == Manner::kFirstOnly) next_rank_ = 0;
  while (passes_over(next_rank_)) ++next_rank_;
  const std::size_t rank = next_rank_++;
  spent_ += rows(rank + 1);
  turn_ = rank == ranks_in_play() ? prepare_scout() : prepare_rank(rank);
}

void RankedSearch::end_turn() {
  const Turn turn = std::exchange(turn_, {});
  if (turn.search == &scout_.search) return;
  Worker& worker = workers_[turn.rank];
  if (turn.search == &focus_) {
    settled_ = focus_.proven() && !turn.gained && ranking_->graph().size() >= kLeastToSettle;
    if (turn.rank < groups().size() && manner_ != Manner::kFirstOnly) {
      worker.focused_on = groups()[turn.rank];
    }
    may_focus_ = manner_ == Manner::kMending || random_.unit() < kFocusAgain;
  } else {
    worker.payoff = kPayoffMemory * worker.payoff + (turn.gained ? 1 - kPayoffMemory : 0);
  }
}

RankedSearch::Turn RankedSearch::prepare_rank(std::size_t rank) {
  Worker& worker = workers_[rank];
  if (VertexSet left = ranking_->left_for(rank); worker.allowed != left) {
    rebase(worker.search, worker.allowed.emplace(std::move(left)));
  }
  if (rank < groups().size() && worker.search.best().size() < groups()[rank].size()) {
    worker.search.offer(groups()[rank]);
  }
  const double turns = digs_at(rank) ? kDiggingTurns : 1 + kPayoffBonus * worker.payoff;
  const auto plain = static_cast<double>(plain_turn(ranking_->graph()));
  return {.rank = rank, .search = &worker.search, .work_left = static_cast<Work>(turns * plain)};
}

RankedSearch::Turn RankedSearch::prepare_focus(std::size_t rank) {
  const Clique& group = groups()[rank];
  VertexSet near = ranking_->left_for(rank);
  near.intersect(surroundings(ranking_->graph(), group, random_));
  near.erase(group);
  spent_ += rows(near.count());
  drop_distant(ranking_->graph(), group, near);
  near.insert(group);
  rebase(focus_, near);
  focus_.offer(group);
  const Work size = near.count();
  const Work work = std::min(rows(2 * size) + kFocusPerPair * size * size / 2,
                             kMaxFocusTurns * plain_turn(ranking_->graph()));
  return {.rank = rank, .search = &focus_, .work_left = work};
}

RankedSearch::Turn RankedSearch::prepare_scout() {
  std::vector<Vertex> free = hopefuls();
  dive_from(free, free);
  const Graph& graph = ranking_->graph();
  const Turn turn{.search = &scout_.search, .work_left = plain_turn(graph)};
  if (scout_.allowed) return turn;
  // The lowest quarter, half or three quarters by degree.
  const auto end = free.begin() + free.size() * (1 + random_.below(3)) / 4;
  std::ranges::nth_element(free, end, {}, [&](Vertex v) { return std::pair{graph.degree(v), v}; });
  scout_.allowed.emplace(VertexSet::none(graph)).insert({free.begin(), end});
  rebase(scout_.search, *scout_.allowed);
  return turn;
}

void RankedSearch::rebase(Search& search, const VertexSet& allowed) {
  search.rebase(ranking_->graph(), allowed);
  spent_ += rows(4 * search.best().size()) + 4 * ranking_->graph().size();
}

/// The vertices outside every group that have enough neighbours to be in a new one.
std::vector<Vertex> RankedSearch::hopefuls() const {
  std::vector<Vertex> found = ranking_->left_for(groups().size()).members();
  std::erase_if(found,
                [&, least = bar()](Vertex v) { return ranking_->graph().degree(v) < least; });
  return found;
}

std::size_t RankedSearch::bar() const {
  return ranking_->size_to_beat(ranking_->rules().groups - 1);
}

/// A group that forms brings new edges, so its members are among those whose degree rose most.
std::vector<Vertex> RankedSearch::rising_vertices(const std::vector<Vertex>& among) {
  const Graph& graph = ranking_->graph();
  last_degrees_.resize(graph.size());
  std::vector<std::pair<double, Vertex>> rises;
  for (const Vertex v : among) {
    // The random factor sends different searchers to different vertices.
    const double share_new = 1 - (last_degrees_[v] + 1.0) / (graph.degree(v) + 1);
    if (share_new > 0) rises.emplace_back((1 + random_.unit()) * share_new, v);
  }
  for (Vertex v = 0; v < graph.size(); ++v) last_degrees_[v] = graph.degree(v);
  const auto end = rises.begin() + std::min(rises.size(), kRisingVertices);
  std::ranges::partial_sort(rises, end, std::greater{});
  std::vector<Vertex> rising;
  for (auto it = rises.begin(); it != end; ++it) rising.push_back(it->second);
  return rising;
}

/// Dives from random ones of `starts` in search of new groups, for half a plain turn at most.
void RankedSearch::dive_from(const std::vector<Vertex>& starts, const std::vector<Vertex>& among) {
  const Graph& graph = ranking_->graph();
  VertexSet allowed = VertexSet::none(graph);
  allowed.insert(among);
  const Work until = spent_ + plain_turn(graph) / 2;
  for (std::size_t i = 0; i < kDivesPerVertex * starts.size() && spent_ < until; ++i) {
    const Vertex start = starts[random_.below(starts.size())];
    if (!allowed.contains(start)) continue;
    const Clique clique = dive(graph, allowed, start, bar(), random_);
    spent_ += rows(2 * clique.size());
    if (clique.size() > bar() && consider(clique)) allowed.erase(clique);
  }
}

/// Takes a clique if it, or what the earlier groups leave of it, improves some rank.
bool RankedSearch::consider(Clique clique) {
  const Graph& graph = ranking_->graph();
  // A scout sees only part of a group.
  if (turn_.search == &scout_.search) {
    clique = extend_clique(graph, VertexSet::all(graph), std::move(clique));
  }
  VertexSet left = VertexSet::all(graph);
  Clique rest = clique;
  for (std::size_t rank = 0; rank < ranks_in_play(); ++rank) {
    if (rest.size() > ranking_->size_to_beat(rank)) {
      record_gain(clique, rank);
      return true;
    }
    if (rank < groups().size()) left.erase(groups()[rank]);
    std::erase_if(rest, [&](Vertex v) { return !left.contains(v); });
  }
  return false;
}

void RankedSearch::record_gain(const Clique& clique, std::size_t rank) {
  ranking_->add({&clique, 1}, rank);
  // Ranking again goes over each later group's rows a few times.
  for (std::size_t r = rank; r < groups().size(); ++r) spent_ += rows(4 * groups()[r].size());
  spent_at_gain_ = spent_;
}

Work RankedSearch::rows(std::size_t count) const { return row_work(ranking_->graph(), count); }

}  // namespace comove
