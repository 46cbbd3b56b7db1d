#include <gtest/gtest.h>

#include "base/error.hpp"
#include "lists/list_graph.hpp"
#include "measure/stripe.hpp"
#include "unit/list_engine/lists.hpp"
#include "unit/measure/brute_force.hpp"
#include "unit/view/shuffler.hpp"
#include "view/digest.hpp"
#include "view/list_tape.hpp"
#include "wire/view.hpp"

namespace comove::test {
namespace {

using Links = std::set<std::pair<std::string, std::string>>;

/// The first view of a tape's settings, over a list.
struct Follower {
  explicit Follower(const std::vector<std::string>& symbols) : list(symbols) {}

  WindowPtr window(const Tape& tape) {
    const wire::View& view = tape.settings().views(0);
    if (view.market_neutral() && !market) {
      market.emplace(MarketReturns::kind_of(view, tape.settings()));
    }
    return last = list.follow(tape, view, market ? &*market : nullptr);
  }

  Links links(const Tape& tape, bool prepares) {
    const Graph& graph = pairs.close(window(tape));
    Links links;
    for (Vertex a = 0; a < graph.size(); ++a) {
      for (Vertex b = 0; b < a; ++b) {
        if (graph.adjacent(a, b)) links.emplace(last->symbols().names[b], last->symbols().names[a]);
      }
    }
    if (prepares) {
      list.prepare();
      pairs.prepare(last, {});
    }
    return links;
  }

  ListTape list;
  std::optional<MarketReturns> market;
  lists::ListGraph pairs{Crew::alone()};
  WindowPtr last;
};

Links among(const Pairs& pairs, const std::vector<std::string>& symbols) {
  Links links;
  for (const auto& [a, b] : pairs) {
    const auto [x, y] = std::minmax({"S" + std::to_string(a), "S" + std::to_string(b)});
    if (std::ranges::binary_search(symbols, x) && std::ranges::binary_search(symbols, y)) {
      links.emplace(x, y);
    }
  }
  return links;
}

TEST(ListGraph, HasTheWholeMarketsEdgesAmongItsSymbols) {
  for (const Kind kind : kKinds) {
    Random random(1);
    Steps steps{settings_for(kind, 12, 4000)};
    const auto symbols = names_of(1, 40, 2);
    Tape tape;
    Follower follower(symbols);
    std::size_t edges = 0;
    for (int t = 0; t < 40; ++t) {
      // A small scale makes ties with the threshold, and a large one clamped sums.
      tape.absorb(steps.next(random_returns(random, 30, t < 20 ? 2 : 900'000), t % 9 == 8 ? 2 : 0));
      const Links links = follower.links(tape, t % 3 != 0);
      ASSERT_EQ(links, among(brute_force(steps.made), symbols)) << t;
      edges += links.size();
    }
    EXPECT_GT(edges, 100);
  }
}

/// Every mix of the kinds of view, in both kinds of time.
std::vector<wire::Settings> all_kinds() {
  std::vector<wire::Settings> all;
  for (const Kind kind : kKinds) {
    for (int bits = 0; bits < 8; ++bits) {
      wire::Settings& settings = all.emplace_back(settings_for(kind, 24, 3500));
      settings.mutable_views(0)->set_robust((bits & 1) != 0);
      settings.mutable_views(0)->set_emerging((bits & 2) != 0);
      settings.mutable_views(0)->set_window((bits & 2) != 0 ? 9 : 0);
      settings.set_trading_time((bits & 4) != 0);
    }
  }
  return all;
}

TEST(ListGraph, AListOfAllSymbolsHasTheMarketsEdgesAndDigest) {
  for (const wire::Settings& settings : all_kinds()) {
    SCOPED_TRACE(testing::PrintToString(settings.SerializeAsString()));
    Random random(2);
    Steps steps{settings};
    Tape tape;
    Stripe stripe;
    lists::Engine engine;
    engine.set_view(define("all", names_of(0, 150), settings.views(0)));
    std::uint64_t edges = 0;
    for (int t = 0; t < 70; ++t) {
      Returns returns = random_returns(random, std::min(140, 100 + t), t % 20 < 12 ? 300 : 900);
      if (t % 11 == 10) std::fill(returns.begin() + t % 2, returns.end(), 0);
      const wire::Step& step = steps.next(returns, t % 13 == 12 ? 1 : 0);
      tape.push(step);
      engine.take(step);
      const WindowPtr window = tape.windows().front();
      stripe.advance(window);
      const std::string flips = stripe.snapshot().flips();
      const ResultPtr result = answers(engine).at("all");
      ASSERT_EQ(result->edges(), to_pairs(flips).size()) << t;
      ASSERT_EQ(result->digest(), digest(*window, hash_edge_set(flips, window->symbols()))) << t;
      ASSERT_EQ(result->unknown_count(), 150 - returns.size());
      if (t % 5 != 0) engine.prepare();
      edges += result->edges();
    }
    EXPECT_GT(edges, 1000);
  }
}

TEST(ListGraph, DoesNotDependOnWhoHoldsTheMarketsSlots) {
  wire::Settings settings = settings_for({true, 2}, 10, 3000);
  Random random(3);
  Steps steps{settings};
  Shuffler shuffler{Random(4)};
  const auto symbols = names_of(0, 90, 2);
  Tape tape;
  Follower follower(symbols);
  for (int t = 0; t < 90; ++t) {
    // Instruments leave for longer than the reach, so their columns change hands.
    Returns returns = random_returns(random, 80, 500);
    Moves moves;
    for (int v = 0; v < 80; ++v) {
      if ((v / 8 + t / 15) % 3 == 0) returns[v] = 0;
      if (returns[v] != 0) moves["S" + std::to_string(v)] = returns[v];
    }
    steps.next(returns);
    tape.absorb(shuffler.step(settings, moves, 0));
    const Links links = follower.links(tape, true);
    if (t % 4 != 0) continue;
    ASSERT_EQ(links, among(brute_force(steps.made), symbols)) << t;
  }
}

TEST(ListTape, GivesTheSameWindowsWheneverItStarted) {
  for (wire::Settings settings : all_kinds()) {
    SCOPED_TRACE(testing::PrintToString(settings.SerializeAsString()));
    settings.set_list_reach(45);
    Random random(5);
    Steps steps{settings};
    const auto symbols = names_of(0, 60);
    Tape tape;
    Follower running(symbols);
    for (int t = 0; t < 170; ++t) {
      // The list's nights grow until its window no longer fits the reach. One of it never closes.
      Returns returns = random_returns(random, 70, 400);
      if (t % 50 < t / 4) std::fill(returns.begin() + 1, returns.begin() + 60, 0);
      wire::Step step = steps.next(returns);
      step.set_after_hours(t % 17 == 16);
      step.add_gap_symbols("S" + std::to_string(t % 70));
      step.add_gap_returns(1000 + t);
      tape.absorb(step);
      if (t % 10 == 9) continue;
      const Window& a = *running.window(tape);
      Follower fresh(symbols);
      const Window& b = *fresh.window(tape);
      ASSERT_EQ(digest(a, 0), digest(b, 0)) << t;
      ASSERT_EQ(a.is_closed(), b.is_closed());
      for (Vertex v = 0; v < 60; ++v) {
        ASSERT_EQ(a.price_change(v), b.price_change(v)) << t;
        ASSERT_EQ(a.moments(v).squares, b.moments(v).squares) << t;
        ASSERT_TRUE(a.moments(v).with_market == b.moments(v).with_market) << t;
      }
      running.list.prepare();
    }
  }
}

/// The market's returns at the places of a closed list whose window starts where the reach does.
std::vector<std::int64_t> market_at_the_edge(std::uint32_t rules) {
  wire::Settings settings = settings_for({true, 3}, 4, 5000);
  settings.set_trading_time(true);
  settings.set_list_reach(10);
  Steps steps{settings};
  Tape tape;
  Follower follower(names_of(0, 2));
  for (int t = 1; t <= 16; ++t) {
    const int own = t <= 10 ? t : 0;
    wire::Step step = steps.next({own, own, 100 * t});
    step.set_rules(rules);
    tape.absorb(step);
    follower.window(tape);
  }
  std::vector<std::int64_t> market;
  for (const Place& place : follower.last->places()) market.push_back(place.market);
  return market;
}

TEST(ListTape, TheMarketCountsTheSameReturnsAsTheListAtTheEdgeOfTheReach) {
  EXPECT_EQ(market_at_the_edge(wire::kRules),
            (std::vector<std::int64_t>{102 * 7, 102 * 15, 102 * 24, 102 * 27}));
}

TEST(ListTape, StepsOfEarlierRulesKeepTheirWindowsAndThoseOfLaterOnesAreRefused) {
  EXPECT_EQ(market_at_the_edge(0), (std::vector<std::int64_t>{0, 0, 102 * 24, 102 * 27}));
  EXPECT_THROW(market_at_the_edge(wire::kRules + 1), Error);
}

TEST(ListTape, ASymbolWithoutASlotIsQuietOnlyWhileTheStepsSaySo) {
  Steps steps{settings_for({}, 40, 5000)};
  Tape tape;
  Follower follower({"THIN"});
  const auto is_quiet_after = [&](const auto& fill) {
    wire::Step step = steps.next({1});
    step.mutable_quiet_turns();
    fill(step);
    tape.absorb(step);
    return follower.window(tape)->quiet(0);
  };
  const auto falls = [](wire::Step& step) { step.mutable_quiet_turns()->add_fell("THIN"); };
  EXPECT_FALSE(is_quiet_after([](wire::Step& step) {
    step.add_unslotted_symbols("THIN");
    step.add_unslotted_returns(5);
  }));
  for (int t = 0; t < 15; ++t) EXPECT_FALSE(is_quiet_after([](auto&) {}));
  EXPECT_TRUE(is_quiet_after(falls));
  EXPECT_TRUE(is_quiet_after([](auto&) {}));
  EXPECT_FALSE(is_quiet_after([](auto& step) { step.mutable_quiet_turns()->add_woke("THIN"); }));
  EXPECT_TRUE(is_quiet_after(falls));
  EXPECT_FALSE(is_quiet_after([](auto& step) { step.clear_quiet_turns(); }));
  EXPECT_TRUE(is_quiet_after(falls));
  EXPECT_FALSE(is_quiet_after([](auto& step) { step.mutable_settings()->set_max_gap(99); }));
}

TEST(ListTape, KeepsItsOwnHours) {
  wire::Settings settings = settings_for({}, 20, 5000);
  settings.set_trading_time(true);
  settings.set_list_reach(80);
  Random random(6);
  Steps steps{settings};
  // The same days without the hours in which only the other 30 trade.
  Steps alone{settings};
  Tape tape;
  Tape own;
  Follower follower(names_of(0, 60));
  for (int t = 0; t < 150; ++t) {
    Returns returns = random_returns(random, 90, 400);
    const bool is_open = t % 60 < 25;
    if (is_open) own.push(alone.next({returns.begin(), returns.begin() + 60}));
    if (!is_open) std::fill(returns.begin() + 1, returns.begin() + 60, 0);
    tape.push(steps.next(returns));
    const WindowPtr window = follower.window(tape);
    ASSERT_EQ(digest(*window, 0), digest(*own.windows().front(), 0)) << t;
    ASSERT_EQ(window->is_closed(), !is_open);
    ASSERT_EQ(window->warming_up(), t < 17) << t;
  }
}

}  // namespace
}  // namespace comove::test
