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

Work plain_turn(const Graph& graph) { return std::max(kMinTurn, kTurnPerVertex * graph.size()); }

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
  for (Worker& worker : workers_) worker.allowed.reset();
  scout_.allowed.reset();
  turn_ = 0;
  spent_ = spent_at_gain_ = 0;
  try_rising_vertices();
}

void RankedSearch::prefer(std::span<const Clique> previous) { ranking_->prefer(previous); }

void RankedSearch::offer(std::span<const Clique> cliques) {
  if (!cliques.empty()) ranking_->add(cliques);
}

void RankedSearch::run(Work work) {
  for (const Work until = spent_ + work; spent_ < until && promising();) {
    if (turn_ < ranks_in_play()) {
      const double turns = 1 + kPayoffBonus * workers_[turn_].payoff;
      search_rank(turn_++, static_cast<Work>(turns * plain_turn(ranking_->graph())));
    } else {
      scout();
      turn_ = 0;
    }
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

void RankedSearch::search_rank(std::size_t rank, Work work) {
  Worker& worker = workers_[rank];
  Search& search = worker.search;
  const Work before = search.work();
  if (VertexSet left = ranking_->left_for(rank); worker.allowed != left) {
    search.rebase(ranking_->graph(), worker.allowed.emplace(std::move(left)));
  }
  if (rank < groups().size() && search.best().size() < groups()[rank].size()) {
    search.offer(groups()[rank]);
  }
  search.run(work);
  spent_ += search.work() - before + rows(rank + 1);

  const bool gained = search.best().size() > ranking_->size_to_beat(rank);
  worker.payoff = kPayoffMemory * worker.payoff + (gained ? 1 - kPayoffMemory : 0);
  if (gained) record_gain(search.best(), rank);
}

void RankedSearch::scout() {
  const Graph& graph = ranking_->graph();
  const Work before = scout_.search.work();
  const bool fresh = !scout_.allowed;
  if (fresh) {
    // The lowest quarter, half or three quarters by degree of those that could be in a new group.
    std::vector<Vertex> free = ranking_->left_for(groups().size()).members();
    const std::size_t bar = ranking_->size_to_beat(ranking_->rules().groups - 1);
    std::erase_if(free, [&](Vertex v) { return graph.degree(v) < bar; });
    const auto end = free.begin() + free.size() * (1 + random_.below(3)) / 4;
    std::ranges::nth_element(free, end, {}, [&](Vertex v) {
      return std::pair{graph.degree(v), v};
    });
    scout_.allowed.emplace(VertexSet::none(graph)).insert({free.begin(), end});
    scout_.search.rebase(graph, *scout_.allowed);
  }
  const bool grew = scout_.search.run(2 * plain_turn(graph));
  spent_ += scout_.search.work() - before + rows(1);
  if (fresh || grew) consider(scout_.search.best());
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

/// Takes a clique from outside the ranks' own searches, if it improves one of them.
void RankedSearch::consider(const Clique& clique) {
  VertexSet left = ranking_->left_for(0);
  const auto taken = [&](Vertex v) { return !left.contains(v); };
  Clique rest = extend_clique(ranking_->graph(), left, clique);
  spent_ += rows(rest.size());
  for (std::size_t rank = 0; rank < ranks_in_play(); ++rank) {
    if (rest.size() > ranking_->size_to_beat(rank)) return record_gain(rest, rank);
    if (rank == groups().size()) return;
    left.erase(groups()[rank]);
    std::erase_if(rest, taken);
  }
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
