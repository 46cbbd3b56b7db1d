#include "measure/rounded_series.hpp"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numeric>
#include <random>

#include "unit/view/steps.hpp"
#include "view/tape.hpp"

namespace comove::test {
namespace {

constexpr Vertex kSlots = 150;

/// Series that strain short sums, each beside near copies and near opposites: some with fat tails,
/// some that move in one stretch only, and some that are little more than two spikes in a row.
WindowPtr straining_window(std::uint32_t length) {
  Steps steps{settings_for({}, length, 5000)};
  Random random(length);
  std::student_t_distribution<double> shock(4);
  Tape tape;
  for (std::uint32_t t = 0; t < length; ++t) {
    const double sign = random.chance(0.5) ? 1 : -1;
    const double shapes[] = {shock(random), t / 64 == 1 ? 3 * sign : 0, t / 2 == 4 ? 20.0 : 0,
                             t / 64 == 0 && t % 4 < 2 ? 4 * sign : 0};
    Returns returns(kSlots);
    for (Vertex v = 0; v < kSlots; ++v) {
      const double move = (v % 3 == 0 ? -1 : 1) * shapes[v % 4] + v % 11 * 0.1 * shock(random);
      returns[v] = static_cast<std::int32_t>(1000 * move) + static_cast<int>(random.below(3));
    }
    tape.push(steps.next(returns));
  }
  return tape.windows().front();
}

/// Returns how many pairs the scans leave in doubt.
std::size_t expect_true_finds(const RoundedSeries& rounded, std::span<const Vertex> all,
                              RoundedSeries::Rare rare) {
  std::size_t doubts = 0;
  std::vector<RoundedSeries::Find> room;
  for (std::size_t tile = 0; tile < count_tiles(kSlots); ++tile) {
    const auto rows = piece(all, tile, kTile);
    std::vector<RoundedSeries::Find> finds(kSlots);
    for (const auto& find : rounded.scan(rounded.pack(rows), all, rare, room)) {
      finds[find.column] = find;
      doubts += std::popcount(find.doubtful);
    }
    const std::uint64_t present = UINT64_MAX >> (kTile - rows.size());
    for (const Vertex v : all) {
      const std::uint64_t linked = rounded.series().linked_among(rows, present, v);
      const std::uint64_t expected =
          rare == RoundedSeries::Rare::kAbove ? linked : present & ~linked;
      EXPECT_EQ(finds[v].sure, expected & ~finds[v].doubtful) << "column " << v;
    }
  }
  return doubts;
}

/// Every pair that misses its edge must be `sure`, and no other list may differ from scan()'s.
void expect_true_weak_pairs(const RoundedSeries& rounded, std::span<const Vertex> all) {
  constexpr float kMargin = 0.03F;
  const auto rows = all.first(kTile);
  const RoundedSeries::Block block = rounded.pack(rows);
  std::vector<RoundedSeries::Find> room;
  std::vector<std::uint64_t> weak(all.size());
  for (const auto& find : rounded.scan(block, all, RoundedSeries::Rare::kBelow, room, kMargin))
    weak[find.column] = find.sure | find.doubtful;
  std::vector<RoundedSeries::Find> finds(all.size());
  for (const auto& find : rounded.scan_weak(block, all, room, kMargin)) finds[find.column] = find;
  for (const Vertex v : all) {
    EXPECT_EQ(finds[v].sure | finds[v].doubtful, weak[v]) << "column " << v;
    EXPECT_EQ(finds[v].sure | rounded.series().linked_among(rows, UINT64_MAX, v), UINT64_MAX) << v;
  }
}

TEST(RoundedSeries, EveryInstructionSetIsRightAboutAllButAFewPairsInDoubt) {
  std::vector<Vertex> all(kSlots);
  std::iota(all.begin(), all.end(), 0);
  for (const std::uint32_t length : {20, 32, 100, 113, 128, 300, 1001}) {
    SlotSeries series;
    series.move_to(straining_window(length), 0, Crew::alone());
    for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", " << length << " places");
      for (const std::size_t typical : {0U, kSlots}) {
        RoundedSeries rounded;
        rounded.round(series, std::span(all).first(typical), RoundedSeries::Grain::kCoarse,
                      Crew::alone());
        for (const auto rare : {RoundedSeries::Rare::kAbove, RoundedSeries::Rare::kBelow}) {
          EXPECT_LT(expect_true_finds(rounded, all, rare), kSlots * kSlots / 10);
        }
        expect_true_weak_pairs(rounded, all);
      }
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

}  // namespace
}  // namespace comove::test
