// A window's sums, caps and shortcuts against what its returns give when they are read one by one.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <bit>

#include "unit/view/shuffler.hpp"
#include "unit/view/steps.hpp"
#include "view/moves.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

/// Names come and go, some seldom trade, and a few returns are far beyond the usual size.
Moves moves_at(int turn, Random& random, int scale) {
  Moves moves;
  const Returns returns = random_returns(random, random.chance(0.05) ? 0 : 40, scale);
  for (std::size_t i = 0; i < returns.size(); ++i) {
    if (returns[i] == 0 || random.chance(static_cast<double>(i % 4) * 0.3)) continue;
    moves[fmt::format("S{}.{}", i, (turn + 3 * i) / 70)] =
        returns[i] * (random.chance(0.02) ? 300 : 1);
  }
  return moves;
}

std::int32_t cap_by_definition(const Window& window, Vertex v) {
  std::vector<std::uint32_t> sizes;
  for (const Place& place : window.places()) {
    const std::int32_t x = (*place.returns)[window.symbols().columns[v]];
    if (x != 0) sizes.push_back(std::abs(x));
  }
  std::ranges::sort(sizes);
  const std::int32_t limit =
      !sizes.empty() && sizes.back() > kReturnLimit ? kWholeReturnLimit : kReturnLimit;
  if (!window.view().robust()) return limit;
  return std::min<std::int32_t>(
      limit, 3 * std::bit_ceil(sizes.empty() ? 1 : sizes[(sizes.size() - 1) / 2]));
}

void expect_true_sums(const Window& window) {
  for (Vertex v = 0; v < window.instruments(); ++v) {
    ASSERT_EQ(window.cap(v), cap_by_definition(window, v));
    Moments moments;
    std::uint32_t moves = 0;
    Growth change = 0;
    for (const Place& place : window.places()) {
      const std::int64_t x = window.at(place, v);
      moments.sum += x;
      moments.squares += x * x;
      moments.with_market += __int128_t{x} * place.market;
      moves += window.step_at(place, v) != 0 ? 1 : 0;
      change += growth_of(window.step_at(place, v));
    }
    ASSERT_EQ(window.moments(v).sum, moments.sum);
    ASSERT_EQ(window.moments(v).squares, moments.squares);
    ASSERT_TRUE(window.moments(v).with_market == moments.with_market);
    ASSERT_EQ(window.moves(v), moves);
    ASSERT_EQ(window.price_change(v), change);
  }
}

bool is_warming_up_by_definition(const Window& window, const Clique& members) {
  const std::size_t stretches = count_stretches(window.length());
  std::size_t idle = 0;
  for (std::size_t i = 0; i < stretches; ++i) {
    const std::size_t first = i * window.length() / stretches;
    const auto stretch =
        window.places().subspan(first, (i + 1) * window.length() / stretches - first);
    const std::size_t trading = std::ranges::count_if(members, [&](Vertex v) {
      return std::ranges::any_of(stretch,
                                 [&](const Place& p) { return window.step_at(p, v) != 0; });
    });
    idle += 3 * trading <= members.size() ? stretch.size() : 0;
  }
  return 10 * idle > window.length();
}

TEST(Sums, AreThoseOfTheReturnsWhetherOrNotTheTapeWasPrepared) {
  std::map<bool, int> warming_up;
  for (std::uint64_t seed = 0; seed < 32; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    wire::Settings settings = settings_for(kKinds[seed % 4], 2 + random.below(50), 5000);
    settings.mutable_views(0)->set_robust(seed / 4 % 2 == 1);
    settings.set_trading_time(seed / 8 % 2 == 1);
    // Only steps of over an hour keep returns beyond kReturnLimit.
    const int step_s = seed / 16 == 1 ? 7200 : 1;
    settings.set_step_s(step_s);
    Shuffler shuffler{Random(seed)};
    Tape plain;
    Tape prepared;
    for (int turn = 0; turn < 150; ++turn) {
      wire::Step step =
          shuffler.step(settings, moves_at(turn, random, 60'000), random.chance(0.05) ? 2 : 0);
      step.set_version(step.version() * step_s);
      step.set_previous(step.previous() * step_s);
      plain.push(step);
      if (random.chance(0.8)) prepared.prepare();
      if (random.chance(0.1)) {
        prepared.absorb(step);
        continue;
      }
      prepared.push(step);
      const Window& window = *prepared.windows().front();
      ASSERT_EQ(window.id(), plain.windows().front()->id());
      ASSERT_NO_FATAL_FAILURE(expect_true_sums(window));
      ASSERT_NO_FATAL_FAILURE(expect_true_sums(*plain.windows().front()));
      for (Vertex v = 0; v + 2 < window.instruments(); ++v) {
        const Clique members{v, v + 1, v + 2};
        ASSERT_EQ(window.warming_up(members), is_warming_up_by_definition(window, members));
        ++warming_up[window.warming_up(members)];
      }
    }
  }
  EXPECT_GT(std::min(warming_up[false], warming_up[true]), 1000);
}

}  // namespace
}  // namespace comove::test
