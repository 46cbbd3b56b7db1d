// Every kind of view against its definition, while slots change hands.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "measure/stripe.hpp"
#include "round/graph_copy.hpp"
#include "unit/measure/brute_force.hpp"
#include "unit/view/shuffler.hpp"
#include "unit/view/steps.hpp"
#include "view/digest.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

using Links = std::set<std::pair<std::string, std::string>>;

/// The median size of the numbers that are not 0, rounded up to a power of two.
int rounded_median(std::vector<int> values) {
  std::erase(values, 0);
  for (int& value : values) value = std::abs(value);
  std::ranges::sort(values);
  int power = 1;
  while (!values.empty() && power < values[(values.size() - 1) / 2]) power *= 2;
  return power;
}

/// A market by name, with no slots and no running sums.
struct Model {
  wire::Settings settings;
  std::vector<Moves> places;

  int step_return(const std::string& name, std::size_t age) const {
    if (age >= places.size()) return 0;
    const Moves& moves = places[places.size() - 1 - age];
    return moves.contains(name) ? moves.at(name) : 0;
  }

  int view_return(const std::string& name, std::size_t age) const {
    int sum = 0;
    for (std::size_t i = 0; i < settings.views(0).horizon(); ++i) sum += step_return(name, age + i);
    return std::clamp(sum, -kReturnLimit, kReturnLimit);
  }

  /// Among `names`, over `length` places that end `lag` ago. Adds those that moved enough.
  Links links(const std::set<std::string>& names, const std::set<std::string>& all, std::size_t lag,
              std::size_t length, int threshold_e4, int needed,
              std::set<std::string>& moving) const {
    const wire::View& view = settings.views(0);
    Series market;
    for (std::size_t age = lag; age < lag + length; ++age) {
      std::vector<int> across;
      across.reserve(all.size());
      for (const std::string& name : all) across.push_back(view_return(name, age));
      const int cap = view.robust() ? 4 * rounded_median(across) : kReturnLimit;
      market.emplace_back();
      for (const int x : across) market.back() += std::clamp(x, -cap, cap);
    }
    const Series ones(length, 1);
    std::map<std::string, Series> series;
    for (const std::string& name : names) {
      std::vector<int> along;
      int moves = 0;
      for (std::size_t age = lag; age < lag + length; ++age) {
        along.push_back(view_return(name, age));
        moves += step_return(name, age) != 0 ? 1 : 0;
      }
      if (moves < needed) continue;
      moving.insert(name);
      const int cap = view.robust() ? 3 * rounded_median(along) : kReturnLimit;
      Series& x = series[name];
      for (const int value : along) x.emplace_back(std::clamp(value, -cap, cap));
      x = reject(x, ones);
      if (view.market_neutral()) x = reject(x, reject(market, ones));
    }
    Links found;
    for (const auto& [a, x] : series) {
      for (const auto& [b, y] : series) {
        if (a >= b) continue;
        const Big shared = dot(x, y) * 10'000;
        if (shared > 0 && shared * shared >= dot(x, x) * dot(y, y) * threshold_e4 * threshold_e4) {
          found.emplace(a, b);
        }
      }
    }
    return found;
  }

  Links edges(const std::set<std::string>& names, const std::set<std::string>& all) const {
    const wire::View& view = settings.views(0);
    const std::size_t length = view.window() != 0 ? view.window() : settings.window();
    const int min_moves = settings.min_moves();
    std::set<std::string> moving;
    Links now =
        links(names, all, 0, length, view.threshold_e4(),
              view.window() != 0 ? std::min<int>(min_moves, 2 * length / 3) : min_moves, moving);
    if (!view.emerging()) return now;
    moving.clear();
    const Links before = links(names, all, length, settings.window(), 3000, min_moves, moving);
    std::erase_if(now, [&](const auto& link) {
      return before.contains(link) || !moving.contains(link.first) || !moving.contains(link.second);
    });
    return now;
  }
};

TEST(Views, MatchTheirDefinitionsWhileSlotsChangeHands) {
  std::map<std::uint64_t, std::size_t> edges_by_kind;
  for (std::uint64_t seed = 0; seed < 32; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Model model{settings_for(kKinds[seed % 4], 8 + random.below(5), 5000)};
    wire::View& view = *model.settings.mutable_views(0);
    view.set_robust(seed / 4 % 2 == 1);
    view.set_emerging(seed / 8 % 2 == 1);
    view.set_window(view.emerging() || random.chance(0.3) ? 4 + random.below(12) : 0);
    model.settings.set_trading_time(seed / 16 == 1);

    Shuffler shuffler{Random(seed)};
    Tape tape;
    Stripe stripes[] = {Stripe({0, 2}), Stripe({1, 2})};
    GraphCopy copy(2);
    std::set<std::string> all;
    for (int t = 0; t < 60; ++t) {
      // Names come and go, and now and then one has a return far beyond its usual size.
      Moves moves;
      const Returns returns = random_returns(random, random.chance(0.1) ? 0 : 40, 3000);
      for (std::size_t i = 0; i < returns.size(); ++i) {
        const std::string name = fmt::format("S{}.{}", i, (t + 3 * i) / 50);
        all.insert(name);
        if (returns[i] != 0) moves[name] = returns[i] * (random.chance(0.02) ? 300 : 1);
      }
      const int empty = random.chance(0.1) ? random.below(4) : 0;
      if (!model.settings.trading_time()) model.places.resize(model.places.size() + empty);
      if (!model.settings.trading_time() || !moves.empty()) model.places.push_back(moves);
      tape.push(shuffler.step(model.settings, moves, empty));
      if (random.chance(0.4)) continue;

      const WindowPtr window = tape.windows().front();
      const Symbols& symbols = window->symbols();
      ASSERT_EQ(symbols.names, shuffler.slots);
      wire::GraphUpdate update;
      for (Stripe& stripe : stripes) add_part(update, stripe.advance(window));
      copy.apply(update, &symbols);
      ASSERT_EQ(copy.hash(), hash_graph(copy.graph(), symbols));
      Links found;
      for (const auto& [a, b] : to_pairs(encode_edges(copy.graph()))) {
        found.insert(std::minmax(symbols.names[a], symbols.names[b]));
      }
      ASSERT_EQ(found, model.edges({symbols.names.begin(), symbols.names.end()}, all)) << t;
      edges_by_kind[seed % 16] += found.size();
    }
  }
  for (const auto& [kind, edges] : edges_by_kind) EXPECT_GT(edges, 200) << kind;
}

TEST(Views, DigestOfTheReturnsDoesNotDependOnTheSlotsButTheIdDoes) {
  const wire::Settings settings = settings_for({true, 2}, 6, 5000);
  Random random(1);
  Shuffler shufflers[] = {{Random(1)}, {Random(2)}};
  Tape tapes[2];
  for (int t = 0; t < 30; ++t) {
    Moves moves;
    for (int i = 0; i < 60; ++i) moves[fmt::format("S{}", i)] = 1 + random.below(99);
    for (const int i : {0, 1}) tapes[i].push(shufflers[i].step(settings, moves, 0));
  }
  const Window& a = *tapes[0].windows().front();
  const Window& b = *tapes[1].windows().front();
  EXPECT_EQ(digest(a, 0), digest(b, 0));
  EXPECT_EQ(a.market().squares, b.market().squares);
  EXPECT_NE(a.id(), b.id());
}

TEST(Views, CountLateQuotesForAsLongAsTheyAffectTheirWindow) {
  Steps steps{settings_for({}, 6, 5000)};
  wire::View& brief = *steps.settings.add_views() = steps.settings.views(0);
  brief.set_name("brief");
  brief.set_window(3);
  Tape tape;
  for (int t = 0; t < 10; ++t) {
    wire::Step step = steps.next({1, 2});
    if (t < 2) {
      step.add_lines()->set_name("slow");
      step.mutable_lines(0)->set_late_quotes(t == 0 ? 5 : 2);
    }
    tape.push(step);
    const auto late = [&](const char* view) {
      const auto lines = tape.window(view)->lines();
      return lines.empty() ? 0 : lines[0].late_quotes();
    };
    EXPECT_EQ(late("default"), (t < 6 ? 5 : 0) + (t >= 1 && t < 7 ? 2 : 0)) << t;
    EXPECT_EQ(late("brief"), (t < 3 ? 5 : 0) + (t >= 1 && t < 4 ? 2 : 0)) << t;
  }
}

TEST(Views, AreWholeOnceUnseenStepsHaveLeftTheWindowEvenIfItThenGrows) {
  Steps steps{settings_for({}, 4, 5000)};
  steps.next({1, 2});
  Tape tape;
  for (int t = 1; t <= 8; ++t) {
    if (t == 6) steps.settings.set_window(50);
    wire::Step step = steps.next({1, 2});
    for (const char* name : {"S0", "S1"}) step.add_new_symbols(name);
    tape.push(step);
    EXPECT_EQ(tape.is_whole(), t >= 4) << t;
  }
}

}  // namespace
}  // namespace comove::test
