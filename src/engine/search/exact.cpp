#include "search/exact.hpp"

#include <algorithm>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/exact.cpp"
#include <hwy/foreach_target.h>

#include "search/bits-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::search::HWY_NAMESPACE {

class Brancher {
 public:
  Brancher(Rows rows, std::int64_t steps) : rows_(rows), steps_(steps), colour_(rows.words) {}

  ExactAnswer solve(const VertexSet& candidates, std::uint32_t size) {
    stack_.assign(candidates.words().begin(), candidates.words().end());
    peel(size);
    if (!expand(size)) return {.complete = steps_ > 0};
    std::ranges::sort(chosen_);
    return {.clique = std::move(chosen_)};
  }

  std::int64_t steps() const { return steps_; }

 private:
  static void erase(std::uint64_t* set, Vertex v) {
    set[v / 64] &= ~(std::uint64_t{1} << (v % 64));
  }

  /// Each depth has two sets: its candidates, and those among them that it must branch on.
  std::uint64_t* candidates(std::size_t depth) { return stack_.data() + 2 * depth * rows_.words; }
  std::uint64_t* branches(std::size_t depth) { return candidates(depth) + rows_.words; }

  /// Removes the candidates with too few neighbours, for as long as a pass removes an eighth.
  void peel(std::uint32_t size) {
    std::uint64_t* const set = candidates(0);
    std::uint32_t left = count_common(set, set, rows_.words);
    for (std::uint32_t before = 2 * left; left < before - before / 8;) {
      before = left;
      for_each_bit({set, rows_.words}, [&](Vertex v) {
        if (left < size || steps_ <= 0) return;
        --steps_;
        if (count_common(set, rows_[v], rows_.words) + 1 >= size) return;
        erase(set, v);
        --left;
      });
    }
  }

  /// Takes a maximal independent set out of `set`. Returns false if `set` was empty.
  bool remove_colour(std::uint64_t* set) {
    const std::size_t words = rows_.words;
    std::uint64_t* const open = colour_.data();
    std::int64_t taken = 0;
    for (std::size_t w = 0; w < words; w += lanes()) store(load(set + w), open + w);
    for (std::size_t w = 0; w < words; ++w) {
      for (std::uint64_t bits = open[w]; bits != 0; ++taken) {
        const Vertex v = w * 64 + hwy::Num0BitsBelowLS1Bit_Nonzero64(bits);
        const std::uint64_t* const row = rows_[v];
        erase(set, v);
        bits &= (bits - 1) & ~row[w];
        for (std::size_t rest = w - w % lanes(); rest < words; rest += lanes()) {
          store(hn::AndNot(load(row + rest), load(open + rest)), open + rest);
        }
      }
    }
    steps_ -= taken;
    return taken > 0;
  }

  /// Whether the candidates at this depth hold `wanted` more members; if so, they are in chosen_.
  bool expand(std::uint32_t wanted) {
    if (wanted == 0) return true;
    const std::size_t depth = chosen_.size();
    const std::size_t words = rows_.words;
    if (count_common(candidates(depth), candidates(depth), words) < wanted) return false;
    stack_.resize(std::max(stack_.size(), (2 * depth + 3) * words));

    // A clique has at most one member of each colour, so it needs one from beyond these colours.
    std::copy_n(candidates(depth), words, branches(depth));
    for (std::uint32_t colours = 1; colours < wanted; ++colours) {
      if (steps_ <= 0 || !remove_colour(branches(depth))) return false;
    }
    for (std::size_t w = 0; w < words; ++w) {
      for (std::uint64_t bits = branches(depth)[w]; bits != 0; bits &= bits - 1) {
        if (--steps_ <= 0) return false;
        const Vertex v = w * 64 + hwy::Num0BitsBelowLS1Bit_Nonzero64(bits);
        std::copy_n(candidates(depth), words, candidates(depth + 1));
        keep_common(candidates(depth + 1), rows_[v], words);
        chosen_.push_back(v);
        if (expand(wanted - 1)) return true;
        chosen_.pop_back();
        erase(candidates(depth), v);
      }
    }
    return false;
  }

  Rows rows_;
  std::int64_t steps_;
  Words stack_;
  Words colour_;
  Clique chosen_;
};

ExactAnswer branch_and_bound(Rows rows, const VertexSet& candidates, std::uint32_t size,
                             std::int64_t& steps) {
  Brancher brancher(rows, steps);
  ExactAnswer answer = brancher.solve(candidates, size);
  steps = brancher.steps();
  return answer;
}

}  // namespace comove::search::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::search {

HWY_EXPORT(branch_and_bound);

ExactAnswer branch_and_bound(Rows rows, const VertexSet& candidates, std::uint32_t size,
                             std::int64_t& steps) {
  return HWY_DYNAMIC_DISPATCH(branch_and_bound)(rows, candidates, size, steps);
}

}  // namespace comove::search
#endif
