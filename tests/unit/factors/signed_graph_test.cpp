#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <set>

#include "arena/chooser.hpp"
#include "base/error.hpp"
#include "graph/edge_set.hpp"
#include "lists/list_graph.hpp"
#include "market/reslotter.hpp"
#include "measure/stripe.hpp"
#include "unit/view/steps.hpp"
#include "view/list_tape.hpp"
#include "view/sides.hpp"
#include "wire/view.hpp"

namespace comove::test {
namespace {

using Pairs = std::set<std::pair<Vertex, Vertex>>;

wire::Settings residual_settings(std::uint32_t window, std::uint32_t threshold_e4) {
  wire::Settings settings = settings_for({}, 120, threshold_e4);
  settings.set_min_moves(120);
  settings.mutable_views(0)->set_residual(true);
  settings.mutable_views(0)->set_window(window);
  return settings;
}

wire::Step with_residuals(Steps& steps, const Returns& residuals) {
  wire::Step step = steps.next(residuals);
  for (const std::int32_t x : residuals) step.mutable_residuals()->push_back(static_cast<char>(x));
  return step;
}

/// Three crowds with two sides each. Some instruments often stand still.
Returns draw_residuals(Random& random, std::size_t slots) {
  const auto draw = [&] { return static_cast<int>(random.below(121)) - 60; };
  const std::array shared{draw(), draw(), draw(), 0, 0};
  Returns residuals;
  for (std::size_t v = 0; v < slots; ++v) {
    const int x = shared.at(v % 5) * (v % 2 == 0 ? 1 : -1) + draw() * 3 / 4;
    residuals.push_back(random.chance(v % 7 == 0 ? 0.15 : 0.01) ? 0 : x);
  }
  return residuals;
}

Pairs brute_force(const Window& window) {
  const auto product = [&](Vertex a, Vertex b) -> __int128_t {
    return sum_of_products(window, a, b);
  };
  std::vector<Vertex> moving;
  for (Vertex v = 0; v < window.instruments(); ++v) {
    const auto moves = std::ranges::count_if(
        window.places(), [&](const Place& place) { return window.at(place, v) != 0; });
    if (moves >= 17 * window.length() / 20) moving.push_back(v);
  }
  const std::int64_t t = window.threshold_e4();
  Pairs pairs;
  for (const Vertex a : moving) {
    for (const Vertex b : moving) {
      if (b >= a) break;
      const __int128_t shared = product(a, b) * 10'000;
      if (shared * shared >= t * t * product(a, a) * product(b, b)) pairs.emplace(a, b);
    }
  }
  return pairs;
}

Pairs edges_of(const Graph& graph) {
  Pairs pairs;
  for (Vertex a = 0; a < graph.size(); ++a) {
    for (Vertex b = 0; b < a; ++b) {
      if (graph.adjacent(a, b)) pairs.emplace(a, b);
    }
  }
  return pairs;
}

Pairs striped_edges(const WindowPtr& window, std::uint32_t stripes) {
  Graph graph(window->instruments());
  for (std::uint32_t i = 0; i < stripes; ++i) {
    apply_edge_set(Stripe({i, stripes}).advance(window).flips(), graph);
  }
  return edges_of(graph);
}

void expect_maximal_with_two_sides(const Window& window, const Groups& groups, const Pairs& edges) {
  std::set<Vertex> taken;
  for (const Clique& group : groups) {
    const std::vector<Vertex> falling = falling_side(window, group);
    const auto falls = [&](Vertex v) { return std::ranges::count(falling, v) > 0; };
    for (Vertex v = 0; v < window.instruments(); ++v) {
      const bool is_member = std::ranges::count(group, v) > 0;
      const auto is_linked = [&](Vertex u) {
        return u == v || edges.contains({std::max(u, v), std::min(u, v)});
      };
      if (!taken.contains(v)) {
        EXPECT_EQ(std::ranges::all_of(group, is_linked), is_member);
      }
      if (is_member) {
        EXPECT_EQ(sum_of_products(window, group.back(), v) > 0, falls(v) == falls(group.back()));
      }
    }
    taken.insert(group.begin(), group.end());
  }
}

TEST(SignedGraph, IsTheSameForStripesListsAndJudgesOnEveryProcessor) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const auto& [length, slots] : {std::pair{20U, 131U}, {7U, 64U}, {120U, 67U}}) {
      Random random(length);
      Steps steps{residual_settings(length, 5800)};
      std::vector<std::string> symbols;
      symbols.reserve(slots);
      for (Vertex v = 0; v < slots; ++v) symbols.push_back("S" + std::to_string(v));
      Tape tape;
      ListTape list(symbols);
      lists::ListGraph list_graph(Crew::alone());
      Chooser chooser(1, Crew::alone());
      for (std::uint32_t t = 0; t < length + 3; ++t) {
        tape.push(with_residuals(steps, draw_residuals(random, slots)));
        if (t < length) continue;
        const WindowPtr window = tape.windows().front();
        const Pairs expected = brute_force(*window);
        ASSERT_GT(expected.size(), slots);
        EXPECT_EQ(striped_edges(window, 1), expected);
        EXPECT_EQ(striped_edges(window, 3), expected);
        EXPECT_EQ(edges_of(list_graph.close(list.follow(tape, window->view(), nullptr))), expected);
        const Groups groups = chooser.choose(window, {}, 100'000).groups;
        EXPECT_GE(groups.size(), 3);
        expect_maximal_with_two_sides(*window, groups, expected);
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(SignedGraph, HasAPairThatIsExactlyAtTheThreshold) {
  // The first has a correlation of 0.96 with the second, and of -0.96 with the third.
  for (const auto& [threshold_e4, edges] : {std::pair{9600U, 3U}, {9601U, 1U}}) {
    Steps steps{residual_settings(2, threshold_e4)};
    Tape tape;
    tape.push(with_residuals(steps, {90, 120, -4}));
    tape.push(with_residuals(steps, {120, 90, -3}));
    EXPECT_EQ(striped_edges(tape.windows().front(), 1).size(), edges);
  }
}

TEST(SignedGraph, FollowsAViewThatChangesItsKind) {
  Random random(1);
  Steps steps{residual_settings(20, 6000)};
  Tape tape;
  Stripe stripe;
  Graph graph(70);
  for (int t = 0; t < 40; ++t) {
    steps.settings.mutable_views(0)->set_residual(t % 6 < 3);
    tape.push(with_residuals(steps, draw_residuals(random, 70)));
    apply_edge_set(stripe.advance(tape.windows().front()).flips(), graph);
    while (stripe.prepare()) {
    }
    EXPECT_EQ(edges_of(graph), striped_edges(tape.windows().front(), 1));
  }
  EXPECT_GT(graph.edges(), 70);
}

TEST(SignedGraph, KeepsItsResidualsWhenSlotsAreGivenAfresh) {
  Random random(2);
  Steps steps{residual_settings(20, 6000)};
  Tape tape;
  Tape reslotted;
  Reslotter reslotter;
  for (int t = 0; t < 30; ++t) {
    const wire::Step step = with_residuals(steps, draw_residuals(random, 40 + t));
    tape.push(step);
    reslotted.push(reslotter.apply(step, step.settings(), nullptr));
    EXPECT_NE(tape.entries().back().residuals->hash(), 0);
    EXPECT_EQ(reslotted.entries().back().residuals->hash(),
              tape.entries().back().residuals->hash());
  }
}

TEST(SignedGraph, RefusesAStepWithTooFewResiduals) {
  Steps steps{residual_settings(20, 6000)};
  wire::Step step = with_residuals(steps, {1, 2, 3});
  step.mutable_residuals()->pop_back();
  EXPECT_THROW(Tape().push(step), Error);
}

}  // namespace
}  // namespace comove::test
