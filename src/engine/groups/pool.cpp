#include "groups/pool.hpp"

#include <algorithm>
#include <functional>
#include <queue>
#include <utility>

#include "search/vertex_set.hpp"

namespace comove {
namespace {

/// The pool is cut back to its layers when it holds this many cliques for each group.
constexpr std::size_t kMaxCliquesPerGroup = 16;

}  // namespace

bool CliquePool::add(Clique clique) {
  if (std::ranges::find(cliques_, clique) != cliques_.end()) return true;
  if (!std::ranges::is_sorted(clique) || !graph_->is_clique(clique)) return false;
  if (clique.size() < rules_.min_size) return true;
  cliques_.push_back(std::move(clique));
  if (cliques_.size() >= kMaxCliquesPerGroup * rules_.groups) best();
  return true;
}

const std::vector<Clique>& CliquePool::best() {
  std::vector<Clique> kept;
  for (std::size_t layer = 0; layer < kLayers; ++layer) move_layer_to(kept);
  cliques_ = std::move(kept);
  return cliques_;
}

void CliquePool::move_layer_to(std::vector<Clique>& kept) {
  // A clique's count of free members only falls, so the queue's old counts are upper bounds.
  std::priority_queue<std::pair<std::size_t, std::size_t>> queue;
  for (std::size_t i = 0; i < cliques_.size(); ++i) queue.emplace(cliques_[i].size(), i);
  VertexSet free = VertexSet::all(*graph_);
  const auto is_free = [&](Vertex v) { return free.contains(v); };
  for (std::uint32_t taken = 0; taken < rules_.groups && !queue.empty();) {
    const auto [bound, i] = queue.top();
    queue.pop();
    if (bound == 0) break;
    const std::size_t count = std::ranges::count_if(cliques_[i], is_free);
    if (count < bound) {
      queue.emplace(count, i);
      continue;
    }
    free.erase(cliques_[i]);
    kept.push_back(std::exchange(cliques_[i], {}));
    ++taken;
  }
}

}  // namespace comove
