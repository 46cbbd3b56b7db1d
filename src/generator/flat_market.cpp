#include "generator/flat_market.hpp"

#include <algorithm>
#include <numeric>

#include "generator/draws.hpp"

namespace comove::generator {
namespace {

/// The share of variance that is new each second. It keeps the pairs at the threshold flipping.
constexpr double kFresh = 0.001;
/// The share that is the market's, and so the typical correlation.
constexpr double kCommon = kThreshold;
/// How far a buried pair is above the threshold: about five standard deviations of the fresh noise.
constexpr double kMargin = 0.015;
/// A group is a clique for this long, and the next one follows at once.
constexpr std::int64_t kLife = 300;

}  // namespace

FlatMarket::FlatMarket(const Profile& profile, Random random)
    : random_(random), planted_size_(profile.planted) {
  market_ = draw_cycle({});
  for (std::uint32_t i = 0; i < profile.instruments; ++i) {
    own_.push_back(draw_cycle({}));
  }
}

FlatMarket::Cycle FlatMarket::draw_cycle(std::span<const Cycle> others) {
  Cycle cycle;
  std::ranges::generate(cycle, [&] { return normal(random_); });
  const auto covariance = [&](const Cycle& other) {
    return std::inner_product(cycle.begin(), cycle.end(), other.begin(), 0.0) / kWindow;
  };
  const auto remove = [&](const Cycle& other) {
    const double share = covariance(other);
    for (std::size_t at = 0; at < cycle.size(); ++at) {
      cycle[at] -= share * other[at];
    }
  };
  Cycle constant;
  constant.fill(1);
  remove(constant);
  remove(market_);
  std::ranges::for_each(others, remove);
  const double deviation = std::sqrt(covariance(cycle));
  for (double& move : cycle) {
    move /= deviation;
  }
  return cycle;
}

const Planting* FlatMarket::step(std::int64_t second, std::span<double> moves) {
  const Planting* planted = second % kLife == 0 ? plant(second) : nullptr;
  const std::size_t phase = second % kWindow;
  for (std::size_t i = 0; i < moves.size(); ++i) {
    moves[i] = own_[i][phase];
  }
  for (const Bed& bed : beds_) {
    for (std::size_t i = 0; second < bed.group.ends && i < bed.cycles.size(); ++i) {
      moves[bed.group.members[i]] = bed.cycles[i][phase];
    }
  }
  for (double& move : moves) {
    move = std::sqrt(kCommon) * market_[phase] + std::sqrt(1 - kCommon - kFresh) * move +
           std::sqrt(kFresh) * normal(random_);
  }
  return planted;
}

const Planting* FlatMarket::plant(std::int64_t second) {
  const std::size_t number = second / kLife % beds_.size();
  std::vector<std::uint32_t> candidates;
  for (std::uint32_t i = number; i < own_.size(); i += beds_.size()) {
    candidates.push_back(i);
  }
  Bed& bed = beds_[number];
  bed.group = {.kind = "buried",
               .members = sample(random_, candidates, planted_size_),
               .starts = second,
               .ends = second + kWindow + kLife - 1,
               .from = second + kWindow,
               .to = second + kWindow + kLife - 1};

  // One more cycle than members: the last is the little that they share.
  bed.cycles.clear();
  while (bed.cycles.size() <= bed.group.members.size()) {
    bed.cycles.push_back(draw_cycle(bed.cycles));
  }
  const Cycle shared = bed.cycles.back();
  bed.cycles.pop_back();
  constexpr double kShared = (kThreshold + kMargin - kCommon) / (1 - kCommon - kFresh);
  for (Cycle& cycle : bed.cycles) {
    for (std::size_t at = 0; at < cycle.size(); ++at) {
      cycle[at] = std::sqrt(1 - kShared) * cycle[at] + std::sqrt(kShared) * shared[at];
    }
  }
  return &bed.group;
}

}  // namespace comove::generator
