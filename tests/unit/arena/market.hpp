#pragma once

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <vector>

#include "graph/edge_set.hpp"
#include "groups/rules.hpp"
#include "measure/stripe.hpp"
#include "search/cliques.hpp"
#include "unit/view/steps.hpp"
#include "view/tape.hpp"

namespace comove::test {

inline Clique range(Vertex first, Vertex count) {
  Clique slots(count);
  std::iota(slots.begin(), slots.end(), first);
  return slots;
}

/// Noise with some groups in it, and the correlators' graph of each window to compare with.
class Market {
 public:
  Market(std::uint64_t seed, Vertex instruments, wire::Settings settings)
      : random_(seed), instruments_(instruments), steps_{std::move(settings)} {}

  /// Each has a factor of its own, of about twice the noise.
  Groups groups;

  Returns draw() {
    Returns returns(instruments_);
    for (std::int32_t& x : returns) x = noise();
    for (const Clique& group : groups) {
      const std::int32_t factor = 2 * noise();
      for (const Vertex v : group) returns[v] += factor;
    }
    return returns;
  }

  void step(const Returns& returns) {
    tape_.push(steps_.next(returns));
    graph_.grow(instruments_);
    apply_edge_set(stripe_.advance(window()).flips(), graph_);
  }

  void run(int steps) {
    while (steps-- > 0) step(draw());
  }

  /// A step in which each of `slots` also moves by `size` times the noise.
  void jump(const Clique& slots, int size) {
    Returns returns = draw();
    for (const Vertex v : slots) returns[v] += size * kNoise;
    step(returns);
  }

  const WindowPtr& window() const { return tape_.windows().front(); }
  const Graph& graph() const { return graph_; }
  const Stripe& stripe() const { return stripe_; }

  /// Expects what is promised of any version's groups.
  void expect_sound(const Groups& found) const {
    VertexSet left = VertexSet::all(graph_);
    for (const Clique& group : found) {
      EXPECT_TRUE(graph_.is_clique(group));
      EXPECT_TRUE(std::ranges::all_of(group, [&](Vertex v) { return left.contains(v); }));
      EXPECT_EQ(extend_clique(graph_, left, group), group);
      EXPECT_GE(group.size(), steps_.settings.min_size());
      left.erase(group);
    }
    EXPECT_TRUE(std::ranges::is_sorted(found, std::greater{}, &Clique::size));
    EXPECT_LE(found.size(), steps_.settings.groups());
  }

 private:
  static constexpr int kNoise = 1000;

  /// Its standard deviation is about kNoise.
  std::int32_t noise() { return static_cast<std::int32_t>(random_.below(3465)) - 1732; }

  Random random_;
  Vertex instruments_;
  Steps steps_;
  Tape tape_;
  Stripe stripe_;
  Graph graph_;
};

}  // namespace comove::test
