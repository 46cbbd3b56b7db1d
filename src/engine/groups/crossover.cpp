#include "groups/crossover.hpp"

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <limits>
#include <vector>

namespace comove {
namespace {

using Index = std::uint32_t;
constexpr Index kUnmatched = std::numeric_limits<Index>::max();

Clique difference(const Clique& a, const Clique& b) {
  Clique rest;
  rest.reserve(a.size());
  std::ranges::set_difference(a, b, std::back_inserter(rest));
  return rest;
}

/// A maximum matching of the pairs, one vertex from each side, that are not adjacent.
class Conflicts {
 public:
  Conflicts(const Graph& graph, const Clique& left, const Clique& right)
      : conflicts_(left.size()),
        right_of_(left.size(), kUnmatched),
        left_of_(right.size(), kUnmatched),
        reached_from_(right.size(), kUnmatched) {
    for (Index l = 0; l < left.size(); ++l) {
      for (Index r = 0; r < right.size(); ++r) {
        if (!graph.adjacent(left[l], right[r])) conflicts_[l].push_back(r);
      }
    }
    for (Index l = 0; l < left.size(); ++l) augment(l);
  }

  /// The vertices that alternating paths reach from the unmatched left ones, and the right ones
  /// that they do not, are a largest set without conflict (Koenig), with as few left ones as any.
  bool keeps_left(Index l) const {
    return right_of_[l] == kUnmatched || !keeps_right(right_of_[l]);
  }
  bool keeps_right(Index r) const { return reached_from_[r] == kUnmatched; }

 private:
  /// A failed search leaves its marks: no later path can pass through what it reached.
  void augment(Index start) {
    std::vector<Index> reached;
    for (Index l = start, next = 0;; l = left_of_[reached[next++]]) {
      for (const Index r : conflicts_[l]) {
        if (reached_from_[r] != kUnmatched) continue;
        reached_from_[r] = l;
        reached.push_back(r);
        if (left_of_[r] != kUnmatched) continue;
        rematch_back_from(r);
        for (const Index seen : reached) reached_from_[seen] = kUnmatched;
        return;
      }
      if (next == reached.size()) return;
    }
  }

  void rematch_back_from(Index r) {
    while (r != kUnmatched) {
      left_of_[r] = reached_from_[r];
      std::swap(r, right_of_[left_of_[r]]);
    }
  }

  std::vector<std::vector<Index>> conflicts_;
  std::vector<Index> right_of_;
  std::vector<Index> left_of_;
  std::vector<Index> reached_from_;
};

}  // namespace

std::size_t overlap(const Clique& a, const Clique& b) {
  std::size_t shared = 0;
  for (std::size_t i = 0, j = 0; i < a.size() && j < b.size();) {
    const Vertex x = a[i];
    const Vertex y = b[j];
    shared += x == y ? 1 : 0;
    i += x <= y ? 1 : 0;
    j += y <= x ? 1 : 0;
  }
  return shared;
}

Clique cross(const Graph& graph, const Clique& favoured, const Clique& other) {
  if (std::ranges::includes(favoured, other)) return favoured;
  if (std::ranges::includes(other, favoured)) return other;
  const Clique left = difference(other, favoured);
  const Clique right = difference(favoured, other);
  const Conflicts conflicts(graph, left, right);
  Clique child = difference(favoured, right);
  for (Index l = 0; l < left.size(); ++l) {
    if (conflicts.keeps_left(l)) child.push_back(left[l]);
  }
  for (Index r = 0; r < right.size(); ++r) {
    if (conflicts.keeps_right(r)) child.push_back(right[r]);
  }
  std::ranges::sort(child);
  return child;
}

}  // namespace comove
