#include "farm/tree.hpp"

#include <algorithm>

namespace comove {
namespace {

constexpr std::size_t kMaxFosterParents = 4;

}  // namespace

Tree::Tree(const Cluster& cluster)
    : cluster_(cluster), relays_(cluster.with_role(RoleKind::kRelay)) {
  const std::size_t branching = std::max<std::size_t>(2, cluster.tuning.fan_out / 2);
  for (std::size_t first = 0, width = branching; first < relays_.size(); width *= branching) {
    levels_.push_back({first, std::min(first + width, relays_.size())});
    first = levels_.back().end;
  }
}

bool Tree::is_root(const NodeSpec& relay) const { return depth(cluster_.rank(relay)) == 0; }

std::vector<Address> Tree::parents(const NodeSpec& node) const {
  const bool relay = node.role == RoleKind::kRelay;
  if (relays_.empty() || (relay && is_root(node))) return {};
  const std::size_t rank = cluster_.rank(node);
  const std::size_t home = relay ? parent_of_relay(rank) : parent_of_searcher(rank);
  const Level choice = relay ? levels_[depth(home)] : Level{0, relays_.size()};
  const std::size_t others = choice.end - choice.first - 1;

  std::vector<Address> found{relays_[home]->address};
  for (std::size_t i = 0; i < std::min(others, kMaxFosterParents); ++i) {
    const std::size_t other = choice.first + (rank + i) % others;
    found.push_back(relays_[other < home ? other : other + 1]->address);
  }
  return found;
}

Duration Tree::patience(const NodeSpec& relay) const {
  // Searchers are the likeliest to be late, so the lowest level has two shares.
  const auto shares = static_cast<Duration::rep>(levels_.size() + 1);
  const auto above = static_cast<Duration::rep>(depth(cluster_.rank(relay)));
  return cluster_.tuning.report_wait * (shares - above) / shares;
}

std::size_t Tree::depth(std::size_t relay) const {
  return std::ranges::count_if(levels_, [&](const Level& level) { return level.end <= relay; });
}

std::size_t Tree::parent_of_relay(std::size_t relay) const {
  const Level above = levels_[depth(relay) - 1];
  return above.first + (relay - above.end) % (above.end - above.first);
}

std::size_t Tree::parent_of_searcher(std::size_t searcher) const {
  std::vector<std::size_t> children(relays_.size());
  for (std::size_t r = levels_.front().end; r < relays_.size(); ++r) ++children[parent_of_relay(r)];

  // Every searcher gets its chance of a relay on its own host before any is sent elsewhere.
  const auto searchers = cluster_.with_role(RoleKind::kSearcher);
  std::vector<bool> placed(searchers.size());
  for (const bool local_only : {true, false}) {
    for (std::size_t s = 0; s < searchers.size(); ++s) {
      if (placed[s]) continue;
      std::size_t best = relays_.size();
      for (std::size_t r = 0; r < relays_.size(); ++r) {
        const bool local = relays_[r]->address.host == searchers[s]->address.host;
        if (local_only && (!local || children[r] >= cluster_.tuning.fan_out)) continue;
        if (best == relays_.size() || children[r] < children[best]) best = r;
      }
      if (best == relays_.size()) continue;
      if (s == searcher) return best;
      placed[s] = true;
      ++children[best];
    }
  }
  return 0;
}

}  // namespace comove
