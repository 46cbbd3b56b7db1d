#include "groups/ranked_search.hpp"

#include <algorithm>
#include <utility>

#include "search/cliques.hpp"

namespace comove {
namespace {

/// A plain turn, and the patience since the last gain, grow with the graph.
constexpr Work kMinTurn = 20'000;
constexpr Work kTurnPerVertex = 50;
constexpr Work kPatiencePerVertex = 20'000;
/// A rank that gains on every turn gets this many plain turns more.
constexpr double kPayoffBonus = 4;
constexpr double kPayoffMemory = 0.8;
constexpr std::size_t kRisingVertices = 3;
/// A vertex nearly fits a group if it misses at most so many of a sample of the members.
constexpr std::size_t kFocusSample = 32;
constexpr std::size_t kFocusMisses = 4;

Work plain_turn(const Graph& graph) { return std::max(kMinTurn, kTurnPerVertex * graph.size()); }

/// The vertices that nearly fit `group`, laid out as a row.
std::vector<std::uint64_t> surroundings(const Graph& graph, const Clique& group, Random& random) {
  const std::vector<std::uint64_t> everyone(graph.row_words(), ~std::uint64_t{0});
  std::vector missing_at_most(kFocusMisses + 1, everyone);
  for (std::size_t i = 0; i < kFocusSample; ++i) {
    const auto neighbours = graph.row(group[random.below(group.size())]);
    for (std::size_t w = 0; w < neighbours.size(); ++w) {
      std::uint64_t missing_fewer = 0;
      for (auto& set : missing_at_most) {
        missing_fewer = std::exchange(set[w], (set[w] & neighbours[w]) | missing_fewer);
      }
    }
  }
  return std::move(missing_at_most.back());
}

}  // namespace

void RankedSearch::begin(const Graph& graph, GroupRules rules, std::span<const Clique> previous) {
  const VertexSet all = VertexSet::all(graph);
  std::vector<Clique> carried;
  for (const Clique& group : groups()) {
    if (std::ranges::find(previous, group) != previous.end()) continue;
    carried.push_back(repair_clique(graph, all, group));
  }
  // `previous` may be our own groups, so the old ranking stays until the new one is made.
  Ranking ranking(graph, rules);
  ranking.prefer(previous);
  if (!carried.empty()) ranking.add(carried);
  ranking_ = std::move(ranking);

  while (workers_.size() < rules.groups) workers_.push_back({Search(random_())});
  for (Worker& worker : workers_) {
    worker.allowed.reset();
    worker.focused_on.clear();
  }
  scout_.allowed.reset();
  turn_ = {};
  first_turn_ = true;
  spent_ = spent_at_gain_ = 0;
  try_rising_vertices();
}

void RankedSearch::prefer(std::span<const Clique> previous) { ranking_->prefer(previous); }

void RankedSearch::offer(std::span<const Clique> cliques) {
  if (!cliques.empty()) ranking_->add(cliques);
}

void RankedSearch::run(Work work) {
  for (const Work until = spent_ + work; spent_ < until && promising();) {
    if (turn_.search == nullptr) start_turn();
    Search& search = *turn_.search;
    const Work before = search.work();
    const bool grew = search.run(std::min(turn_.work_left, until - spent_));
    const Work taken = search.work() - before;
    spent_ += taken;
    turn_.work_left -= std::min(turn_.work_left, taken);
    if (std::exchange(turn_.unseen, false) || grew) turn_.gained |= consider(search.best());
    if (turn_.work_left == 0 || search.proven()) end_turn();
  }
}

bool RankedSearch::finish() {
  const Graph& graph = ranking_->graph();
  while (!ranking_->full()) {
    const std::size_t rank = groups().size();
    const VertexSet left = ranking_->left_for(rank);
    const ExactAnswer answer = find_clique(graph, left, ranking_->rules().min_size);
    if (!answer.clique) return answer.complete;
    record_gain(*answer.clique, rank);
  }
  return true;
}

const Groups& RankedSearch::groups() const {
  static const Groups none;
  return ranking_ ? ranking_->groups() : none;
}

bool RankedSearch::proven() const {
  VertexSet left = ranking_->left_for(0);
  for (std::size_t rank = 0; rank < ranks_in_play(); ++rank) {
    const Worker& worker = workers_[rank];
    if (worker.allowed != left || !worker.search.proven()) return false;
    if (worker.search.best().size() > ranking_->size_to_beat(rank)) return false;
    if (rank < groups().size()) left.erase(groups()[rank]);
  }
  return true;
}

bool RankedSearch::promising() const {
  const Work patience = std::max(kPatiencePerVertex * ranking_->graph().size(), spent_at_gain_);
  return (tireless_ || spent_ - spent_at_gain_ < patience) && !proven();
}

/// The ranks that have a group, and the first vacant one.
std::size_t RankedSearch::ranks_in_play() const {
  return groups().size() + (ranking_->full() ? 0 : 1);
}

void RankedSearch::start_turn() {
  const std::size_t rank = turn_.rank;
  auto work = static_cast<double>(plain_turn(ranking_->graph()));
  if (rank >= ranks_in_play()) {
    turn_.search = &prepare_scout();
  } else {
    const Worker& worker = workers_[rank];
    const bool focuses = rank < groups().size() && groups()[rank].size() >= kFocusSample &&
                         worker.focused_on != groups()[rank];
    turn_.search = focuses ? &prepare_focus(rank) : &prepare_rank(rank);
    work *= 1 + kPayoffBonus * worker.payoff;
  }
  turn_.work_left = static_cast<Work>(work);
  spent_ += rows(rank + 1);
}

void RankedSearch::end_turn() {
  if (turn_.search == &scout_.search) {
    turn_ = {};
    return;
  }
  double& payoff = workers_[turn_.rank].payoff;
  payoff = kPayoffMemory * payoff + (turn_.gained ? 1 - kPayoffMemory : 0);
  // Searchers go on from different ranks, so that a farm covers all even if no one searcher can.
  const bool first = std::exchange(first_turn_, false);
  turn_ = {.rank = turn_.rank + 1 + (first ? random_.below(ranks_in_play()) : 0)};
}

Search& RankedSearch::prepare_rank(std::size_t rank) {
  Worker& worker = workers_[rank];
  if (VertexSet left = ranking_->left_for(rank); worker.allowed != left) {
    rebase(worker.search, worker.allowed.emplace(std::move(left)));
  }
  if (rank < groups().size() && worker.search.best().size() < groups()[rank].size()) {
    worker.search.offer(groups()[rank]);
  }
  return worker.search;
}

Search& RankedSearch::prepare_focus(std::size_t rank) {
  const Clique& group = workers_[rank].focused_on = groups()[rank];
  VertexSet near = ranking_->left_for(rank);
  near.intersect(surroundings(ranking_->graph(), group, random_));
  near.insert(group);
  rebase(focus_, near);
  focus_.offer(group);
  return focus_;
}

Search& RankedSearch::prepare_scout() {
  if (scout_.allowed) return scout_.search;
  // The lowest quarter, half or three quarters by degree of those that could be in a new group.
  const Graph& graph = ranking_->graph();
  std::vector<Vertex> free = ranking_->left_for(groups().size()).members();
  const std::size_t bar = ranking_->size_to_beat(ranking_->rules().groups - 1);
  std::erase_if(free, [&](Vertex v) { return graph.degree(v) < bar; });
  const auto end = free.begin() + free.size() * (1 + random_.below(3)) / 4;
  std::ranges::nth_element(free, end, {}, [&](Vertex v) { return std::pair{graph.degree(v), v}; });
  scout_.allowed.emplace(VertexSet::none(graph)).insert({free.begin(), end});
  rebase(scout_.search, *scout_.allowed);
  return scout_.search;
}

void RankedSearch::rebase(Search& search, const VertexSet& allowed) {
  search.rebase(ranking_->graph(), allowed);
  spent_ += rows(4 * search.best().size()) + 4 * ranking_->graph().size();
}

/// A group that forms brings new edges, so its members are among those whose degree rose most.
void RankedSearch::try_rising_vertices() {
  const Graph& graph = ranking_->graph();
  last_degrees_.resize(graph.size());
  const VertexSet free = ranking_->left_for(groups().size());
  const std::size_t bar = ranking_->size_to_beat(ranking_->rules().groups - 1);
  std::vector<std::pair<double, Vertex>> rising;
  for (Vertex v = 0; v < graph.size(); ++v) {
    const std::uint32_t degree = graph.degree(v);
    const std::uint32_t last = std::exchange(last_degrees_[v], degree);
    if (degree <= last || degree < bar || !free.contains(v)) continue;
    // The random factor sends different searchers to different vertices.
    rising.emplace_back((1 + random_.unit()) * (degree - last) / degree, v);
  }
  const auto end = rising.begin() + std::min(rising.size(), kRisingVertices);
  std::ranges::partial_sort(rising, end, std::greater{});
  for (auto it = rising.begin(); it != end; ++it)
    consider(extend_clique(graph, free, {it->second}));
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

/// The work of going over `count` rows of the graph.
Work RankedSearch::rows(std::size_t count) const {
  return count * (ranking_->graph().row_words() / 2 + 10);
}

}  // namespace comove
