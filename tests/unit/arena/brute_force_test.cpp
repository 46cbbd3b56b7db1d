// The chooser against a graph that is made from the returns by name, with no tape and no slots.
#include <fmt/format.h>

#include <deque>

#include "arena/chooser.hpp"
#include "unit/arena/market.hpp"
#include "unit/search/graphs.hpp"
#include "unit/view/shuffler.hpp"

namespace comove::test {
namespace {

using Series = std::vector<std::int64_t>;

/// The covariance, times the square of the length.
__int128_t scatter(const Series& a, const Series& b) {
  return std::ssize(a) * std::inner_product(a.begin(), a.end(), b.begin(), std::int64_t{0}) -
         std::reduce(a.begin(), a.end()) * std::reduce(b.begin(), b.end());
}

Graph graph_of(const std::deque<Moves>& past, const std::vector<std::string>& names,
               const wire::Settings& settings) {
  std::vector<Series> all;
  for (const std::string& name : names) {
    Series& series = all.emplace_back();
    for (const Moves& moves : past) series.push_back(moves.contains(name) ? moves.at(name) : 0);
    if (series.size() - std::ranges::count(series, 0) < settings.min_moves()) series.clear();
  }
  const std::int64_t threshold = settings.views(0).threshold_e4();
  Graph graph(names.size());
  for (Vertex a = 0; a < all.size(); ++a) {
    for (Vertex b = 0; b < a; ++b) {
      if (all[a].empty() || all[b].empty()) continue;
      const __int128_t shared = scatter(all[a], all[b]) * 10'000;
      const __int128_t sizes = scatter(all[a], all[a]) * scatter(all[b], all[b]);
      if (shared > 0 && shared * shared >= sizes * threshold * threshold) graph.flip(a, b);
    }
  }
  return graph;
}

/// Names are replaced one after another, some rest for a while, and now and then all of them fall.
Moves draw_moves(Random& random, int turn) {
  const auto draw = [&] { return static_cast<int>(random.below(2001)) - 1000; };
  const int crash = random.chance(0.01) ? -6000 : 0;
  const std::array<int, 6> sectors{draw(), draw(), draw(), draw(), draw(), draw()};
  Moves moves;
  for (int i = 0; i < 48; ++i) {
    const int move = (i < 36 ? sectors.at(i % 6) : 0) + draw() + (i % 3 == 0 ? crash : 0);
    const bool rests = (turn / 6 + i) % 11 == 0;
    if (move != 0 && !rests) moves[fmt::format("{}S{}", (turn + 7 * i) / 120, i)] = move;
  }
  return moves;
}

struct Score {
  int windows = 0;
  int largest_found = 0;
};

void check(const Chooser::Choice& choice, const Graph& graph, const wire::Settings& settings,
           Score& score) {
  VertexSet left = VertexSet::all(graph);
  const std::size_t largest = brute_force(graph, left.members());
  for (const Clique& group : choice.groups) {
    ASSERT_TRUE(is_maximal(graph, left, group));
    left.erase(group);
  }
  if (choice.complete && choice.groups.size() < settings.groups()) {
    ASSERT_LT(brute_force(graph, left.members()), settings.min_size());
  }
  if (largest < settings.min_size()) return;
  ++score.windows;
  if (!choice.groups.empty() && choice.groups.front().size() == largest) ++score.largest_found;
}

/// Between windows the chooser prepares, is stopped, or does nothing, and some windows it misses.
Score play(const ArenaLimits& limits) {
  Crew crew(3);
  Score score;
  for (std::uint64_t seed = 0; seed < 24 && !testing::Test::HasFailure(); ++seed) {
    Random random(seed);
    wire::Settings settings = settings_for({}, 12 + random.below(30), 4500);
    settings.set_groups(1 + random.below(8));
    Shuffler shuffler{Random(seed)};
    std::deque<Moves> past(settings.window());
    Tape tape;
    Chooser chooser(seed, seed % 4 == 0 ? crew : Crew::alone(), limits);
    Chooser::Hints hints;
    for (int turn = 0; turn < 200; ++turn) {
      SCOPED_TRACE(fmt::format("seed {}, turn {}", seed, turn));
      past.pop_front();
      tape.push(shuffler.step(settings, past.emplace_back(draw_moves(random, turn)), 0));
      if (random.chance(0.05)) continue;
      const WindowPtr window = tape.windows().front();
      const Chooser::Choice choice = chooser.choose(window, hints, 200'000);
      check(choice, graph_of(past, shuffler.slots, settings), settings, score);
      hints.leads = std::exchange(hints.previous, choice.groups);
      hints.leads.push_back(range(random.below(100), 5));
      std::stop_source stop;
      if (random.chance(0.2)) stop.request_stop();
      if (random.chance(0.8)) chooser.prepare(window, hints, 200'000, stop.get_token());
    }
  }
  EXPECT_GT(score.windows, 3000);
  return score;
}

TEST(AgainstBruteForce, AllPairsFindTheLargestGroupWhileInstrumentsComeAndGo) {
  const Score score = play({});
  EXPECT_GE(100 * score.largest_found, 99 * score.windows);
}

TEST(AgainstBruteForce, ProspectsAreSoundThoughTheyHaveHardlyAnyRoom) {
  play({.least_to_prospect = 0, .prospects = 4});
}

TEST(AgainstBruteForce, RingsOfAWideMarketAreSoundAndSayWhenTheirListMayBeShort) {
  play({.steady_members = 0, .most_products = 0, .most_products_for_proof = 0});
}

// These two ways are for groups that last, so among these they promise only to be sound.
TEST(AgainstBruteForce, RingsAreSoundWhileInstrumentsComeAndGo) {
  play({.steady_members = 0, .most_products = 0});
}

TEST(AgainstBruteForce, SweepsAreSoundWhileInstrumentsComeAndGo) {
  play({.steady_members = 0, .most_products = 0, .large = 5});
}

}  // namespace
}  // namespace comove::test
