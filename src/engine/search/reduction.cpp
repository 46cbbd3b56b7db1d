#include "search/reduction.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "search/vertex_set.hpp"

namespace comove {
namespace {

/// The rules seldom fit a vertex that misses more than this.
constexpr std::size_t kMostMisses = 6;

constexpr std::uint64_t bit(Vertex v) { return std::uint64_t{1} << v % 64; }

}  // namespace

void Reduction::reduce(Vertex size, std::span<const Edge> missing, std::span<const Vertex> start) {
  words_ = (size + 63) / 64;
  rows_.assign(size * words_, 0);
  for (const auto [a, b] : missing) {
    row(a)[b / 64] |= bit(b);
    row(b)[a / 64] |= bit(a);
  }
  is_left_.assign(words_, 0);
  for (Vertex v = 0; v < size; ++v) is_left_[v / 64] |= bit(v);
  is_due_ = is_left_;
  is_in_start_.assign(size, 0);
  for (const Vertex v : start) is_in_start_[v] = 1;
  taken_.clear();
  funnels_.clear();
  others_.clear();

  for (bool is_done = false; !is_done;) {
    is_done = true;
    for (std::size_t w = 0; w < words_; ++w) {
      while (const std::uint64_t due = is_due_[w] & is_left_[w]) {
        const Vertex v = w * 64 + std::countr_zero(due);
        is_due_[w] &= ~bit(v);
        try_rules(v);
        is_done = false;
      }
    }
  }
  renumber();
}

void Reduction::try_rules(Vertex v) {
  std::array<Vertex, kMostMisses> missed;  // NOLINT(*-member-init)
  std::size_t count = 0;
  for (std::size_t w = 0; w < words_; ++w) {
    for (std::uint64_t rest = row(v)[w] & is_left_[w]; rest != 0; rest &= rest - 1) {
      if (count == missed.size()) return;
      missed[count++] = w * 64 + std::countr_zero(rest);
    }
  }
  if (count == 0) {
    taken_.push_back(v);
    return drop(v);
  }

  // How many of the others each one has an edge to.
  std::array<std::size_t, kMostMisses> edges{};
  std::size_t all_edges = 0;
  for (std::size_t i = 0; i < count; ++i) {
    for (std::size_t j = 0; j < i; ++j) {
      const std::size_t edge = misses(missed[i], missed[j]) ? 0 : 1;
      edges[i] += edge;
      edges[j] += edge;
      all_edges += edge;
    }
  }
  const auto [fewest, most] = std::minmax_element(edges.begin(), edges.begin() + count);
  if (*fewest == 0) {
    const Vertex needless = missed[fewest - edges.begin()];
    is_in_start_[v] |= is_in_start_[needless];
    drop(needless);
  } else if (*most == all_edges) {
    std::swap(missed[most - edges.begin()], missed[0]);
    funnel(v, missed[0], std::span(missed).first(count).subspan(1));
  }
}

void Reduction::drop(Vertex v) {
  is_left_[v / 64] &= ~bit(v);
  for (std::size_t w = 0; w < words_; ++w) is_due_[w] |= row(v)[w];
}

/// `wide` has an edge to each of the others, or one of those could have been dropped.
void Reduction::funnel(Vertex narrow, Vertex wide, std::span<const Vertex> others) {
  drop(narrow);
  drop(wide);
  others_.insert(others_.end(), others.begin(), others.end());
  funnels_.push_back({narrow, wide, others_.size()});
  for (const Vertex other : others) {
    is_in_start_[other] &= is_in_start_[wide];
    for (std::size_t w = 0; w < words_; ++w) {
      const std::uint64_t added = row(wide)[w] & is_left_[w] & ~row(other)[w];
      row(other)[w] |= added;
      is_due_[w] |= row(other)[w];
      for (std::uint64_t rest = added; rest != 0; rest &= rest - 1) {
        row(w * 64 + std::countr_zero(rest))[other / 64] |= bit(other);
      }
    }
  }
}

void Reduction::renumber() {
  left_.clear();
  missing_.clear();
  start_.clear();
  std::vector<Vertex> numbers(is_in_start_.size());
  for_each_bit(is_left_, [&](Vertex v) {
    const Vertex number = numbers[v] = left_.size();
    left_.push_back(v);
    if (is_in_start_[v] != 0) start_.push_back(number);
    for (std::size_t w = 0; w <= v / 64; ++w) {
      const std::uint64_t lesser = w < v / 64 ? ~std::uint64_t{0} : bit(v) - 1;
      for (std::uint64_t rest = row(v)[w] & is_left_[w] & lesser; rest != 0; rest &= rest - 1) {
        missing_.push_back({number, numbers[w * 64 + std::countr_zero(rest)]});
      }
    }
  });
}

Clique Reduction::lift(const Clique& clique) const {
  std::vector<std::uint64_t> members(words_);
  const auto add = [&](Vertex v) { members[v / 64] |= bit(v); };
  const auto is_member = [&](Vertex v) { return (members[v / 64] & bit(v)) != 0; };
  for (const Vertex v : clique) add(left_[v]);
  for (const Vertex v : taken_) add(v);
  for (std::size_t i = funnels_.size(); i-- > 0;) {
    const auto others =
        std::span(others_).first(funnels_[i].end).subspan(i == 0 ? 0 : funnels_[i - 1].end);
    add(std::ranges::any_of(others, is_member) ? funnels_[i].wide : funnels_[i].narrow);
  }
  Clique whole;
  for_each_bit(members, [&](Vertex v) { whole.push_back(v); });
  return whole;
}

}  // namespace comove
