#include "usual/memory.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "base/symbol_key.hpp"
#include "unit/usual/market.hpp"

namespace comove::usual {
namespace {

constexpr int kMostInstruments = 40;

/// Eight days of 150 minutes, in which more and more instruments trade.
Market make_market(std::uint32_t step_s) {
  Market market{.step_s = step_s};
  Random random(step_s);
  for (const std::int64_t day : {0, 1, 2, 5, 6, 7, 8, 9}) {
    for (std::int64_t time = 0; time < 9000; time += step_s) {
      std::vector<std::int32_t> returns(10 + time * (kMostInstruments - 10) / 8000 % 31);
      for (std::int32_t& value : returns)
        value = static_cast<std::int32_t>(random.below(401)) - 200;
      market.seal(kMidnight + day * kDay + time, returns);
    }
  }
  return market;
}

std::vector<double> contents(const Past& past) {
  std::vector<double> all;
  for (const Sample& sample : past.samples()) {
    all.insert(all.end(), {1.0 * sample.version, 1.0 * sample.market, 1.0 * sample.scale});
  }
  std::vector<float> returns(past.samples().size());
  for (const std::string_view symbol : past.symbols()) {
    past.read(symbol_key(symbol), returns);
    all.insert(all.end(), returns.begin(), returns.end());
  }
  return all;
}

void recall_once(Memory& memory, const Market& market) {
  const std::optional<Memory::Lack> lack = memory.lack();
  if (!lack) return;
  auto step = std::ranges::lower_bound(market.steps, count(lack->from), {}, &wire::Step::version);
  for (; step != market.steps.end() && step->version() <= count(lack->to); ++step) {
    memory.recall(*step);
  }
  memory.finish(*lack);
}

class Memories : public testing::TestWithParam<std::tuple<std::uint32_t, std::size_t>> {
 protected:
  const Market market = make_market(std::get<0>(GetParam()));
  const std::size_t most = std::get<1>(GetParam());
};

TEST_P(Memories, HoldTheReturnsOfFiveDaysWithinTheirBound) {
  Memory memory(most);
  for (const wire::Step& step : market.steps) {
    memory.add(step);
    ASSERT_FALSE(memory.lack());
  }
  const PastPtr past = memory.past();
  ASSERT_EQ(past->days(), 5U);
  EXPECT_EQ(past->samples().front().version / kDay, kMidnight / kDay + 2);
  EXPECT_LE(past->samples().size() * kMostInstruments, 5 * most);
  EXPECT_GE(past->samples().size() * kMostInstruments, 5 * std::min<std::size_t>(most / 3, 6000));
  std::vector<float> returns(past->samples().size());
  for (int slot = 0; slot < kMostInstruments; ++slot) {
    past->read(symbol_key("S" + std::to_string(slot)), returns);
    for (std::size_t i = 0; const Sample& sample : past->samples()) {
      const auto step =
          std::ranges::lower_bound(market.steps, sample.version, {}, &wire::Step::version);
      ASSERT_EQ(returns[i++], slot < step->returns_size() ? step->returns(slot) : 0);
    }
  }
  EXPECT_FALSE(past->read(symbol_key("unknown"), returns));
}

TEST_P(Memories, AreTheSameWhateverWasMissedOrRepeated) {
  Memory steady(most);
  std::map<std::int64_t, std::vector<double>> pasts;
  for (const wire::Step& step : market.steps) {
    const PastPtr ahead = steady.past_of(step);
    steady.add(step);
    ASSERT_EQ(steady.past(), ahead);
    if (ahead && !pasts.contains(ahead->before())) pasts[ahead->before()] = contents(*ahead);
  }
  ASSERT_EQ(pasts.size(), 7U);
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    Random random(seed);
    Memory memory(most);
    const std::size_t steps = market.steps.size();
    PastPtr checked;
    for (std::size_t at = random.below(steps / 2); at < steps; ++at) {
      if (random.below(steps) < 3) memory = Memory(most);
      if (random.below(steps) < 6) at = std::min(steps - 1, at + random.below(steps / 6));
      if (random.below(steps) < 3) at -= std::min(at, random.below(steps / 6));
      memory.add(market.steps[at]);
      if (random.chance(0.3)) recall_once(memory, market);
      const PastPtr past = memory.past();
      if (past && past != std::exchange(checked, past)) {
        ASSERT_EQ(contents(*past), pasts[market.steps[at].usual().day()]) << seed;
      }
    }
    while (memory.lack()) recall_once(memory, market);
    EXPECT_EQ(contents(*memory.past()), pasts.rbegin()->second) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(StepsAndBounds, Memories,
                         testing::Combine(testing::Values(10U, 60U),
                                          testing::Values(Day::kMostReturns, 2000)));

TEST(Memory, TakesBackADayThatBeganOnlyInAStepThatWasLost) {
  Market market;
  Memory memory;
  memory.add(market.seal(kMidnight, {1}));
  Market lost = market;
  const PastPtr early = memory.past_of(lost.seal(kMidnight + kDay, {2}));
  memory.add(market.seal(kMidnight + 60, {3}));
  memory.add(market.seal(kMidnight + kDay, {2}));
  EXPECT_EQ(early->samples().size(), 1U);
  EXPECT_EQ(memory.past()->samples().size(), 2U);
}

TEST(Memory, DoesWithoutDaysThatTheLogNoLongerHas) {
  Market market = make_market(60);
  std::erase_if(market.steps,
                [](const auto& step) { return step.version() < kMidnight + 7 * kDay; });
  Memory memory;
  memory.add(market.steps.back());
  EXPECT_EQ(memory.past(), nullptr);
  while (memory.lack()) recall_once(memory, market);
  EXPECT_EQ(memory.past()->days(), 2U);
}

}  // namespace
}  // namespace comove::usual
